//! Validation of changes to the cluster's settings.

use std::time::Duration;

use crate::machine::validation::{ensure_argument, ensure_value};
use crate::request::{ControlError, Setting};
use crate::state::Settings;

const LIMIT_NAMES: [&str; 4] = ["low_water", "high_water", "write_limit", "repair_limit"];
const MIN_LIMIT_PERCENT: f64 = 1.0;
/// The remainder is the smallest recovery reserve.
const MAX_LIMIT_PERCENT: f64 = 99.0;
const MAX_DURATION_DAYS: u64 = 3650;

pub(super) fn apply_setting(
    mut settings: Settings,
    setting: Setting,
) -> Result<Settings, ControlError> {
    match setting {
        Setting::LowWater(fraction) => set_limit(&mut settings, 0, fraction)?,
        Setting::HighWater(fraction) => set_limit(&mut settings, 1, fraction)?,
        Setting::WriteLimit(fraction) => set_limit(&mut settings, 2, fraction)?,
        Setting::RepairLimit(fraction) => set_limit(&mut settings, 3, fraction)?,
        Setting::ReplacementGracePeriod(duration) => {
            validate_duration("replacement_grace_period", duration)?;
            settings.replacement_grace_period = duration;
        }
        Setting::ScrubInterval(duration) => {
            validate_duration("scrub_interval", duration)?;
            settings.scrub_interval = duration;
        }
        Setting::ReadCopies(is_enabled) => settings.read_copies = is_enabled,
    }
    Ok(settings)
}

/// Sets the limit `LIMIT_NAMES[index]`, and moves each lower limit that reaches the next one to
/// one percentage point below it.
fn set_limit(settings: &mut Settings, index: usize, fraction: f64) -> Result<(), ControlError> {
    let Settings { low_water, high_water, write_limit, repair_limit, .. } = settings;
    let limits = [low_water, high_water, write_limit, repair_limit];
    let (name, percent) = (LIMIT_NAMES[index], convert_to_percent(fraction));
    ensure_value!(
        (MIN_LIMIT_PERCENT..=MAX_LIMIT_PERCENT).contains(&percent),
        "{name} must be between {MIN_LIMIT_PERCENT}% and {MAX_LIMIT_PERCENT}%, not {percent}%"
    );
    if let Some(next_name) = LIMIT_NAMES.get(index + 1) {
        ensure_argument!(
            fraction <= *limits[index + 1],
            "{name}={percent}% would exceed {next_name}={}%; raise {next_name} first",
            convert_to_percent(*limits[index + 1])
        );
    }
    *limits[index] = fraction;
    for lower_index in (0..index).rev() {
        let upper_limit = *limits[lower_index + 1];
        if *limits[lower_index] >= upper_limit {
            *limits[lower_index] = (convert_to_percent(upper_limit) - 1.0).max(0.0) / 100.0;
        }
    }
    Ok(())
}

/// Rounds away the representation error, so that 0.57 is printed as 57.
fn convert_to_percent(fraction: f64) -> f64 {
    (fraction * 1e8).round() / 1e6
}

fn validate_duration(name: &str, duration: Duration) -> Result<(), ControlError> {
    ensure_value!(
        !duration.is_zero() && duration.as_secs() <= MAX_DURATION_DAYS * 24 * 60 * 60,
        "{name} must be above zero and at most {MAX_DURATION_DAYS} days, not {duration:?}"
    );
    Ok(())
}
