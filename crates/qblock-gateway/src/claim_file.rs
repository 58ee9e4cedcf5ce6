//! The file with the claims that the catalog may lack, because they were opened without a leader (W5).
//!
//! It is preallocated, so a full filesystem can still write it. Its two slots are written alternately, so a
//! torn write leaves the previous list. A slot has these fields, with integers in little endian:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 8 | XXH3 of the other fields |
//! | 8 | `MAGIC`, whose last byte is the format version |
//! | 8 | Sequence. The valid slot with the higher one is current |
//! | 4 | Length of the list |
//! | Length | The list of `StoredClaim`, in the encoding of stored metadata |

use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, BufMut};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_client::{ClaimStore, StoredClaim};
use qblock_disk::{ALIGNMENT_BYTES, Disk, Durability, File};
use qblock_encoding::{decode_value, encode_value};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use xxhash_rust::xxh3::xxh3_64;

pub const CLAIM_FILE_NAME: &str = "claims";
const MAGIC: [u8; 8] = *b"qbclaim\x01";
const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = 28;
/// Holds 3,000 claims with the longest names, and 15,000 with usual ones.
const SLOT_BYTES: usize = 1 << 20;

/// The content of a valid slot.
#[derive(Debug, Default, PartialEq)]
pub struct ClaimList {
    sequence: u64,
    pub claims: Vec<StoredClaim>,
}

type WriteWaiter = oneshot::Sender<Result<(), String>>;

/// Any thread's access to the file, which a task on the opening thread writes.
#[derive(Clone)]
pub struct ClaimFile {
    claims_by_worker: Arc<Mutex<Vec<Vec<StoredClaim>>>>,
    write_requests: mpsc::UnboundedSender<WriteWaiter>,
    failure_count: Arc<AtomicU64>,
}

struct WorkerClaims {
    file: ClaimFile,
    worker_index: usize,
}

/// Opens or creates the file, and returns what an earlier process has left in it.
pub async fn open_claim_file(disk: &dyn Disk) -> io::Result<(Rc<dyn File>, ClaimList)> {
    let file = disk.open_file(CLAIM_FILE_NAME)?;
    let list = decode_slots(&file.read(0, 2 * SLOT_BYTES).await?)?;
    file.allocate(0, 2 * SLOT_BYTES as u64).await?;
    // The next write replaces the other slot, so this one must be durable.
    file.sync().await?;
    Ok((file, list))
}

/// Returns the current list in the file's `bytes`.
pub fn decode_slots(bytes: &[u8]) -> io::Result<ClaimList> {
    let slots = bytes.chunks(SLOT_BYTES).filter_map(parse_slot);
    let Some((sequence, magic, payload)) = slots.max() else { return Ok(ClaimList::default()) };
    if magic != MAGIC {
        return Err(io::Error::other("a later qblock release wrote it, so run that release"));
    }
    Ok(ClaimList { sequence, claims: decode_value(payload).map_err(io::Error::other)? })
}

/// Returns the sequence, magic and payload of a slot whose checksum is right.
fn parse_slot(slot: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (mut header, rest) = slot.split_at_checked(HEADER_BYTES)?;
    let (checksum, magic) = (header.get_u64_le(), header.split_off(..MAGIC.len())?);
    let (sequence, payload) = (header.get_u64_le(), rest.get(..header.get_u32_le() as usize)?);
    let is_valid = xxh3_64(&slot[CHECKSUM_BYTES..HEADER_BYTES + payload.len()]) == checksum;
    is_valid.then_some((sequence, magic, payload))
}

