use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;
use tokio::task::LocalSet;

use super::{LogStore, StateStore, Storage, TypeConfig};

struct TemporaryStores;

impl StoreBuilder<TypeConfig, LogStore, StateStore, TempDir> for TemporaryStores {
    async fn build(&self) -> Result<(TempDir, LogStore, StateStore), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let storage = Storage::open(directory.path()).unwrap();
        Ok((directory, LogStore(storage.clone()), StateStore::new(storage).unwrap()))
    }
}

#[tokio::test]
async fn passes_storage_test_suite_of_openraft() {
    LocalSet::new().run_until(Suite::test_all(TemporaryStores)).await.unwrap();
}
