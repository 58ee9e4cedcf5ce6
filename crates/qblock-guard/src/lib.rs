//! Names for the checks that mutation tests disable.
//!
//! `scripts/mutants/check.py` replaces [`is_enabled`] in a copy of the workspace. No other build can
//! disable a guard, and the optimizer removes the branch.

/// Names a clause of a rule. `scripts/mutants/rules/` lists the test that fails without it.
///
/// - `guard!("R2.epoch")` is `true`, and `false` in that mutant:
///   `if guard!("R2.epoch") && epoch < fence { return Err(Fenced) }`.
/// - `guard!("R1.sync", sequence, else 0)` is `sequence`, and `0` in that mutant.
///
/// Several uses of one name are disabled together.
#[macro_export]
macro_rules! guard {
    ($name:literal $(,)?) => {
        $crate::is_enabled($name)
    };
    ($name:literal, $value:expr, else $mutated_value:expr $(,)?) => {
        if $crate::is_enabled($name) { $value } else { $mutated_value }
    };
}

#[doc(hidden)]
#[inline(always)]
pub fn is_enabled(_name: &str) -> bool {
    true
}
