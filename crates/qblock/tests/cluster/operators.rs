//! The limits of an operator, through the commands, the protocol and the API, and the audit trail.

use qblock_client::ClusterDirectory;
use qblock_protocol::message::control::{
    AdminCommand, Administer, AdministerWithOptions, Caller, CommandOptions, ControlError,
    FetchLatestState, VolumeCommand,
};
use qblock_protocol::message::session::{FetchState, Hello};
use qblock_protocol::{Revision, Role};
use qblock_rpc::{Connection, Refusal, RpcError};
use serde_json::Value;

use crate::support::{
    ApiClient, CommandRunner, TestCluster, TestVolume, generate_loopback_address, wait_until,
};

/// The operator `pipeline` manages the pool `own`, whose volume `disk` is a clone of `golden@v1`. The volume
/// `secret` is in the pool `other`.
fn start_cluster() -> (TestCluster, CommandRunner) {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    for command in [
        "pool create own",
        "pool create other",
        "volume create golden --size 1M --pool other",
        "snapshot create golden@v1",
        "snapshot create golden@secret",
        "volume clone golden@v1 secret",
        "volume clone golden@v1 disk --pool own",
        "credentials issue operator pipeline --pool own --output pipeline",
    ] {
        cluster.run(command);
    }
    let operator = CommandRunner::new(cluster.resolve_path("pipeline"));
    (cluster, operator)
}

/// Lists the events of all processes as `ACTION OBJECT ROLE NAME RESULT`.
fn list_audit_events(cluster: &TestCluster) -> Vec<String> {
    let logs =
        String::from_iter(cluster.list_processes().iter().map(|it| cluster.read_log(it.name())));
    let events = logs.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let fields = ["action", "object", "role", "name", "result"];
    events.map(|event| fields.map(|field| event[field].as_str().unwrap_or("-")).join(" ")).collect()
}

#[track_caller]
fn wait_for_audit_event(cluster: &TestCluster, expected: &str) {
    wait_until(
        || list_audit_events(cluster).join("\n"),
        |events| events.lines().any(|it| it == expected),
    );
}

