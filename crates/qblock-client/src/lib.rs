//! Volume and administration API.
//!
//! A [`Client`] belongs to one thread and runs in a tokio `LocalSet`. It opens [`Volume`]s, whose
//! reads and writes go directly to the storage nodes.
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! use qblock_client::{Client, ClientConfig, ClusterDirectory};
//!
//! let directory = ClusterDirectory::open("/etc/qblock/admin".as_ref())?;
//! let client = Client::new(directory.connect(None)?, ClientConfig::default());
//! let volume = client.open_volume("scratch").await?;
//! volume.write(1000, "durable on return".into()).await?;
//! assert_eq!(volume.read_bytes(1000, 7).await?, "durable");
//! volume.close().await;
//! # Ok(())
//! # }
//! ```

pub mod admin;
mod admission;
mod announcement;
mod attachment;
mod block_range;
mod claim;
mod client;
mod completion;
mod config;
mod context;
mod counters;
mod directory;
mod entry_push;
mod error;
mod export_name;
mod handle;
mod join;
mod leader_contact;
mod open;
mod pending_set;
mod read;
mod read_lease;
mod saved_client;
mod session;
mod shared_call;
mod started_requests;
mod state_lookup;
mod volume;
mod volume_state;
mod write;
mod write_permission;

pub use claim::{ClaimStore, StoredClaim};
pub use client::Client;
pub use config::{ClientConfig, ClientKind, WritePath};
pub use counters::{ClientCounters, RequestCounters};
pub use directory::{ClusterDescription, ClusterDirectory, DirectoryError};
pub use error::{ErrorKind, VolumeError};
pub use export_name::ExportName;
pub use handle::RequestStamp;
pub use qblock_protocol::LatencyHistogram;
pub use read::{ChangeExtent, DifferenceBase, Extent, Segment};
pub use saved_client::SavedClient;
pub use volume::{ExportDescription, MAX_REQUEST_BYTES, SavedVolume, Volume};
