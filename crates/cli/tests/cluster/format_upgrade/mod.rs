//! `crank upgrade`, on what the last build of format 7 writes. That program is built from this repository's history.

mod feeds;
mod given_up;
mod lost_calls;
mod market;
mod older;
mod secrets;
mod sites;
mod successors;
mod traces;
mod transfers;
mod unfinished;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use crank_client::Method;
use crank_forge::OldRelease;
use crank_harness::{Cluster, Setup};
use crank_kernel::{Hash, KernelId};
use crank_storage::envelope;
use crank_storage::segment::Segment;
use serde_json::{Value, json};
use tidewater::actors;

use self::market::Market;
use crate::events::perform;
use crate::formats::{read, write};
use crate::outbound::Server;
use crate::stage::{CALM, body, crank, expect_notices, setup};

const NEW: &str = env!("CARGO_BIN_EXE_crank");
/// These tests time nothing.
const PATIENT: [&str; 2] = ["--timeout-ms", "600000"];

static OLD: LazyLock<OldRelease> =
    LazyLock::new(|| OldRelease::find_or_build().unwrap_or_else(|error| panic!("{error}")));

fn old_setup(app: &str, nodes: u32, kernels: u32) -> Setup {
    let setup = Setup::new(OLD.crank()).inside(env!("CARGO_TARGET_TMPDIR")).app(OLD.app(app));
    setup.shape(nodes, kernels, nodes.min(3)).flags(["--checkpoint-bytes", "20000"])
}

fn new_setup(nodes: u32, kernels: u32) -> Setup {
    setup(nodes, kernels).without_app().shape(nodes, kernels, nodes.min(3))
}

/// A command of this build that is given the old program, and cannot outlive a cluster.
fn with_old(cluster: &Cluster, words: &[&str]) -> Command {
    let mut command = Command::new(NEW);
    cluster.enclose(&mut command).args(words).arg("--old").arg(OLD.crank()).arg("--json");
    command
}

fn upgrade(old: &Cluster, source: &Path, destination: &Path) -> Command {
    let mut command = with_old(old, &["upgrade"]);
    command.args(PATIENT).args([source, destination]);
    command
}

/// Waits until something waits for the one vat that is paused.
#[track_caller]
fn await_backlog(cluster: &mut Cluster) {
    let backlog = |it: &Cluster| crank(it, &["vat", "list"])["paused"][0]["waiting"].as_u64();
    cluster.wait_for("a backlog", |it| backlog(it).filter(|&count| count > 0)).unwrap();
}

#[track_caller]
fn passes(command: &mut Command) -> Value {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[track_caller]
fn fails(command: &mut Command, reason: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(reason), "{command:?}: {output:?}");
}

