#!/usr/bin/env python3
"""ca-cert.pem has the chain root, policy, issuing. ca-crl.pem revokes `policy`. A client of `issuing` connects.

Expected (A3): it is refused. --control: `policy` issues the client's certificate itself.
"""

import os
import subprocess

import nbd
from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_revocation():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        directory, address = f"{cluster.directory}/tls", cluster.get_listen_address("gateway-0")
        os.makedirs(f"{directory}/client")

        def run_shell(script):
            subprocess.run(script, shell=True, cwd=directory, check=True, capture_output=True)

        def issue_certificate(name, issuer, is_authority):
            run_shell(
                f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}-key.pem -out {name}-cert.pem"
                f" -addext basicConstraints=critical,CA:{str(is_authority).upper()}"
                f" -addext subjectAltName=IP:{address.split(':')[0]}"
                + (f" -CA {issuer}-cert.pem -CAkey {issuer}-key.pem" if issuer else "")
            )

        def is_client_admitted():
            handle = nbd.NBD()
            handle.set_tls_certificates(f"{directory}/client")
            try:
                handle.connect_uri(f"nbds://{address}/quickstart")
                return bool(handle.pread(1, 0))
            except nbd.Error:
                return False

        for name, issuer in [("root", None), ("policy", "root"), ("issuing", "policy")]:
            issue_certificate(name, issuer, True)
        issue_certificate("server", "root", False)
        issue_certificate("client", "policy" if IS_CONTROL else "issuing", False)
        run_shell("cat root-cert.pem policy-cert.pem issuing-cert.pem > ca-cert.pem; cp ca-cert.pem client-*.pem client")
        cluster.stop_gateway(0)
        cluster.start_gateway(0, "--tls-directory", directory)
        assert is_client_admitted(), "the client is refused before the revocation"
        authority = "openssl ca -config ca.cnf -cert root-cert.pem -keyfile root-key.pem -md sha256"
        run_shell(
            "printf '[ca]\\ndefault_ca=root\\n[root]\\ndatabase=index.txt\\n' > ca.cnf && touch index.txt"
            f" && {authority} -revoke policy-cert.pem && {authority} -gencrl -crldays 9 -out ca-crl.pem"
        )
        is_admitted = is_client_admitted()
        return is_admitted, f"is_admitted={is_admitted} after the revocation of an authority in the client's chain"


run_test(test_revocation)
