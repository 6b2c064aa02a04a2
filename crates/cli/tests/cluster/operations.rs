//! A cluster that runs itself: forming, growing, shrinking and healing, while it trades.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;

use crank_client::Method;
use crank_client::api::{self, Outcome, ReplicaState};
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::stage::{Trading, crank, hosts, is_open, open_firm_on, problem, replica, setup, start};

/// Waits until nothing moves, all replicas serve, and the cluster passes a test.
fn at_rest(
    cluster: &mut Cluster,
    what: &str,
    test: impl Fn(&api::Cluster) -> bool,
) -> api::Cluster {
    let rests = |kernel: &api::Kernel| {
        let mut states = kernel.replicas.iter().map(|replica| replica.state);
        states.all(|state| state == ReplicaState::Serving)
            && !kernel.is_moving()
            && kernel.leader.is_some()
    };
    let mut last = None;
    let seen = cluster.wait_for(what, |cluster| {
        last = cluster.describe().ok();
        last.clone().filter(|it| it.all_kernels().all(rests) && test(it))
    });
    seen.unwrap_or_else(|error| panic!("{error:#}; last seen: {last:?}"))
}

/// Whether each of so many nodes has its share of replicas, and of leaders by the map.
fn is_even(cluster: &api::Cluster, nodes: usize) -> bool {
    let is_fair = |seats: usize| {
        let taken = || cluster.kernels.iter().flat_map(|kernel| &kernel.wanted[..seats]);
        let share = |node: &api::Node| taken().filter(|&&it| it == node.id).count();
        let (least, most) = (taken().count() / nodes, taken().count().div_ceil(nodes));
        cluster.nodes.iter().all(|node| (least..=most).contains(&share(node)))
    };
    cluster.nodes.len() == nodes && is_fair(3) && is_fair(1)
}

/// Which node of which cluster a node's folder says that it is.
fn identity(cluster: &Cluster, node: u64) -> (Value, Value) {
    let file = std::fs::read(cluster.node(node).data_dir.join("identity.json")).unwrap();
    let said = &serde_json::from_slice::<Value>(&file).unwrap()["content"]["identity"];
    (said["node"].clone(), said["cluster"].clone())
}

#[test]
fn it_grows_from_five_nodes_to_nine_and_shrinks_back() {
    let mut cluster =
        setup(5, 6).flags(["--secure", "--checkpoint-bytes", "200000"]).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    let newcomers: Vec<_> = (0..4).map(|_| cluster.add_node(&[]).unwrap()).collect();
    assert_eq!(newcomers, [6, 7, 8, 9]);
    at_rest(&mut cluster, "nine even nodes", |it| is_even(it, 9));
    trading.goes_on(&mut cluster);

    // Three of them are seeds.
    crank(&cluster, &["nodes", "drain", "2", "3", "4", "9"]);
    cluster.expect_to_end(&[2, 3, 4, 9]);
    crank(&cluster, &["nodes", "remove", "2", "3", "4", "9"]);
    [2, 3, 4, 9].into_iter().for_each(|node| cluster.wait_until_ended(node).unwrap());
    at_rest(&mut cluster, "five even nodes", |it| is_even(it, 5));
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();

    let again = cluster.run(&cluster.node(9).command).unwrap();
    let said = String::from_utf8_lossy(&again.stderr);
    assert!(again.status.code() == Some(2) && said.contains("was removed"), "{said}");
}

#[test]
fn an_order_that_is_given_up_says_so_and_a_removal_ends_with_nobody_waiting() {
    let mut cluster = start(8, 1);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    crank(&cluster, &["policy", "--balance", "false", "--heal-after-s", "3"]);
    cluster.kill(&[2]).unwrap();
    for order in [&["leader", "--to", "2"][..], &["replica", "--from", "3", "--to", "2"]] {
        let ran = cluster.crank().arg("move").args(order).args(["--kernel", "0"]).output().unwrap();
        assert_eq!(ran.status.code(), Some(1), "{ran:?}");
        at_rest(&mut cluster, "the dead node to be left", |it| !it.kernels[0].wanted.contains(&2));
    }

    let holders = hosts(&cluster.describe().unwrap().kernels[0]);
    let leaver = holders.into_iter().find(|&node| node != 1).unwrap();
    cluster.expect_to_end(&[leaver]);
    crank(&cluster, &["nodes", "remove", "--no-wait", &leaver.to_string()]);
    cluster.wait_until_ended(leaver).unwrap();

    cluster.expect_to_end(&[1]);
    let mut through_itself = cluster.crank();
    through_itself.args(["nodes", "remove", "1"]).env("CRANK_URL", &cluster.node(1).url);
    assert!(through_itself.status().unwrap().success());
}

