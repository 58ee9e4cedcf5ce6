//! The `File` contract, checked on every backend.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use qblock_disk::Durability::{Durable, Volatile};
use qblock_disk::{AlignedBuffer, Backend, Disk, File, MemoryDisk, open_disk};
use tokio::task::LocalSet;
use tokio::time::timeout;

const PAGE_BYTES: u64 = 4096;

/// Returns one page for each of `values`, at an unaligned address.
fn create_pages(values: &[u8]) -> Bytes {
    let pages = values.iter().flat_map(|value| [*value; PAGE_BYTES as usize]);
    Bytes::from_iter([0].into_iter().chain(pages)).slice(1..)
}

async fn has_pages(file: &dyn File, first_index: u64, values: &[u8]) -> bool {
    let expected = create_pages(values);
    *file.read(first_index * PAGE_BYTES, expected.len()).await.unwrap() == expected
}

async fn check_contents_and_length(disk: &dyn Disk) {
    let file = disk.open_file("contents").unwrap();
    assert_eq!(file.get_length().unwrap(), 0);
    file.write(PAGE_BYTES, create_pages(&[1, 2, 3]), Volatile).await.unwrap();
    file.write(2 * PAGE_BYTES, AlignedBuffer::from_slice(&create_pages(&[4])).into(), Durable)
        .await
        .unwrap();
    assert!(has_pages(&*file, 0, &[0, 1, 4, 3, 0, 0]).await);

    file.allocate(0, 8 * PAGE_BYTES).await.unwrap();
    assert_eq!(file.get_length().unwrap(), 8 * PAGE_BYTES);
    assert!(has_pages(&*file, 0, &[0, 1, 4, 3, 0]).await);

    file.set_length(3 * PAGE_BYTES).await.unwrap();
    file.set_length(5 * PAGE_BYTES).await.unwrap();
    file.write(9 * PAGE_BYTES, Bytes::new(), Durable).await.unwrap();
    file.sync().await.unwrap();
    let reopened_file = disk.open_file("contents").unwrap();
    assert_eq!(reopened_file.get_length().unwrap(), 5 * PAGE_BYTES);
    assert!(has_pages(&*reopened_file, 0, &[0, 1, 4, 0, 0]).await);
}

async fn check_invalid_ranges(file: &dyn File) {
    let errors = [
        file.read(512, 4096).await.unwrap_err(),
        file.write(0, Bytes::from_static(b"short"), Volatile).await.unwrap_err(),
        file.allocate(u64::MAX - 4095, PAGE_BYTES).await.unwrap_err(),
        file.set_length(1).await.unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.kind()), [ErrorKind::InvalidInput; 4]);
}

async fn check_more_writes_than_queue_depth(file: &dyn File) {
    let values: Vec<u8> = (0..700).map(|index| (index % 251) as u8).collect();
    let writes = (0..)
        .zip(&values)
        .map(|(index, value)| file.write(index * PAGE_BYTES, create_pages(&[*value]), Volatile));
    for write in writes.collect::<Vec<_>>() {
        write.await.unwrap();
    }
    assert!(has_pages(file, 0, &values).await);
}

async fn check_dropped_futures(file: &dyn File) {
    drop(file.read(PAGE_BYTES, 65536));
    drop(file.write(0, create_pages(&[9]), Durable));
    let poll_until_written = async { while !has_pages(file, 0, &[9]).await {} };
    timeout(Duration::from_secs(60), poll_until_written).await.expect("the write completes");
}

async fn check_contract(disk: &dyn Disk) {
    assert!(disk.get_available_bytes().unwrap() > 0);
    check_contents_and_length(disk).await;
    check_invalid_ranges(&*disk.open_file("invalid").unwrap()).await;
    check_more_writes_than_queue_depth(&*disk.open_file("concurrent").unwrap()).await;
    check_dropped_futures(&*disk.open_file("dropped").unwrap()).await;
}

async fn check_real_backend(backend: Backend) {
    let parent_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = parent_directory.path().join("node/data");
    check_contract(&*open_disk(&directory, backend).unwrap()).await;
    for path in [directory.join("contents"), directory] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "path={path:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn meets_contract_in_memory() {
    check_contract(&MemoryDisk::new(1)).await;
}

#[tokio::test]
async fn meets_contract_with_thread_pool() {
    check_real_backend(Backend::ThreadPool).await;
}

#[tokio::test]
async fn meets_contract_with_io_uring_where_kernel_permits_it() {
    let backend = if io_uring::IoUring::new(1).is_ok() { Backend::IoUring } else { Backend::Auto };
    println!("backend={backend:?}");
    LocalSet::new().run_until(check_real_backend(backend)).await;
}

#[test]
fn opens_file_only_after_previous_opener_has_released_it() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let open_file =
        || open_disk(directory.path(), Backend::ThreadPool).unwrap().open_file("data").unwrap();
    let previous_file = open_file();

    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        scope.spawn(move || sender.send(open_file().get_length().unwrap()));

        let early_result = receiver.recv_timeout(Duration::from_millis(200));
        drop(previous_file);

        assert_eq!((early_result, receiver.recv()), (Err(RecvTimeoutError::Timeout), Ok(0)));
    });
}

#[test]
fn parses_backend_in_any_letter_case_and_lists_choices_on_error() {
    assert_eq!(" IO-Uring".parse(), Ok(Backend::IoUring));
    assert!("aio".parse::<Backend>().unwrap_err().to_string().contains("thread_pool"));
}
