//! A real directory whose files are deleted or replaced while the store runs.

use std::fs;

use qblock_disk::{Backend, open_disk};
use qblock_store::{DATA_FILE_NAME, Store, TABLE_FILE_NAME, WriteError};
use tokio::task::LocalSet;

use crate::support::{create_config, create_key, write_block};

#[tokio::test]
async fn acknowledges_no_write_after_file_was_deleted_or_replaced() {
    for (name, is_replaced) in [(DATA_FILE_NAME, false), (TABLE_FILE_NAME, true)] {
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let test = async {
            let disk = open_disk(directory.path(), Backend::Auto).unwrap();
            let (store, _) = Store::open(disk, create_config(32)).await.unwrap();
            write_block(&store, create_key(0), 1).await.unwrap();
            fs::remove_file(directory.path().join(name)).unwrap();
            if is_replaced {
                fs::write(directory.path().join(name), "other").unwrap();
            }

            let result = write_block(&store, create_key(0), 2).await;

            assert!(matches!(result, Err(WriteError::Failed(_))), "name={name} result={result:?}");
        };
        LocalSet::new().run_until(test).await;
    }
}
