//! The parts that every subsystem of the node builds on. None of them depends on a subsystem.

use std::cell::RefCell;
use std::rc::Rc;

use qblock_protocol::{GroupId, StateUpdate};
use qblock_quorum::Cluster;
use qblock_store::Store;

use crate::activity::Activity;
use crate::checked_revisions::CheckedRevisions;
use crate::comparisons::Comparisons;
use crate::entries::Entries;
use crate::events::Events;
use crate::identity::Identity;
use crate::journal::Journal;
use crate::local_groups::LocalGroups;
use crate::log::DurableLog;
use crate::pacer::Pacer;
use crate::position_files::PositionFiles;
use crate::scheduler::Scheduler;
use crate::space_report::{SpaceReporter, convert_slots_to_bytes};
use crate::voting::Voter;
use crate::{NodeConfig, NodeCounters};

/// It has none of a subsystem's state. Code that needs few parts takes only those.
pub(crate) struct Replica {
    pub config: NodeConfig,
    pub store: Store,
    pub cluster: Rc<Cluster>,
    pub journal: Rc<Journal>,
    pub log: Rc<DurableLog>,
    pub identity: Rc<Identity>,
    pub voter: Voter,
    pub entries: Entries,
    pub comparisons: RefCell<Comparisons>,
    pub checked_revisions: RefCell<CheckedRevisions>,
    pub groups: RefCell<LocalGroups>,
    pub space: SpaceReporter,
    pub pacer: Pacer,
    pub scheduler: Scheduler,
    pub events: Rc<Events>,
    pub counters: Rc<RefCell<NodeCounters>>,
    pub activity: Activity,
}

impl Replica {
    /// Counts the change of the required copies, so that the controllers do not take it for growth.
    pub fn set_group_surplus(&self, group_id: GroupId, is_surplus: bool) {
        let get_required_bytes =
            || convert_slots_to_bytes(self.store.get_required_counts().slot_count);
        let earlier_bytes = get_required_bytes();
        self.store.set_group_surplus(group_id, is_surplus);
        let (later_bytes, mut counters) = (get_required_bytes(), self.counters.borrow_mut());
        counters.released_bytes += earlier_bytes.saturating_sub(later_bytes);
        counters.readopted_bytes += later_bytes.saturating_sub(earlier_bytes);
    }

    /// Call it when copies pass to another replica set. Until all four nodes of a move have reported it,
    /// the leader counts the group's part of a pool from both sets or from neither.
    pub fn request_pool_report(&self) {
        if !self.cluster.state().pools().is_empty() {
            self.events.report_changed.notify_one();
        }
    }

    pub fn new(config: NodeConfig, store: Store, cluster: Rc<Cluster>, journal: Journal) -> Self {
        let group_count = config.store.group_count;
        let journal = Rc::new(journal);
        let identity = Rc::new(Identity::new(store.clone()));
        let files = PositionFiles::new(&config, cluster.clone(), identity.clone());
        let log = Rc::new(DurableLog::new(store.clone(), cluster.clone(), journal.clone(), files));
        let (events, counters) = (Rc::<Events>::default(), Rc::<RefCell<_>>::default());
        Self {
            voter: Voter::new(group_count, cluster.clone(), identity.clone(), log.clone()),
            entries: Entries {
                group_count,
                store: store.clone(),
                cluster: cluster.clone(),
                journal: journal.clone(),
                counters: counters.clone(),
                events: events.clone(),
                sweep_bases: RefCell::default(),
            },
            comparisons: RefCell::default(),
            checked_revisions: RefCell::new(CheckedRevisions::new(journal.get_checked_revision())),
            groups: RefCell::default(),
            space: SpaceReporter::new(store.clone(), events.clone(), config.filesystem_id),
            pacer: Pacer::new(&config, store.clone()),
            scheduler: Scheduler::new(cluster.clone(), config.membership.heartbeat_interval),
            activity: Activity::new(counters.clone()),
            config,
            store,
            cluster,
            journal,
            log,
            identity,
            events,
            counters,
        }
    }

    /// Journals newly merged entries, and wakes the background work that they concern.
    pub fn handle_state_update(&self, update: &StateUpdate) {
        self.journal.append_state(update);
        if !update.groups.is_empty() {
            let mut comparisons = self.comparisons.borrow_mut();
            update.groups.iter().for_each(|&(id, _)| comparisons.handle_group_change(id));
            self.events.groups_changed.notify_one();
        }
        if let Some(settings) = &update.settings {
            self.store.set_limits(&settings.value);
            self.events.demotion_needed.notify_one();
        }
        if let Some(deleted) = &update.deleted_volumes {
            self.activity.retain_volumes(|volume_id| !deleted.value.contains(volume_id));
        }
        if update.deleted_volumes.is_some()
            || update.volumes.iter().any(|volume| self.entries.needs_layer_sweep(volume))
        {
            self.events.collection_needed.notify_one();
        }
        if update.volumes.iter().any(|volume| volume.unclean_epoch.is_some()) {
            self.events.are_volumes_clean.set(false);
            self.events.resolution_needed.notify_one();
        }
    }
}
