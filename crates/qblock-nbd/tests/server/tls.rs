use std::fs;
use std::path::{Path, PathBuf};

use qblock_nbd::load_tls_acceptor;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams,
    date_time_ymd,
};

use crate::support::raw_client::{
    OPT_EXPORT_NAME, OPT_GO, OPT_LIST, OPT_STRUCTURED_REPLY, REP_ERR_TLS_REQD, RawClient,
    encode_export_query, encode_option,
};
use crate::support::test_server::{TestServer, run_with_server};

const REVOKED_SERIAL_NUMBER: u64 = 77;

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn new() -> Self {
        Self::with_name("authority")
    }

    fn with_name(name: &str) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self(CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap())
    }

    fn write_ca_certificate(&self, directory: &Path) {
        fs::create_dir_all(directory).unwrap();
        fs::write(directory.join("ca-cert.pem"), self.0.pem()).unwrap();
    }

    /// `role` is `server` or `client`.
    fn issue_certificate(&self, directory: &Path, role: &str, modify: fn(&mut CertificateParams)) {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, role);
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        modify(&mut parameters);
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &self.0).unwrap();
        fs::write(directory.join(format!("{role}-cert.pem")), certificate.pem()).unwrap();
        fs::write(directory.join(format!("{role}-key.pem")), key.serialize_pem()).unwrap();
    }

    fn create_list(&self, revoked_serial_number: u64) -> String {
        let parameters = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2100, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![RevokedCertParams {
                serial_number: revoked_serial_number.into(),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            }],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        parameters.signed_by(&self.0).unwrap().pem().unwrap()
    }
}

fn reload_with_file(server: &TestServer, file_name: &str, content: &str) {
    let directory = server.resolve_path("server");
    fs::write(directory.join(file_name), content).unwrap();
    server.tls_acceptor.replace(Some(load_tls_acceptor(&directory).unwrap()));
}

/// Returns the server's authority, and a client directory that holds only its certificate.
fn enable_tls(server: &TestServer) -> (Authority, PathBuf) {
    let authority = Authority::new();
    let server_directory = server.resolve_path("server");
    authority.write_ca_certificate(&server_directory);
    authority.issue_certificate(&server_directory, "server", |_| {});
    reload_with_file(server, "ca-crl.pem", &authority.create_list(REVOKED_SERIAL_NUMBER));
    let client_directory = server.resolve_path("client");
    authority.write_ca_certificate(&client_directory);
    (authority, client_directory)
}

/// libnbd presents its certificate without validating it, so any refusal is the server's.
async fn read_with_libnbd(server: &TestServer) -> Result<String, String> {
    let script = format!(
        "import nbd; client = nbd.NBD(); client.set_tls_certificates('client'); \
         client.connect_uri('nbds://{}/disk'); client.pread(1, 0)",
        server.tcp_address
    );
    server.run_program("/usr/bin/python3", &["-c", &script]).await
}

#[tokio::test]
async fn refuses_options_before_tls_when_tls_is_required() {
    run_with_server(async |server| {
        enable_tls(server);
        let mut client = RawClient::connect(&server.tcp_address).await;

        for (option, payload) in [
            (OPT_LIST, vec![]),
            (OPT_STRUCTURED_REPLY, vec![]),
            (OPT_GO, encode_export_query(b"disk")),
        ] {
            assert_eq!(client.send_option(option, &payload).await, [REP_ERR_TLS_REQD]);
        }
        client.send_bytes(&encode_option(OPT_EXPORT_NAME, b"disk")).await;
        client.assert_closed().await;
    })
    .await;
}

#[test]
fn names_missing_file_when_loading_credentials() {
    let directory = tempfile::tempdir().unwrap();
    Authority::new().write_ca_certificate(directory.path());

    let error = load_tls_acceptor(directory.path()).err().expect("the key is missing");

    assert!(error.to_string().contains("server-key.pem"), "error={error}");
}

#[test]
fn names_cause_when_revocation_list_is_unreadable() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, list_path) = (Authority::new(), directory.path().join("ca-crl.pem"));
    authority.write_ca_certificate(directory.path());
    authority.issue_certificate(directory.path(), "server", |_| {});
    std::os::unix::fs::symlink("missing.pem", &list_path).unwrap();

    let error = load_tls_acceptor(directory.path()).err().expect("the link is dangling");

    let message = error.to_string();
    assert!(message.contains("ca-crl.pem") && message.contains("No such file"), "{message}");
}

#[tokio::test]
#[ignore = "requires python3-libnbd"]
async fn refuses_client_that_any_of_several_lists_revokes() {
    run_with_server(async |server| {
        let (authority, directory) = enable_tls(server);
        let (earlier, later) =
            (authority.create_list(REVOKED_SERIAL_NUMBER), authority.create_list(78));
        reload_with_file(server, "ca-crl.pem", &(earlier + &later));

        authority.issue_certificate(&directory, "client", |parameters| {
            parameters.serial_number = Some(78.into());
        });
        read_with_libnbd(server).await.expect_err("the second list revokes the certificate");

        authority.issue_certificate(&directory, "client", |_| {});
        read_with_libnbd(server).await.unwrap();
    })
    .await;
}

