//! Direct file I/O for one thread, behind the [`Disk`] and [`File`] traits.
//!
//! [`open_disk`] returns a real directory served by io_uring or a thread pool. The `memory` feature
//! adds `MemoryDisk`, which injects faults from a seed.

#[cfg(feature = "mimalloc")]
mod allocator;
mod buffer;
mod descriptors;
mod directory;
mod interface;
mod interrupts;
mod location;
mod mapped_record;
#[cfg(feature = "memory")]
mod memory;
mod operation;
#[cfg(feature = "mimalloc")]
mod prefault;
mod ring;
mod thread_pool;
mod watched;
mod write_arena;

#[cfg(feature = "mimalloc")]
pub use allocator::CachingAllocator;
pub use buffer::{ALIGNMENT_BYTES, AlignedBuffer, BufferPoolExtension, release_unused_memory};
pub use directory::{Backend, create_private_directory, open_disk};
pub use interface::{Disk, Durability, File, IoFuture, MAX_DURABLE_WRITES, is_medium_error};
pub use interrupts::avoid_interrupt_cpus;
pub use mapped_record::MappedRecord;
#[cfg(feature = "memory")]
pub use memory::{DiskSnapshot, MemoryDisk};
#[cfg(feature = "mimalloc")]
pub use prefault::start_heap_prefaulting;
pub use watched::{OperationCounts, WatchedDisk};
pub use write_arena::build_write_data;
