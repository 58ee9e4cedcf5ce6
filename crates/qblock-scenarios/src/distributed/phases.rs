//! The phases that `--phases` can name.

use std::time::Duration;

use qblock_bench::{Pacing, Phase, Workload};
use qblock_console::units::{parse_duration, parse_size};
use qblock_protocol::{BLOCK_BYTES, PAGES_PER_BLOCK};

use super::Arguments;

/// Bytes that the workstation workload writes per request, on average over reads and writes.
const WORKSTATION_BYTES_PER_REQUEST: f64 = 29_706.0;
const PAGE_WRITES: Workload = Workload::RandomWrite { page_count: 1 };
const BLOCK_WRITES: Workload = Workload::RandomWrite { page_count: PAGES_PER_BLOCK };
const KINDS: [(&str, Workload, Intensity); 11] = [
    ("paced_64k", BLOCK_WRITES, Intensity::Paced),
    ("paced_workstation", Workload::Workstation, Intensity::Paced),
    ("paced_echo", Workload::Workstation, Intensity::Paced),
    ("depth_1_4k", PAGE_WRITES, Intensity::Single),
    ("depth_1_64k", BLOCK_WRITES, Intensity::Single),
    ("peak_4k", PAGE_WRITES, Intensity::Peak),
    ("peak_64k", BLOCK_WRITES, Intensity::Peak),
    ("peak_workstation", Workload::Workstation, Intensity::Peak),
    ("peak_echo", Workload::Workstation, Intensity::Peak),
    ("repair", Workload::Workstation, Intensity::Paced),
    ("growth", Workload::Growth, Intensity::Paced),
];

#[derive(Clone, Copy)]
enum Intensity {
    Paced,
    Single,
    Peak,
}

#[derive(Clone)]
pub struct PhaseOption {
    pub text: String,
    pub workload: Workload,
    pub is_echo: bool,
    /// Whether the nodes that are down are replaced during the phase.
    pub is_repair: bool,
    intensity: Intensity,
    total_write_rate: Option<u64>,
    duration: Option<Duration>,
}

impl PhaseOption {
    /// Parses `NAME[@RATE][/DURATION]`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (load, duration) = split_suffix(text, '/');
        let (name, rate) = split_suffix(load, '@');
        let kind = KINDS.iter().find(|kind| kind.0.eq_ignore_ascii_case(name.trim()));
        let &(name, workload, intensity) =
            kind.ok_or_else(|| format!("expected one of {}", KINDS.map(|kind| kind.0).join(", ")))?;
        let total_write_rate = rate.map(parse_size).transpose()?;
        if total_write_rate.is_some_and(|rate| rate == 0 || !matches!(intensity, Intensity::Paced))
        {
            return Err("only a paced phase takes a rate, which must be above zero".into());
        }
        Ok(Self {
            text: text.trim().into(),
            workload,
            is_echo: name.ends_with("echo"),
            is_repair: name == "repair",
            intensity,
            total_write_rate,
            duration: duration.map(parse_duration).transpose()?,
        })
    }

    /// `share_bytes` is the data with which this instance would fill its share of the cluster.
    pub fn to_phase(&self, arguments: &Arguments, share_bytes: f64) -> Phase {
        let workload = self.workload;
        let write_rate = (self.total_write_rate).map_or(arguments.write_rate as f64, |rate| {
            rate as f64 / f64::from(arguments.instances)
        });
        let bytes_per_request = match workload {
            Workload::Workstation => WORKSTATION_BYTES_PER_REQUEST,
            _ => BLOCK_BYTES as f64,
        };
        let pacing = match self.intensity {
            Intensity::Paced => {
                Pacing::OpenLoop { requests_per_second: write_rate / bytes_per_request }
            }
            Intensity::Single => Pacing::ClosedLoop { depth: 1 },
            Intensity::Peak => Pacing::ClosedLoop { depth: arguments.depth },
        };
        let default_duration = match workload {
            Workload::Growth => Duration::from_secs_f64(share_bytes / write_rate),
            _ => arguments.duration,
        };
        Phase { workload, pacing, duration: self.duration.unwrap_or(default_duration) }
    }
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}
