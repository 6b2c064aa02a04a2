//! What a restored cluster must not take over from the one that was lost, and what it must finish.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use crank_audit::{Export, ObjectStore, SharedStore};
use crank_client::Method;
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::archive::{passes, path};
use crate::events::{frames, perform, puppets};
use crate::stage::{body, crank, fresh_id, replica, setup};

fn emit(cluster: &Cluster, topics: &[&str]) {
    let script: Value = topics.iter().map(|topic| json!({"Emit": topic})).collect();
    cluster.send(&perform(&fresh_id(cluster, 0, "puppet"), script)).unwrap();
}

#[test]
fn a_cursor_from_after_the_cut_has_expired_in_every_other_future() {
    let mut old = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    let export = path(&old, "export");
    let read = |cluster: &Cluster, after: &Value| {
        let after = after.as_str().unwrap();
        cluster.get(1, &format!("/v1/events?kernel=0&follow=false&after={after}")).unwrap()
    };
    emit(&old, &["kept"]);
    passes(&old, &["history", "export", &export]);
    emit(&old, &["lost"]);
    let events = frames(&read(&old, &json!("0")).body);
    let (at_cut, mut lost) = (&events[0]["cursor"], vec![events[1]["cursor"].clone()]);
    old.kill(&[1]).unwrap();

    for _ in 0..2 {
        let new = setup(1, 1).shape(1, 1, 1).without_app().flags(["--restore", &export]);
        let new = new.start().unwrap();
        emit(&new, &["first", "second"]);
        lost.iter().for_each(|cursor| {
            assert_eq!(body(&read(&new, cursor), 410)["code"], "cursor_expired")
        });
        let events = frames(&read(&new, at_cut).body);
        assert!(events.iter().map(|it| &it["topic"]).eq(["first", "second"].iter()));
        assert_eq!(frames(&read(&new, &events[0]["cursor"]).body), events[1..]);
        lost.push(events[0]["cursor"].clone());
    }
}

#[test]
fn a_restore_gives_every_kernel_the_releases_that_one_has() {
    let mut old = setup(1, 2).shape(1, 2, 1).start().unwrap();
    let [before, after, store] = ["before", "after", "store"].map(|name| path(&old, name));
    let versions = |cluster: &Cluster, kernel| {
        let path = format!("/v1/kernels/{kernel}/versions");
        let mut all = body(&cluster.get(1, &path).unwrap(), 200)["versions"].take();
        let all = all.as_array_mut().unwrap().iter_mut();
        all.map(|it| (it["module"].take(), it["role"].take())).collect::<Vec<_>>()
    };
    passes(&old, &["history", "export", &before]);
    crank(&old, &["deploy", crank_forge::app_path("tidewater-next").to_str().unwrap()]);
    passes(&old, &["history", "export", &after]);
    let deployed = versions(&old, 0);
    old.kill(&[1]).unwrap();

    // The store has kernel 0 as it was after the deploy, and kernel 1 as it was before.
    let (files, export) = (ObjectStore::create(&store).unwrap(), path(&old, "export"));
    let [before, after] = [before, after].map(|it| Export::at(&it).unwrap());
    let shared = SharedStore::new(Arc::new(files), "old".into(), after.settings().clone());
    shared.claim().unwrap();
    for (kernel, source) in after.kernels().zip([&after, &before]) {
        for span in source.spans(kernel) {
            let name =
                if span.last == source.end(kernel).batch { "tail".into() } else { span.name() };
            shared
                .kernel(kernel)
                .put(&name, source.segment(kernel, span).unwrap().encode())
                .unwrap();
        }
    }
    passes(&old, &["history", "export", &export, "--from", &store]);

    let new = setup(1, 2).shape(1, 2, 1).without_app().flags(["--restore", &export]);
    let new = new.start().unwrap();
    assert_eq!([0, 1].map(|kernel| versions(&new, kernel)), [deployed.clone(), deployed]);
}

