//! Two real builds of one format whose results differ. The second is a copy of `crank` with one of its kernel's answers edited.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crank_client::api::{Outcome, ReplicaState};
use crank_harness::Cluster;

use crate::old_disks::{back_up, put_back};
use crate::stage::{Trading, body, post, problem, replica, setup, start};

const OLD: &str = env!("CARGO_BIN_EXE_crank");
const OLD_ANSWER: &str = "method or argument; use a new key for a new request";
const NEW_ANSWER: &str = "method or argument; use a NEW key for a NEW request";

fn write_new_build(path: &Path) {
    let mut program = fs::read(OLD).unwrap();
    let places: Vec<_> = memchr::memmem::find_iter(&program, OLD_ANSWER).collect();
    for place in places {
        program[place..][..NEW_ANSWER.len()].copy_from_slice(NEW_ANSWER.as_bytes());
    }
    fs::write(path, program).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o700)).unwrap();
}

fn start_all(cluster: &mut Cluster, program: &Path) {
    cluster.all().into_iter().for_each(|node| cluster.set_program(node, program).unwrap());
    cluster.restart(&cluster.all()).unwrap();
}

#[test]
fn a_build_with_other_results_takes_over_only_after_a_clean_stop() {
    let mut cluster = setup(3, 1).flags(crate::stage::CALM).start().unwrap();
    let (new, kept) =
        (cluster.folder().join("crank-new"), cluster.node(1).data_dir.join("programs"));
    write_new_build(&new);
    // Node 1 keeps its programs as any node does that `crank dev` has not started.
    cluster.terminate(&[1]).and_then(|()| cluster.remove_flag(1, "--programs")).unwrap();
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    let open = |cluster: &Cluster, firm: &str, cash: u32| {
        let (path, terms) = (format!("firm/{firm}/open"), format!(r#"{{"cash": {cash}}}"#));
        post(cluster, 1, &path, &[("idempotency-key", firm)], &terms)
    };
    let conflict =
        |cluster: &Cluster| problem(&open(cluster, "a", 2), 409, Outcome::Refused).detail;
    body(&open(&cluster, "a", 1), 200);
    assert!(conflict(&cluster).contains(OLD_ANSWER));
    // The writes of these two save that answer's hash.
    body(&open(&cluster, "b", 1), 200);
    let receipt = body(&open(&cluster, "c", 1), 200);

    cluster.kill(&cluster.all()).unwrap();
    start_all(&mut cluster, &new);
    let halted = |cluster: &Cluster| {
        let replicas: Vec<_> = (1..=3).filter_map(|node| replica(cluster, 0, node)).collect();
        assert!(replicas.iter().all(|it| it.state != ReplicaState::Serving), "{replicas:?}");
        replicas.into_iter().find(|it| it.state == ReplicaState::Halted)?.reason
    };
    let reason = cluster.wait_for("a replica to halt", halted).unwrap();
    let log = cluster.log(1).unwrap();
    let old_build = &log.split("this program is build ").nth(1).unwrap()[..16];
    assert!(reason.contains(&format!("start the nodes on build {old_build}")), "{reason}");

    cluster.terminate(&cluster.all()).unwrap();
    start_all(&mut cluster, &kept.join(old_build));
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&cluster.all()).unwrap();
    start_all(&mut cluster, &new);
    cluster.wait_until_serving().unwrap();
    let seam = replica(&cluster, 0, 1).unwrap().committed.unwrap().to_string();
    assert!(conflict(&cluster).contains(NEW_ANSWER));
    for node in cluster.all() {
        let hash = cluster.hash_at(node, 0, receipt["batch"].as_u64().unwrap()).unwrap();
        assert_eq!(hash, receipt["hash"]);
    }

    assert!(kept.join(old_build).exists());
    cluster.terminate(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    cluster.wait_until_serving().unwrap();
    assert_eq!((kept.join(old_build).exists(), fs::read_dir(&kept).unwrap().count()), (false, 1));

    // Neither build replays all of that history, but each proves its part.
    let export = cluster.folder().join("export").display().to_string();
    crate::stage::crank(&cluster, &["history", "export", &export]);
    let replays = |program: &Path, flags: &[&str]| {
        let words = [program.to_str().unwrap(), "replay", &export, "--kernel", "0"];
        let words = Vec::from_iter(words.iter().chain(flags).map(|&word| word.to_owned()));
        cluster.run(&words).unwrap().status.success()
    };
    assert!(!replays(Path::new(OLD), &[]) && !replays(&new, &[]));
    assert!(replays(Path::new(OLD), &["--until", &seam]));
    assert!(replays(&new, &["--quick", "--from", &seam]));
    assert!(!replays(&new, &["--quick", "--from", "0"]));
}

#[test]
fn old_disks_that_have_run_both_builds_go_on_after_a_recovery_with_every_released_result() {
    let mut cluster = setup(3, 1).flags(crate::stage::CALM).start().unwrap();
    let new = cluster.folder().join("crank-new");
    write_new_build(&new);
    let open = |cluster: &Cluster, cash: u32| {
        let terms = format!(r#"{{"cash": {cash}}}"#);
        post(cluster, 3, "firm/a/open", &[("idempotency-key", "a")], &terms)
    };
    body(&open(&cluster, 1), 200);
    back_up(&mut cluster, &[1, 2]);
    cluster.terminate(&cluster.all()).unwrap();
    start_all(&mut cluster, &new);
    cluster.wait_until_serving().unwrap();
    assert!(problem(&open(&cluster, 2), 409, Outcome::Refused).detail.contains(NEW_ANSWER));
    let receipt = body(&post(&cluster, 3, "firm/b/open", &[], r#"{"cash": 1}"#), 200);
    let batch = receipt["batch"].as_u64().unwrap();
    cluster.hash_at(3, 0, batch).unwrap();

    cluster.kill(&cluster.all()).unwrap();
    put_back(&mut cluster, &[1, 2]);
    cluster.kill(&[1, 2]).unwrap();
    for program in [Path::new(OLD), &new] {
        cluster.kill(&cluster.running()).unwrap();
        start_all(&mut cluster, program);
        let is_stuck = |cluster: &Cluster| {
            let replicas = Vec::from_iter((1..=3).filter_map(|node| replica(cluster, 0, node)));
            let has_run_all = |node: usize| replicas.get(node)?.reason.as_ref()?.find("build");
            has_run_all(0).and(has_run_all(1))
        };
        cluster.wait_for("the old disks to doubt their results", is_stuck).unwrap();
    }
    cluster.set_command(&new);
    assert_eq!(crate::lost_disks::recover(&mut cluster, &[])["changed"], serde_json::json!([]));
    for node in cluster.all() {
        assert_eq!(cluster.hash_at(node, 0, batch).unwrap(), receipt["hash"]);
    }
    assert!(crate::stage::is_open(&cluster, "b"));
}

/// No request of this load gets the answer in which the builds differ.
#[test]
fn nodes_change_to_another_build_one_at_a_time_under_load_and_no_request_fails() {
    let mut cluster = start(3, 3);
    let new = cluster.folder().join("crank-new");
    write_new_build(&new);
    let trading = Trading::begin(&mut cluster);
    for node in cluster.all() {
        cluster.terminate(&[node]).and_then(|()| cluster.set_program(node, &new)).unwrap();
        cluster.restart(&[node]).unwrap();
        let is_ready =
            |cluster: &Cluster| cluster.get(node, "/readyz").ok().filter(|it| it.status == 200);
        cluster.wait_for("the node to be ready", is_ready).unwrap();
        trading.goes_on(&mut cluster);
    }
    let report = trading.finish();
    assert_eq!((report.refused, report.unknown), (0, 0), "{report}");
    cluster.audit(&cluster.folder().join("export")).unwrap();
}