/// Answers the probe of `/healthz`, gives these answers, one to each connection, and then stops listening.
fn answer_in_turn(listener: TcpListener, answers: Vec<Value>) {
    std::thread::spawn(move || {
        let answers = [Value::Null].into_iter().chain(answers).map(|it| it.to_string());
        for (answer, stream) in answers.zip(listener.incoming()) {
            let mut stream = BufReader::new(stream.unwrap());
            let head = stream.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty());
            let lengths =
                head.filter_map(|it| it.strip_prefix("content-length: ")?.parse::<usize>().ok());
            let mut body = vec![0; lengths.sum()];
            stream.read_exact(&mut body).unwrap();
            let head = format!("connection: close\r\ncontent-length: {}", answer.len());
            write!(stream.get_mut(), "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{answer}").unwrap();
        }
    });
}

#[test]
fn a_removal_through_the_node_itself_ends_though_its_last_answer_says_that_all_others_are_down() {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = listeners.each_ref().map(|it| format!("http://{}", it.local_addr().unwrap()));
    let leaver = json!({"id": 1, "url": urls[0], "up": true, "standing": "removing"});
    let other = |is_up: bool| json!({"id": 2, "url": urls[1], "up": is_up, "standing": "active"});
    let control = json!({
        "id": 0, "leader": 2, "replicas": [], "size": 1, "pinned": false,
        "wanted": [2], "joining": [], "leaving": [],
    });
    let map = |nodes| json!({"nodes": nodes, "kernels": [], "control": control, "version": 1});
    let (joined, cut_off) = (map(json!([leaver, other(true)])), map(json!([leaver, other(false)])));
    let [first, second] = listeners;
    answer_in_turn(first, vec![joined.clone(), json!({"version": 1}), joined, cut_off]);
    answer_in_turn(second, vec![map(json!([other(true)]))]);

    let mut remove = Command::new(env!("CARGO_BIN_EXE_crank"));
    let ran = remove.args(["nodes", "remove", "1", "--url", &urls[0]]).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
}

