//! Connections to nodes and controllers, quorum reads and block resolution.