/// Kills a command as soon as it says something.
fn kill_at(command: &mut Command, words: &str) {
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = Vec::new();
    let lines = BufReader::new(child.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let has_said = lines.inspect(|line| said.push(line.clone())).any(|line| line.contains(words));
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(has_said, "{said:?}");
}

/// Exports a cluster's history, and holds it to the nodes' keys and to every answer, from before the upgrade and after.
fn audit(cluster: &mut Cluster, market: &Market) -> PathBuf {
    let [export, keys, receipts] =
        ["export", "keys", "receipts"].map(|it| cluster.folder().join(it));
    cluster.wait_until_serving().unwrap();
    crank(cluster, &["history", "export", export.to_str().unwrap()]);
    crank(cluster, &["history", "keys", keys.to_str().unwrap()]);
    let count = market.write_receipts(&receipts);
    let check = |words| {
        let mut command = with_old(cluster, words);
        passes(command.arg(&export).arg("--keys").arg(&keys).arg("--receipts").arg(&receipts))
    };
    let replayed = check(&["replay"]);
    assert_eq!(replayed["receipts"], count);
    assert!(replayed["streams"]["messages"].as_u64() > Some(0), "{replayed}");
    assert!(replayed["kernels"].as_array().unwrap().iter().all(|it| it["from"] == 0), "{replayed}");
    assert_eq!(check(&["history", "verify"])["receipts"], count);
    export
}

fn unlist_checkpoints(export: &Path) {
    let file = export.join("index.json");
    let mut index: Value = envelope::unwrap_json(&fs::read(&file).unwrap()).unwrap();
    for kernel in index["kernels"].as_array_mut().unwrap() {
        kernel["files"].as_object_mut().unwrap().retain(|name, _| name.starts_with("history/"));
    }
    fs::write(file, envelope::wrap_json(&index)).unwrap();
}

/// Makes an export that ends at the seam say that kernel 0 was converted to another state, and mends its checksums.
fn forge_seam(export: &Path) {
    let (kernel, index_file) = (KernelId(0), export.join("index.json"));
    let mut index: Value = envelope::unwrap_json(&fs::read(&index_file).unwrap()).unwrap();
    let mut files = index["kernels"][0]["files"].as_object_mut().unwrap().iter_mut();
    let (name, hash) = files.rfind(|(name, _)| name.starts_with("history/")).unwrap();
    let path = export.join("kernels/0").join(name);
    let segment = Segment::decode(kernel, &fs::read(&path).unwrap()).unwrap();
    let mut earlier = segment.earlier().unwrap().clone();
    let seam = Hash::of(b"another state");
    earlier.seam = Some(seam);
    let forged = Segment::wrapping(kernel, earlier).unwrap();
    let file = forged.encode();
    *hash = Hash::of(&file).to_string().into();
    index["kernels"][0]["hash"] = seam.to_string().into();
    index["kernels"][0]["digest"] = forged.digest().to_string().into();
    fs::write(path, file)
        .and_then(|()| fs::write(index_file, envelope::wrap_json(&index)))
        .unwrap();
}

/// Takes kernel 0's oldest events and answers out of an export, and mends its checksums.
fn forge_old_index(export: &Path) {
    let index_file = export.join("index.json");
    let mut index: Value = envelope::unwrap_json(&fs::read(&index_file).unwrap()).unwrap();
    let files = index["kernels"][0]["files"].as_object_mut().unwrap().iter_mut();
    let segments = files.filter(|(name, _)| name.starts_with("history/")).map(|(name, hash)| {
        let path = export.join("kernels/0").join(name);
        (Segment::decode(KernelId(0), &fs::read(&path).unwrap()).unwrap(), path, hash)
    });
    let has_runs = |it: &Segment| it.earlier().is_ok_and(|it| !it.index.is_empty());
    let (segment, path, hash) = { segments }.find(|it| has_runs(&it.0)).unwrap();
    let file = segment.with_index(Default::default()).encode();
    *hash = Hash::of(&file).to_string().into();
    fs::write(path, file)
        .and_then(|()| fs::write(index_file, envelope::wrap_json(&index)))
        .unwrap();
}

#[test]
fn a_cluster_that_was_killed_under_load_keeps_every_answer_and_its_history() {
    let mut old = old_setup("tidewater", 3, 3).start().unwrap();
    let market = Market::open(&old);
    market.trade_during(&mut old, |old| {
        market.await_answers(old, 300);
        // Node 3's logs lack all that is confirmed from here on.
        old.kill(&[3]).unwrap();
        market.await_answers(old, 300);
        old.send(&actors::flood("d", "f1", 5000, 2000)).unwrap();
        old.kill(&[1, 2]).unwrap();
    });
    let (old_answer, new_folder) = (market.last_answer(), old.folder().with_extension("new"));
    fails(&mut upgrade(&old, old.folder(), &new_folder), "stop its `crank dev` first");
    old.close().unwrap();
    let files = read(old.folder());

    let prepare = |folder: &Path| {
        let upgrade = || upgrade(&old, old.folder(), folder);
        assert_eq!(passes(upgrade().arg("--check"))["upgraded"], false);
        assert_eq!(folder.read_dir().unwrap().count(), 0);
        kill_at(&mut upgrade(), "Converting");
        fails(
            old.enclose(Command::new(NEW).args(["dev", "--dir"])).arg(folder),
            "has not finished",
        );
        kill_at(&mut upgrade(), "Writing");
        assert_eq!(passes(&mut upgrade())["upgraded"], true);
    };
    let mut new = new_setup(3, 3).start_after(prepare).unwrap();
    passes(&mut upgrade(&old, old.folder(), new.folder()));
    assert!(read(old.folder()) == files, "the old folder has changed");
    let split = body(&new.get(1, "/v1/actors/firm/f0/balance").unwrap(), 200);
    assert!(split["batches"].as_array().unwrap().len() > 1, "{split}");
    market.check(&new);
    expect_notices(&mut new, "d", "f1", 5000);
    let module = crank_forge::app_path("tidewater");
    crank(&new, &["deploy", module.to_str().unwrap()]);

    // In the end, no disk is left that the upgrade has written.
    market.trade_during(&mut new, |new| market.await_answers(new, 200));
    for node in new.all() {
        new.terminate(&[node]).and_then(|()| new.wipe(node)).unwrap();
        new.restart(&[node]).and_then(|()| new.wait_until_serving()).unwrap();
    }
    market.check(&new);
    let look_up = |new: &Cluster| {
        new.get(1, "/v1/keys/contract/c1/unused").ok().filter(|response| response.status < 500)
    };
    body(&new.wait_for("the index to be whole", look_up).unwrap(), 404);
    let export = audit(&mut new, &market);
    fails(new.crank().arg("replay").arg(&export), "--old PROGRAM");
    for answer in [&old_answer, &market.last_answer()] {
        let mut trace = with_old(&new, &["trace"]);
        let trace = passes(trace.arg(&export).arg(answer["request"].as_str().unwrap()));
        assert_eq!(trace["outcome"]["result"], answer["result"], "{trace}");
    }
    let (kernel, batch) = (&old_answer["kernel"], &old_answer["batch"]);
    let mut list = with_old(&new, &["deliveries", "--latest", "--limit=1"]);
    list.arg(&export).args([format!("--kernel={kernel}"), format!("--until={batch}")]);
    assert_eq!(passes(&mut list)["deliveries"][0]["batch"], *batch);
    let mut list = with_old(&new, &["deliveries", "--limit=1", "--kernel=0"]);
    let said = String::from_utf8(list.arg(&export).output().unwrap().stderr).unwrap();
    assert!(said.contains("For what came before, give --until"), "{said}");
    let (mut forged, file) = (old_answer, new.folder().join("forged"));
    forged["result"] = json!({"status": "unheard of"});
    fs::write(&file, forged.to_string()).unwrap();
    let mut verify = with_old(&new, &["history", "verify"]);
    fails(verify.arg(&export).arg("--receipts").arg(file), "ended otherwise");

    let keys = new.folder().join("later-keys.json");
    crank(&new, &["history", "keys", keys.to_str().unwrap()]);
    forge_old_index(&export);
    let mut verify = with_old(&new, &["history", "verify"]);
    fails(verify.arg(&export).arg("--keys").arg(keys), "from before the upgrade were changed");
}

#[test]
fn separate_machines_keep_their_tokens_and_pruned_history_and_do_without_a_lost_disk() {
    let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [old_store, store, exchange] = ["old", "new", "exchange"].map(|it| root.path().join(it));
    let flags = ["--secure", "--local-batches", "1", "--archive"];
    let mut cluster =
        old_setup("tidewater", 4, 2).flags(flags).flags([&old_store]).start().unwrap();
    let market = Market::open(&cluster);
    market.trade_during(&mut cluster, |cluster| {
        let has_first_batch = |node| {
            let history = cluster.node(node).data_dir.join("kernels/0/history");
            move || {
                let mut files = history.read_dir().into_iter().flatten().flatten();
                files.any(|it| it.file_name().to_string_lossy().starts_with("0000000000000001-"))
            }
        };
        let nodes: Vec<_> = cluster.all().into_iter().map(has_first_batch).collect();
        let is_pruned = |_: &Cluster| {
            let is_stored = old_store.join("kernels/0/history").exists();
            (is_stored && !nodes.iter().any(|has| has())).then_some(())
        };
        cluster.wait_for("history to be pruned", is_pruned).unwrap();
        market.await_answers(cluster, 100);
    });
    let [good, revoked] = ["good", "revoked"].map(|principal| {
        let made = crank(&cluster, &["token", "new", "--role=auditor", "--principal", principal]);
        made["token"].as_str().unwrap().to_owned()
    });
    crank(&cluster, &["token", "revoke", "--principal", "revoked"]);
    let key = body(&cluster.get(4, "/v1/node/key").unwrap(), 200);
    cluster.kill(&cluster.all()).and_then(|()| cluster.wipe(3)).unwrap();
    let stored = read(&old_store);

    let folder = |node: u64| root.path().join(format!("node-{node}"));
    let node_step = |node| {
        let mut step = with_old(&cluster, &["upgrade", "node"]);
        let words = cluster.node(node).command.iter();
        step.args(words.skip_while(|word| *word != "--join-secret").take(2));
        match node {
            3 => step.args(["--lost", "3", "--host", "127.0.0.1"]),
            _ => step.args([&cluster.node(node).data_dir, &folder(node)]),
        };
        step.arg("--exchange").arg(&exchange).spawn().unwrap()
    };
    let cluster_step = || {
        let mut step = Command::new(NEW);
        cluster.enclose(cluster.credentials().pass_to(&mut step));
        step.args(["upgrade", "cluster", "--json", "--exchange"]).arg(&exchange);
        step.args(PATIENT).arg("--archive").arg(&store);
        step
    };
    let steps = [1, 2, 3, 4].map(node_step);
    fails(&mut cluster_step(), "--old-archive");
    assert!(steps.map(|mut step| step.wait().unwrap().code()) == [Some(1); 4]);
    let steps = [1, 2, 3, 4].map(node_step);
    passes(cluster_step().arg("--old-archive").arg(&old_store));
    assert!(steps.map(|mut step| step.wait().unwrap().code()) == [Some(0); 4]);
    assert!(read(&old_store) == stored, "the old store has changed");
    fails(
        cluster_step().args(["--check", "--old-archive"]).arg(&old_store),
        "an earlier conversion",
    );
    [old_store, exchange].iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());

    for node in cluster.all() {
        cluster.set_program(node, NEW.as_ref()).unwrap();
        cluster.set_flag(node, "--data-dir", folder(node).to_str().unwrap()).unwrap();
        cluster.set_flag(node, "--archive", store.to_str().unwrap()).unwrap();
    }
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    assert_eq!(body(&cluster.get(4, "/v1/node/key").unwrap(), 200), key);
    let show = ["token", "show", "--json", "--token"];
    passes(cluster.crank().args(show).arg(good).args(PATIENT));
    fails(cluster.crank().args(show).arg(revoked).args(PATIENT), "revoked");
    market.trade_during(&mut cluster, |cluster| market.await_answers(cluster, 300));
    market.check(&cluster);
    cluster.set_command(NEW.as_ref());
    audit(&mut cluster, &market);

    // The new store alone has the whole history.
    let (export, last) = (root.path().join("export"), market.last_answer());
    let has_all = |cluster: &Cluster| {
        let mut command = cluster.crank();
        command.args(["history", "export", "--json", "--from"]).args([&store, &export]);
        let report: Value = serde_json::from_slice(&command.output().unwrap().stdout).ok()?;
        let end = &report["kernels"][last["kernel"].as_u64()? as usize]["batch"];
        (end.as_u64() >= last["batch"].as_u64()).then_some(())
    };
    cluster.wait_for("the store to have the last answer", has_all).unwrap();
    passes(with_old(&cluster, &["replay"]).arg(export));
}