fn encode_slot(list: &ClaimList) -> io::Result<Vec<u8>> {
    let (mut slot, payload) = (vec![0; CHECKSUM_BYTES], encode_value(&list.claims));
    if HEADER_BYTES + payload.len() > SLOT_BYTES {
        let claim_count = list.claims.len();
        return Err(io::Error::other(format!(
            "claim_count={claim_count} exceeds {SLOT_BYTES} bytes"
        )));
    }
    slot.put_slice(&MAGIC);
    slot.put_u64_le(list.sequence);
    slot.put_u32_le(payload.len() as u32);
    slot.put_slice(&payload);
    let checksum = xxh3_64(&slot[CHECKSUM_BYTES..]);
    slot[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    slot.resize(slot.len().next_multiple_of(ALIGNMENT_BYTES), 0);
    Ok(slot)
}

impl ClaimFile {
    /// Starts the task that writes `file`, whose content is `list`. If `file` is an error, every write fails
    /// with it. `assign_worker` returns the index of the worker that gets a claim.
    pub fn start(
        file: io::Result<Rc<dyn File>>,
        list: ClaimList,
        worker_count: usize,
        mut assign_worker: impl FnMut(&StoredClaim) -> usize,
    ) -> Self {
        let mut claims_by_worker = vec![Vec::new(); worker_count];
        for claim in list.claims {
            claims_by_worker[assign_worker(&claim)].push(claim);
        }
        let failure_count = file.is_err().into();
        Self::spawn_writer(async move { (file, list.sequence) }, claims_by_worker, failure_count)
    }

    /// Continues after a reload with the workers' own lists, so that no request waits for `open_file`.
    pub fn resume(
        open_file: impl Future<Output = (io::Result<Rc<dyn File>>, ClaimList)> + 'static,
        claims_by_worker: Vec<Vec<StoredClaim>>,
    ) -> Self {
        let open_file = open_file.map(|(file, list)| (file, list.sequence));
        let claim_file = Self::spawn_writer(open_file, claims_by_worker, 0);
        // The previous executable can have left a write unfinished.
        let _ = claim_file.write_requests.send(oneshot::channel().0);
        claim_file
    }

    /// `open_file` returns the file and the sequence of its current slot.
    fn spawn_writer(
        open_file: impl Future<Output = (io::Result<Rc<dyn File>>, u64)> + 'static,
        claims_by_worker: Vec<Vec<StoredClaim>>,
        failure_count: u64,
    ) -> Self {
        let (write_requests, receiver) = mpsc::unbounded_channel();
        let claims_by_worker = Arc::new(Mutex::new(claims_by_worker));
        let failure_count = Arc::new(AtomicU64::new(failure_count));
        let (claims, failures) = (Arc::clone(&claims_by_worker), Arc::clone(&failure_count));
        spawn_local(
            open_file
                .then(|(file, sequence)| write_slots(file, sequence, claims, failures, receiver)),
        );
        Self { claims_by_worker, write_requests, failure_count }
    }

    /// Returns the number of failures since the file was last opened or written.
    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }

    /// Returns the worker's store, and its claims from an earlier process.
    pub fn create_store(&self, worker_index: usize) -> (Box<dyn ClaimStore>, Vec<StoredClaim>) {
        let claims = lock_claims(&self.claims_by_worker)[worker_index].clone();
        (Box::new(WorkerClaims { file: self.clone(), worker_index }), claims)
    }

    pub fn has_unreported_claims(&self) -> bool {
        lock_claims(&self.claims_by_worker).iter().flatten().any(|claim| !claim.is_reported())
    }
}

impl ClaimStore for WorkerClaims {
    fn store_claims(&self, claims: Vec<StoredClaim>) -> LocalBoxFuture<'static, io::Result<()>> {
        lock_claims(&self.file.claims_by_worker)[self.worker_index] = claims;
        let (waiter, result) = oneshot::channel();
        // If the task has ended, this drops `waiter`.
        let _ = self.file.write_requests.send(waiter);
        async { result.await.map_err(io::Error::other)?.map_err(io::Error::other) }.boxed_local()
    }

    fn has_unreported_claims(&self) -> bool {
        self.file.has_unreported_claims()
    }
}

fn lock_claims(claims: &Mutex<Vec<Vec<StoredClaim>>>) -> MutexGuard<'_, Vec<Vec<StoredClaim>>> {
    claims.lock().expect("no thread panics while it holds the claims' lock")
}

