//! Fuzzing of every node and controller handler with mutations of valid requests.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::env;
use std::future::poll_fn;
use std::time::Duration;

use qblock_protocol::message::authority::RequestCertificate;
use qblock_protocol::message::control::{
    DelegateAnnouncementCheck, DelegateFence, DelegateFenceOffer, DelegatePush, RemoveController,
};
use qblock_protocol::{Method, Role};
use qblock_rpc::{Frame, FrameKind};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::methods::{METHODS, MethodInfo};
use crate::mutation::{mutate_bytes, run_seeds};
use crate::traffic::{CONTROLLER_NAME, GATEWAY_NAME, NODE_NAMES, Request, Traffic};

const SEED_COUNT: u64 = 200;
const REQUESTS_PER_SEED: usize = 200;
/// For the whole cluster, including its in-memory disks.
const MAX_HEAP_BYTES: usize = 64 << 20;
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// The Raft layer, the certificate authority and the controller's command serve these, and none runs on a
/// virtual clock.
const UNSERVED_METHODS: [&str; 6] = [
    RemoveController::NAME,
    RequestCertificate::NAME,
    DelegatePush::NAME,
    DelegateFence::NAME,
    DelegateFenceOffer::NAME,
    DelegateAnnouncementCheck::NAME,
];

/// Returns the workload's latest request of `method`, or a generated one from a permitted sender.
fn draw_valid_request(rng: &mut SmallRng, traffic: &Traffic, method: &MethodInfo) -> Request {
    if let Some(request) =
        traffic.requests.borrow().get(&method.id).filter(|_| rng.random_bool(0.8))
    {
        return request.clone();
    }
    let roles =
        [method.roles, &[Role::Node, Role::Controller]].map(|roles| *roles.choose(rng).unwrap());
    let [sender, receiver] = roles.map(|role| match role {
        Role::Node => (role, NODE_NAMES.choose(rng).unwrap().to_string()),
        Role::Controller => (role, CONTROLLER_NAME.into()),
        _ => (role, GATEWAY_NAME.into()),
    });
    Request { sender, receiver, body: (method.request.generate_sample)(rng.random()) }
}

/// Applies up to 16 mutations, and skips those after which the body would not reach the handler.
fn mutate_request(rng: &mut SmallRng, method: &MethodInfo, request: &mut Request) {
    for _ in 0..1 << rng.random_range(0..=4) {
        let mut body = request.body.clone();
        (0..rng.random_range(1..=2)).for_each(|_| mutate_bytes(rng, &mut body));
        if (method.request.recode_body)(&body).is_some() {
            request.body = body;
        }
    }
}

/// Returns whether a handler replied. Panics if the receiver neither replies nor closes the link.
async fn send_request(traffic: Traffic, method: &MethodInfo, request: Request) -> bool {
    let Request { sender, receiver, body } = request;
    if env::var_os("RUST_LOG").is_some() {
        println!("{sender:?} -> {receiver:?}: {}", (method.format_request)(&body));
    }
    let endpoint = traffic.network.create_endpoint(sender.0, &sender.1);
    let Ok(link) = endpoint.connect(&receiver.1, receiver.0).await else { return false };
    link.send(Frame {
        kind: FrameKind::Request,
        method_id: method.id,
        call_id: 1,
        body: body.into(),
    });
    let reply = timeout(REPLY_TIMEOUT, poll_fn(|context| link.poll_receive(context))).await;
    let reply = reply.unwrap_or_else(|_| panic!("{} got no reply", method.name));
    reply.is_ok_and(|frame| frame.kind == FrameKind::Reply)
}

/// Set `RUST_LOG` to print each mutated request.
#[test]
fn answers_mutated_requests_without_panic_or_unbounded_allocation() {
    let (handled_names, run_count) =
        (RefCell::new(BTreeSet::from(UNSERVED_METHODS)), RefCell::new(0));

    run_seeds(SEED_COUNT, MAX_HEAP_BYTES, async |rng| {
        let traffic = Traffic::start(rng.random()).await;
        sleep(Duration::from_millis(rng.random_range(0..4000))).await;
        // A few methods at a time leave the cluster intact enough to reach their deeper paths.
        let method_count = rng.random_range(1..=12);
        let methods = Vec::from_iter(METHODS.choose_multiple(rng, method_count));
        let mut calls = JoinSet::new();
        for _ in 0..REQUESTS_PER_SEED {
            let method = *methods.choose(rng).unwrap();
            let mut request = draw_valid_request(rng, &traffic, method);
            mutate_request(rng, method, &mut request);
            let call = send_request(traffic.clone(), method, request);
            calls.spawn_local(async { call.await.then_some(method.name) });
            sleep(Duration::from_millis(rng.random_range(0..40))).await;
        }
        let names = calls.join_all().await;
        handled_names.borrow_mut().extend(names.into_iter().flatten());
        // Background tasks meet the state that the requests have left.
        sleep(Duration::from_secs(8)).await;
        *run_count.borrow_mut() += 1;
    });

    if run_count.take() >= SEED_COUNT {
        assert_eq!(handled_names.take(), METHODS.iter().map(|method| method.name).collect());
    }
}
