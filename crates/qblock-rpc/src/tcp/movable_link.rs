//! A link that runs on the thread that uses it, or on one of that thread's network threads.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::{io, mem};

use qblock_protocol::ClusterVersion;
use tokio::net::TcpStream;

use super::handshake::TlsSession;
use super::link::{DetachedLink, LinkResources, LocalLink, convert_error};
use super::link_channel::{Channel, SharedChannel};
use super::network_thread::NetworkThreads;
use super::versions::ActiveVersion;
use crate::segments::count_body_bytes;
use crate::{Frame, Link, PartialFrame, PeerIdentity, RpcError, Segments};

pub(super) struct MovableLink {
    peer: PeerIdentity,
    location: RefCell<Location<LocalLink, SharedChannel>>,
    resources: Rc<LinkResources>,
    network_threads: Rc<NetworkThreads>,
    /// The number of network threads at the link's last move. It returns when that changes.
    thread_count: Cell<usize>,
    /// The active cluster version, and the newest one that the peer supports.
    versions: Option<(ActiveVersion, ClusterVersion)>,
}

enum Location<L, R> {
    Local(L),
    Remote(R),
}

impl MovableLink {
    pub(super) fn start(
        socket: TcpStream,
        TlsSession { peer, encrypter, decrypter }: TlsSession,
        resources: Rc<LinkResources>,
        network_threads: Rc<NetworkThreads>,
    ) -> io::Result<Self> {
        let link = DetachedLink::new(socket.into_std()?, encrypter, decrypter);
        let location = Location::Local(LocalLink::attach(link, Rc::clone(&resources))?).into();
        Ok(Self {
            peer,
            location,
            resources,
            network_threads,
            thread_count: Cell::new(0),
            versions: None,
        })
    }

    /// Makes the link fail at its first frame after `active_version` has exceeded `peer_version`.
    pub(super) fn limit_version(
        &mut self,
        active_version: ActiveVersion,
        peer_version: ClusterVersion,
    ) {
        self.versions = Some((active_version, peer_version));
    }

    /// Calls `access` with the link or, if it is on the network thread, with its channel.
    fn access_link<T>(&self, access: impl FnOnce(Location<&LocalLink, &mut Channel>) -> T) -> T {
        let location = &mut *self.location.borrow_mut();
        let channel = match location {
            Location::Local(link) => return access(Location::Local(link)),
            Location::Remote(channel) => channel,
        };
        let (result, returned_link) = channel.update(|channel| {
            let link = channel.take_returned_link(&self.resources);
            (access(link.as_ref().map_or(Location::Remote(channel), Location::Local)), link)
        });
        if let Some(link) = returned_link {
            *location = Location::Local(link);
        }
        result
    }

    fn move_link_if_overloaded(&self) {
        let location = &mut *self.location.borrow_mut();
        if matches!(location, Location::Local(link) if link.is_detachable())
            && let Some(link_sender) = self.network_threads.select_link_sender()
            && let channel = SharedChannel::default()
            && let Location::Local(link) = mem::replace(location, Location::Remote(channel.clone()))
        {
            self.thread_count.set(self.network_threads.thread_count.get());
            match link.detach() {
                Ok(link) => {
                    let result = link_sender.send((link, channel));
                    assert!(result.is_ok(), "the network thread runs while its sender exists");
                }
                Err(error) => channel.update(|channel| channel.fail(convert_error(&error))),
            }
        }
    }
}

impl Link for MovableLink {
    fn peer(&self) -> &PeerIdentity {
        &self.peer
    }

    fn send(&self, frame: Frame) {
        self.send_segments(frame.into_segments());
    }

    fn send_segments(&self, frame: Frame<Segments>) {
        self.network_threads.record_frame(count_body_bytes(&frame.body));
        self.access_link(|location| match location {
            Location::Local(link) => link.send_frame(frame),
            Location::Remote(channel) => channel.send_frame(frame),
        });
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        self.poll_receive_segments(context).map_ok(Frame::into_contiguous)
    }

