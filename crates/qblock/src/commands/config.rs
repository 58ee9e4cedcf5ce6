//! `qblock config`: the cluster-wide settings.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{Subcommand, ValueEnum};
use humantime::format_duration;
use qblock_protocol::Settings;
use qblock_protocol::message::control::{AdminCommand, Setting};

use super::GlobalOptions;
use crate::output::format_fields;
use crate::units::{format_fraction, parse_duration, parse_fraction, parse_switch};

#[derive(Subcommand)]
pub enum Command {
    /// Show all settings, or one
    Get {
        #[arg(ignore_case = true)]
        key: Option<Key>,
    },
    /// Change a setting on the running cluster, and show the resulting settings
    Set {
        #[arg(ignore_case = true)]
        key: Key,
        /// Such as 90%, 10s or true
        value: String,
    },
}

#[derive(Clone, Copy, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Key {
    /// Fill at which a node stops dropping surplus and cached copies
    #[value(alias = "low-water")]
    LowWater,
    /// Fill above which a node drops surplus and cached copies, and then relocates groups
    #[value(alias = "high-water")]
    HighWater,
    /// Required fill above which a node refuses new blocks and relocations
    #[value(alias = "write-limit")]
    WriteLimit,
    /// Required fill above which a node refuses the repair of a third copy
    #[value(alias = "repair-limit")]
    RepairLimit,
    /// Time for which a node must be silent before it is replaced
    #[value(alias = "replacement-grace-period")]
    ReplacementGracePeriod,
    /// Time in which a node verifies all its required copies once
    #[value(alias = "scrub-interval")]
    ScrubInterval,
    /// Whether gateways create and use cached copies in their own rack
    #[value(alias = "read-copies")]
    ReadCopies,
}

impl Key {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no key is hidden").get_name().into()
    }

    fn parse_value(self, text: &str) -> Result<Setting, String> {
        match self {
            Self::LowWater => parse_fraction(text).map(Setting::LowWater),
            Self::HighWater => parse_fraction(text).map(Setting::HighWater),
            Self::WriteLimit => parse_fraction(text).map(Setting::WriteLimit),
            Self::RepairLimit => parse_fraction(text).map(Setting::RepairLimit),
            Self::ReplacementGracePeriod => {
                parse_duration(text).map(Setting::ReplacementGracePeriod)
            }
            Self::ScrubInterval => parse_duration(text).map(Setting::ScrubInterval),
            Self::ReadCopies => parse_switch(text).map(Setting::ReadCopies),
        }
    }

    /// Returns the value in a form that [`Self::parse_value`] accepts.
    fn format_value(self, settings: &Settings) -> String {
        match self {
            Self::LowWater => format_fraction(settings.low_water),
            Self::HighWater => format_fraction(settings.high_water),
            Self::WriteLimit => format_fraction(settings.write_limit),
            Self::RepairLimit => format_fraction(settings.repair_limit),
            Self::ReplacementGracePeriod => {
                format_duration(settings.replacement_grace_period).to_string()
            }
            Self::ScrubInterval => format_duration(settings.scrub_interval).to_string(),
            Self::ReadCopies => settings.read_copies.to_string(),
        }
    }
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let (settings, selected_key) = match self {
            Self::Get { key } => (admin.fetch_state().await?.settings().clone(), key),
            Self::Set { key, value } => {
                let setting = key.parse_value(&value).unwrap_or_else(|cause| {
                    let message =
                        format!("invalid value {value:?} for {}: {cause}\n", key.get_name());
                    clap::Error::raw(ErrorKind::ValueValidation, message).exit()
                });
                admin.run_command(AdminCommand::ChangeSetting(setting)).await?;
                // Lowering one limit can lower others, so all settings are shown.
                (admin.cluster().state().settings().clone(), None)
            }
        };
        let keys = selected_key.as_ref().map_or(Key::value_variants(), std::slice::from_ref);
        let values: BTreeMap<_, _> =
            keys.iter().map(|key| (key.get_name(), key.format_value(&settings))).collect();
        options.output.print_report(&values, |values| match selected_key {
            Some(key) => key.format_value(&settings),
            None => {
                format_fields(values.iter().map(|(name, value)| (name.as_str(), value.clone())))
            }
        })
    }
}
