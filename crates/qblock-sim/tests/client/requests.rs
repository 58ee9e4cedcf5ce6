//! Request limits, ordering and merging, and the form in which blocks are sent.

use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use qblock_client::{ErrorKind, MAX_REQUEST_BYTES, Segment};
use qblock_protocol::message::block::{Accept, Commit, Read, Stage};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{Content, PageMask};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, RequestLog, STRIPE, VOLUME_BYTES, assert_content, create_clone, create_config,
    create_options, create_snapshot, generate_data, get_error_kind, record_requests,
    run_on_three_nodes, run_scenario, write_data,
};

fn get_last_content(accepts: &RequestLog<Accept>) -> Content {
    accepts.borrow().last().unwrap().1.proposals[0].content.clone()
}

#[test]
fn refuses_invalid_requests_with_their_error_kinds() {
    run_on_three_nodes(async |cluster, client, volume| {
        create_snapshot(cluster, "disk", "old").await;
        let snapshot = client.open_volume("disk@old").await.unwrap();
        let invalid = Some(ErrorKind::InvalidArgument);

        assert_eq!(get_error_kind(volume.write(VOLUME_BYTES - 1, "ab".into()).await), invalid);
        assert_eq!(get_error_kind(volume.discard(1, u64::MAX).await), invalid);
        assert_eq!(get_error_kind(volume.read(0, MAX_REQUEST_BYTES + 1).await), invalid);
        assert_eq!(get_error_kind(volume.list_extents(VOLUME_BYTES, 1).await), invalid);
        assert_eq!(volume.read(VOLUME_BYTES, 0).await.unwrap(), []);
        assert_eq!(get_error_kind(snapshot.discard(0, 1).await), Some(ErrorKind::NotPermitted));
        for name in ["", "other", "disk@", "disk@other"] {
            assert_eq!(get_error_kind(client.open_volume(name).await), Some(ErrorKind::NotFound));
        }
    });
}

#[test]
fn fails_reads_of_deleted_volume_after_its_name_is_reused() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        cluster.administer_volume("disk", VolumeCommand::Delete { is_forced: true }).await.unwrap();
        cluster.create_volume("disk", false).await.unwrap();

        let new_volume = client.open_volume("disk").await.unwrap();

        assert_eq!(new_volume.read(0, 10).await.unwrap(), [Segment::Hole(10)]);
        assert_eq!(get_error_kind(volume.read(0, 10).await), Some(ErrorKind::NotFound));
    });
}

#[test]
fn reads_back_unaligned_write_of_maximum_length() {
    run_scenario(create_options(&[700; 3]), create_config("first"), async |_, _, volume| {
        let data = write_data(&volume, 777, MAX_REQUEST_BYTES as u64, 1).await;

        assert_content(&volume, 777, &data).await;
    });
}

#[test]
fn merges_writes_that_queue_behind_one_block() {
    run_on_three_nodes(async |_, client, volume| {
        let data = generate_data(1, BLOCK);
        let write_sector = |start| volume.write(start as u64, data.slice(start..start + 512));

        try_join_all((0..data.len()).step_by(512).map(write_sector)).await.unwrap();

        let counters = client.get_counters();
        assert_eq!(counters.whole_block_count + counters.patch_count, 2);
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn completes_write_whose_future_was_dropped() {
    run_on_three_nodes(async |_, _, volume| {
        let data = generate_data(1, 2 * BLOCK);
        assert!(volume.write(STRIPE - BLOCK, data.clone()).now_or_never().is_none());

        volume.drain().await;

        assert_content(&volume, STRIPE - BLOCK, &data).await;
    });
}

#[test]
fn sends_only_accepts_for_patch_with_cached_base_and_credits() {
    run_on_three_nodes(async |cluster, _, volume| {
        // Only repeated demand requests credits.
        write_data(&volume, 0, BLOCK, 0).await;
        write_data(&volume, 0, BLOCK, 1).await;
        let (reads, stages) = (record_requests::<Read>(cluster), record_requests::<Stage>(cluster));
        let accepts = record_requests(cluster);

        write_data(&volume, PAGE, PAGE, 2).await;

        assert_eq!(
            (reads.borrow().len(), stages.borrow().len(), accepts.borrow().len()),
            (0, 0, 3)
        );
        let Content::Patch { pages, .. } = get_last_content(&accepts) else { panic!("no patch") };
        assert_eq!(pages.mask(), PageMask::from_index(1));
    });
}

#[test]
fn sends_nonzero_pages_of_whole_block_for_first_write_after_snapshot_and_in_clone() {
    run_on_three_nodes(async |cluster, client, volume| {
        let inherited = write_data(&volume, 0, PAGE, 1).await;
        create_clone(cluster, "disk", "clone").await;
        let accepts = record_requests(cluster);

        for volume in [volume, client.open_volume("clone").await.unwrap()] {
            let written = write_data(&volume, 2 * PAGE, PAGE, 2).await;

            let Content::Block(pages) = get_last_content(&accepts) else { panic!("no block") };
            assert_eq!(pages.mask(), PageMask::from_bits(0b101));
            let hole = Segment::Hole(PAGE as usize);
            let expected = [Segment::Data(inherited.clone()), hole, Segment::Data(written)];
            assert_eq!(volume.read(0, 3 * PAGE as usize).await.unwrap(), expected);
        }
    });
}

#[test]
fn sends_commit_marks_of_small_write_with_next_request_or_after_half_a_second() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        sleep(Duration::from_secs(1)).await;
        let commits = record_requests::<Commit>(cluster);
        let count_commits_after = async |delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            commits.borrow().len()
        };

        write_data(&volume, 0, PAGE, 2).await;
        assert_eq!(count_commits_after(400).await, 0);
        write_data(&volume, PAGE, PAGE, 3).await;
        assert_eq!(count_commits_after(400).await, 3);
        assert_eq!(count_commits_after(150).await, 6);
        write_data(&volume, 0, 4 * BLOCK, 4).await;
        assert_eq!(count_commits_after(100).await, 9);
    });
}

#[test]
fn sends_commit_marks_directly_after_replies_only_while_requests_are_rare() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let commits = record_requests::<Commit>(cluster);
        let count_delayed_commits = async |interval_ms| {
            for seed in 0..20 {
                sleep(Duration::from_millis(interval_ms)).await;
                write_data(&volume, 0, PAGE, seed).await;
            }
            let earlier_count = commits.borrow().len();
            sleep(Duration::from_millis(500)).await;
            commits.borrow().len() - earlier_count
        };

        assert_eq!(count_delayed_commits(3000).await, 0);
        assert_eq!(count_delayed_commits(300).await, 3);
    });
}
