//! One connection's limits. All servers of a process share a memory limit, so this is its only test.

pub mod support;

use futures::future::try_join_all;

use crate::support::test_server::{generate_data, run_with_server, wait_until};

#[tokio::test]
async fn limits_in_flight_bytes_and_requests_while_device_is_stalled() {
    for (write_bytes, expected_count) in [(1 << 20, 64), (1, 1024)] {
        run_with_server(async |server| {
            let client = server.connect_client().await;
            let other_client = server.connect_client().await;
            other_client.flush().await.unwrap();
            let suspension = server.device.suspend_writes().await;
            let data = generate_data(1, write_bytes);
            let writes = (0..expected_count + 8).map(|_| client.write(0, data.clone()));

            let (result, ()) = tokio::join!(try_join_all(writes), async {
                wait_until(|| server.device.started_write_count.get() >= expected_count).await;
                // Each round trip gives the stalled connection an opportunity to exceed its limit.
                for _ in 0..100 {
                    other_client.flush().await.unwrap();
                }
                assert_eq!(server.device.started_write_count.get(), expected_count);
                drop(suspension);
            });

            result.unwrap();
        })
        .await;
    }
}
