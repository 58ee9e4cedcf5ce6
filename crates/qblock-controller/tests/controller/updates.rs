//! The large updates that processes need after a burst of changes.

use futures::future::{join, join_all};
use qblock_protocol::message::control::{FetchLatestState, Heartbeat};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{ClusterState, Revision};

use crate::harness::{TestCluster, TestNode, run_test};

/// Stops the heartbeats, and creates volumes. Returns the state after each of `volume_counts`.
async fn create_volumes<const N: usize>(
    cluster: &mut TestCluster,
    volume_counts: [usize; N],
) -> [ClusterState; N] {
    join_all(cluster.nodes.iter_mut().map(TestNode::stop_tasks)).await;
    let (mut states, mut start_index) = (Vec::new(), 0);
    for end_index in volume_counts {
        let create_volume = async |index| cluster.create_volume(&format!("disk-{index}")).await;
        join_all((start_index..end_index).map(create_volume)).await;
        states.push(cluster.log.borrow_state().clone());
        start_index = end_index;
    }
    states.try_into().unwrap()
}

/// Sends a heartbeat of each node at once, with the revision of its element of `states`. Checks that
/// each reply completes that state, and returns the base revision of each.
async fn send_heartbeats(cluster: &TestCluster, states: &[ClusterState]) -> Vec<Revision> {
    let calls = cluster.nodes.iter().zip(states).map(async |(node, state)| {
        let heartbeat = Heartbeat {
            known_revision: state.revision(),
            ..node.create_heartbeat(LogPosition::default())
        };
        let update = node.peer.call_leader(&heartbeat).await.unwrap().take_update();
        let (base_revision, mut state) = (update.base_revision, state.clone());
        state.merge(update);
        assert_eq!(state, *cluster.log.borrow_state());
        base_revision
    });
    join_all(calls).await
}

#[tokio::test(start_paused = true)]
async fn shares_one_large_update_among_waiting_nodes() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let states = create_volumes(&mut cluster, [0, 10, 20, 300]).await;

        assert_eq!(send_heartbeats(&cluster, &states).await, [states[0].revision(); 3]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn shares_no_update_with_later_or_much_earlier_base() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let [first, second, third, _] = create_volumes(&mut cluster, [0, 10, 400, 700]).await;
        let states = [second, first, third];

        let expected = states.each_ref().map(ClusterState::revision);
        assert_eq!(send_heartbeats(&cluster, &states).await, expected);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn shares_whole_state_only_with_client_without_state() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let [state, _] = create_volumes(&mut cluster, [0, 300]).await;
        let fetch_base_revision = async |known_revision| {
            let reply = cluster.0.call_leader(&FetchLatestState { known_revision }).await;
            reply.unwrap().decode().base_revision
        };

        let calls =
            join(fetch_base_revision(Revision::ZERO), fetch_base_revision(state.revision()));
        assert_eq!(calls.await, (Revision::ZERO, state.revision()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn shares_no_update_that_precedes_request() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        create_volumes(&mut cluster, [300]).await;
        cluster.fetch_state().await;
        cluster.create_volume("later").await;

        assert_eq!(cluster.fetch_state().await, *cluster.log.borrow_state());
    })
    .await;
}
