//! The virtual clock, and the conversion of a panic in any task into the failure of the run.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::LocalSet;
use tokio::time::{Instant, sleep};

/// A run that reaches this virtual time is deadlocked.
const MAX_VIRTUAL_TIME: Duration = Duration::from_hours(4);

/// The first failed assertion of a run, in a check or in the production code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{location} at time={time:?} in {process_name}: {message}")]
pub struct Failure {
    pub location: String,
    pub time: Duration,
    pub process_name: String,
    pub message: String,
}

struct Run {
    start_time: Instant,
    process_name: Rc<str>,
    failure: Option<Failure>,
    failed: Rc<Notify>,
}

thread_local! {
    /// The panic hook and the log formatter have no other way to reach the run.
    static RUN: RefCell<Option<Run>> = const { RefCell::new(None) };
}

/// Runs `future` on a clock that advances whenever every task is idle.
/// A panic in any task ends the run.
pub fn run_on_virtual_clock<T>(future: impl Future<Output = T>) -> Result<T, Failure> {
    install_panic_hook();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O needs no resource");
    let _context = runtime.enter();
    let failed = Rc::new(Notify::new());
    RUN.set(Some(Run {
        start_time: Instant::now(),
        process_name: "simulator".into(),
        failure: None,
        failed: failed.clone(),
    }));
    let output = panic::catch_unwind(AssertUnwindSafe(|| {
        LocalSet::new().block_on(&runtime, async {
            tokio::select! {
                biased;
                () = failed.notified() => None,
                output = future => Some(output),
                () = sleep(MAX_VIRTUAL_TIME) => panic!("the run did not end"),
            }
        })
    }));
    match RUN.take().and_then(|run| run.failure) {
        Some(failure) => Err(failure),
        None => Ok(output.ok().flatten().expect("a run without a failure has an output")),
    }
}

fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let previous_hook = panic::take_hook();
        let prints_always = cfg!(panic = "abort") || std::env::var_os("RUST_LOG").is_some();
        panic::set_hook(Box::new(move |information| {
            if !record_panic(information) || prints_always {
                previous_hook(information);
            }
        }));
    });
}

/// Returns whether this thread has a run to which the panic belongs.
fn record_panic(information: &PanicHookInfo) -> bool {
    RUN.with_borrow_mut(|run| {
        let Some(run) = run else { return false };
        run.failure.get_or_insert_with(|| Failure {
            location: information.location().map(ToString::to_string).unwrap_or_default(),
            time: run.start_time.elapsed(),
            process_name: run.process_name.to_string(),
            message: information.payload_as_str().unwrap_or_default().to_owned(),
        });
        run.failed.notify_one();
        true
    })
}

/// Attributes the log events and panics of `action` to the process `name`.
pub(crate) fn run_as_process<T>(name: &Rc<str>, action: impl FnOnce() -> T) -> T {
    let mut name = name.clone();
    let mut swap_names = || {
        RUN.with_borrow_mut(|run| {
            run.iter_mut().for_each(|run| std::mem::swap(&mut run.process_name, &mut name))
        });
    };
    swap_names();
    let output = action();
    swap_names();
    output
}

/// Returns the name of the simulated process that runs the caller.
pub fn get_process_name() -> Option<Rc<str>> {
    RUN.with_borrow(|run| run.as_ref().map(|run| run.process_name.clone()))
}

/// Returns the virtual time since the start of this thread's run, and the running process.
pub(crate) fn get_run_position() -> Option<(Duration, Rc<str>)> {
    RUN.with_borrow(|run| {
        run.as_ref().map(|run| (run.start_time.elapsed(), run.process_name.clone()))
    })
}

/// Advances the virtual clock until `check` succeeds. Panics with its error after `timeout`.
#[track_caller]
pub fn wait_until<T>(
    timeout: Duration,
    mut check: impl FnMut() -> Result<T, String>,
) -> impl Future<Output = T> {
    let (start_time, caller) = (Instant::now(), panic::Location::caller());
    async move {
        loop {
            match check() {
                Ok(output) => return output,
                Err(reason) => {
                    assert!(start_time.elapsed() < timeout, "{caller}: after {timeout:?}, {reason}")
                }
            }
            sleep(Duration::from_millis(1) + start_time.elapsed() / 8).await;
        }
    }
}
