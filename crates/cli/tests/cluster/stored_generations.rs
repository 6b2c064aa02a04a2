//! A recovery, an export and a restore take all that the shared store holds, or say what they lack.

use std::fs;
use std::path::Path;

use crank_client::Method;
use crank_harness::Cluster;
use serde_json::json;
use tempfile::TempDir;

use crate::archive::{offline, path};
use crate::lost_disks::{recover, try_to_recover};
use crate::recovered_history::lose_all_disks_but_the_third;
use crate::stage::{body, crank, is_open, open_firm_on, post, setup, wait_for_lead};

fn start() -> (Cluster, TempDir) {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let cluster = setup(3, 1).flags(["--archive", text(store.path())]).start().unwrap();
    (cluster, store)
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Opens a firm, waits until the store has that, and gives the batch.
fn store_a_firm(cluster: &mut Cluster, store: &Path, firm: &str) -> u64 {
    let opened = post(cluster, 1, &format!("firm/{firm}/open"), &[], r#"{"cash": 1}"#);
    let batch = body(&opened, 200)["batch"].as_u64().unwrap();
    let has_it = |cluster: &Cluster| (export(cluster, store).ok()? >= (true, batch)).then_some(());
    cluster.wait_for("the store", has_it).unwrap();
    batch
}

/// Whether an export from the store is whole, and its last batch.
fn export(cluster: &Cluster, store: &Path) -> Result<(bool, u64), String> {
    let (to, mut command) = (tempfile::tempdir_in(cluster.folder()).unwrap(), cluster.crank());
    command.args(["history", "export", "--json", text(to.path()), "--from", text(store)]);
    let output = command.output().unwrap();
    let report = serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default();
    let batch = report["kernels"][0]["batch"].as_u64();
    Ok((output.status.success(), batch.ok_or_else(|| format!("{output:?}"))?))
}

#[test]
fn a_generations_store_counts_only_once_it_is_filled_and_is_never_passed_over_in_silence() {
    let (mut cluster, store) = start();
    let (store, second) = (store.path(), store.path().join("generation-1"));
    let before = store_a_firm(&mut cluster, store, "before");
    lose_all_disks_but_the_third(&mut cluster);
    recover(&mut cluster, &[]);
    store_a_firm(&mut cluster, store, "after");
    cluster.kill(&[1, 2, 3]).unwrap();

    let stray = second.join("kernels/0/beside");
    fs::create_dir(&stray).and_then(|()| fs::write(stray.join("a"), "")).unwrap();
    assert!(export(&cluster, store).is_err(), "it went back to before the recovery");
    fs::remove_dir_all(stray).unwrap();

    // A link to itself cannot be read, even by root.
    let (owner, aside) = (second.join("archive.json"), cluster.folder().join("owner"));
    fs::rename(&owner, &aside).and_then(|()| std::os::unix::fs::symlink(&owner, &owner)).unwrap();
    assert!(export(&cluster, store).unwrap_err().contains("archive.json"));
    fs::rename(&aside, &owner).unwrap();

    let is_current = |_: &Cluster| second.join("kernels/0/current").exists().then_some(());
    cluster.restart(&[1, 2, 3]).and_then(|()| cluster.wait_for("the mark", is_current)).unwrap();
    cluster.kill(&[1, 2, 3]).unwrap();
    let first_owner = fs::read(store.join("archive.json")).unwrap();
    fs::write(store.join("archive.json"), "rot").unwrap();
    assert!(export(&cluster, store).unwrap().0, "old damage is in the way");
    fs::write(store.join("archive.json"), first_owner).unwrap();

    // As it is before the nodes have sent the first segment.
    for name in ["history", "tails", "checkpoints"] {
        _ = fs::remove_dir_all(second.join("kernels/0").join(name));
    }
    _ = fs::remove_file(second.join("kernels/0/tail"));
    let (is_whole, batch) = export(&cluster, store).unwrap();
    assert!(!is_whole && batch >= before, "{is_whole}, {batch}");
    let restore = ["--from", text(store), "--to", &path(&cluster, "restored")];
    let report = try_to_recover(&cluster, &restore).unwrap();
    assert!(report["kernels"][0]["batch"].as_u64() >= Some(before), "{report}");
    assert!(report["warnings"].to_string().contains("had not filled"), "{report}");
}

#[test]
fn followers_send_what_their_leader_cannot() {
    let (mut cluster, store) = start();
    store_a_firm(&mut cluster, store.path(), "a");
    let (leader, nowhere) = (1, cluster.folder().join("nowhere"));
    wait_for_lead(&mut cluster, leader);
    cluster
        .terminate(&[leader])
        .and_then(|()| cluster.set_flag(leader, "--archive", text(&nowhere)))
        .unwrap();
    cluster.restart(&[leader]).unwrap();
    wait_for_lead(&mut cluster, leader);
    store_a_firm(&mut cluster, store.path(), "b");
    let says_so = |it: &Cluster| {
        it.all()
            .into_iter()
            .any(|node| it.log(node).is_ok_and(|it| it.contains("in its leader's place")))
    };
    cluster.wait_for("a follower to say so", |it| says_so(it).then_some(())).unwrap();
}

#[test]
fn a_restore_names_a_damaged_tail() {
    let (mut cluster, store) = start();
    store_a_firm(&mut cluster, store.path(), "a");
    cluster.kill(&[1, 2, 3]).unwrap();
    let folder = store.path().join("kernels/0");
    let parts = folder.join("tails").read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    parts.chain([folder.join("tail")]).for_each(|part| fs::write(part, "rot").unwrap());
    let restore = ["recover", "--from", text(store.path()), "--to", &path(&cluster, "restored")];
    let (_, report) = offline(&cluster, &restore);
    assert!(report["warnings"].to_string().contains("the tail of kernel 0"), "{report}");
}

#[test]
fn a_close_that_the_survivor_has_missed_is_kept() {
    let (mut cluster, store) = start();
    cluster.wait_until_serving().and_then(|_| cluster.terminate(&[3])).unwrap();
    let firm = open_firm_on(&cluster, 0);
    let id = crank(&cluster, &["snapshot", &path(&cluster, "close"), "--close"])["id"].clone();
    let description = store.path().join(format!("snapshots/{}.json", id.as_str().unwrap()));
    cluster.wait_for("its description", |_| description.exists().then_some(())).unwrap();
    store_a_firm(&mut cluster, store.path(), "later");
    lose_all_disks_but_the_third(&mut cluster);

    assert_eq!(recover(&mut cluster, &[])["closes"], json!([]));
    assert!(is_open(&cluster, &firm));
    assert!(crank(&cluster, &["snapshots"]).to_string().contains(id.as_str().unwrap()));
}

#[test]
fn a_dropped_close_stays_dropped_and_an_export_has_those_of_the_last_generation() {
    let (mut cluster, store) = start();
    let close = |cluster: &mut Cluster, folder: &str, generation: &str| {
        let made = crank(cluster, &["snapshot", &path(cluster, folder), "--close"]);
        let id = made["id"].as_str().unwrap().to_owned();
        let description = store.path().join(format!("{generation}snapshots/{id}.json"));
        cluster.wait_for("its description", |_| description.exists().then_some(())).unwrap();
        id
    };
    let dropped = close(&mut cluster, "first", "");
    let deletion = (Method::DELETE, &*format!("/v1/snapshots/{dropped}"));
    body(&cluster.http(3, deletion, &[], "").unwrap(), 200);
    cluster.terminate(&[3]).unwrap();
    lose_all_disks_but_the_third(&mut cluster);
    recover(&mut cluster, &[]);
    assert!(!crank(&cluster, &["snapshots"]).to_string().contains(&dropped));

    let later = close(&mut cluster, "second", "generation-1/");
    store_a_firm(&mut cluster, store.path(), "later");
    let export = path(&cluster, "export");
    crank(&cluster, &["history", "export", &export, "--from", text(store.path())]);
    assert!(Path::new(&export).join(format!("snapshots/{later}.json")).exists());
}

#[test]
fn an_old_copy_of_a_folder_does_not_make_a_kernel_whole_and_its_nodes_must_be_accounted_for() {
    let mut cluster = setup(3, 1).start().unwrap();
    let nap = [("idempotency-key", "nap"), ("prefer", "respond-async")];
    body(&post(&cluster, 1, "drill/d/nap", &nap, r#"{"ms": 900000}"#), 202);
    let batch =
        body(&post(&cluster, 1, "firm/a/open", &[], r#"{"cash": 1}"#), 200)["batch"].as_u64();
    cluster.hash_at(3, 0, batch.unwrap()).and_then(|_| cluster.terminate(&[3])).unwrap();
    let newcomer = cluster.add_node(&[]).unwrap();
    let knows_it = |it: &Cluster| {
        let seen = it.get(1, "/v1/cluster").ok()?.json::<serde_json::Value>().ok()?;
        (seen["nodes"].as_array()?.len() == 4).then_some(())
    };
    cluster.wait_for("node 1 to know of it", knows_it).unwrap();
    cluster.kill(&[2, newcomer]).and_then(|()| cluster.terminate(&[1])).unwrap();
    cluster.restart(&[3]).unwrap();

    let folder = cluster.node(1).data_dir.clone();
    let plan =
        |dead| try_to_recover(&cluster, &["--plan", "--dead", dead, "--from", text(&folder)]);
    assert!(plan("1,2").unwrap_err().contains("node 4 is known only to a folder"));
    let report = plan("1,2,4").unwrap();
    assert!(report["in_doubt"].to_string().contains("nap"), "{report}");
}