#[tokio::test]
#[ignore = "requires python3-libnbd"]
async fn admits_client_of_second_authority_without_list() {
    run_with_server(async |server| {
        let (authority, directory) = enable_tls(server);
        let second_authority = Authority::with_name("second");
        reload_with_file(server, "ca-cert.pem", &(authority.0.pem() + &second_authority.0.pem()));

        second_authority.issue_certificate(&directory, "client", |parameters| {
            parameters.serial_number = Some(REVOKED_SERIAL_NUMBER.into());
        });

        read_with_libnbd(server).await.unwrap();
    })
    .await;
}

#[tokio::test]
#[ignore = "requires openssl and python3-libnbd"]
async fn applies_version_1_list_that_openssl_writes() {
    run_with_server(async |server| {
        let (authority, directory) = enable_tls(server);
        authority.issue_certificate(&directory, "client", |_| {});
        let config = "[ca]\ndefault_ca = nbd\n[nbd]\ndatabase = index.txt\ndefault_md = sha256\n\
                      certificate = server/ca-cert.pem\nprivate_key = ca-key.pem\n";
        let key = authority.0.key().serialize_pem();
        for (name, content) in [("ca.cnf", config), ("index.txt", ""), ("ca-key.pem", &key)] {
            fs::write(server.resolve_path(name), content).unwrap();
        }
        let run_openssl = async |arguments: &[&str]| {
            let arguments = [&["ca", "-config", "ca.cnf"], arguments].concat();
            server.run_program("openssl", &arguments).await.unwrap()
        };

        let empty_list = run_openssl(&["-gencrl", "-crldays", "1"]).await;
        reload_with_file(server, "ca-crl.pem", &empty_list);
        read_with_libnbd(server).await.unwrap();

        run_openssl(&["-revoke", "client/client-cert.pem"]).await;
        let list = run_openssl(&["-gencrl", "-crldays", "1"]).await;
        reload_with_file(server, "ca-crl.pem", &(empty_list + &list));
        read_with_libnbd(server).await.expect_err("the certificate is revoked");
    })
    .await;
}

#[tokio::test]
#[ignore = "requires qemu-io"]
async fn refuses_client_that_offers_only_tls_1_2() {
    run_with_server(async |server| {
        let (authority, client_directory) = enable_tls(server);
        authority.issue_certificate(&client_directory, "client", |_| {});
        let host_and_port = server.tcp_address.to_string().replace(':', ",port=");
        let image = format!("driver=nbd,host={host_and_port},export=disk,tls-creds=tls");
        let credentials =
            "tls-creds-x509,id=tls,endpoint=client,dir=client,priority=NORMAL:-VERS-TLS1.3";

        let arguments = ["--object", credentials, "--image-opts", &image, "-c", "read 0 1"];
        let output = server.run_program("qemu-io", &arguments).await.unwrap_err();

        assert!(output.contains("TLS handshake failed"), "output={output}");
    })
    .await;
}

#[tokio::test]
#[ignore = "requires qemu-io"]
async fn serves_qemu_over_tls_with_client_certificate() {
    run_with_server(async |server| {
        let (authority, client_directory) = enable_tls(server);
        authority.issue_certificate(&client_directory, "client", |_| {});
        let host_and_port = server.tcp_address.to_string().replace(':', ",port=");
        let image = format!("driver=nbd,host={host_and_port},export=disk,tls-creds=tls");

        let arguments = [
            ["--object", "tls-creds-x509,id=tls,endpoint=client,dir=client"],
            ["--image-opts", &image],
            ["-c", "write -P 7 1 8M"],
            ["-c", "read -P 7 1 8M"],
        ];
        let output = server.run_program("qemu-io", arguments.as_flattened()).await.unwrap();

        assert!(output.contains("read 8388608/8388608 bytes"), "output={output}");
    })
    .await;
}

#[tokio::test]
#[ignore = "requires python3-libnbd"]
async fn serves_libnbd_over_tls_only_with_valid_client_certificate() {
    run_with_server(async |server| {
        let (authority, directory) = enable_tls(server);
        read_with_libnbd(server).await.expect_err("no certificate");

        Authority::new().issue_certificate(&directory, "client", |_| {});
        read_with_libnbd(server).await.expect_err("another authority's certificate");

        authority.issue_certificate(&directory, "client", |parameters| {
            parameters.not_after = date_time_ymd(2020, 1, 1);
        });
        read_with_libnbd(server).await.expect_err("expired certificate");

        authority.issue_certificate(&directory, "client", |parameters| {
            parameters.serial_number = Some(REVOKED_SERIAL_NUMBER.into());
        });
        read_with_libnbd(server).await.expect_err("revoked certificate");
        assert_eq!(server.device.started_read_count.get(), 0);

        authority.issue_certificate(&directory, "client", |_| {});
        read_with_libnbd(server).await.unwrap();
    })
    .await;
}
