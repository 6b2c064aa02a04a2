//! The drills of `docs/operations/sites.md`, under load.

use std::process::Stdio;

use crank_client::Method;
use crank_client::api::{Cluster as Described, Site};
use crank_harness::Cluster;

use crate::stage::{Trading, crank, fresh_id, is_open, open_firm_on, setup, try_to_open};

const SITE_A: [u64; 3] = [1, 4, 7];

fn start_in_sites(nodes: u32, replicas: u32, flags: &[&str]) -> Cluster {
    let round_trip =
        ["--site-rtt-ms", "20"].into_iter().filter(|_| !flags.contains(&"--site-rtt-ms"));
    let setup = setup(nodes, 2).shape(nodes, 2, replicas).flags(round_trip);
    setup.flags(flags.iter().copied()).start().unwrap()
}

fn described_by(cluster: &Cluster, node: u64) -> Option<Described> {
    cluster.get(node, "/v1/cluster").ok()?.json().ok()
}

/// Until a node sees the sites so: each with its name, seats and leads, and a `!` if the cluster needs it.
pub fn wait_for_sites(cluster: &mut Cluster, node: u64, expected: &str) {
    let show = |Site { name, seats, leads, needed, .. }: &Site| {
        format!("{name}{seats}:{leads}{}", if needed.is_some() { "!" } else { "" })
    };
    let are_so = |cluster: &Cluster| {
        let sites = described_by(cluster, node)?.sites;
        let is_at_rest = sites.iter().all(|site| site.moves == 0);
        (is_at_rest && Vec::from_iter(sites.iter().map(show)).join(" ") == expected).then_some(())
    };
    cluster.wait_for(expected, are_so).unwrap();
}

fn cut(cluster: &Cluster, links: &str) {
    std::fs::write(cluster.folder().join("cut"), links).unwrap();
}

#[track_caller]
fn assert_refused(cluster: &Cluster, words: &str, reason: &str) {
    let ran = cluster.crank().args(words.split(' ')).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(!ran.status.success() && said.contains(reason), "{said}");
}

