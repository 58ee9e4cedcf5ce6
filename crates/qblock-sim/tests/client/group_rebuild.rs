//! The operator's rebuild of groups that have lost their majority.

use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_protocol::message::block::Read;
use qblock_sim::{Cluster, wait_until};

use crate::support::{
    BLOCK, assert_content, create_config, create_options, create_snapshot, record_requests,
    run_on_three_nodes, run_scenario, write_data,
};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Restarts `node-1` and `node-2` with empty disks, and waits until both have registered again.
async fn erase_two_nodes(cluster: &Rc<Cluster>) {
    let names = ["node-1", "node-2"];
    let members = names.map(|name| cluster.borrow_state().find_node(name).unwrap().to_member());
    names.into_iter().for_each(|name| cluster.wipe_disk(name));
    names.into_iter().for_each(|name| cluster.start_process(name));
    let check_members = || {
        let are_lost = members.iter().all(|&member| cluster.borrow_state().is_member_lost(member));
        are_lost.then_some(()).ok_or_else(|| format!("members={members:?} are not both lost"))
    };
    wait_until(TIMEOUT, check_members).await;
}

async fn rebuild_groups(cluster: &Cluster) -> Result<(), AdminError> {
    let admin = cluster.connect_admin();
    admin.rebuild_groups(&admin.find_lost_groups().await?).await
}

/// The simulator's checks forbid a loss, so this observes the request that would reveal one.
#[test]
fn confirms_cached_snapshot_block_after_rebuild_although_controllers_were_just_lost() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        cluster.wait_until_healed().await;
        let snapshot = client.open_volume("disk@image").await.unwrap();
        for _ in 0..20 {
            assert_content(&snapshot, 0, &data).await;
        }
        let controller_names = cluster.list_controller_names();
        let controller_names = Vec::from_iter(controller_names.iter().map(String::as_str));
        cluster.network().add_partition(&["first"], &controller_names);
        erase_two_nodes(cluster).await;

        rebuild_groups(cluster).await.unwrap();

        let reads = record_requests::<Read>(cluster);
        assert_content(&snapshot, 0, &data).await;
        assert!(!reads.borrow().is_empty(), "no member has confirmed the cached record");
    });
}

#[test]
fn changes_nothing_while_node_that_is_no_member_is_down() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        erase_two_nodes(cluster).await;
        let name = cluster.add_node(400);
        let check_node = || cluster.borrow_state().find_node(&name).map(drop).ok_or(name.clone());
        wait_until(TIMEOUT, check_node).await;
        cluster.kill_process(&name);
        cluster.start_process("node-0");
        let list_groups = || Vec::from_iter(cluster.borrow_state().iter_groups().map(|it| *it.1));
        let groups = list_groups();

        let result = rebuild_groups(cluster).await;

        let Err(AdminError::SourcesMissing { node_names }) = result else { panic!("{result:?}") };
        assert_eq!((node_names, list_groups()), (vec![name.clone()], groups));
        cluster.remove_node(&name).await.unwrap();
        rebuild_groups(cluster).await.unwrap();
        assert_content(&volume, 0, &data).await;
    });
}
