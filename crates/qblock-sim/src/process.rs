//! A simulated process: a set of tasks that pause, resume and die together.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::Instant;

use crate::runtime::run_as_process;

/// A process that runs this often at one instant keeps the virtual clock from advancing.
const MAX_STEPS_PER_INSTANT: u32 = 50_000;

/// Dropping it drops all its tasks at once.
pub(crate) struct Process(Rc<Scheduler>);

struct Scheduler {
    name: Rc<str>,
    tasks: RefCell<LocalSet>,
    is_paused: Cell<bool>,
    waker: RefCell<Waker>,
    /// The time of the last step, and the number of steps at that time.
    steps: Cell<(Instant, u32)>,
}

impl Process {
    /// `after_step` runs each time the process has polled its ready tasks.
    pub(crate) fn start(name: Rc<str>, after_step: impl Fn() + 'static) -> Self {
        let scheduler = Rc::new(Scheduler {
            name,
            tasks: RefCell::default(),
            is_paused: Cell::new(false),
            waker: RefCell::new(Waker::noop().clone()),
            steps: Cell::new((Instant::now(), 0)),
        });
        let weak_scheduler = Rc::downgrade(&scheduler);
        spawn_local(poll_fn(move |context| {
            let Some(scheduler) = weak_scheduler.upgrade() else { return Poll::Ready(()) };
            scheduler.waker.borrow_mut().clone_from(context.waker());
            if !scheduler.is_paused.get() {
                run_as_process(&scheduler.name, || scheduler.run_step(context));
                after_step();
            }
            Poll::Pending
        }));
        Self(scheduler)
    }

    pub(crate) fn spawn<T: 'static>(
        &self,
        future: impl Future<Output = T> + 'static,
    ) -> JoinHandle<T> {
        self.0.tasks.borrow().spawn_local(future)
    }

    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.0.is_paused.set(is_paused);
        self.0.waker.borrow().wake_by_ref();
    }
}

impl Scheduler {
    fn run_step(&self, context: &mut Context<'_>) {
        let (now, (last_time, step_count)) = (Instant::now(), self.steps.get());
        assert!(
            step_count < MAX_STEPS_PER_INSTANT,
            "busy loop: step_count={step_count} without a delay"
        );
        self.steps.set((now, if now == last_time { step_count + 1 } else { 0 }));
        // A set without tasks is ready, and runs again after the next spawn.
        let _ = self.tasks.borrow_mut().poll_unpin(context);
    }
}
