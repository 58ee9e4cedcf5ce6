//! Errors that end a load run.

use std::io;

use qblock_nbd::ClientError;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("export {export_name:?}: {source}")]
    Request { export_name: String, source: ClientError },
    #[error(
        "wrong data in export {export_name:?}: page_index={page_index} holds \
         write_id={actual_write_id:?}, expected at least {min_write_id}"
    )]
    WrongData {
        export_name: String,
        page_index: usize,
        /// `None` if the content matches no write of this page.
        actual_write_id: Option<u32>,
        min_write_id: u32,
    },
    #[error("export {export_name:?} has size_bytes={size_bytes}, below the minimum of 1 MiB")]
    ExportTooSmall { export_name: String, size_bytes: u64 },
    #[error("the echo service failed: {0}")]
    Echo(io::Error),
    #[error("cannot create a runtime or timer: {0}")]
    Io(#[from] io::Error),
}
