//! NBD gateway to qblock volumes.
