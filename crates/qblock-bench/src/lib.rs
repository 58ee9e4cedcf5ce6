//! Verified NBD load generator.
