//! The result of a write whose holders issue no permit for missed blocks (R2).

use qblock_client::{Volume, VolumeError};
use qblock_protocol::message::block::AcquirePermit;
use qblock_sim::{Cluster, RuleAction};

use crate::support::{
    BLOCK, STRIPE, assert_zeros, generate_data, get_head_key, run_on_three_nodes,
};

/// Writes two blocks at `offset` while one member is down and the second stripe gets no permit.
async fn write_without_permit(cluster: &Cluster, volume: &Volume, offset: u64) -> VolumeError {
    cluster.kill_process("node-2");
    let key = get_head_key(cluster, volume, STRIPE);
    cluster.network().add_rule(RuleAction::Hold, move |message| {
        message.decode_request::<AcquirePermit>().is_some_and(|request| request.permit_id.0 == key)
    });
    volume.write(offset, generate_data(1, 2 * BLOCK)).await.unwrap_err()
}

#[test]
fn refuses_write_without_change_when_no_stripe_gets_permit() {
    run_on_three_nodes(async |cluster, _, volume| {
        let error = write_without_permit(cluster, &volume, STRIPE).await;

        assert!(!error.is_indeterminate(), "error={error}");
        assert_zeros(&volume, STRIPE, 2 * BLOCK).await;
    });
}

#[test]
fn reports_indeterminate_write_when_only_one_stripe_gets_permit() {
    run_on_three_nodes(async |cluster, _, volume| {
        let error = write_without_permit(cluster, &volume, STRIPE - BLOCK).await;

        assert!(error.is_indeterminate(), "error={error}");
    });
}
