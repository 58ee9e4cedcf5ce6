//! Linearizability checker for block histories.
