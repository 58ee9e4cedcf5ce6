//! Direct file I/O for one thread, behind the [`Disk`] and [`File`] traits.

mod buffer;
mod interface;

pub use buffer::{ALIGNMENT_BYTES, AlignedBuffer};
pub use interface::{Disk, Durability, File, IoFuture};
