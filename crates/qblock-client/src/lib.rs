//! Volume and administration API.

pub mod admin;
mod directory;

pub use directory::{ClusterDescription, ClusterDirectory, DirectoryError};
