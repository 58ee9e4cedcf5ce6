//! Records when one instance started and finished each step, for `--step-log`.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;

/// Each line is written when its step ends, so a run that fails keeps the earlier ones.
pub struct StepLog(Option<File>);

impl StepLog {
    pub fn create(path: Option<&Path>) -> Result<Self> {
        let create_file =
            |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
        Ok(Self(path.map(create_file).transpose()?))
    }

    /// Runs `task`, and writes its times and its result as one line of JSON.
    pub fn run_step<T: Serialize>(
        &self,
        name: &str,
        task: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        tracing::info!(name, "starting a step");
        let start_unix_seconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        let start_time = Instant::now();
        let result = task().with_context(|| format!("the step {name} failed"))?;
        if let Some(mut file) = self.0.as_ref() {
            let line = json!({
                "name": name,
                "start_unix_seconds": start_unix_seconds,
                "elapsed_seconds": start_time.elapsed().as_secs_f64(),
                "result": result,
            });
            file.write_all(format!("{line}\n").as_bytes()).context("cannot write the step log")?;
        }
        Ok(result)
    }
}
