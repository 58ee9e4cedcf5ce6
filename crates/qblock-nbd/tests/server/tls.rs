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
        let mut parameters = CertificateParams::default();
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

    fn write_revocation_list(&self, directory: &Path) {
        let parameters = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2100, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![RevokedCertParams {
                serial_number: REVOKED_SERIAL_NUMBER.into(),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            }],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = parameters.signed_by(&self.0).unwrap();
        fs::write(directory.join("ca-crl.pem"), list.pem().unwrap()).unwrap();
    }
}

/// Returns the server's authority, and a client directory that holds only its certificate.
fn enable_tls(server: &TestServer) -> (Authority, PathBuf) {
    let authority = Authority::new();
    let server_directory = server.resolve_path("server");
    authority.write_ca_certificate(&server_directory);
    authority.issue_certificate(&server_directory, "server", |_| {});
    authority.write_revocation_list(&server_directory);
    server.tls_acceptor.replace(Some(load_tls_acceptor(&server_directory).unwrap()));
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
