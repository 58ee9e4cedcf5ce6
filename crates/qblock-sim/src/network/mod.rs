//! A network that delays, reorders, duplicates, loses and holds messages.

mod bandwidth;
mod endpoint;
mod message;
mod outages;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

pub(crate) use qblock_protocol::timeouts::DEAD_PEER_TIMEOUT;
use qblock_rpc::Frame;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::bandwidth::{LinkDirection, Links};
use self::endpoint::Binding;
pub(crate) use self::endpoint::Endpoint;
pub use self::message::Message;
pub(crate) use self::outages::MIN_OUTAGE_DURATION;
use self::outages::Outages;

/// Page checksums precede the pages, so a prefix of a body identifies it well enough.
const DIGESTED_BODY_BYTES: usize = 240;

/// Random faults, drawn independently for each frame.
#[derive(Clone, Debug)]
pub struct NetworkConditions {
    /// One-way latency. It keeps the order within a connection.
    pub latency_milliseconds: RangeInclusive<u64>,
    pub loss_probability: f64,
    /// The second copy gets an extra delay.
    pub duplication_probability: f64,
    /// Probability of an extra delay, during which later frames overtake this one.
    pub delay_probability: f64,
    /// Extra delays are log-uniform between 1 ms and this.
    pub max_delay: Duration,
}

impl Default for NetworkConditions {
    fn default() -> Self {
        Self {
            latency_milliseconds: 1..=2,
            loss_probability: 0.0,
            duplication_probability: 0.0,
            delay_probability: 0.0,
            max_delay: Duration::from_secs(1),
        }
    }
}

/// What a rule does with the messages that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleAction {
    Drop,
    /// Keeps them until the rule is removed.
    Hold,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(u64);

type Predicate = Box<dyn Fn(&Message) -> bool>;
/// Returns whether it stays registered.
type Observer = Box<dyn FnMut(&Message) -> bool>;

#[derive(Clone)]
struct Packet {
    message: Message,
    direction: Rc<Direction>,
}

/// One direction of a connection.
struct Direction {
    /// `None` closes the connection.
    inbox: UnboundedSender<Option<Frame>>,
    last_delivery_time: Cell<Instant>,
}

/// The network between all simulated processes. The address of a process is `NAME:1`.
pub struct SimulatedNetwork {
    rng: RefCell<SmallRng>,
    conditions: RefCell<NetworkConditions>,
    links: RefCell<Links>,
    bindings: RefCell<BTreeMap<String, Binding>>,
    rules: RefCell<BTreeMap<RuleId, (RuleAction, Predicate)>>,
    observers: RefCell<Vec<Observer>>,
    /// Keyed by delivery time, then send order.
    packets: RefCell<BTreeMap<(Instant, u64), Packet>>,
    held_packets: RefCell<Vec<Packet>>,
    outages: RefCell<Outages>,
    first_packet_changed: Notify,
    last_id: Cell<u64>,
    digest: Cell<u64>,
}

impl SimulatedNetwork {
    pub(crate) fn start(seed: u64) -> Rc<Self> {
        let network = Rc::new(Self {
            rng: RefCell::new(SmallRng::seed_from_u64(seed)),
            conditions: RefCell::default(),
            links: RefCell::default(),
            bindings: RefCell::default(),
            rules: RefCell::default(),
            observers: RefCell::default(),
            packets: RefCell::default(),
            held_packets: RefCell::default(),
            outages: RefCell::default(),
            first_packet_changed: Notify::new(),
            last_id: Cell::new(0),
            digest: Cell::new(0),
        });
        spawn_local(network.clone().deliver_packets());
        network
    }

    pub fn set_conditions(&self, conditions: NetworkConditions) {
        self.conditions.replace(conditions);
    }

    /// Limits what the process `name` sends, and what it receives. `None` removes the limit.
    pub fn set_bandwidth(&self, name: &str, bytes_per_second: Option<u64>) {
        self.links.borrow_mut().set_bandwidth(name, bytes_per_second);
    }