#[test]
fn limits_commands_of_operator_to_its_pools_and_records_each_refusal() {
    let (cluster, operator) = start_cluster();

    for command in [
        "volume create new --size 1M",
        "snapshot create new@s",
        "volume clone new@s clone",
        "volume resize clone --size 2M",
        "snapshot revert new@s --yes",
        "volume attach clone --gateway gateway-0 --force",
        "volume detach clone",
        "volume unlock clone",
        "volume delete clone --yes",
        "volume rename new clone",
        "snapshot list clone",
        "schedule create daily --pool own --every 1d --keep 1",
        "schedule list",
        "trash list",
    ] {
        operator.run(command);
    }
    let volumes = operator.run_json("volume list");
    let describe = |it: &Value| format!("{} {} {}", it["name"], it["pool"], it["parent"]);
    let volumes = Vec::from_iter(volumes.as_array().unwrap().iter().map(describe));
    assert_eq!(volumes, [r#""clone" "own" null"#, r#""disk" "own" "golden@v1""#]);
    assert_eq!(operator.run_json("pool list").as_array().unwrap().len(), 1);
    cluster.run("volume export secret image");
    cluster.open_volume(0, "secret").disconnect();
    for event in [
        "certificate.issue pipeline admin admin ok",
        "volume.delete clone operator pipeline ok",
        "volume.export secret admin admin ok",
        "nbd.open secret - - ok",
    ] {
        wait_for_audit_event(&cluster, event);
    }
    let events = list_audit_events(&cluster);
    assert!(events.iter().all(|event| !event.ends_with("denied")), "events={events:#?}");

    let catalog = cluster.run_json("volume list");
    for (command, event) in [
        ("volume info secret", "volume.inspect secret"),
        ("snapshot list golden", "volume.inspect golden"),
        ("volume export secret stolen", "volume.export secret"),
        ("snapshot send golden@v1", "volume.export golden@v1"),
        ("volume clone golden@v1 stolen --pool own", "volume.clone golden"),
        ("volume clone clone@s escaped --no-pool", "volume.clone clone"),
        ("volume create escaped --size 1M --pool other", "volume.create escaped"),
        ("volume set secret --pool own", "volume.set secret"),
        ("volume set disk --no-pool", "volume.set disk"),
        ("volume resize secret --size 1G", "volume.resize secret"),
        ("volume attach secret --gateway gateway-0", "volume.attach secret"),
        ("volume unlock secret", "volume.unlock secret"),
        ("volume delete secret --yes", "volume.delete secret"),
        ("volume delete quickstart --yes --force", "volume.delete quickstart"),
        ("pool set own --quota 1P", "pool.set own"),
        ("schedule create x --pool other --every 1d --keep 1", "schedule.create other"),
        ("node drain node-0", "node.drain node-0"),
        ("volume usage", "cluster.inspect -"),
        ("status", "method.call GetStatus"),
        ("controller backup stolen", "method.call GetStatus"),
        ("controller rebuild --yes", "method.call PrepareRebuild"),
        ("fsck", "cluster.inspect -"),
        ("block locate disk 0", "cluster.inspect -"),
        ("node confirm node-0 --yes", "cluster.inspect -"),
        ("group rebuild --yes", "cluster.inspect -"),
    ] {
        assert_eq!(operator.read_error_code(command), "permission_denied", "command={command}");
        wait_for_audit_event(&cluster, &format!("{event} operator pipeline denied"));
    }
    let list_tags = |volumes: &Value| {
        Vec::from_iter(volumes.as_array().unwrap().iter().map(|it| {
            ["etag", "pool", "size_bytes", "attachments"].map(|field| it[field].to_string())
        }))
    };
    assert_eq!(list_tags(&cluster.run_json("volume list")), list_tags(&catalog));

    cluster.run_with_admin(async |_| check_protocol_limits(&cluster).await);
}

#[test]
fn names_no_other_pool_and_none_of_its_volumes_in_error() {
    let (cluster, operator) = start_cluster();
    cluster.run("schedule create daily --pool other --every 1d --keep 1");
    cluster.run("snapshot create disk@s");
    cluster.run("volume clone disk@s hidden --pool other");

    for (command, expected_end) in [
        ("schedule create daily --pool own --every 1d --keep 1", "exists, in another pool\n"),
        ("snapshot delete disk@s --yes", "first: they are in other pools\n"),
    ] {
        operator.assert_fails(command, expected_end);
    }
}

#[test]
fn takes_no_audit_event_from_export_name_with_line_feeds() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let export_name = "x\n{\"type\":\"audit\",\"action\":\"forged\"}\ny";

    assert!(TestVolume::connect(&cluster.get_gateway_address(0), export_name).is_err());

    wait_until(|| cluster.read_log("gateway-0"), |log| log.contains("NBD export refused"));
    let events = list_audit_events(&cluster);
    assert!(events.iter().all(|event| !event.starts_with("forged")), "events={events:#?}");
}

#[test]
fn stores_fence_of_operator_without_one_node_and_fails_it_without_two() {
    let (cluster, operator) = start_cluster();
    cluster.kill_process("node-2");

    operator.run("volume resize disk --size 2M");

    let events = list_audit_events(&cluster);
    assert!(events.iter().all(|event| !event.ends_with("denied")), "events={events:#?}");
    cluster.kill_process("node-1");
    operator.assert_fails("volume resize disk --size 3M", r#"["node-1", "node-2"]"#);
}

/// Makes the calls that the commands avoid.
async fn check_protocol_limits(cluster: &TestCluster) {
    let directory = ClusterDirectory::open(&cluster.resolve_path("pipeline")).unwrap();
    let (network, view) = (directory.open_network().unwrap(), directory.connect(None).unwrap());
    let known_revision = Revision::ZERO;
    let signed = view.call_controller(&FetchLatestState { known_revision }).await.unwrap().unwrap();
    let text = format!("{:?}", signed.decode());
    assert!(
        signed.signature.is_empty() && !text.contains("secret") && !text.contains("\"other\""),
        "{text}"
    );

    let caller =
        Some(Caller { role: Role::Admin, name: "admin".into(), pools: Vec::new(), origin: None });
    let command = AdminCommand::Volume {
        name: "secret".into(),
        command: VolumeCommand::Delete { is_forced: true },
    };
    let options = CommandOptions { caller, ..CommandOptions::default() };
    let result = view
        .call_controller(&AdministerWithOptions { request: Administer::new(1, command), options })
        .await;
    assert!(matches!(result, Ok(Err(ControlError::NotAuthorized(_)))), "result={result:?}");

    for (name, role) in [("node-0", Role::Node), ("controller-0", Role::Controller)] {
        let address = cluster.find_process(name).read_address().unwrap().to_string();
        let connection = Connection::connect(&network, &address, role);
        let error = connection.call(&FetchState { known_revision }).await.unwrap_err();
        assert!(
            matches!(error, RpcError::Refused(Refusal::PermissionDenied { .. })),
            "error={error}"
        );
        assert!(connection.call(&Hello::default()).await.is_err());
    }
}

#[test]
fn gives_client_of_api_only_rights_of_its_certificate() {
    let (cluster, _) = start_cluster();
    cluster.run("credentials issue monitor viewer --output viewer");
    cluster.run("pool set other --trash-retention 1h");
    cluster.run("volume create trashed --size 1M --pool other");
    let trashed_id = cluster.run_json("volume info trashed")["volume_id"].take();
    cluster.run("volume delete trashed --yes");
    cluster.run("schedule create secret --pool other --every 1d --keep 1");
    let address = generate_loopback_address();
    let _server = cluster.start_service(&format!("api run --listen {address}"));
    let [admin, operator, monitor, node] = ["cluster", "pipeline", "viewer", "cluster/node-0"]
        .map(|name| ApiClient::from_certificate(&cluster, address, name));
    wait_until(|| admin.send_with_headers("GET /v1/status", &[]).0, |&status| status == 200);

    assert_eq!(
        operator.send_request(r#"PUT /v1/volumes/new {"size_bytes":512}"#, 201)["pool"],
        "own"
    );
    wait_for_audit_event(&cluster, "volume.create new operator pipeline ok");
    assert_eq!(operator.list_names("/v1/volumes"), ["disk", "new"]);
    assert_eq!(operator.list_names("/v1/pools"), ["own"]);
    for path in ["/v1/trash", "/v1/schedules"] {
        assert_eq!(
            (admin.list_names(path).len(), operator.list_names(path).len()),
            (1, 0),
            "path={path}"
        );
    }
    for request in [
        "GET /v1/status",
        "GET /v1/volumes?pool=other",
        "GET /v1/volumes/secret",
        "GET /v1/volumes/golden/snapshots",
        "GET /v1/pools/other",
        r#"PUT /v1/volumes/stolen {"parent":"golden@v1","pool":"own"}"#,
        r#"PUT /v1/volumes/secret {"parent":"golden@v1"}"#,
        "PUT /v1/volumes/secret/attachments/gateway-0",
        r#"PATCH /v1/volumes/disk {"pool":null}"#,
        r#"PATCH /v1/pools/own {"quota_bytes":0}"#,
        "DELETE /v1/volumes/secret?force=true",
        &format!("DELETE /v1/trash/{trashed_id}"),
        &format!(r#"POST /v1/trash/{trashed_id}/restore {{"name":"stolen"}}"#),
    ] {
        operator.assert_fails(request, 403, "permission_denied");
    }
    wait_for_audit_event(&cluster, "volume.inspect secret operator pipeline denied");
    assert_eq!(monitor.list_names("/v1/volumes"), admin.list_names("/v1/volumes"));
    monitor.assert_fails("DELETE /v1/volumes/new", 403, "permission_denied");
    node.assert_fails("GET /v1/volumes", 403, "permission_denied");

    cluster.run("credentials revoke operator pipeline --yes");
    operator.assert_fails("GET /v1/volumes", 403, "permission_denied");
}