/// One write serves all requests that have arrived before it.
async fn write_slots(
    file: io::Result<Rc<dyn File>>,
    mut sequence: u64,
    claims_by_worker: Arc<Mutex<Vec<Vec<StoredClaim>>>>,
    failure_count: Arc<AtomicU64>,
    mut requests: mpsc::UnboundedReceiver<WriteWaiter>,
) {
    let mut waiters = Vec::new();
    while requests.recv_many(&mut waiters, usize::MAX).await > 0 {
        let list =
            ClaimList { sequence: sequence + 1, claims: lock_claims(&claims_by_worker).concat() };
        let write_slot = async {
            let file = file.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
            let offset_bytes = list.sequence % 2 * SLOT_BYTES as u64;
            file.write(offset_bytes, encode_slot(&list)?.into(), Durability::Durable).await
        };
        let result = write_slot.await.map_err(|error| error.to_string());
        // After a failure, the other slot is still the only valid one.
        sequence += u64::from(result.is_ok());
        match result {
            Ok(()) => failure_count.store(0, Ordering::Relaxed),
            Err(_) => _ = failure_count.fetch_add(1, Ordering::Relaxed),
        }
        waiters.drain(..).for_each(|waiter| drop(waiter.send(result.clone())));
    }
}

#[cfg(test)]
mod tests {
    use qblock_client::StoredClaim;
    use qblock_disk::{Backend, open_disk};
    use qblock_protocol::message::control::{ClaimChange, ClaimStatus};
    use qblock_protocol::{ClaimId, ExportTarget, Revision, VolumeId};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tokio::task::LocalSet;

    use super::{
        CLAIM_FILE_NAME, ClaimFile, ClaimList, SLOT_BYTES, decode_slots, encode_slot,
        open_claim_file,
    };

    fn create_claim(volume_name: &str) -> StoredClaim {
        let target =
            ExportTarget { volume_id: VolumeId::new(2), creation_id: 3, snapshot_layer_id: None };
        StoredClaim::new_unreported(ClaimChange {
            claim_id: ClaimId::new(1),
            volume_name: volume_name.into(),
            snapshot_name: None,
            target,
            status: ClaimStatus::Opened { entry_revision: Revision::new(4) },
            client_history: Default::default(),
        })
    }

    fn create_list(sequence: u64, volume_name: &str) -> ClaimList {
        ClaimList { sequence, claims: vec![create_claim(volume_name)] }
    }

    #[test]
    fn keeps_layout_of_format_version_1() {
        let slot = encode_slot(&create_list(7, "disk")).unwrap();

        let text: String = slot[..48].iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(
            text,
            "7d6688b2598ed4a47162636c61696d0107000000000000001300000001033f01046469736b0007020300010104000000"
        );
    }

    #[test]
    fn returns_previous_list_if_any_byte_of_latest_slot_is_changed() {
        let mut bytes = encode_slot(&create_list(2, "new")).unwrap();
        bytes.resize(SLOT_BYTES, 0);
        bytes.extend(encode_slot(&create_list(1, "old")).unwrap());
        assert_eq!(decode_slots(&bytes).unwrap(), create_list(2, "new"));
        let (mut rng, used_bytes) = (SmallRng::seed_from_u64(1), 28 + usize::from(bytes[24]));

        for _ in 0..2000 {
            let (index, mask) = (rng.random_range(0..used_bytes), rng.random_range(1..=u8::MAX));
            bytes[index] ^= mask;
            assert_eq!(decode_slots(&bytes).unwrap(), create_list(1, "old"), "index={index}");
            bytes[index] ^= mask;
        }
    }

    #[tokio::test]
    async fn stores_claims_of_all_workers_and_keeps_them_when_list_is_too_long() {
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let store_claims = async {
            let disk = open_disk(directory.path(), Backend::ThreadPool).unwrap();
            let (file, list) = open_claim_file(&*disk).await.unwrap();
            let file = ClaimFile::start(Ok(file), list, 2, |_| 0);
            let [first, second] = [0, 1].map(|worker_index| file.create_store(worker_index).0);
            first.store_claims(vec![create_claim("a")]).await.unwrap();
            second.store_claims(vec![create_claim("b")]).await.unwrap();
            second.store_claims(vec![create_claim(&"x".repeat(SLOT_BYTES))]).await.unwrap_err();
            assert_eq!(file.get_failure_count(), 1);
            second.store_claims(vec![create_claim("b")]).await.unwrap();
            assert_eq!(file.get_failure_count(), 0);
            second.store_claims(vec![create_claim(&"x".repeat(SLOT_BYTES))]).await.unwrap_err();
        };

        LocalSet::new().run_until(store_claims).await;

        let bytes = std::fs::read(directory.path().join(CLAIM_FILE_NAME)).unwrap();
        assert_eq!(decode_slots(&bytes).unwrap().claims, [create_claim("a"), create_claim("b")]);
    }
}
