//! A cluster set up as on separate machines: `cluster init`, issued credentials and `run` commands.

use std::fs;
use std::net::{IpAddr, SocketAddr};

use qblock_nbd::Address;

use crate::support::{
    CommandRunner, MIB, TestCluster, TestVolume, create_test_directory, generate_data, wait_until,
};

#[test]
fn serves_volume_from_processes_started_by_hand() {
    let directory = create_test_directory();
    let admin = CommandRunner::new(directory.path().join("admin"));
    let ip = IpAddr::from([127, rand::random_range(1..255), rand::random(), 1]);
    admin.run(&format!("cluster init --nodes 3 --controllers {ip}:17000,{ip}:17001,{ip}:17002"));
    let mut services = Vec::new();
    for index in 0..3 {
        admin.run(&format!("credentials issue controller controller-{index} --output c{index}"));
        let run_controller = format!("controller run --cluster c{index} --data c{index}/data");
        services.push(admin.start_service(&run_controller));

        admin.run(&format!("credentials issue node disk-{index} --output n{index}"));
        let config = format!(
            "\u{feff}cluster = '.'\r\ndata = 'data'\r\nlisten = '{ip}:1710{index}'\r\n\
             Quota = '64 MiB'\r\nhost = 'host-{index}'\r\nrack = 'overridden'\r\n"
        );
        fs::write(directory.path().join(format!("n{index}/node.toml")), config).unwrap();
        let run_node = format!("node run --config n{index}/node.toml --rack r{index}");
        services.push(admin.start_service(&run_node));
    }
    admin.run("credentials issue gateway hypervisor-1 --output gateway");
    services
        .push(admin.start_service(&format!("gateway run --cluster gateway --listen {ip}:17200")));

    let create_volume = || admin.create_command("volume create disk --size 8M").output().unwrap();
    wait_until(|| create_volume().status, |status| status.success());

    let connect = || TestVolume::connect(&Address::Tcp(SocketAddr::new(ip, 17200)), "disk");
    wait_until(|| connect().is_ok(), |&is_connected| is_connected);
    let (volume, data) = (connect().unwrap(), generate_data(1, 2 * MIB));
    volume.write_all(0, &data);
    volume.assert_content(0, &data);
    let node = &admin.run_json("node list")[2];
    assert_eq!([&node["name"], &node["host"], &node["rack"]], ["disk-2", "host-2", "r2"]);
    assert_eq!(admin.run_json("status")["group_count"], 65_536);
}

#[test]
fn renews_certificate_but_never_overwrites_that_of_another_process() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let show_certificate = || cluster.run_json("credentials show --cluster cluster/node-0");
    let old_certificate = show_certificate();

    cluster
        .assert_fails("credentials issue node node-1 --output cluster/node-0", "another process");
    cluster.assert_fails("credentials issue node node-1 --output cluster", "another process");
    assert_eq!(show_certificate(), old_certificate);
    cluster.run("credentials issue node node-0 --output cluster/node-0 --lifetime 30d");

    assert_ne!(show_certificate()["serial"], old_certificate["serial"]);
    assert_eq!(cluster.run_fsck()["unreachable_nodes"].as_array().unwrap().len(), 0);
}

#[test]
fn prints_shell_completions() {
    assert!(TestCluster::prepare().run("completions bash").contains("start-process"));
}