    /// Applies `action` to each later message for which `matches` is true. The oldest rule wins.
    pub fn add_rule(
        &self,
        action: RuleAction,
        matches: impl Fn(&Message) -> bool + 'static,
    ) -> RuleId {
        let rule_id = RuleId(self.generate_id());
        self.rules.borrow_mut().insert(rule_id, (action, Box::new(matches)));
        rule_id
    }

    /// Drops all traffic in both directions between a process of `first` and one of `second`.
    pub fn add_partition(&self, first: &[&str], second: &[&str]) -> RuleId {
        let [first, second] =
            [first, second].map(|names| Vec::from_iter(names.iter().copied().map(Rc::from)));
        self.add_rule(RuleAction::Drop, move |Message { sender, receiver, .. }| {
            (first.contains(sender) && second.contains(receiver))
                || (second.contains(sender) && first.contains(receiver))
        })
    }

    /// Removes the rule, and releases the messages that no other rule holds.
    pub fn remove_rule(&self, rule_id: RuleId) {
        self.rules.borrow_mut().remove(&rule_id);
        self.record_held_packets();
        self.held_packets.take().into_iter().for_each(|packet| self.route_packet(packet));
    }

    /// Removes all rules, bandwidth limits and random faults.
    pub fn remove_faults(&self) {
        self.set_conditions(NetworkConditions::default());
        self.links.take();
        self.rules.take().into_keys().for_each(|rule_id| self.remove_rule(rule_id));
    }

    /// Calls `observe` for each later frame as it is sent, whether or not it will arrive.
    pub fn add_observer(&self, mut observe: impl FnMut(&Message) + 'static) {
        self.observers.borrow_mut().push(Box::new(move |message| {
            observe(message);
            true
        }));
    }

