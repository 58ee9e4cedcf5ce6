//! Headless Chromium, driven through WebDriver.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{self, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use serde_json::{Value, json};

use super::{KillOnDrop, wait_until};

pub const TAB_KEY: &str = "\u{e004}";
pub const ENTER_KEY: &str = "\u{e007}";

pub struct Browser {
    session_url: String,
    _driver: KillOnDrop,
}

impl Browser {
    pub fn open(page_address: SocketAddr) -> Self {
        let address = allocate_driver_address();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", address.port())).stdout(Stdio::null());
        let driver = KillOnDrop(command.spawn().unwrap());
        wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);
        // Chromium exits when its end of the pipe closes, so it cannot outlive the driver.
        let mut arguments = vec![
            "--headless",
            "--remote-debugging-pipe",
            "--disable-gpu",
            "--disable-background-networking",
            "--disable-component-update",
        ];
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let options = json!({ "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } });
        let url = format!("http://{address}/session");
        let session = send_request("POST", &url, &json!({ "capabilities": options }));
        let session_url = format!("{url}/{}", session["sessionId"].as_str().unwrap());
        let browser = Self { session_url, _driver: driver };
        browser.send_command("url", &json!({ "url": format!("http://{page_address}/") }));
        browser
    }

    /// Returns the value of a JavaScript expression.
    pub fn evaluate(&self, expression: &str) -> Value {
        let script = format!("return {expression}");
        self.send_command("execute/sync", &json!({ "script": script, "args": [] }))
    }

    pub fn press_key(&self, key: &str) {
        let actions = ["keyDown", "keyUp"].map(|kind| json!({ "type": kind, "value": key }));
        let keyboard = json!({ "type": "key", "id": "keyboard", "actions": actions });
        self.send_command("actions", &json!({ "actions": [keyboard] }));
    }

    /// Returns the page's visible text, with single spaces, once it contains all `expected` parts.
    #[track_caller]
    pub fn wait_for_text(&self, expected: &[&str]) -> String {
        let read_text = || {
            let text = self.evaluate(r"document.body.innerText.replace(/\s+/g, ' ')");
            text.as_str().unwrap().to_owned()
        };
        wait_until(read_text, |text| expected.iter().all(|part| text.contains(part)))
    }

    fn send_command(&self, path: &str, body: &Value) -> Value {
        let reply = send_request("POST", &format!("{}/{path}", self.session_url), body);
        assert!(reply.get("error").is_none(), "path={path} reply={reply}");
        reply
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        send_request("DELETE", &self.session_url, &json!({}));
    }
}

/// Returns a port below the ephemeral range. A port from `bind` could be reassigned after its release,
/// or stay bound in another test's child process until that calls `exec`.
fn allocate_driver_address() -> SocketAddr {
    static NEXT_INDEX: AtomicU32 = AtomicU32::new(0);
    loop {
        let index = process::id() * 8 + NEXT_INDEX.fetch_add(1, Ordering::Relaxed);
        let address = (Ipv4Addr::LOCALHOST, 12_000 + (index % 4096) as u16).into();
        if TcpStream::connect(address).is_err() {
            return address;
        }
    }
}

fn send_request(method: &str, url: &str, body: &Value) -> Value {
    let arguments = ["--silent", "--request", method, "--json", &body.to_string(), url];
    let output = Command::new("curl").args(arguments).output().unwrap();
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["value"].take()
}
