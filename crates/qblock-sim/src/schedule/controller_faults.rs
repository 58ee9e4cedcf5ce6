//! Faults that give the Raft controllers different states, or two leaders.

use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use super::{Driver, FaultKind};
use crate::{Message, RuleAction};

/// Time in which the other controllers usually elect a leader, while the old one still serves.
const ELECTION_DURATION: Duration = Duration::from_secs(3);

impl Driver {
    pub(super) async fn inject_controller_fault(&self, kind: FaultKind) {
        let (cluster, names) = (&self.cluster, self.cluster.list_controller_names());
        let leader_name = cluster.get_leader_name().filter(|_| self.draw_bool(0.7));
        let name = leader_name.unwrap_or_else(|| self.pick_item(&names));
        cluster.controller_log().set_commit_delay(self.draw_duration(Duration::from_millis(50)));
        let hold_fault =
            join(self.hold_fault(), sleep(self.draw_range(Duration::ZERO..ELECTION_DURATION)));
        match kind {
            FaultKind::LeaderChange if !self.schedule.options.uses_raft => {
                cluster.controller_log().rotate_leader();
            }
            FaultKind::LeaderChange => {
                cluster.kill_process(&name);
                cluster.start_process(&name);
            }
            FaultKind::ControllerPause => {
                cluster.pause_process(&name);
                hold_fault.await;
                cluster.resume_process(&name);
            }
            FaultKind::ControllerPartition => {
                let mut peers = names;
                peers.retain(|peer| *peer != name);
                if self.draw_bool(0.3) {
                    peers = vec![self.pick_item(&peers)];
                }
                let (blocks_sent, blocks_received) =
                    self.pick_item(&[(true, true), (true, true), (true, false), (false, true)]);
                let is_blocked = move |message: &Message| {
                    peers.iter().any(|peer| {
                        (blocks_sent && message.is_from(&name) && message.is_to(peer))
                            || (blocks_received && message.is_from(peer) && message.is_to(&name))
                    })
                };
                let action = self.pick_item(&[RuleAction::Drop, RuleAction::Hold]);
                let rule_id = cluster.network().add_rule(action, is_blocked);
                hold_fault.await;
                cluster.network().remove_rule(rule_id);
            }
            // A second wipe before the first controller has rejoined would lose the majority.
            FaultKind::ControllerWipe if self.has_wiped_controller.replace(true) => {}
            FaultKind::ControllerWipe => {
                cluster.wipe_controller(&name);
                self.hold_fault().await;
                cluster.start_process(&name);
            }
            _ => unreachable!("kind={kind:?} does not concern one controller"),
        }
    }
}
