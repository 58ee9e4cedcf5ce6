use qblock_disk::MemoryDisk;
use qblock_protocol::PAGE_BYTES;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::LocalSet;

use super::{Config, Policy, SegmentLog};
use crate::engine::Engine;

const CONFIG: Config =
    Config { page_count: 1024, segment_count: 32, segment_pages: 64, policy: Policy::CostBenefit };

#[tokio::test]
async fn keeps_acknowledged_writes_across_power_losses_during_cleaning() {
    let test = async {
        let (disk, mut rng) = (MemoryDisk::new(1), SmallRng::seed_from_u64(1));
        let mut expected = Vec::new();
        let mut unacknowledged = Vec::new();
        let mut cleaned_bytes = 0;
        for _ in 0..100 {
            let log = SegmentLog::open(&disk, CONFIG).await.unwrap();
            let actual = log.read_pages(0..expected.len() / PAGE_BYTES).await.unwrap();
            assert!(actual == expected || actual == unacknowledged[..actual.len()]);
            expected = actual.to_vec();
            let recovery_bytes = log.get_traffic().read_bytes;
            disk.crash_after_operations(rng.random_range(0..200));
            let writes = async {
                loop {
                    let start = match expected.len() / PAGE_BYTES {
                        filled_count @ ..1000 => filled_count,
                        _ => rng.random_range(0..984),
                    };
                    let pages = start..start + rng.random_range(1..=16);
                    unacknowledged.clone_from(&expected);
                    unacknowledged.resize(expected.len().max(pages.end * PAGE_BYTES), 0);
                    let data =
                        &mut unacknowledged[pages.start * PAGE_BYTES..pages.end * PAGE_BYTES];
                    rng.fill(data);
                    if log.write_pages(pages, data.to_vec().into()).await.is_err() {
                        break;
                    }
                    expected.clone_from(&unacknowledged);
                }
            };
            tokio::select! {
                biased;
                _ = log.run() => {}
                () = writes => {}
            }
            disk.crash();
            cleaned_bytes += log.get_traffic().read_bytes - recovery_bytes;
        }
        assert!(cleaned_bytes > 32 << 20, "cleaned_bytes={cleaned_bytes}");
    };
    LocalSet::new().run_until(test).await;
}
