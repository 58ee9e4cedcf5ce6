//! Directed tests of replica set changes, rejoins, the planner and purges.

mod change;
mod planner;
mod purge;
mod rejoin;
mod support;
