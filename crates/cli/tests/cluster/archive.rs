//! History in S3, signed, exported under load, and used to start a new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crank_client::api::Replica;
use crank_harness::{Bucket, Cluster, Setup};
use serde_json::{Value, json};
use tidewater::actors;

use crate::stage::{CALM, Trading, body, crank, post, replica, setup};

pub fn bucket() -> Bucket {
    let programs = crank_forge::pypi_programs(crank_forge::MOTO).unwrap();
    Bucket::start(&programs.join("moto_server"), env!("CARGO_TARGET_TMPDIR").as_ref()).unwrap()
}

pub fn archiving(bucket: &Bucket, folder: &str) -> Setup {
    let flags = ["--checkpoint-bytes", "200000", "--local-batches", "20", "--archive"];
    setup(3, 3).flags(flags).flags([bucket.url(folder)]).environment(bucket.environment())
}

/// Runs a command that needs no cluster. Returns its exit status and its report.
pub fn offline(cluster: &Cluster, words: &[&str]) -> (i32, Value) {
    let output = cluster.crank().args(words).arg("--json").output().unwrap();
    let report = serde_json::from_slice(&output.stdout);
    (output.status.code().unwrap(), report.unwrap_or_else(|_| panic!("{output:?}")))
}

#[track_caller]
pub fn passes(cluster: &Cluster, words: &[&str]) -> Value {
    let (status, report) = offline(cluster, words);
    assert_eq!(status, 0, "{words:?}: {report}");
    report
}

/// Exports until a majority has signed with these keys. On a busy machine a node may seem to be away.
pub fn export_signed(cluster: &mut Cluster, export: &str, keys: &str) -> Value {
    let signed = |cluster: &Cluster| {
        let (status, report) = offline(cluster, &["history", "export", export]);
        let is_signed = || offline(cluster, &["history", "verify", export, "--keys", keys]).0 == 0;
        (status == 0 && is_signed()).then_some(report)
    };
    cluster.wait_for("an export that a majority has signed", signed).unwrap()
}

pub fn path(cluster: &Cluster, name: &str) -> String {
    cluster.folder().join(name).display().to_string()
}

fn replicas(cluster: &Cluster) -> Vec<Replica> {
    cluster.describe().unwrap().kernels.into_iter().flat_map(|kernel| kernel.replicas).collect()
}

/// The first batch of each segment that a node has of a kernel.
fn firsts(cluster: &Cluster, node: u64, kernel: u32) -> BTreeSet<u64> {
    let folder = cluster.node(node).data_dir.join(format!("kernels/{kernel}/history"));
    let names = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().file_name());
    names.map(|name| name.to_str().unwrap()[..16].parse().unwrap()).collect()
}

fn wait_until_stored(cluster: &mut Cluster) {
    let goals: Vec<_> = replicas(cluster).iter().map(|replica| replica.checkpoint).collect();
    let is_stored = |cluster: &Cluster| {
        replicas(cluster).iter().zip(&goals).all(|(it, goal)| it.stored >= *goal).then_some(())
    };
    cluster.wait_for("the store to catch up", is_stored).unwrap();
}

