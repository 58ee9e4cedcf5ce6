//! The production [`Backend`]: transactions and verifications of the redb file, off the I/O thread.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_protocol::guard;
use tokio::task::spawn_blocking;

use super::database::{Contents, Database, Mutation};
use super::storage::Backend;

pub(super) struct DatabaseFile {
    directory: PathBuf,
    /// `None` once it is closed.
    database: Arc<Mutex<Option<Database>>>,
}

impl DatabaseFile {
    pub fn new(directory: &Path, database: Database) -> Self {
        Self { directory: directory.into(), database: Arc::new(Mutex::new(Some(database))) }
    }

    fn run_blocking(
        &self,
        operation: impl FnOnce(&mut Database) -> Result<(), redb::Error> + Send + 'static,
    ) -> LocalBoxFuture<'_, io::Result<()>> {
        let database = self.database.clone();
        let task = spawn_blocking(move || {
            let mut database = database.lock().expect("no operation follows a failed one");
            operation(database.as_mut().ok_or(redb::Error::DatabaseClosed)?)
        });
        Box::pin(async {
            task.await?.map_err(|error| match error {
                redb::Error::Io(error) => error,
                error => io::Error::other(error),
            })
        })
    }
}

impl Backend for DatabaseFile {
    fn write_batch(
        &self,
        metadata: Vec<u8>,
        mutations: Vec<Mutation>,
    ) -> LocalBoxFuture<'_, io::Result<()>> {
        self.run_blocking(move |database| database.write_batch(&metadata, mutations))
    }

    fn verify_contents(
        &self,
        metadata: Vec<u8>,
        contents: Contents,
    ) -> LocalBoxFuture<'_, io::Result<()>> {
        let directory = self.directory.clone();
        self.run_blocking(move |database| {
            if let Err(error) = database.verify_contents(&metadata, &contents)
                && guard!("R22.controller-rewrites-damaged-database")
            {
                tracing::warn!(%error, ?directory, "the database is damaged; writing it again from memory");
                *database = Database::replace(&directory, &metadata, contents)?;
            }
            Ok(())
        })
    }

    fn close(&self) -> LocalBoxFuture<'_, ()> {
        let database = self.database.clone();
        let close_file =
            move || drop(database.lock().unwrap_or_else(PoisonError::into_inner).take());
        Box::pin(spawn_blocking(close_file).map(drop))
    }
}
