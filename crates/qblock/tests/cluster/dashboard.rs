//! The dashboard in a real browser.

use qblock::launcher::Signal;

use crate::monitoring::{
    MARKUP_NAME, add_schedule_and_mirror, get_monitor_address, start_cluster_with_data,
};
use crate::support::{Browser, ENTER_KEY, TAB_KEY, wait_until};

fn wait_for_refresh(browser: &Browser) {
    let read_time = || browser.evaluate("document.getElementById('updated').textContent");
    let earlier_time = read_time();
    wait_until(read_time, |time| *time != earlier_time);
}

#[test]
#[ignore = "requires chromium, chromedriver and curl"]
fn shows_usable_space_and_whole_names_as_text() {
    let cluster = start_cluster_with_data();
    let long_name = format!("{}-17", "compositing-workstation".repeat(3));
    let names = (0..9).map(|index| format!("empty-{index}"));
    for name in [long_name.clone()].into_iter().chain(names) {
        cluster.run(&format!("volume create {name} --size 1M"));
    }
    cluster.run("maintenance hold --rack rack-1 --duration 1h");
    add_schedule_and_mirror(&cluster);

    let browser = Browser::open(get_monitor_address(&cluster));

    browser.wait_for_text(&[
        "MiB usable, with three copies",
        "Stored data 4 MiB",
        "node-1 node-1 rack-1 up",
        "Latency, p99",
        "maintenance hold on rack",
        "compositing ok 4 MiB 16 MiB 1",
        "Schedule yearly compositing ok 365 days",
        "Mirror compositing overdue 15 min 2 h",
        "10 of 12 volumes",
        MARKUP_NAME,
        &long_name,
    ]);
    let is_clipped =
        "[...document.querySelectorAll('td')].some(cell => cell.scrollWidth > cell.clientWidth)";
    assert_eq!(browser.evaluate(is_clipped), false);
}

#[test]
#[ignore = "requires chromium, chromedriver and curl"]
fn keeps_keyboard_focus_and_selected_text_across_refresh() {
    let cluster = start_cluster_with_data();
    let browser = Browser::open(get_monitor_address(&cluster));
    browser.wait_for_text(&["node-2 node-2 rack-2", MARKUP_NAME]);

    browser.press_key(TAB_KEY);
    browser.press_key(TAB_KEY);
    wait_for_refresh(&browser);
    browser.press_key(ENTER_KEY);

    let node_names = "[...document.querySelectorAll('#nodes td:first-child')].map(cell => cell.innerText).join()";
    assert_eq!(browser.evaluate(node_names), "node-1");

    browser.evaluate("getSelection().selectAllChildren(document.querySelector('#volumes td'))");
    let selected_text = browser.evaluate("getSelection().toString()");
    wait_for_refresh(&browser);

    assert_eq!(selected_text, MARKUP_NAME);
    assert_eq!(browser.evaluate("getSelection().toString()"), selected_text);
}

#[test]
#[ignore = "requires chromium, chromedriver and curl"]
fn explains_missing_gateway_empty_filter_result_and_silent_nodes() {
    let cluster = start_cluster_with_data();
    let browser = Browser::open(get_monitor_address(&cluster));
    browser.wait_for_text(&["gateways: 1 / 1", MARKUP_NAME]);

    cluster.send_signal("gateway-0", Signal::TERM);
    browser.evaluate("document.getElementById('filter').value = 'absent'");

    browser.wait_for_text(&["no gateway is running", "No node, host or rack matches"]);

    ["node-0", "node-1", "node-2"].into_iter().for_each(|name| cluster.kill_process(name));

    browser.wait_for_text(&["Unknown, because no node answered", "compositing unknown"]);
}

#[test]
#[ignore = "requires chromium, chromedriver and curl"]
fn shows_unknown_values_as_unknown_and_old_data_as_old() {
    let cluster = start_cluster_with_data();
    let browser = Browser::open(get_monitor_address(&cluster));
    browser.wait_for_text(&["gateways: 1 / 1", "averaged over up to a minute"]);

    for name in ["controller-0", "controller-1", "controller-2", "node-1", "node-2"] {
        cluster.kill_process(name);
    }

    let text = browser.wait_for_text(&[
        "unavailable",
        "node-1 in rack-1",
        "Free space Unknown",
        "Stored data About 4 MiB",
        "Time until full Unknown",
        "Missing copies About 8 MiB",
        "Headroom None",
        "gateways: unknown",
        "compositing unknown",
        "maintenance holds are unknown",
        "Throughput Read unknown",
        "2 of the nodes did not answer",
    ]);
    assert!(!text.contains("os error"), "text={text}");

    cluster.send_signal("monitor-0", Signal::STOP);

    browser.wait_for_text(&["no data"]);
}
