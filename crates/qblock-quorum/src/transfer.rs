//! Replies with so much state that they take longer than a timeout to arrive.
//!
//! Received bytes count as progress, and a thread receives one copy of the state at a time.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::session::FetchState;
use qblock_protocol::{Method, SignedUpdate};
use qblock_rpc::Connection;
use tokio::time::{sleep, timeout};

use crate::{CallError, Cluster};

const TRANSFER_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Cluster {
    /// Waits while a reply with state is arriving. A request that is created afterwards has the
    /// revision of that reply.
    pub async fn wait_for_transfers(&self) {
        while self.find_transfer().is_some() {
            sleep(TRANSFER_CHECK_INTERVAL).await;
        }
    }

    /// Returns `None` if `future` is pending after `duration`, which restarts after each transfer
    /// that is running when it ends.
    pub async fn timeout_without_transfer<T>(
        &self,
        duration: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_for_timeout = async {
            sleep(duration).await;
            while self.find_transfer().is_some() {
                self.wait_for_transfers().await;
                sleep(duration).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = wait_for_timeout => None,
        }
    }

    /// Fetches the changes that the cached state lacks, through the connection that `connect`
    /// returns. If another transfer takes precedence, it requests only what remains after that one.
    pub(crate) async fn fetch_changes(
        &self,
        connect: impl Fn() -> Connection,
    ) -> Result<SignedUpdate, CallError> {
        loop {
            self.wait_for_transfers().await;
            let connection = Rc::new(connect());
            self.state_connections.borrow_mut().retain(|other| other.strong_count() > 0);
            self.state_connections.borrow_mut().push(Rc::downgrade(&connection));
            let request = FetchState { known_revision: self.state().revision() };
            let wait_for_other_transfer = async {
                while self.find_transfer().is_none_or(|other| other == *connection) {
                    sleep(TRANSFER_CHECK_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                reply = self.call_until_stalled(&connection, &request, self.config.call_timeout) => {
                    return reply;
                }
                () = wait_for_other_transfer => {}
            }
        }
    }

    /// Fails if `request` has no reply after `call_timeout`, and `connection` is receiving none.
    pub(crate) async fn call_until_stalled<M: Method>(
        &self,
        connection: &Connection,
        request: &M,
        call_timeout: Duration,
    ) -> Result<M::Reply, CallError> {
        let mut call = pin!(connection.call(request));
        loop {
            match timeout(call_timeout, &mut call).await {
                Ok(reply) => return Ok(reply?),
                Err(_) if self.is_receiving(connection) => {}
                Err(_) => return Err(CallError::TimedOut(call_timeout)),
            }
        }
    }

    pub(crate) fn is_receiving(&self, connection: &Connection) -> bool {
        connection.get_transfer_time().is_some_and(|time| time.elapsed() < self.config.call_timeout)
    }

    /// Returns the receiving connection that takes precedence: one to a controller, else the oldest.
    fn find_transfer(&self) -> Option<Connection> {
        let (controllers, others) = (self.controllers.borrow(), self.state_connections.borrow());
        let others = others.iter().filter_map(|other| other.upgrade().map(Rc::unwrap_or_clone));
        controllers
            .iter_connections()
            .chain(others)
            .find(|connection| self.is_receiving(connection))
    }
}