#[test]
fn history_goes_to_s3_once_through_an_outage_and_is_audited_from_there() {
    let mut bucket = bucket();
    let mut cluster = archiving(&bucket, "archive").start().unwrap();
    let (keys, export) = (path(&cluster, "keys.json"), bucket.url("export"));
    crank(&cluster, &["history", "keys", &keys]);
    let trading = Trading::begin(&mut cluster);
    let is_pruned = |cluster: &Cluster| {
        let mut all = (1..=3).flat_map(|node| (0..3).map(move |kernel| (node, kernel)));
        all.all(|(node, kernel)| firsts(cluster, node, kernel).first() > Some(&1)).then_some(())
    };
    cluster.wait_for("every disk to be pruned", is_pruned).unwrap();

    // Trading goes on, a node starts, and each disk keeps all that the store does not have.
    bucket.set_frozen(true).unwrap();
    trading.goes_on(&mut cluster);
    cluster.kill(&[1]).and_then(|()| cluster.wipe(1)).and_then(|()| cluster.restart(&[1])).unwrap();
    (0..2).for_each(|_| trading.goes_on(&mut cluster));
    for kernel in cluster.wait_until_serving().unwrap().kernels {
        for Replica { node, stored, checkpoint, .. } in kernel.replicas {
            let firsts = firsts(&cluster, node, kernel.id);
            assert!(stored < checkpoint && firsts.contains(&(stored.unwrap() + 1)), "node {node}");
            assert!(!firsts.contains(&1), "node {node} has copied what the store holds");
        }
    }
    bucket.set_frozen(false).unwrap();
    wait_until_stored(&mut cluster);

    // Under load, so that only a consistent cut passes the proof of the streams.
    let first = export_signed(&mut cluster, &export, &keys);
    let earlier = path(&cluster, "earlier.json");
    fs::write(&earlier, first.to_string()).unwrap();
    assert!(passes(&cluster, &["replay", &export])["streams"]["messages"].as_u64() > Some(0));
    trading.finish();
    let request = cluster.send(&actors::open_firm("late", 1, &BTreeMap::new())).unwrap().request;
    assert_eq!(export_signed(&mut cluster, &export, &keys)["unsigned"], json!([]));

    // Node 1 has a key that the auditor was never given, and the other two are a majority.
    cluster.kill(&cluster.all()).unwrap();
    let verdict = passes(&cluster, &["replay", &export, "--keys", &keys, "--receipts", &earlier]);
    assert_eq!(
        (&verdict["signed"][0]["signers"], &verdict["receipts"]),
        (&json!([2, 3]), &json!(3))
    );
    assert!(verdict["signed"][0]["checkpoints"].as_u64() > Some(0), "{verdict}");
    passes(&cluster, &["trace", &export, &request.unwrap()]);

    // Neither the three nodes nor the second export have written any segment twice.
    let mut written = bucket.written().unwrap();
    written.retain(|name| name.contains("/history/"));
    let once: BTreeSet<_> = written.iter().collect();
    assert!(once.len() == written.len() && once.len() > 12, "{written:#?}");
}

#[test]
fn a_node_starts_while_its_shared_folder_is_away() {
    let mut cluster = setup(3, 1).flags(["--checkpoint-bytes", "200000"]).start().unwrap();
    // No folder can be made or opened below a file.
    let mount = path(&cluster, "mount");
    fs::write(&mount, "").unwrap();
    cluster.terminate(&[1]).unwrap();
    cluster.set_flag(1, "--archive", &format!("{mount}/archive")).unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    let warns = |cluster: &Cluster| cluster.log(1).ok()?.contains("cannot archive").then_some(());
    cluster.wait_for("a warning", warns).unwrap();

    fs::remove_file(&mount).unwrap();
    let is_claimed = |_: &Cluster| fs::metadata(format!("{mount}/archive/archive.json")).ok();
    cluster.wait_for("the store to be used", is_claimed).unwrap();
}

