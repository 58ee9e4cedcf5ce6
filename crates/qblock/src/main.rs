//! The `qblock` command.

fn main() {}