#[test]
fn a_destroyed_node_is_healed_with_no_command_even_if_it_led_the_control_plane() {
    let mut cluster = start(5, 4);
    crank(&cluster, &["policy", "--heal-after-s", "2"]);
    let trading = Trading::begin(&mut cluster);
    let victim = at_rest(&mut cluster, "a steward", |_| true).control.unwrap().leader.unwrap();
    cluster.kill(&[victim]).and_then(|()| cluster.wipe(victim)).unwrap();

    // Twelve replicas on the four nodes that are left.
    let is_healed = |cluster: &Cluster| {
        let kernels = cluster.describe().ok()?.kernels;
        let replicas = || kernels.iter().flat_map(|kernel| &kernel.replicas);
        let share = |node| replicas().filter(|it| it.node == node).count();
        let all_serve = replicas().all(|it| it.state == ReplicaState::Serving);
        (all_serve && cluster.running().into_iter().all(|node| share(node) == 3)).then_some(())
    };
    cluster.wait_for("the replicas to be rebuilt and even", is_healed).unwrap();
    trading.goes_on(&mut cluster);

    // That was no mere show: it can lose another now.
    cluster.kill(&cluster.running()[..1]).unwrap();
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn without_a_control_plane_it_trades_restarts_and_replaces_a_disk_but_takes_no_order() {
    let mut cluster = start(8, 1);
    let before = at_rest(&mut cluster, "a steward", |_| true);
    let (traders, keepers) = (hosts(&before.kernels[0]), hosts(&before.control.unwrap()));
    assert_eq!((&*traders, &*keepers), (&[1, 2, 3][..], &[4, 5, 6, 7, 8][..]));
    let trading = Trading::begin(&mut cluster);
    cluster.kill(&keepers).unwrap();
    trading.goes_on(&mut cluster);

    for &node in &traders {
        cluster.set_flag(node, "--seeds", &cluster.node(4).peer.clone()).unwrap();
    }
    cluster.kill(&traders).and_then(|()| cluster.restart(&traders)).unwrap();
    trading.goes_on(&mut cluster);
    // Its only seed is down. It learns who it is from the peers that dial it.
    cluster.wait_until_serving().unwrap();
    cluster.kill(&[2]).and_then(|()| cluster.wipe(2)).and_then(|()| cluster.restart(&[2])).unwrap();
    assert_eq!(cluster.wait_until_serving().unwrap().control.unwrap().leader, None);
    trading.goes_on(&mut cluster);

    let status = cluster.crank().arg("status").output().unwrap();
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(status.status.success() && said.contains("the control plane is down"), "{status:?}");
    let order = cluster.http(1, (Method::POST, "/v1/nodes/1/drain"), &[], "").unwrap();
    problem(&order, 503, Outcome::Refused);

    cluster.restart(&keepers).unwrap();
    crank(&cluster, &["move", "replica", "--kernel", "0", "--from", "2", "--to", "7"]);
    crank(&cluster, &["move", "leader", "--kernel", "0", "--to", "7"]);
    at_rest(&mut cluster, "the move", |it| it.kernels[0].wanted == [7, 3, 1]);
    trading.goes_on(&mut cluster);
    trading.finish();
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let mut cluster = start(5, 5);
    let trading = Trading::begin(&mut cluster);
    for node in cluster.all() {
        cluster.terminate(&[node]).and_then(|()| cluster.restart(&[node])).unwrap();
        let is_ready =
            |cluster: &Cluster| cluster.get(node, "/readyz").ok().filter(|it| it.status == 200);
        cluster.wait_for("the node to be ready", is_ready).unwrap();
        trading.goes_on(&mut cluster);
    }
    let report = trading.finish();
    assert_eq!((report.refused, report.unknown), (0, 0), "{report}");
}

#[test]
fn a_kernel_goes_from_three_replicas_to_five_to_one_and_back() {
    let mut cluster = start(5, 2);
    let trading = Trading::begin(&mut cluster);
    for size in [5, 1, 3] {
        crank(&cluster, &["replicas", &size.to_string(), "--kernel", "1"]);
        let sizes = |it: &api::Cluster| it.kernels.iter().map(|it| it.replicas.len()).eq([3, size]);
        at_rest(&mut cluster, "the new size", sizes);
        trading.goes_on(&mut cluster);
    }
    at_rest(&mut cluster, "five even nodes", |it| is_even(it, 5));
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_halted_replica_is_rebuilt_if_so_configured_and_its_evidence_kept() {
    let mut cluster = setup(3, 1).flags(["--allow-faults"]).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    crank(&cluster, &["fault", "diverge", "--node", "2", "--kernel", "0"]);
    let halted =
        |cluster: &Cluster| replica(cluster, 0, 2).filter(|it| it.state == ReplicaState::Halted);
    cluster.wait_for("the halt", halted).unwrap();
    crank(&cluster, &["policy", "--repair-halted", "true"]);
    cluster.wait_until_serving().unwrap();
    assert!(cluster.node(2).data_dir.join("kernels/0/evidence").exists());
    trading.goes_on(&mut cluster);
    trading.finish();
}

#[test]
fn wiped_seeds_wait_for_the_last_disk_and_come_back_as_themselves() {
    let mut cluster = start(3, 1);
    let ((_, founded), firm) = (identity(&cluster, 3), open_firm_on(&cluster, 0));
    let replicas =
        at_rest(&mut cluster, "the control kernel too", |_| true).kernels.remove(0).replicas;
    cluster.hash_at(3, 0, replicas.iter().filter_map(|it| it.committed).max().unwrap()).unwrap();
    cluster.kill(&[1, 2, 3]).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2]).unwrap();
    let waits = |cluster: &Cluster| cluster.log(1).ok()?.find("2 nodes are ready to found");
    cluster.wait_for("the first seed to say what it waits for", waits).unwrap();

    cluster.restart(&[3]).unwrap();
    let all_up =
        |cluster: &Cluster| cluster.describe().ok()?.nodes.iter().all(|it| it.up).then_some(());
    cluster.wait_for("all three", all_up).unwrap();
    for node in [1, 2] {
        assert_eq!(identity(&cluster, node), (json!(node), founded.clone()));
    }

    // The control kernel has lost its majority like the other.
    crate::lost_disks::recover(&mut cluster, &[]);
    crank(&cluster, &["move", "leader", "--kernel", "0", "--to", "2"]);
    assert!(is_open(&cluster, &firm));
}

#[test]
fn replicas_spread_over_zones_as_nodes_name_them_and_a_stranger_is_told_why_not() {
    let mut cluster = start(3, 2);
    for zone in ["east", "west"] {
        cluster.add_node(&[("--zone", zone)]).unwrap();
    }
    let is_spread = |cluster: &api::Cluster| {
        let zone = |id: &u64| &cluster.nodes[*id as usize - 1].zone;
        cluster
            .kernels
            .iter()
            .all(|it| it.wanted.iter().map(zone).collect::<BTreeSet<_>>().len() == 3)
    };
    at_rest(&mut cluster, "three zones for each kernel", is_spread);

    let refusal = cluster.add_node(&[("--kernels", "7")]).unwrap_err().to_string();
    assert!(refusal.contains("with 2 kernels") && refusal.contains("with 7 kernels"), "{refusal}");
    assert_eq!(crank(&cluster, &["nodes", "list"])["nodes"].as_array().unwrap().len(), 5);
}

#[test]
fn another_key_window_is_refused_even_if_it_is_the_default() {
    let mut cluster = setup(3, 1).flags(["--key-window-ms", "900000"]).start().unwrap();
    cluster.kill(&[2]).unwrap();
    cluster.set_flag(2, "--key-window-ms", "86400000").unwrap();
    cluster.restart(&[2]).unwrap();
    cluster.wait_until_ended(2).unwrap();
    let log = cluster.log(2).unwrap();
    assert!(log.contains("--key-window-ms 900000, and keeps that: no flag can change it"), "{log}");
}
