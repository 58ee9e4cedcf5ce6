//! Checks of the names and sizes that users supply.

use crate::request::{ControlError, NodeDescription};
use crate::state::MAX_VOLUME_BYTES;

const MAX_LABEL_BYTES: usize = 255;
const MAX_NAME_BYTES: usize = 128;

/// Returns the `ControlError` variant with the formatted message unless the condition holds.
macro_rules! ensure_condition {
    ($variant:ident, $condition:expr, $($message:tt)*) => {
        let is_valid: bool = $condition;
        if !is_valid {
            let message = format!($($message)*);
            return Err($crate::request::ControlError::$variant(message).into());
        }
    };
}
macro_rules! ensure_argument {
    ($($arguments:tt)*) => { $crate::machine::validation::ensure_condition!(InvalidArgument, $($arguments)*); };
}
macro_rules! ensure_value {
    ($($arguments:tt)*) => { $crate::machine::validation::ensure_condition!(InvalidValue, $($arguments)*); };
}
pub(crate) use {ensure_argument, ensure_condition, ensure_value};

pub(crate) fn validate_description(description: &NodeDescription) -> Result<(), ControlError> {
    validate_label("address", &description.address)?;
    validate_label("host", &description.host)?;
    validate_label("rack", &description.rack)?;
    validate_quota(description.quota_bytes)
}

pub(crate) fn validate_quota(quota_bytes: u64) -> Result<(), ControlError> {
    ensure_value!(quota_bytes > 0, "a quota must be above zero; drain the node to empty it");
    Ok(())
}

pub(crate) fn validate_label(kind: &str, label: &str) -> Result<(), ControlError> {
    validate_text(kind, label, MAX_LABEL_BYTES)
}

/// Checks a volume or snapshot name. In an export name, `@` separates the two.
pub(crate) fn validate_name(kind: &str, name: &str) -> Result<(), ControlError> {
    validate_text(kind, name, MAX_NAME_BYTES)?;
    ensure_value!(!name.contains(['@', '/']), "{kind} {name:?} contains '@' or '/'");
    Ok(())
}

pub(crate) fn validate_volume_size(size_bytes: u64) -> Result<(), ControlError> {
    ensure_value!(
        (1..=MAX_VOLUME_BYTES).contains(&size_bytes),
        "a volume's size must be between 1 byte and {} TiB, not {size_bytes} bytes",
        MAX_VOLUME_BYTES >> 40
    );
    Ok(())
}

fn validate_text(kind: &str, text: &str, max_bytes: usize) -> Result<(), ControlError> {
    ensure_value!(
        (1..=max_bytes).contains(&text.len()),
        "the {kind} must have 1 to {max_bytes} bytes, not {}",
        text.len()
    );
    ensure_value!(!text.contains(char::is_control), "{kind} {text:?} has a control character");
    ensure_value!(text.trim() == text, "{kind} {text:?} starts or ends with white space");
    Ok(())
}