#[test]
fn an_export_that_was_cut_under_load_can_be_restored() {
    let mut old = old_setup("tidewater", 1, 2).start().unwrap();
    let [export, converted] = ["export", "converted"].map(|name| old.folder().join(name));
    let market = Market::open(&old);
    let mut answers = Default::default();
    market.trade_during(&mut old, |old| {
        market.await_answers(old, 200);
        answers = market.answers();
        crank(old, &["history", "export", export.to_str().unwrap()]);
        old.kill(&[1]).unwrap();
    });
    market.forget_all_but(answers);

    // No segment has room for more than one piece of a checkpoint.
    passes(upgrade(&old, &export, &converted).arg("--segment-bytes=1"));
    let pieces = Vec::from_iter(read(&converted).into_iter().filter_map(|(name, file)| {
        let segment = Segment::decode(KernelId(0), &file).ok();
        Some(
            segment.filter(|_| name.starts_with("kernels/0/history"))?.earlier().ok()?.pieces.len(),
        )
    }));
    assert!(pieces.iter().max() == Some(&1) && pieces.iter().sum::<usize>() > 1, "{pieces:?}");
    passes(with_old(&old, &["replay"]).arg(&converted));
    let forged = old.folder().join("forged");
    write(&forged, &read(&converted));
    // The checkpoint at the seam would give the forgery away without a conversion.
    unlist_checkpoints(&forged);
    forge_seam(&forged);
    fails(with_old(&old, &["replay"]).arg(forged), "converting again gives hash");

    // A shared store has no checkpoint of a kernel that has taken none since the upgrade.
    let bare = old.folder().join("bare");
    write(&bare, &read(&converted));
    unlist_checkpoints(&bare);
    let restored = new_setup(1, 2).flags(["--restore".into(), bare]).start().unwrap();
    body(&restored.get(1, "/v1/actors/firm/f0/balance").unwrap(), 200);

    let mut new = new_setup(3, 2).flags(["--restore".into(), converted]).start().unwrap();
    market.check(&new);
    audit(&mut new, &market);
}

