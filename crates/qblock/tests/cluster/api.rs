//! The HTTP API on its socket, and the error codes that it shares with the commands.

use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use serde_json::{Value, json};

use crate::support::{ApiClient, TestCluster, generate_loopback_address, wait_until};

#[test]
fn serves_volumes_snapshots_attachments_pools_schedules_and_trash() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let api = ApiClient::from_socket(&cluster);
    let socket = fs::metadata(cluster.path().join("api-0/api.sock")).unwrap();
    assert_eq!(socket.permissions().mode() & 0o777, 0o660);

    for request in [
        r#"PUT /v1/pools/show {"quota_bytes":1048576}"#,
        r#"PUT /v1/volumes/golden {"size_bytes":1048576,"pool":"show"}"#,
        "PUT /v1/volumes/golden/snapshots/v1",
        r#"PUT /v1/volumes/a%20b {"parent":"golden@v1"}"#,
        r#"PUT /v1/volumes/free {"parent":"golden@v1","pool":null}"#,
        "PUT /v1/volumes/free/attachments/gateway-0",
        r#"PUT /v1/schedules/daily {"pool":"show","period_seconds":86400,"keep_count":2}"#,
    ] {
        api.send_request(request, 201);
        api.send_request(request, 200);
    }
    assert_eq!(api.list_names("/v1/volumes?pool=show"), ["a b", "golden"]);
    assert_eq!(api.send_request("GET /v1/volumes?limit=2", 200)["next_after"], "free");
    assert_eq!(api.list_names("/v1/volumes?after=free"), ["golden", "quickstart"]);
    assert_eq!(api.send_request("GET /v1/status", 200)["volume_count"], 4);
    let volume =
        api.send_request(r#"PATCH /v1/volumes/free {"size_bytes":2097152,"max_iops":7}"#, 200);
    assert_eq!((&volume["size_bytes"], &volume["max_iops"]), (&json!(2 << 20), &json!(7)));
    cluster.open_volume(0, volume["attachments"][0]["export_name"].as_str().unwrap()).disconnect();
    let volume = api.send_request(r#"POST /v1/volumes/free/transfer {"to":"gateway-1"}"#, 200);
    assert_eq!(volume["transfer"]["to"], "gateway-1");

    for (request, status, code, command) in [
        (r#"PUT /v1/volumes/golden {"size_bytes":512}"#, 409, "already_exists", "pool create show"),
        ("GET /v1/volumes/none", 404, "not_found", "volume export none image"),
        ("DELETE /v1/volumes/free", 409, "in_use", "pool delete show"),
        (
            r#"PATCH /v1/volumes/free {"size_bytes":1}"#,
            409,
            "invalid_state",
            "volume resize free --size 1",
        ),
        (r#"PUT /v1/volumes/x {"size":1}"#, 400, "invalid_argument", "volume create x --size huge"),
    ] {
        api.assert_fails(request, status, code);
        assert_eq!(cluster.read_error_code(command), code, "command={command}");
    }
    let oversized_request = format!("PUT /v1/volumes/x {{{}}}", " ".repeat(100_000));
    api.assert_fails(&oversized_request, 413, "request_too_large");
    assert_eq!(api.send_with_headers(&oversized_request, &["Transfer-Encoding: chunked"]).0, 413);
    api.assert_fails("POST /v1/volumes/free", 405, "method_not_allowed");
    api.assert_fails("DELETE /v1/volumes/free?forse=true", 400, "invalid_argument");

    api.send_request(r#"PATCH /v1/pools/show {"trash_retention_seconds":3600}"#, 200);
    api.send_request("DELETE /v1/volumes/a%20b", 204);
    assert_eq!(api.list_names("/v1/volumes?pool=show"), ["golden"]);
    let volume_id = &api.send_request("GET /v1/trash", 200)["items"][0]["volume_id"];
    let restoration = format!(r#"POST /v1/trash/{volume_id}/restore {{"name":"back"}}"#);
    assert_eq!(api.send_request(&restoration, 200), api.send_request(&restoration, 200));
    api.send_request("DELETE /v1/volumes/back?permanent=true", 204);
    assert_eq!(api.list_names("/v1/trash"), [""; 0]);

    for (path, body) in
        [("/v1/volumes/x", r#"{"size_bytes":512}"#), ("/v1/volumes/x/snapshots/s", "{}")]
    {
        let delete_if_match = |report: &Value| {
            let header = format!("If-Match: {}", report["etag"].as_str().unwrap());
            api.send_with_headers(&format!("DELETE {path}"), &[&header]).0
        };
        let first = api.send_request(&format!("PUT {path} {body}"), 201);
        assert_eq!(delete_if_match(&first), 204);
        let second = api.send_request(&format!("PUT {path} {body}"), 201);
        assert_eq!(delete_if_match(&first), 412);
        assert_eq!(api.send_request(&format!("GET {path}"), 200)["etag"], second["etag"]);
    }
}

#[test]
fn refuses_request_with_part_that_its_route_would_ignore() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let api = ApiClient::from_socket(&cluster);
    api.send_request("PUT /v1/volumes/quickstart/snapshots/s", 201);
    let volumes = api.send_request("GET /v1/volumes", 200);
    let stale_condition = [r#"If-Match: "0-0""#];

    for (request, headers, expected_status) in [
        (r#"PUT /v1/volumes/new?pool=show {"size_bytes":512}"#, &[][..], 400),
        ("DELETE /v1/volumes/quickstart/snapshots/s?dry_run=true", &[], 400),
        (r#"DELETE /v1/volumes/quickstart {"permanent":true}"#, &[], 400),
        ("PUT /v1/volumes/quickstart/snapshots/new", &stale_condition, 400),
        ("PUT /v1/volumes/quickstart/attachments/gateway-0", &stale_condition, 412),
        ("POST /v1/volumes/quickstart/unlock", &stale_condition, 412),
    ] {
        let (status, body) = api.send_with_headers(request, headers);

        assert_eq!(status, expected_status, "request={request} body={body}");
    }
    let list_snapshots = |volumes: &Value| {
        Vec::from_iter(
            volumes["items"].as_array().unwrap().iter().map(|it| it["snapshots"].clone()),
        )
    };
    assert_eq!(list_snapshots(&api.send_request("GET /v1/volumes", 200)), list_snapshots(&volumes));
}

#[test]
fn keeps_volume_out_of_trash_if_it_refuses_permanent_deletion() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let api = ApiClient::from_socket(&cluster);
    api.send_request("PUT /v1/pools/show", 201);
    api.send_request(r#"PATCH /v1/pools/show {"trash_retention_seconds":3600}"#, 200);
    api.send_request(r#"PUT /v1/volumes/golden {"size_bytes":512,"pool":"show"}"#, 201);
    api.send_request("PUT /v1/volumes/golden/snapshots/v1", 201);
    api.send_request(r#"PUT /v1/volumes/clone {"parent":"golden@v1"}"#, 201);
    api.send_request("DELETE /v1/volumes/clone", 204);

    api.assert_fails("DELETE /v1/volumes/golden?permanent=true", 409, "in_use");

    assert_eq!(api.list_names("/v1/trash"), ["clone"]);
}

#[test]
fn reports_repeated_forced_detach_as_complete_only_once_its_fence_is_stored() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let api = ApiClient::from_socket(&cluster);
    api.send_request("PUT /v1/volumes/quickstart/attachments/gateway-0", 201);
    let request = "DELETE /v1/volumes/quickstart/attachments/gateway-0?force=true";
    let node_names = ["node-1", "node-2"];
    node_names.iter().for_each(|name| cluster.kill_process(name));

    api.assert_fails(request, 503, "outcome_unknown");
    api.assert_fails(request, 503, "outcome_unknown");

    node_names.iter().for_each(|name| cluster.start_process(name));
    wait_until(|| api.send_with_headers(request, &[]).0, |&status| status == 404);
}

#[test]
fn gives_overlapping_repetitions_result_of_one_request() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 2");
    let api = ApiClient::from_socket(&cluster);
    let send_repeatedly = |request: &str| {
        thread::scope(|scope| {
            let threads = [(); 4].map(|()| scope.spawn(|| api.send_with_headers(request, &[]).0));
            let statuses = threads.map(|thread| thread.join().unwrap());
            let is_success = |status| matches!(status, &(200 | 201));
            assert!(statuses.iter().all(is_success), "request={request} statuses={statuses:?}");
        })
    };
    send_repeatedly("PUT /v1/pools/show");
    send_repeatedly(r#"PATCH /v1/pools/show {"trash_retention_seconds":86400}"#);
    send_repeatedly(
        r#"PUT /v1/schedules/daily {"pool":"show","period_seconds":86400,"keep_count":2}"#,
    );
    send_repeatedly(r#"PUT /v1/volumes/disk {"size_bytes":1048576,"pool":"show"}"#);
    let volume_id = api.send_request("GET /v1/volumes/disk", 200)["volume_id"].take();
    for _ in 0..5 {
        api.send_request("DELETE /v1/volumes/disk", 204);
        send_repeatedly(&format!(r#"POST /v1/trash/{volume_id}/restore {{"name":"disk"}}"#));
    }
    for request in [
        "PUT /v1/volumes/disk/snapshots/v1",
        r#"PUT /v1/volumes/clone {"parent":"disk@v1"}"#,
        r#"PATCH /v1/volumes/disk {"size_bytes":2097152,"reconnect":true,"protected":true}"#,
        "PUT /v1/volumes/disk/attachments/gateway-0",
        r#"POST /v1/volumes/disk/transfer {"to":"gateway-1"}"#,
    ] {
        send_repeatedly(request);
    }

    // The ID is valid there, so a 404 would confirm a revocation that has not happened.
    api.assert_fails("DELETE /v1/volumes/disk/attachments/gateway-1", 409, "in_use");
}

#[test]
fn creates_each_clone_once_while_leader_is_killed() {
    const CLIENT_COUNT: usize = 4;
    const CLONES_PER_CLIENT: usize = 10;
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let api = ApiClient::from_socket(&cluster);
    cluster.run("snapshot create quickstart@v1");
    let controllers = cluster.run_json("status")["controllers"].take();
    let leader = controllers.as_array().unwrap().iter().find(|it| it["is_leader"] == true).unwrap();
    let format_request =
        |index| format!(r#"PUT /v1/volumes/clone-{index} {{"parent":"quickstart@v1"}}"#);
    let create_clones = |client_index: usize| {
        for index in (client_index * CLONES_PER_CLIENT..).take(CLONES_PER_CLIENT) {
            if index == CLONES_PER_CLIENT / 2 {
                cluster.kill_process(leader["name"].as_str().unwrap());
            }
            let send_request = || api.send_with_headers(&format_request(index), &[]).1;
            let body = wait_until(send_request, |body| body["error"]["retryable"] != true);
            assert_eq!(body["parent"], "quickstart@v1", "body={body}");
        }
    };

    thread::scope(|scope| {
        (0..CLIENT_COUNT).for_each(|index| _ = scope.spawn(move || create_clones(index)))
    });

    let volumes = api.send_request("GET /v1/volumes", 200);
    let clone_count = CLIENT_COUNT * CLONES_PER_CLIENT;
    (0..clone_count).for_each(|index| _ = api.send_request(&format_request(index), 200));
    assert_eq!(api.send_request("GET /v1/volumes", 200), volumes);
    let volume_ids = volumes["items"].as_array().unwrap().iter().map(|it| it["volume_id"].as_u64());
    assert_eq!(volume_ids.max(), Some(Some(1 + clone_count as u64)));
}

#[test]
#[ignore = "requires openssl"]
fn presents_certificate_of_other_authority_and_admits_only_those_of_cluster() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --gateways 1");
    let address = generate_loopback_address();
    cluster.create_tls_directories(address.ip());
    let _server =
        cluster.start_service(&format!("api run --listen {address} --tls-directory server"));
    wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);
    let read_status = |options: &str| {
        cluster.run_script(&format!(
            "curl -s --noproxy '*' -o /dev/null -w '%{{http_code}}' --cacert ca.pem {options} \
             https://{address}/v1/volumes || true"
        ))
    };

    assert_eq!(read_status("--cert cluster/identity.pem"), "200");
    assert_eq!(read_status("--cert client/client-cert.pem --key client/client-key.pem"), "000");
    assert_eq!(read_status(""), "000");
}
