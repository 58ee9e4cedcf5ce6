//! The audit trail: one line of JSON for each change, denial, export, NBD open and issued certificate.
//!
//! `docs/security.md` lists the fields. They are never removed or renamed.

use std::fmt::Display;
use std::sync::OnceLock;
use std::time::SystemTime;

use qblock_protocol::message::control::{Caller, ClientAction, ControlError};
use serde::Serialize;
use serde_json::{Map, Value};

type Output = Box<dyn Fn(&[u8]) + Send + Sync>;

static OUTPUT: OnceLock<Output> = OnceLock::new();

/// Passes each later line to `write_line`. Until the first call, which alone has an effect, events are discarded.
pub fn set_output(write_line: impl Fn(&[u8]) + Send + Sync + 'static) {
    OUTPUT.set(Box::new(write_line)).ok();
}

/// Returns whether [`set_output`] was called.
pub fn is_enabled() -> bool {
    OUTPUT.get().is_some()
}

/// Passes a line that an [`Event`] has formatted to the output.
pub fn write_line(line: &str) {
    if let Some(write_line) = OUTPUT.get() {
        write_line(line.as_bytes());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok,
    /// The first of two steps has changed the state.
    Partial,
    /// The caller lacks the permission.
    Denied,
    /// Refused for another reason.
    Failed,
}

/// Who did what. [`Self::record`] adds the time and the result.
#[derive(Clone, Debug, Default, Serialize)]
#[must_use]
pub struct Event {
    action: &'static str,
    object: Option<String>,
    role: Option<String>,
    name: Option<String>,
    origin: Option<String>,
    request_id: Option<String>,
    parameters: Map<String, Value>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "audit")]
struct Line<'a> {
    time: String,
    #[serde(flatten)]
    event: &'a Event,
    result: Outcome,
    error: Option<String>,
}

impl Event {
    /// `action` has the form `NOUN.VERB`.
    pub fn new(action: &'static str, object: Option<&str>) -> Self {
        Self { action, object: object.map(Into::into), ..Self::default() }
    }

    pub fn from_action(action: &ClientAction) -> Self {
        match action {
            ClientAction::InspectVolume { name } => Self::new("volume.inspect", Some(name)),
            ClientAction::InspectPool { name } => Self::new("pool.inspect", Some(name)),
            ClientAction::InspectCluster => Self::new("cluster.inspect", None),
            ClientAction::Export { name } => Self::new("volume.export", Some(name)),
            ClientAction::IssueCertificate { name, .. } => {
                Self::new("certificate.issue", Some(name)).with_variant_fields(action)
            }
        }
    }

    pub fn with_caller(self, caller: &Caller) -> Self {
        let (role, name) = (Some(caller.role.to_string()), Some(caller.name.clone()));
        Self { role, name, origin: caller.origin.clone(), ..self }
    }

    /// For a client without a certificate of the cluster.
    pub fn with_origin(self, origin: Option<String>) -> Self {
        Self { origin, ..self }
    }

    pub fn with_request_id(self, request_id: u64) -> Self {
        Self { request_id: Some(format!("{request_id:016x}")), ..self }
    }

    pub fn with_parameter(mut self, name: &str, value: impl Serialize) -> Self {
        self.parameters.insert(name.into(), serde_json::to_value(value).unwrap_or_default());
        self
    }

    /// Adds the fields of `variant`, a value of an enum, as parameters.
    pub fn with_variant_fields(mut self, variant: impl Serialize) -> Self {
        let Ok(Value::Object(tagged)) = serde_json::to_value(variant) else { return self };
        for (tag, content) in tagged {
            match content {
                Value::Object(fields) => self.parameters.extend(fields),
                value => _ = self.parameters.insert(tag, value),
            }
        }
        self
    }

    pub fn record(&self, outcome: Outcome) {
        write_line(&self.format_outcome(outcome));
    }

    pub fn record_error(&self, outcome: Outcome, error: impl Display) {
        write_line(&self.format_line(SystemTime::now(), outcome, Some(error.to_string())));
    }

    pub fn record_result<T>(&self, result: Result<T, &ControlError>) {
        write_line(&self.format_result(result));
    }

    /// Returns the line that [`Self::record`] would write now.
    pub fn format_outcome(&self, outcome: Outcome) -> String {
        self.format_line(SystemTime::now(), outcome, None)
    }

    /// Returns the line that [`Self::record_result`] would write now.
    pub fn format_result<T>(&self, result: Result<T, &ControlError>) -> String {
        let Err(error) = result else { return self.format_outcome(Outcome::Ok) };
        let outcome = if error.is_denial() { Outcome::Denied } else { Outcome::Failed };
        self.format_line(SystemTime::now(), outcome, Some(error.to_string()))
    }

    fn format_line(&self, time: SystemTime, result: Outcome, error: Option<String>) -> String {
        let time = humantime::format_rfc3339_millis(time).to_string();
        let line = serde_json::to_string(&Line { time, event: self, result, error });
        line.expect("every key is a string") + "\n"
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use qblock_protocol::Role;
    use qblock_protocol::message::control::VolumeCommand;

    use super::{Caller, Event, Outcome};

    #[test]
    fn formats_stable_fields_on_one_line() {
        let (name, origin) = ("a\n\"b".into(), Some("uid=7".into()));
        let event = Event::new("volume.resize", Some("disk"))
            .with_caller(&Caller { role: Role::Operator, name, pools: Vec::new(), origin })
            .with_request_id(255)
            .with_variant_fields(VolumeCommand::Resize { size_bytes: 512 });

        let line = event.format_line(UNIX_EPOCH, Outcome::Denied, Some("no".into()));

        let expected = concat!(
            r#"{"type":"audit","time":"1970-01-01T00:00:00.000Z","action":"volume.resize","#,
            r#""object":"disk","role":"operator","name":"a\n\"b","origin":"uid=7","#,
            r#""request_id":"00000000000000ff","parameters":{"size_bytes":512},"#,
            r#""result":"denied","error":"no"}"#,
            "\n"
        );
        assert_eq!(line, expected);
    }
}
