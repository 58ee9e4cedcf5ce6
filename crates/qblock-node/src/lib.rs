//! Storage node: request handling, reclamation, repair and relocation.
