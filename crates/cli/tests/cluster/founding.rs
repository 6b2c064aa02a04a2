//! Nodes as they run in production, where only `crank init` founds a cluster.

use std::fs;
use std::process::Output;

use crank_client::Method;
use crank_client::api::Outcome;
use crank_harness::Cluster;

use crate::stage::{body, crank, problem, setup};

/// Three seeds that have had a cluster, and are down. Their data folders are aside, as if unmounted.
fn seeds_without_disks(flags: &[&str]) -> Cluster {
    let mut cluster = setup(3, 1).without_app().flags(flags).start().unwrap();
    cluster.kill(&cluster.all()).unwrap();
    for node in cluster.all() {
        cluster.remove_switch(node, "--auto-init").unwrap();
        let folder = &cluster.node(node).data_dir;
        fs::rename(folder, folder.with_extension("unmounted")).unwrap();
    }
    cluster
}

fn wait_until_it_says(cluster: &mut Cluster, node: u64, words: &str) {
    let says = |cluster: &Cluster| {
        let refusal = problem(&cluster.get(node, "/readyz").ok()?, 503, Outcome::Refused);
        refusal.detail.contains(words).then_some(())
    };
    cluster.wait_for(words, says).unwrap();
}

fn try_init(cluster: &Cluster, node: u64, flags: &[&str]) -> Output {
    let init = ["init", "--url", &cluster.node(node).url];
    cluster.crank().args(init).args(flags).output().unwrap()
}

#[track_caller]
fn assert_fails(output: &Output, status: i32, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(status) && said.contains(words), "{output:?}");
}

#[test]
fn seeds_without_their_disks_wait_until_they_are_told_to_found_a_cluster() {
    let mut cluster = seeds_without_disks(&[]);
    cluster.restart(&[1, 2]).unwrap();
    wait_until_it_says(&mut cluster, 1, "2 nodes are ready");
    let early = cluster.http(2, (Method::POST, "/v1/init"), &[], "").unwrap();
    let missing = format!("the seed {} is not among them", cluster.node(3).peer);
    assert!(problem(&early, 503, Outcome::Refused).detail.contains(&missing), "{early:?}");

    // A node first logs this after five seconds, and founding would have taken three.
    cluster.restart(&[3]).unwrap();
    cluster.wait_for("advice in the log", |it| it.log(3).ok()?.find("run `crank init`")).unwrap();
    wait_until_it_says(&mut cluster, 1, "3 nodes are ready");
    for node in cluster.all() {
        wait_until_it_says(&mut cluster, node, "run `crank init`");
        assert_eq!(cluster.get(node, "/healthz").unwrap().status, 200);
        assert_eq!(fs::read_dir(&cluster.node(node).data_dir).unwrap().count(), 0);
    }
    let page = [("origin", "http://elsewhere.invalid")];
    body(&cluster.http(1, (Method::POST, "/v1/init"), &page, "").unwrap(), 403);

    assert_eq!(crank(&cluster, &["init", "--url", &cluster.node(3).url])["founded"], true);
    cluster.wait_until_serving().unwrap();
    assert_eq!(crank(&cluster, &["init"])["founded"], false);
    assert_eq!(cluster.log(1).unwrap().matches("founding").count(), 2);
}

#[test]
fn only_an_admin_founds_a_secure_cluster() {
    let mut cluster = seeds_without_disks(&["--secure"]);
    cluster.restart(&cluster.all()).unwrap();
    wait_until_it_says(&mut cluster, 1, "3 nodes are ready");
    let keys = cluster.folder().join("authority").display().to_string();
    let terms = ["token", "new", "--authority", &keys, "--principal", "p", "--role", "operator"];
    let operator = crank(&cluster, &terms)["token"].take();
    for (token, cause) in [("a.b.c", "did not sign"), (operator.as_str().unwrap(), "role admin")] {
        assert_fails(&try_init(&cluster, 2, &["--token", token]), 1, cause);
    }
    assert_eq!(crank(&cluster, &["init", "--url", &cluster.node(2).url])["founded"], true);
    cluster.wait_until_serving().unwrap();
}

#[test]
fn seeds_that_could_never_found_a_cluster_are_refused_with_the_cause() {
    let cluster = seeds_without_disks(&[]);
    let own = &cluster.node(1).peer;
    let by_name = own.replace("127.0.0.1", "localhost");
    let http = cluster.node(1).url.trim_start_matches("http://");
    for (seeds, cause) in [
        (format!("{by_name}, {}", cluster.node(2).peer), format!("--advertise {by_name}")),
        (format!("{own}, {own}"), "twice".to_owned()),
        (http.to_owned(), "--http address".to_owned()),
    ] {
        let mut command = cluster.node(1).command.clone();
        let flag = command.iter().position(|word| word == "--seeds").unwrap();
        command[flag + 1] = seeds;
        assert_fails(&cluster.run(&command).unwrap(), 2, &cause);
    }
}
