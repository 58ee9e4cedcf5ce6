//! The production mirror between simulated clusters (M1 to M7).

mod clones;
mod races;
mod site;
mod snapshots;
mod switches;
