//! Damage to what a disk wrote last before a crash, which recovery must not take for a torn write.

use std::time::Duration;

use tokio::time::timeout;

use super::Driver;

const WRITE_TIMEOUT: Duration = Duration::from_millis(250);

impl Driver {
    /// Crashes the node `name` directly after a write, often with all witnesses of its log, and
    /// damages its last disk writes. Another node may miss the write, and a third one start late.
    pub(super) async fn damage_last_writes(&self, name: &str) {
        let (cluster, node_names) = (&self.cluster, self.cluster.list_node_names());
        let is_compound = !self.schedule.is_always_available;
        let paused_name = (is_compound && self.draw_bool(0.6)).then(|| self.pick_item(&node_names));
        paused_name.iter().for_each(|name| cluster.pause_process(name));
        if let Some(volume) = self.pick_volume() {
            let (writer, pages) = (self.get_writer(&volume.name), self.draw_pages(0.3));
            let _ = timeout(WRITE_TIMEOUT, cluster.write(&writer, &volume.name, pages)).await;
        }
        let names = match is_compound {
            true => self.pick_item(&[vec![name.into()], node_names, cluster.list_process_names()]),
            false => vec![name.into()],
        };
        let loses_power = self.draw_bool(0.5);
        for name in &names {
            if loses_power { cluster.cut_power(name) } else { cluster.kill_process(name) }
        }
        paused_name.iter().for_each(|name| cluster.resume_process(name));
        (0..self.pick_item(&[1, 1, 3])).for_each(|_| cluster.damage_last_write(name));

        let late_name = self.pick_item(&names);
        names
            .iter()
            .filter(|&name| *name != late_name)
            .for_each(|name| cluster.start_process(name));
        self.hold_fault().await;
        cluster.start_process(&late_name);
    }
}
