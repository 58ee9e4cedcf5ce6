//! Binding NBD listeners. NBD has no authentication of its own, so a listener without TLS must be
//! unreachable from other machines.

use qblock_nbd::{Address, Listener};
use qblock_rpc::{bind_tcp_listener, bind_unix_listener};

use crate::GatewayError;

pub fn check_address(address: &Address, has_tls: bool) -> Result<(), GatewayError> {
    match address {
        Address::Tcp(tcp_address) if !has_tls && !tcp_address.ip().to_canonical().is_loopback() => {
            Err(GatewayError::UnauthenticatedListener { address: address.clone() })
        }
        _ => Ok(()),
    }
}

pub async fn bind_listener(address: &Address) -> Result<Listener, GatewayError> {
    let result = match address {
        Address::Tcp(tcp_address) => bind_tcp_listener(*tcp_address).map(Listener::Tcp),
        Address::Unix(path) => bind_unix_listener(path).await.map(Listener::Unix),
    };
    result.map_err(|source| GatewayError::Listen { address: address.clone(), source })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use qblock_nbd::Address;

    use super::{bind_listener, check_address};
    use crate::GatewayError;

    #[test]
    fn refuses_non_loopback_address_without_tls() {
        for address in ["0.0.0.0:0", "[::]:0", "[::ffff:0.0.0.0]:0"] {
            let result = check_address(&Address::Tcp(address.parse().unwrap()), false);
            let is_refused = matches!(result, Err(GatewayError::UnauthenticatedListener { .. }));
            assert!(is_refused, "result={result:?}");
        }
        check_address(&Address::Tcp("127.0.0.1:0".parse().unwrap()), false).unwrap();
    }

    #[tokio::test]
    async fn replaces_unix_socket_only_after_its_listener_has_closed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nbd.sock");
        let address = Address::Unix(path.clone());
        let listener = bind_listener(&address).await.unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o660);

        bind_listener(&address).await.expect_err("the socket is in use");
        drop(listener);
        bind_listener(&address).await.unwrap();
    }

    #[tokio::test]
    async fn preserves_regular_file_at_socket_path() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("disk.raw");
        fs::write(&path, "content").unwrap();

        bind_listener(&Address::Unix(path.clone())).await.expect_err("the path exists");

        assert_eq!(fs::read_to_string(path).unwrap(), "content");
    }
}