#[test]
fn an_open_call_to_the_outside_stands_in_the_way_and_a_waiting_task_is_traced_across() {
    let server = Server::start();
    let mut old =
        old_setup("probe", 1, 2).flags(["--allow-outbound", &server.url]).start().unwrap();
    let [caller, paused] = [0, 1].map(|kernel| old.id_on(kernel, "puppet", "p").unwrap());
    crank(&old, &["vat", "pause", &format!("puppet/{paused}")]);
    let script = json!([{"Sleep": 1}, {"Call": [paused, [{"Add": 7}, "Count"]]}]);
    let waiting = perform(&caller, script).key("waiting");
    let request = old.send(&waiting.clone().until_saved()).unwrap().request.unwrap();
    let paying = perform(&caller, json!([server.fetch("POST", "/pay")])).key("paying");
    old.send(&paying.clone().until_saved()).unwrap();
    let _unanswered = server.next();
    old.kill(&[1]).and_then(|()| old.close()).unwrap();

    let mut paid = Value::Null;
    let prepare = |folder: &Path| {
        let mut refused = upgrade(&old, old.folder(), folder);
        refused.env("CRANK_ALLOW_OUTBOUND", &server.url);
        fails(&mut refused, &format!("has a call to {} open", server.url));
        assert!(server.attempts.try_recv().is_err(), "the upgrade has called the outside");
        old.reopen().unwrap();
        server.next().answer("200 OK", "paid");
        paid = old.result(&paying).unwrap();
        old.close().unwrap();
        passes(&mut upgrade(&old, old.folder(), folder));
    };
    let new = new_setup(1, 2).start_after(prepare).unwrap();
    assert_eq!(new.result::<Value>(&paying).unwrap(), paid);
    crank(&new, &["vat", "resume", &format!("puppet/{paused}")]);
    let result: Value = new.result(&waiting).unwrap();
    assert!(result.to_string().contains('7'), "{result}");
    assert!(server.attempts.try_recv().is_err(), "the call was made again");

    let trace = passes(with_old(&new, &["trace"]).args([&new.node(1).url, &request]));
    let depths = trace["deliveries"].as_array().unwrap().iter().map(|it| it["depth"].clone());
    assert_eq!(depths.collect::<Value>(), json!([0, 1, 2, 3]), "{trace}");
    assert_eq!((&trace["outcome"]["result"], &trace["pending"]), (&result, &json!([])));
}

