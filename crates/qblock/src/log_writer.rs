//! Keeps each event of the log on one line, so that no client's text can pass for a line of the audit trail.

use std::io::{self, Write};

/// Each call of `write` must pass one whole event, as `tracing_subscriber::fmt` does.
pub struct SingleLineWriter<W>(pub W);

impl<W: Write> Write for SingleLineWriter<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event.strip_suffix(b"\n").unwrap_or(event));
        // journald also ends a line at a null byte.
        let line = text.replace('\n', r"\n").replace('\r', r"\r").replace('\0', r"\0") + "\n";
        self.0.write_all(line.as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
