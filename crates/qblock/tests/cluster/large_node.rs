//! The large-node benchmark at a small size. It fails on wrong data or a wrong number of copies.

use std::process::Command;

use serde_json::Value;

#[test]
#[ignore = "writes 4 GB"]
fn reclaims_exactly_the_released_copies_under_load_and_across_restart() {
    let output = Command::new(env!("CARGO_BIN_EXE_qblock"))
        .args("bench large-node --copies 120000 --rate 200 --duration 1s --json".split(' '))
        .args(["--volume-size", "64MiB"])
        .args(["--directory", env!("CARGO_TARGET_TMPDIR")])
        .output()
        .unwrap();

    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let reports: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(reports[0]["reclaimed_count"], 20_100);
    assert_eq!(reports[0]["counters"]["drops_cached"], 6000);
}
