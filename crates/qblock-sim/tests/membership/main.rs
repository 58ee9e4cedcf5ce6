//! Directed tests of replica set changes, rejoins, the planner and purges.

mod admission;
mod catch_up;
mod change;
mod clones;
mod cluster_restore;
mod damaged_write;
mod full_member;
mod full_table;
mod growth;
mod limited_space;
mod planner;
mod position_costs;
mod priority;
mod purge;
mod rejoin;
mod rollback;
mod row_grants;
mod slow_member;
mod spread;
mod stored_commands;
mod support;
mod upgrade;
