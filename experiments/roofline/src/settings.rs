//! The switches. All processes share one copy, which the driver changes between phases.

use anyhow::{Context, Result, bail};

macro_rules! define_settings {
    ($($(#[$documentation:meta])* $name:ident = $default:expr,)*) => {
        #[derive(Clone, Copy)]
        pub struct Settings {
            $($(#[$documentation])* pub $name: usize,)*
        }

        impl Settings {
            pub const DEFAULT: Self = Self { $($name: $default,)* };

            /// Returns a copy with `assignments` applied, such as `votes=3,encrypt=0`.
            pub fn apply_assignments(mut self, assignments: &str) -> Result<Self> {
                for assignment in assignments.split(',').filter(|&text| text != "default") {
                    let (name, value) = (assignment.split_once('='))
                        .with_context(|| format!("expected name=value, got {assignment:?}"))?;
                    match name {
                        $(stringify!($name) => self.$name = value.parse()?,)*
                        _ => bail!("unknown setting {name:?}"),
                    }
                }
                Ok(self)
            }
        }
    };
}

define_settings! {
    // Fixed when the cluster starts.

    /// Node processes. The total quota stays the same, so 12 models two shards in each of 6 nodes.
    nodes = 6,
    /// Threads in each of the 6 gateways.
    gateway_threads = 7,
    volumes = 40,
    /// Size of all volumes. Three copies of 3,482 MiB are 85% of 6 x 2 GiB.
    live_mib = 3482,
    /// Required copies as a percentage of each node's file.
    fill = 85,
    /// Percentage of the spare space that holds the log. The rest are free units.
    log_percent = 72,
    /// Pages in the unit of redirection: 16 for slots of 64 KiB, or 4 or 1.
    unit = 16,
    /// 1: direct writes overwrite the old data, so a power loss can tear them.
    in_place = 0,
    /// 1: write-back goes to memory instead of the disk. With `direct_pages=999`, this is an
    /// append-only log whose cleaning is free: an upper bound, not a usable layout.
    free_cleaning = 0,

    // Can change between phases.

    /// Fewest pages in whole units that bypass the log. 999 sends all writes through the log.
    direct_pages = 16,
    /// Order of a direct write and its record. 0: concurrent. 1: data first, and one flush for
    /// both. 2: data first, and one flush for each.
    order = 0,
    /// 0: `RWF_DSYNC`. 1: write, then `fdatasync`. 2: the same on an unmodified file, which omits
    /// the inode write, as a raw device would. 3: no flush, which is not durable on this disk.
    sync = 0,
    /// 1: disk requests are omitted. Needs `free_cleaning=1,direct_pages=999`.
    no_disk = 0,
    /// A vote also waits for a durable write to a witness file. 1: after its frame. 2: beside it.
    witness = 0,
    /// Most log frames in flight.
    frames = 4,
    /// A frame overlaps the previous one only this long after its submission.
    overlap_us = 500,
    /// Write-back requests in flight while the log is not short of space.
    write_back_depth = 8,
    /// Write-back starts once this many pages of the log have expired.
    write_back_batch = 1,
    /// 1: write-back starts only while no frame is in flight, unless the log is short of space.
    idle_write_back = 0,
    /// 1: disk requests use a registered buffer.
    registered = 1,
    votes = 2,
    /// If not 0, the third copy and its vote wait up to this long for other traffic of their link.
    lazy_us = 0,
    /// If not 0, writes over 64 KiB are sent in parts of this many pages, `window` at a time.
    chunk = 0,
    window = 1,
    /// 1: a write waits until earlier writes of the same 64 KiB blocks have their quorum.
    lock = 0,
    /// 1: AES-128-GCM between gateways and nodes.
    encrypt = 1,
    /// A thread polls for this long after its last event before it sleeps.
    node_poll_us = 0,
    gateway_poll_us = 0,
    /// 1: each node has its own CPU, which no gateway or load thread uses.
    pin = 0,
    /// CPU time that is spent for each request, to model the cost of omitted logic.
    node_work_us = 0,
    gateway_work_us = 0,
}

#[derive(Clone, Copy)]
pub struct SharedSettings(*mut Settings);

// SAFETY: the mapping is never unmapped, and it is written only while no request is in flight.
unsafe impl Send for SharedSettings {}

impl SharedSettings {
    pub fn new(settings: Settings) -> Self {
        let shared =
            Self(crate::system::map_memory(size_of::<Settings>(), true).as_mut_ptr().cast());
        shared.store(settings);
        shared
    }

    pub fn load(self) -> Settings {
        // SAFETY: see `Send`. Every bit pattern is valid.
        unsafe { self.0.read_volatile() }
    }

    pub fn store(self, settings: Settings) {
        // SAFETY: see `Send`.
        unsafe { self.0.write_volatile(settings) }
    }
}