#[test]
fn an_empty_mount_point_is_not_taken_for_the_store_even_by_a_wiped_node() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [mount, real, empty, link] =
        ["mount", "real", "empty", "link"].map(|it| folder.path().join(it));
    let mount_on = |target: &Path| {
        fs::create_dir_all(target).and_then(|()| symlink(target, &link)).unwrap();
        fs::rename(&link, &mount).unwrap();
    };
    mount_on(&real);
    let store = mount.join("store").display().to_string();
    let flags = ["--checkpoint-bytes", "200000", "--local-batches", "20", "--archive", &store];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    let is_pruned = |cluster: &Cluster| (firsts(cluster, 1, 0).first() > Some(&1)).then_some(());
    cluster.wait_for("a disk to be pruned", is_pruned).unwrap();
    trading.finish();

    cluster.kill(&cluster.all()).and_then(|()| cluster.wipe(3)).unwrap();
    // No node starts without the word of its store or of a peer.
    cluster.restart(&[1]).unwrap();
    cluster.wait_for("node 1 to run", |it| it.get(1, "/healthz").ok()).unwrap();
    fs::create_dir_all(empty.join("store")).unwrap();
    mount_on(&empty);
    cluster.restart(&[2, 3]).and_then(|()| cluster.wait_until_serving()).unwrap();
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    let warns = |cluster: &Cluster, node| cluster.log(node).unwrap().contains("a mount missing");
    let all_warn = |cluster: &Cluster| (1..=3).all(|node| warns(cluster, node)).then_some(());
    cluster.wait_for("every node to warn", all_warn).unwrap();
    assert_eq!(fs::read_dir(empty.join("store")).unwrap().count(), 0);

    cluster.kill(&cluster.all()).unwrap();
    mount_on(&real);
    let export =
        |name| offline(&cluster, &["history", "export", &path(&cluster, name), "--from", &store]);
    assert_eq!(export("whole").0, 0);
    fs::write(real.join("store/kernels/0/tail"), "rot").unwrap();
    let (status, report) = export("short");
    assert_eq!((status, &report["ok"]), (1, &json!(false)), "{report}");
}

#[test]
fn a_replica_that_is_alone_does_not_sign_that_its_end_is_the_latest() {
    let mut cluster = setup(3, 1).flags(CALM).start().unwrap();
    let batch = cluster.send(&actors::open_firm("a", 1, &BTreeMap::new())).unwrap().batch.unwrap();
    let sign = |cluster: &Cluster, node| {
        let batch = replica(cluster, 0, node)?.batch.filter(|&it| it >= batch)?;
        let path = format!("/v1/node/kernels/0/cuts/{batch}/{:064}", 0);
        (cluster.get(node, &path).ok()?.status == 200).then_some(path)
    };
    let follower = cluster.describe().unwrap().kernels[0].leader.unwrap() % 3 + 1;
    let path = cluster.wait_for("a signature", |cluster| sign(cluster, follower)).unwrap();

    // For all that it can tell, the others are answering requests without it.
    let others: Vec<_> = (1..=3).filter(|&node| node != follower).collect();
    cluster.pause(&others).unwrap();
    let paused = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let answer = cluster.get(follower, &path).unwrap();
    assert!(answer.status != 200 || body(&answer, 200)["as_of"].as_u64() < Some(paused));
    let (export, url) = (self::path(&cluster, "export"), &cluster.node(follower).url);
    let (status, report) = offline(&cluster, &["history", "export", &export, "--url", url]);
    assert_eq!(status, 1, "{report}");
    cluster.resume(&others).unwrap();
}

