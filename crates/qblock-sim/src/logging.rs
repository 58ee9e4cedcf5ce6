//! Log output with the virtual time and the process name.

use std::fmt;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::runtime::get_run_position;

/// Prints the events that `RUST_LOG` selects, if it is set. Later calls have no effect.
pub(crate) fn initialize_logging() {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_run_position;
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
        let _ = subscriber.with_ansi(false).with_test_writer().try_init();
    }
}

fn write_run_position(writer: &mut Writer<'_>) -> fmt::Result {
    let (time, process_name) = get_run_position().unwrap_or_default();
    write!(writer, "{:8.3} {process_name:12}", time.as_secs_f64())
}