    fn poll_receive_segments(
        &self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Frame<Segments>, RpcError>> {
        self.move_link_if_overloaded();
        let poll = self.access_link(|location| match location {
            Location::Local(link) => link.poll_frame(context),
            Location::Remote(channel) => {
                channel.set_recalled(self.network_threads.thread_count != self.thread_count);
                channel.poll_frame(context)
            }
        });
        if let Poll::Ready(Ok(frame)) = &poll {
            if let Some((active_version, peer_version)) = &self.versions
                && active_version.get() > Some(*peer_version)
            {
                let message = format!("the peer supports no cluster version above {peer_version}");
                return Poll::Ready(Err(convert_error(&io::Error::other(message))));
            }
            self.network_threads.record_frame(count_body_bytes(&frame.body));
        }
        poll
    }

    fn get_partial_frame(&self) -> Option<PartialFrame> {
        self.access_link(|location| match location {
            Location::Local(link) => link.get_partial_frame(),
            Location::Remote(channel) => channel.partial_frame,
        })
    }

    fn close(&self) {
        self.access_link(|location| match location {
            Location::Local(link) => link.close(),
            Location::Remote(channel) => channel.close(),
        });
    }

    fn queued_bytes(&self) -> usize {
        self.access_link(|location| match location {
            Location::Local(link) => link.count_queued_bytes(),
            Location::Remote(channel) => channel.count_queued_bytes(),
        })
    }

    fn poll_queue_drained(&self, context: &mut Context<'_>, limit_bytes: usize) -> Poll<()> {
        self.access_link(|location| {
            match location {
                Location::Local(link) if link.count_queued_bytes() > limit_bytes => {
                    link.register_drain_waker(context);
                }
                Location::Remote(channel) if channel.count_queued_bytes() > limit_bytes => {
                    channel.register_drain_waker(context);
                }
                _ => return Poll::Ready(()),
            }
            Poll::Pending
        })
    }
}

impl Drop for MovableLink {
    fn drop(&mut self) {
        match self.location.get_mut() {
            Location::Local(link) => link.close(),
            // A returned link has nothing to send, and its socket closes with the channel.
            Location::Remote(channel) => channel.update(Channel::close),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures::future::join;
    use socket2::SockRef;
    use tokio::net::TcpListener;
    use tokio::task::{LocalSet, yield_now};
    use tokio::time::timeout;

    use super::super::handshake::tests::connect_sessions;
    use super::{
        Cell, ClusterVersion, Frame, Link, LinkResources, Location, MovableLink, NetworkThreads,
        Rc, TcpStream,
    };
    use crate::FrameKind;

    fn create_frame(call_id: u64) -> Frame {
        let length = [0, 100, 5000, 70_000, 900_000][(call_id * call_id % 11 % 5) as usize];
        let body = vec![call_id as u8; length].into();
        Frame { kind: FrameKind::Request, method_id: 1, call_id, body }
    }

    #[tokio::test]
    async fn fails_at_first_frame_after_version_that_peer_lacks() {
        run_with_links(async |[client, mut server]| {
            let active_version = Rc::new(Cell::new(Some(ClusterVersion::V4)));
            server.limit_version(active_version.clone(), ClusterVersion::V4);
            (0..2).for_each(|_| client.send(create_frame(0)));
            poll_fn(|context| server.poll_receive(context)).await.unwrap();

            active_version.set(Some(ClusterVersion::V5));

            assert!(poll_fn(|context| server.poll_receive(context)).await.is_err());
        })
        .await;
    }

    /// Runs `test` with two connected links, which move only when it sets `thread_count`.
    async fn run_with_links(test: impl AsyncFnOnce([MovableLink; 2])) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = listener.accept().await.unwrap().0;
        let [client_session, server_session] = connect_sessions(&mut client, &mut server).await;
        let run_test = async {
            let links =
                [(client, client_session), (server, server_session)].map(|(socket, session)| {
                    let resources = Rc::new(LinkResources::new(None));
                    MovableLink::start(socket, session, resources, NetworkThreads::new(1).into())
                });
            timeout(Duration::from_secs(60), test(links.map(Result::unwrap))).await.unwrap();
        };
        LocalSet::new().run_until(run_test).await;
    }

    fn is_remote(link: &MovableLink) -> bool {
        matches!(*link.location.borrow(), Location::Remote(_))
    }

    /// Echoes frames, at most `depth` at once, while both links keep moving. Returns the moves.
    async fn exchange_frames([client, server]: &[MovableLink; 2], depth: u64) -> usize {
        let receive_frames = async |link: &MovableLink, period: u64, handle: &dyn Fn(Frame)| {
            let (mut move_count, mut was_remote) = (0, is_remote(link));
            for call_id in 0..400 {
                link.network_threads
                    .thread_count
                    .set([1, 0, 3, 2, 0][(call_id / period % 5) as usize]);
                let frame = poll_fn(|context| link.poll_receive(context)).await.unwrap();
                assert!(frame == create_frame(call_id), "call_id={call_id} depth={depth}");
                move_count += usize::from(was_remote != is_remote(link));
                was_remote = is_remote(link);
                handle(frame);
                poll_fn(|context| link.poll_queue_drained(context, 8 << 20)).await;
                yield_now().await;
            }
            move_count
        };
        (0..depth).for_each(|call_id| client.send(create_frame(call_id)));
        let send_next = |frame: Frame| {
            if frame.call_id + depth < 400 {
                client.send(create_frame(frame.call_id + depth));
            }
        };
        let (client_count, server_count) = join(
            receive_frames(client, 7, &send_next),
            receive_frames(server, 11, &|frame| server.send(frame)),
        )
        .await;
        client_count.min(server_count)
    }

    #[tokio::test]
    async fn delivers_every_frame_in_order_while_links_move_between_threads() {
        run_with_links(async |links| {
            assert!(exchange_frames(&links, 1).await >= 10);
            exchange_frames(&links, 8).await;
        })
        .await;
    }

    #[tokio::test]
    async fn keeps_delaying_acks_after_notification_without_reply() {
        run_with_links(async |[client, server]| {
            let receive_frame = || poll_fn(|context| server.poll_receive(context));
            client.send(Frame { kind: FrameKind::Notification, ..create_frame(0) });
            receive_frame().await.unwrap();

            // The kernel's delay of an ACK ends meanwhile.
            assert!(timeout(Duration::from_millis(250), receive_frame()).await.is_err());

            let Location::Local(link) =
                server.location.replace(Location::Remote(Default::default()))
            else {
                panic!("the link has moved");
            };
            assert!(!SockRef::from(&link.detach().unwrap().socket).tcp_quickack().unwrap());
        })
        .await;
    }

    #[tokio::test]
    async fn delivers_frame_of_link_that_is_dropped_before_runtime_polls_its_socket() {
        run_with_links(async |[client, server]| {
            client.send(create_frame(1));
            drop(client);

            assert!(poll_fn(|context| server.poll_receive(context)).await == Ok(create_frame(1)));
        })
        .await;
    }

    #[tokio::test]
    async fn delivers_last_frame_and_end_of_link_that_is_dropped_on_network_thread() {
        run_with_links(async |links| {
            for link in &links {
                link.network_threads.thread_count.set(1);
                link.move_link_if_overloaded();
                assert!(is_remote(link));
            }
            let [client, server] = links;

            client.send(create_frame(1));
            drop(client);

            let receive_frame = || poll_fn(|context| server.poll_receive(context));
            assert!(receive_frame().await == Ok(create_frame(1)));
            assert!(receive_frame().await.is_err());
        })
        .await;
    }
}
