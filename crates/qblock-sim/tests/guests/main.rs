//! NBD guests on the production gateway, by attachment ID and by bare name (W1 to W8).
//!
//! Besides its own assertions, each test gets the checks of `Fleet::run`.

mod commands;
mod connections;
mod failover;
mod leaderless;
mod migration;
mod names;
mod reloads;
mod requested_transfers;
mod restarts;
mod schedules;
mod support;