#[test]
fn a_secure_folder_with_a_gap_in_its_history_is_upgraded_once_that_is_accepted() {
    let old = Setup::new(OLD.crank()).inside(env!("CARGO_TARGET_TMPDIR")).shape(3, 1, 3);
    let mut old = old.flags(["--secure", "--checkpoint-bytes", "1"]).flags(CALM).start().unwrap();
    for backlog in 1000..1008 {
        let quotas = json!({"vat_backlog": backlog}).to_string();
        body(&old.http(1, (Method::POST, "/v1/kernels/0/quotas"), &[], quotas).unwrap(), 200);
    }
    let first_segments = |old: &Cluster| {
        let first = |node| {
            let files = old.node(node).data_dir.join("kernels/0/history").read_dir().ok()?;
            let paths: Vec<_> = files.flatten().map(|file| file.path()).collect();
            paths.iter().min().filter(|_| paths.len() > 2).cloned()
        };
        let firsts: Vec<_> = old.all().into_iter().map(first).collect::<Option<_>>()?;
        // A node that has just joined may still be fetching earlier ones, which would fill the gap.
        firsts.iter().all(|it| it.file_name() == firsts[0].file_name()).then_some(firsts)
    };
    let lost = old.wait_for("the first segments on every node", first_segments).unwrap();
    old.close().unwrap();
    lost[..2].iter().for_each(|file| fs::remove_file(file).unwrap());
    let from_the_last_copy = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    passes(&mut upgrade(&old, old.folder(), &from_the_last_copy.path().join("new")));
    fs::remove_file(&lost[2]).unwrap();

    let store = from_the_last_copy.path().join("store");
    let store = store.to_str().unwrap();
    let prepare = |folder: &Path| {
        fails(&mut upgrade(&old, old.folder(), folder), "--accept-gaps");
        passes(upgrade(&old, old.folder(), folder).args(["--accept-gaps", "--archive", store]));
    };
    let new = new_setup(3, 1).flags(CALM).flags(["--archive", store]);
    let mut new = new.start_after(prepare).unwrap();
    assert!(new.node(1).url.starts_with("https:"));
    let standing = body(&new.get(1, "/v1/kernels/0/standing").unwrap(), 200);
    assert_eq!(standing["quotas"]["vat_backlog"], 1007);

    let batch = crank(&new, &["status"])["kernels"][0]["replicas"][0]["batch"].as_u64().unwrap();
    let quotas = r#"{"vat_backlog": 2000}"#;
    body(&new.http(1, (Method::POST, "/v1/kernels/0/quotas"), &[], quotas).unwrap(), 200);
    let export = crate::archive::path(&new, "export");
    let is_stored = |new: &Cluster| {
        let (_, report) =
            crate::archive::offline(new, &["history", "export", &export, "--from", store]);
        (report["kernels"][0]["batch"].as_u64()? > batch).then_some(())
    };
    new.wait_for("the store to have the batches since the upgrade", is_stored).unwrap();
}
