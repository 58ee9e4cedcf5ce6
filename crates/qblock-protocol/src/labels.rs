//! Host and rack labels, which name failure domains.

/// The rack label of a node whose configuration has none.
pub const DEFAULT_RACK: &str = "default";

/// Returns whether two host names can be those of one machine: they are equal, or one is the other
/// with a domain. The letter case is ignored.
pub fn is_same_host(first: &str, second: &str) -> bool {
    let extends = |qualified: &str, short: &str| {
        qualified.split_once('.').is_some_and(|(name, _)| name.eq_ignore_ascii_case(short))
    };
    first.eq_ignore_ascii_case(second) || extends(first, second) || extends(second, first)
}