#[test]
fn one_command_heals_a_lost_site_though_another_node_has_restarted_and_another_takes_it_back() {
    let mut cluster = start_in_sites(9, 5, &["--sites", "3", "--secure"]);
    wait_for_sites(&mut cluster, 2, "a2:2 b2:0 c1:0");
    assert_refused(&cluster, "sites lost a", "node 1 answers");
    assert_refused(&cluster, "sites lost x", "the sites are a, b, c");
    let (firm, trading) = (open_firm_on(&cluster, 0), Trading::begin(&mut cluster));

    let control = cluster.describe().unwrap().control.unwrap();
    let restarted = control.wanted.into_iter().find(|node| node % 3 == 2).unwrap();
    cluster.kill(&[&SITE_A[..], &[restarted]].concat()).unwrap();
    cluster.restart(&[restarted]).unwrap();
    assert_refused(&cluster, "sites back a", "start them first");
    crank(&cluster, &["sites", "lost", "a"]);
    wait_for_sites(&mut cluster, 2, "b2:2 c3:0! a0:0");
    trading.goes_on(&mut cluster);

    // One of its machines has kept its disk.
    SITE_A[1..].iter().for_each(|&node| cluster.wipe(node).unwrap());
    cluster.restart(&SITE_A).unwrap();
    let is_up = |it: &Cluster| described_by(it, 2).filter(|it| it.nodes.iter().all(|it| it.up));
    cluster.wait_for("site a to answer", is_up).unwrap();
    crank(&cluster, &["sites", "back", "a"]);
    wait_for_sites(&mut cluster, 2, "a2:2 b2:0 c1:0");
    trading.goes_on(&mut cluster);
    trading.finish();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn leaders_follow_the_policy_through_cuts_and_a_site_behind_a_cut_link_still_serves() {
    let mut cluster = start_in_sites(6, 3, &["--sites", "3"]);
    assert_refused(&cluster, "policy --sites a=2,b=1", "site a would have a majority");
    crank(&cluster, &["policy", "--sites", "a=1,b=2,c=2", "--lead", "c,b"]);
    wait_for_sites(&mut cluster, 1, "c2:2 b2:0 a1:0");
    let trading = Trading::begin(&mut cluster);

    cut(&cluster, "b c");
    let hears_no_leader = |it: &Cluster| it.get(2, "/readyz").ok().filter(|it| it.status == 503);
    cluster.wait_for("site b to miss its leaders", hears_no_leader).unwrap();
    let is_ready = |it: &Cluster| {
        let answer = it.http(2, (Method::GET, "/readyz/traffic"), &[], "").ok()?;
        (answer.status == 200).then_some(())
    };
    cluster.wait_for("site b to take traffic all the same", is_ready).unwrap();
    wait_for_sites(&mut cluster, 2, "c2:2! b2:0 a1:0!");
    let through = |cluster: &Cluster, node| format!("--url {}", cluster.node(node).url);
    assert_refused(&cluster, &format!("sites lost c {}", through(&cluster, 2)), "node 3 answers");
    trading.goes_on(&mut cluster);

    cut(&cluster, "c");
    wait_for_sites(&mut cluster, 1, "c2:0 b2:2! a1:0!");
    assert_refused(
        &cluster,
        &format!("sites lost b {}", through(&cluster, 3)),
        "may itself be cut off",
    );
    let metrics = |it: &Cluster, node| {
        Some(String::from_utf8_lossy(&it.get(node, "/metrics").ok()?.body).into_owned())
    };
    let warns = |it: &Cluster| {
        let all: String = [1, 2, 4, 5].into_iter().filter_map(|node| metrics(it, node)).collect();
        let lines = ["crank_site_needed{site=\"a\"} 1", "crank_site_nodes_up{site=\"c\"} 0"];
        lines.iter().all(|line| all.contains(line)).then_some(())
    };
    cluster.wait_for("the metrics to say so", warns).unwrap();
    trading.goes_on(&mut cluster);

    cut(&cluster, "");
    wait_for_sites(&mut cluster, 1, "c2:2 b2:0 a1:0");
    trading.finish();
}

#[test]
fn four_nodes_are_enough_to_heal_kernels_of_three_though_the_control_kernel_had_five() {
    let mut cluster = start_in_sites(6, 3, &["--sites", "3"]);
    wait_for_sites(&mut cluster, 2, "a1:2 b1:0 c1:0");
    cluster.kill(&[1, 4]).unwrap();
    crank(&cluster, &["sites", "lost", "a"]);
    wait_for_sites(&mut cluster, 2, "b1:2 c2:0! a0:0");
}

#[test]
fn a_recovery_in_the_voters_site_leaves_the_standbys_with_all_that_is_confirmed() {
    let mut cluster = start_in_sites(6, 3, &["--sites", "2"]);
    crank(&cluster, &["policy", "--standby", "b"]);
    wait_for_sites(&mut cluster, 1, "a3:2 b3:0");
    cluster.wait_until_serving().unwrap();
    let (before, after) = (open_firm_on(&cluster, 0), fresh_id(&cluster, 0, "firm"));
    cluster.kill(&[1, 3]).unwrap();
    // The link is cut at once, so that the standbys have only what the recovery has sent them.
    let report = crank(&cluster, &["recover", "--dead", "1,3"]);
    cut(&cluster, "a b");
    let mut accept = cluster.crank();
    accept.args(["recover", "--dead", "1,3", "--accept", report["hash"].as_str().unwrap()]);
    let mut accept = accept.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let is_restored = |it: &Cluster| {
        let has_loaded = |node| it.log(node).is_ok_and(|it| it.contains("kernel 0: restored"));
        let is_led = described_by(it, 5)?.kernels[0].leader == Some(5);
        (is_led && [2, 4, 5, 6].into_iter().all(has_loaded)).then_some(())
    };
    cluster.wait_for("the next generation", is_restored).unwrap();
    accept.kill().and_then(|()| accept.wait()).unwrap();
    assert_ne!(try_to_open(&cluster, 5, &after).unwrap().status, 200);

    cluster.kill(&[5]).unwrap();
    cut(&cluster, "");
    crate::lost_disks::recover(&mut cluster, &["--dead", "site:a"]);
    assert!(is_open(&cluster, &before));
}

#[test]
fn standbys_take_over_by_a_switch_and_by_a_promotion_and_lose_nothing() {
    let mut cluster = start_in_sites(6, 3, &["--sites", "2", "--secure"]);
    assert_refused(&cluster, "sites switch b", "crank policy --standby");
    let trading = Trading::begin(&mut cluster);
    crank(&cluster, &["policy", "--standby", "b"]);
    wait_for_sites(&mut cluster, 1, "a3:2 b3:0");
    cluster.wait_until_serving().unwrap();
    crank(&cluster, &["sites", "switch", "b"]);
    wait_for_sites(&mut cluster, 1, "b3:2 a3:0");
    trading.goes_on(&mut cluster);

    // The standbys' site is lost, and comes back.
    cut(&cluster, "a");
    let waits = |it: &Cluster| {
        described_by(it, 2)?.kernels[0].replicas[1]
            .reason
            .clone()
            .filter(|it| it.contains("standbys"))
    };
    cluster.wait_for("the kernels to wait for their standbys", waits).unwrap();
    crank(&cluster, &["sites", "lost", "a", "--url", &cluster.node(2).url]);
    trading.goes_on(&mut cluster);
    cut(&cluster, "");
    let is_up = |it: &Cluster| described_by(it, 2).filter(|it| it.nodes.iter().all(|it| it.up));
    cluster.wait_for("site a to answer", is_up).unwrap();
    crank(&cluster, &["sites", "back", "a"]);
    wait_for_sites(&mut cluster, 2, "b3:2 a3:0");

    // The voters' site is lost in the midst of trading.
    trading.goes_on(&mut cluster);
    cluster.kill(&[2, 4, 6]).unwrap();
    assert_refused(&cluster, "sites lost b", "crank recover --dead site:b");
    let report = crank(&cluster, &["recover", "--dead", "site:b"]);
    assert_eq!(report["changed"], serde_json::json!([]));
    assert!(report["promotion"]["loss"].to_string().contains("site b confirmed after"), "{report}");
    let accept = ["recover", "--dead", "site:b", "--accept", report["hash"].as_str().unwrap()];
    crank(&cluster, &accept);
    crank(&cluster, &accept);
    wait_for_sites(&mut cluster, 1, "a3:2!");
    trading.goes_on(&mut cluster);
    trading.finish();
}

fn start_with_standbys(flags: &[&str]) -> Cluster {
    let mut cluster = start_in_sites(6, 3, &[&["--sites", "2"], flags].concat());
    crank(&cluster, &["policy", "--standby", "b"]);
    wait_for_sites(&mut cluster, 1, "a3:2 b3:0");
    cluster.wait_until_serving().unwrap();
    cluster
}

#[test]
fn the_leaders_site_is_needed_while_the_link_between_the_others_is_cut() {
    let mut cluster = start_in_sites(3, 3, &["--sites", "3"]);
    wait_for_sites(&mut cluster, 1, "a1:2 b1:0 c1:0");
    cut(&cluster, "b c");
    (1..=3).for_each(|node| wait_for_sites(&mut cluster, node, "a1:2! b1:0 c1:0"));
    cut(&cluster, "");
    wait_for_sites(&mut cluster, 1, "a1:2 b1:0 c1:0");
}

#[test]
fn the_voters_site_is_needed_while_the_standbys_lack_a_setting_and_their_metrics_name_its_loss() {
    let mut cluster = start_with_standbys(&["--allow-outbound", "http://127.0.0.1:9"]);
    cluster.kill(&[2]).unwrap();
    cluster.remove_flag(2, "--allow-outbound").unwrap();
    cluster.restart(&[2]).unwrap();
    cluster.wait_until_serving().unwrap();
    wait_for_sites(&mut cluster, 1, "a3:2! b3:0");
    assert_refused(&cluster, "sites switch b", "lacks the leader's --allow-outbound");

    cluster.kill(&[1, 3, 5]).unwrap();
    let names_it = |it: &Cluster| {
        let page = String::from_utf8_lossy(&it.get(4, "/metrics").ok()?.body).into_owned();
        page.contains("crank_site_nodes_up{site=\"a\"} 0").then_some(())
    };
    cluster.wait_for("the metrics to name the voters' site", names_it).unwrap();
}

#[test]
fn sites_that_are_cut_apart_in_a_switch_do_not_each_advise_giving_up_the_other() {
    let mut cluster = start_with_standbys(&[]);
    crank(&cluster, &["sites", "switch", "b", "--no-wait"]);
    cut(&cluster, "a b");
    let advice = |it: &Cluster, node| {
        Some(described_by(it, node)?.sites.into_iter().find(|site| site.up == 0)?.verdict)
    };
    let both = |it: &Cluster| Some([advice(it, 1)?, advice(it, 2)?]);
    let both = cluster.wait_for("each site to miss the other", both).unwrap();
    for order in ["--dead site:", "sites lost"] {
        assert!(!both.iter().all(|it| it.contains(order)), "{both:?}");
    }
    cut(&cluster, "");
    wait_for_sites(&mut cluster, 1, "b3:2 a3:0");
}

#[test]
fn a_revocation_is_confirmed_only_once_a_promotion_would_keep_it() {
    let mut cluster = start_with_standbys(&["--secure"]);
    let revoke = |cluster: &Cluster, principal: &str| {
        let body = serde_json::json!({"principal": principal}).to_string();
        cluster.http(1, (Method::POST, "/v1/revocations"), &[], body).unwrap()
    };
    let is_confirmed = |it: &Cluster| (revoke(it, "early").status == 200).then_some(());
    cluster.wait_for("a revocation", is_confirmed).unwrap();
    cut(&cluster, "a b");
    let is_cut =
        |it: &Cluster| described_by(it, 1)?.sites.iter().any(|it| it.up == 0).then_some(());
    cluster.wait_for("the cut", is_cut).unwrap();
    let says_why = |it: &Cluster| {
        let answer = revoke(it, "late");
        assert_ne!(answer.status, 200);
        String::from_utf8_lossy(&answer.body).contains("site b has not saved it").then_some(())
    };
    cluster.wait_for("the reason", says_why).unwrap();

    cluster.kill(&[1, 3, 5]).unwrap();
    cut(&cluster, "");
    crate::lost_disks::recover(&mut cluster, &["--dead", "site:a"]);
    let listed = cluster.get(2, "/v1/revocations").unwrap();
    assert!(String::from_utf8_lossy(&listed.body).contains("early"));
}

/// The round trip is long, so that the switch is still under way at the cut.
#[test]
fn a_revocation_waits_for_the_other_site_during_a_switch_too() {
    let mut cluster = start_with_standbys(&["--secure", "--site-rtt-ms", "100"]);
    let order = |cluster: &Cluster, path, body: &str| {
        cluster.http(1, (Method::POST, path), &[], body.to_owned()).unwrap().status
    };
    let has_begun = |it: &Cluster| (order(it, "/v1/sites/b/switch", "{}") == 200).then_some(());
    cluster.wait_for("the switch", has_begun).unwrap();
    cut(&cluster, "a b");
    let is_cut =
        |it: &Cluster| described_by(it, 1)?.sites.iter().any(|it| it.up == 0).then_some(());
    cluster.wait_for("the cut", is_cut).unwrap();
    assert_ne!(order(&cluster, "/v1/revocations", r#"{"principal": "late"}"#), 200);
}