    /// Returns the first frame sent after this call for which `matches` is true.
    pub fn wait_for_message<F>(&self, mut matches: F) -> impl Future<Output = Message> + use<F>
    where
        F: FnMut(&Message) -> bool + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let mut sender = Some(sender);
        self.observers.borrow_mut().push(Box::new(move |message| {
            let sender = sender.take_if(|sender| sender.is_closed() || matches(message));
            sender.map(|sender| sender.send(message.clone())).is_none()
        }));
        async { receiver.await.expect("the network outlives the run") }
    }

    /// Returns a hash of all frames so far and their order.
    pub fn get_digest(&self) -> u64 {
        self.digest.get()
    }

    /// Returns whether a fault has blocked a message between the two processes since `time`.
    pub(crate) fn has_fault_since(&self, names: [&Rc<str>; 2], time: Instant) -> bool {
        self.record_held_packets();
        self.outages.borrow().get_fault_end_time(names) >= Some(time)
    }

    fn record_held_packets(&self) {
        self.held_packets
            .borrow()
            .iter()
            .for_each(|packet| self.record_fault(packet, Duration::ZERO));
    }

    /// Records that a fault has lost `packet`, or keeps it for `delay` from now.
    fn record_fault(&self, packet: &Packet, delay: Duration) {
        self.outages.borrow_mut().record_message(&packet.message, Instant::now() + delay);
    }

    /// Drops the callbacks, which may hold references to the network.
    pub(crate) fn remove_callbacks(&self) {
        drop((self.rules.take(), self.observers.take()));
    }

    fn generate_id(&self) -> u64 {
        self.last_id.update(|id| id + 1);
        self.last_id.get()
    }

    fn find_action(&self, message: &Message) -> Option<RuleAction> {
        self.rules
            .borrow()
            .values()
            .find(|(_, matches)| matches(message))
            .map(|(action, _)| *action)
    }

    fn draw_latency(&self) -> Duration {
        let range = self.conditions.borrow().latency_milliseconds.clone();
        Duration::from_millis(self.rng.borrow_mut().random_range(range))
    }

    fn send_packet(&self, packet: Packet) {
        tracing::trace!("send {}", packet.message);
        if let Some(frame) = &packet.message.frame {
            let seed =
                self.digest.get() ^ packet.message.connection_id << 16 ^ u64::from(frame.method_id);
            self.digest.set(xxh3_64_with_seed(
                &frame.body[..frame.body.len().min(DIGESTED_BODY_BYTES)],
                seed,
            ));
            self.observers.borrow_mut().retain_mut(|observe| observe(&packet.message));
        }
        self.route_packet(packet);
    }

    fn route_packet(&self, packet: Packet) {
        match self.find_action(&packet.message) {
            Some(RuleAction::Hold) => self.held_packets.borrow_mut().push(packet),
            Some(RuleAction::Drop) if packet.message.frame.is_some() => {
                self.record_fault(&packet, Duration::ZERO)
            }
            Some(RuleAction::Drop) => {
                self.record_fault(&packet, DEAD_PEER_TIMEOUT);
                self.schedule_packet(Instant::now() + DEAD_PEER_TIMEOUT, packet)
            }
            None => self.apply_conditions(packet),
        }
    }

    fn compute_arrival_time(&self, Message { sender, receiver, frame, .. }: &Message) -> Instant {
        let length_bytes = frame.as_ref().map_or(0, |frame| frame.body.len());
        let links = &mut *self.links.borrow_mut();
        let time = links.transmit_bytes(sender, LinkDirection::Send, length_bytes, Instant::now());
        let time = time + self.draw_latency();
        links.transmit_bytes(receiver, LinkDirection::Receive, length_bytes, time)
    }

    fn apply_conditions(&self, packet: Packet) {
        let mut time = self
            .compute_arrival_time(&packet.message)
            .max(packet.direction.last_delivery_time.get());
        packet.direction.last_delivery_time.set(time);
        if packet.message.frame.is_some() {
            let (conditions, rng) = (self.conditions.borrow(), &mut *self.rng.borrow_mut());
            if rng.random_bool(conditions.loss_probability) {
                return self.record_fault(&packet, Duration::ZERO);
            }
            if rng.random_bool(conditions.duplication_probability) {
                self.schedule_packet(
                    time + draw_duration(rng, conditions.max_delay),
                    packet.clone(),
                );
            }
            if rng.random_bool(conditions.delay_probability) {
                let delay = draw_duration(rng, conditions.max_delay);
                time += delay;
                if delay >= MIN_OUTAGE_DURATION {
                    self.record_fault(&packet, delay);
                }
            }
        }
        self.schedule_packet(time, packet);
    }

    fn schedule_packet(&self, time: Instant, packet: Packet) {
        let mut packets = self.packets.borrow_mut();
        if packets.first_key_value().is_none_or(|((first_time, _), _)| time < *first_time) {
            self.first_packet_changed.notify_one();
        }
        packets.insert((time, self.generate_id()), packet);
    }

    async fn deliver_packets(self: Rc<Self>) {
        loop {
            match self.deliver_due_packets() {
                Some(time) => drop(timeout_at(time, self.first_packet_changed.notified()).await),
                None => self.first_packet_changed.notified().await,
            }
        }
    }

    /// Returns the time of the next delivery.
    fn deliver_due_packets(&self) -> Option<Instant> {
        let (now, mut packets) = (Instant::now(), self.packets.borrow_mut());
        loop {
            let entry = packets.first_entry()?;
            if entry.key().0 > now {
                return Some(entry.key().0);
            }
            let Packet { message, direction } = entry.remove();
            let call_id = message.frame.as_ref().map_or(0, |frame| frame.call_id);
            tracing::trace!("deliver #{}.{call_id} to {}", message.connection_id, message.receiver);
            // The receiver may have closed its end.
            let _ = direction.inbox.send(message.frame);
        }
    }
}

/// Returns a log-uniform duration between 1 ms and `max_duration`.
pub(crate) fn draw_duration(rng: &mut SmallRng, max_duration: Duration) -> Duration {
    // Integer arithmetic gives the same schedule on every platform.
    let max_milliseconds = (max_duration.as_millis() as u64).max(1);
    let upper_milliseconds = max_milliseconds >> rng.random_range(0..=max_milliseconds.ilog2());
    Duration::from_millis(rng.random_range(upper_milliseconds.div_ceil(2)..=upper_milliseconds))
}
