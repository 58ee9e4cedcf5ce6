//! A node's slots, log, record table and space accounting.