#[test]
fn keys_and_receipts_tell_a_true_history_from_another() {
    let start = || setup(3, 1).flags(CALM).start().unwrap();
    let (mut ours, mut other) = (start(), start());
    let (keys, export, receipts) =
        (path(&ours, "keys"), path(&ours, "export"), path(&ours, "receipts"));
    let open = |cluster: &Cluster, firm: &str, headers, status| {
        let opening = r#"{"cash": 1, "holdings": {}}"#;
        body(&post(cluster, 1, &format!("firm/{firm}/open"), headers, opening), status)
    };
    let answers = [
        open(&ours, "a", &[], 200),
        open(&ours, "a", &[], 422),
        open(&ours, "b", &[("prefer", "respond-async")], 202),
    ];
    crank(&ours, &["history", "keys", &keys]);
    export_signed(&mut ours, &export, &keys);
    let verify = |export: &str, answers: &[Value]| {
        fs::write(&receipts, answers.iter().map(|it| format!("{it}\n")).collect::<String>())
            .unwrap();
        offline(&ours, &["history", "verify", export, "--keys", &keys, "--receipts", &receipts])
    };
    let (status, proof) = verify(&export, &answers);
    assert_eq!((status, &proof["receipts"]), (0, &json!(3)), "{proof}");

    let with = |member: &str, value: &Value| {
        let mut answer = answers[0].clone();
        answer[member] = value.clone();
        answer
    };
    for (answer, words) in [
        (with("hash", &answers[1]["hash"]), "a receipt has hash"),
        (with("request", &answers[1]["request"]), "neither saved nor ended"),
        (with("result", &json!("rich")), "ended otherwise"),
        (open(&ours, "after-the-export", &[], 200), "the history ends at"),
    ] {
        let (status, proof) = verify(&export, std::slice::from_ref(&answer));
        let error = &proof["errors"][0];
        assert_eq!((status, &error["kernel"], &error["batch"]), (1, &json!(0), &answer["batch"]));
        assert!(error["error"].as_str().unwrap().contains(words), "{proof}");
    }

    // Another cluster's history replays perfectly well, and its own nodes have signed it.
    let theirs = path(&other, "export");
    let their_keys = path(&other, "keys");
    crank(&other, &["history", "keys", &their_keys]);
    export_signed(&mut other, &theirs, &their_keys);
    passes(&ours, &["replay", &theirs]);
    let (status, verdict) = offline(&ours, &["replay", &theirs, "--keys", &keys]);
    assert_eq!(
        (status, &verdict["ok"], &verdict["errors"][0]["batch"]),
        (1, &json!(false), &json!(1))
    );
}

#[test]
fn a_node_archives_though_it_has_never_reached_the_control_plane_with_its_store() {
    let mut cluster = setup(3, 1).shape(3, 3, 1).flags(CALM).start().unwrap();
    let kernels = cluster.wait_until_serving().unwrap().kernels;
    let (node, store) = (kernels[1].replicas[0].node, path(&cluster, "store"));
    cluster.kill(&cluster.all()).unwrap();
    cluster.set_flag(node, "--archive", &store).unwrap();
    cluster.restart(&[node]).unwrap();
    let has_batches = |_: &Cluster| {
        let tail = fs::read(format!("{store}/kernels/1/tail")).ok()?;
        let segments = Path::new(&store).join("kernels/1/history").exists();
        (segments || tail.starts_with(b"CWHS")).then_some(())
    };
    cluster.wait_for("the store to have the node's batches", has_batches).unwrap();
}

#[test]
fn kept_keys_outlast_a_write_that_fails() {
    let cluster = setup(3, 1).without_app().start().unwrap();
    let keys = path(&cluster, "keys.json");
    crank(&cluster, &["history", "keys", &keys]);
    let mut cramped = std::process::Command::new("sh");
    cramped.args([
        "-c",
        r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#,
        env!("CARGO_BIN_EXE_crank"),
    ]);
    let failed = cramped
        .args(["history", "keys", &keys, "--timeout-ms", "90000", "--url", &cluster.urls()])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&failed.stderr).contains("cannot write"), "{failed:?}");
    assert_eq!(crank(&cluster, &["history", "keys", &keys])["new"], 0);
}

#[test]
fn kept_keys_follow_a_group_that_is_made_smaller() {
    let mut cluster = setup(3, 1).without_app().start().unwrap();
    let [keys, export] = ["keys.json", "export"].map(|it| path(&cluster, it));
    crank(&cluster, &["history", "keys", &keys]);
    crank(&cluster, &["replicas", "1", "--kernel", "0"]);
    let is_alone = |cluster: &Cluster| {
        let status = crank(cluster, &["status"]);
        (status["kernels"][0]["replicas"].as_array()?.len() == 1).then_some(())
    };
    cluster.wait_for("the others to leave", is_alone).unwrap();
    crank(&cluster, &["history", "keys", &keys]);
    crank(&cluster, &["history", "export", &export]);
    passes(&cluster, &["replay", &export, "--keys", &keys]);
}
