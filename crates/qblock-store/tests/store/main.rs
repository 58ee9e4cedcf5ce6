//! Tests of the store through its public API, on an in-memory disk unless a test says otherwise.

mod blocks;
mod copied_blocks;
mod crash;
mod damage;
mod deleted_files;
mod drops;
mod journal;
mod large_table;
mod last_write;
mod listing;
mod loan;
mod migration;
mod model;
mod open;
mod pool_slots;
mod prewriting;
mod read_errors;
mod refused_growth;
mod restore;
mod row_map;
mod slow_write;
mod space;
mod support;
mod workload;
mod write_ahead;