#[test]
fn a_node_that_is_restoring_stops_when_it_is_told_to() {
    let mut old = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    let export = path(&old, "export");
    passes(&old, &["history", "export", &export]);
    old.kill(&[1]).and_then(|()| old.wipe(1)).unwrap();
    block_a_segment(&export);

    old.set_flag(1, "--restore", &export).and_then(|()| old.restart(&[1])).unwrap();
    let has_begun = |old: &Cluster| old.log(1).ok()?.contains("restoring").then_some(());
    old.wait_for("the restore to begin", has_begun).unwrap();
    old.terminate(&[1]).unwrap();
    assert!(old.log(1).unwrap().contains("stopped before the restore was done"));
}

/// The third node never ends its restore, so there is no control plane to note that a kernel has run.
#[test]
fn a_founder_that_is_wiped_does_not_restore_again_over_what_it_has_confirmed() {
    let mut cluster = puppets(3, 3).shape(3, 3, 1).start().unwrap();
    let [export, stuck] = ["export", "stuck"].map(|name| path(&cluster, name));
    let kernel = (0..3).find(|&kernel| cluster.leader(kernel).unwrap() == 2).unwrap();
    let call = format!("/v1/actors/puppet/{}/perform", fresh_id(&cluster, kernel, "puppet"));
    passes(&cluster, &["history", "export", &export]);
    assert!(Command::new("cp").args(["-r", &export, &stuck]).status().unwrap().success());
    block_a_segment(&stuck);
    cluster.kill(&[1, 2, 3]).unwrap();
    for (node, export) in [(1, &export), (2, &export), (3, &stuck)] {
        cluster.wipe(node).and_then(|()| cluster.set_flag(node, "--restore", export)).unwrap();
    }
    cluster.restart(&[1, 2, 3]).unwrap();
    let add = |cluster: &Cluster, node| {
        let response = cluster.http(node, (Method::POST, &call), &[], r#"[{"Add":1},"Count"]"#);
        Some(body(&response.ok().filter(|it| it.status == 200)?, 200)["result"].take())
    };
    cluster.wait_for("a confirmed request", |it| add(it, 1)).unwrap();

    cluster.kill(&[2]).and_then(|()| cluster.wipe(2)).and_then(|()| cluster.restart(&[2])).unwrap();
    let is_shut = |cluster: &Cluster| {
        let reason = replica(cluster, kernel, 2)?.reason.unwrap_or_default();
        assert_eq!(add(cluster, 2), None, "it serves without what it had confirmed");
        reason.starts_with("shut").then_some(())
    };
    cluster.wait_for("the kernel to say that it is shut", is_shut).unwrap();
}

/// Whoever opens a pipe waits for the other end.
fn block_a_segment(export: &str) {
    let mut segments = fs::read_dir(format!("{export}/kernels/0/history")).unwrap();
    let pipe = segments.next().unwrap().unwrap().path();
    fs::remove_file(&pipe).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
}

#[test]
fn a_rehearsal_in_a_folder_that_holds_another_cluster_is_refused() {
    let mut used = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    let export = path(&used, "export");
    passes(&used, &["history", "export", &export]);
    used.close().unwrap();
    let mut dev = Command::new("timeout");
    dev.arg(crank_harness::PATIENCE.as_secs().to_string()).arg(env!("CARGO_BIN_EXE_crank"));
    dev.args(["dev", "--restore", &export, "--dir"]).arg(used.folder());
    let ran = used.enclose(&mut dev).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(!ran.status.success() && said.contains("was not founded on"), "{said}");
}

#[test]
fn a_drill_on_an_export_from_its_store_does_not_stop_a_cluster() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let place = store.path().to_str().unwrap();
    let mut old = setup(1, 1).shape(1, 1, 1).flags(["--archive", place]).start().unwrap();
    let export = path(&old, "export");
    let is_exported = |old: &Cluster| {
        let (status, report) =
            crate::archive::offline(old, &["history", "export", &export, "--from", place]);
        (status == 0 && report["kernels"][0]["batch"] != 0).then_some(())
    };
    old.wait_for("an export from the store", is_exported).unwrap();
    let new =
        setup(1, 1).shape(1, 1, 1).without_app().flags(["--restore", &export, "--archive", place]);
    let mut new = new.start().unwrap();
    new.wait_until_serving().unwrap();
    old.kill(&[1]).and_then(|()| old.restart(&[1])).unwrap();
    old.wait_until_serving().unwrap();
}
