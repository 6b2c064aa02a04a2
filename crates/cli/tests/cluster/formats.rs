//! A data folder, a shared store and an export were recorded in each format, in `tests/formats/NUMBER`.
//!
//! This build must read those of its own number exactly, so no format or result can change unless the number
//! does. It must refuse all others, and leave them as they are. CONTRIBUTING.md says how to record anew.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use crank_harness::{Cluster, Setup};
use crank_kernel::FORMAT;
use serde_json::{Value, json};
use tidewater::actors::{self, Trade};

use crate::stage::{body, crank, post, setup};

const CHANGED: &str = "this build does not read what was recorded in its format. If a format or a \
    result was changed on purpose, raise `FORMAT` and record anew, as CONTRIBUTING.md says";

const FIRMS: u64 = 4;

/// Every file under a folder, by its path from there.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn recordings() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats")
}

pub fn read(root: &Path) -> Files {
    let (mut files, mut folders) = (Files::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        let entries = fs::read_dir(&folder).unwrap_or_else(|it| panic!("{folder:?}: {it}"));
        for path in entries.map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else {
                files.insert(path.strip_prefix(root).unwrap().into(), fs::read(&path).unwrap());
            }
        }
    }
    files
}

pub fn write(root: &Path, files: &Files) {
    for (name, bytes) in files {
        fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
        fs::write(root.join(name), bytes).unwrap();
    }
}

fn text(path: &Path) -> String {
    path.display().to_string()
}

fn lone_node() -> Setup {
    setup(1, 2).shape(1, 2, 1)
}

fn run(cluster: &Cluster, words: &[&str]) -> Output {
    cluster.crank().args(words).output().unwrap()
}

/// Where a replay ends in each kernel.
#[track_caller]
fn replay(cluster: &Cluster, export: &Path, flags: &[&str]) -> Value {
    let output = run(cluster, &[&["replay", "--json", &text(export)], flags].concat());
    assert!(output.status.success(), "{CHANGED}: {output:?}");
    let verdict: Value = serde_json::from_slice(&output.stdout).unwrap();
    let kernels = verdict["kernels"].as_array().unwrap().iter();
    kernels.map(|it| json!([it["batch"], it["hash"]])).collect()
}

fn books(cluster: &Cluster) -> Value {
    let balance = |firm| cluster.get(1, &format!("/v1/actors/firm/f{firm}/balance")).unwrap();
    (0..FIRMS).map(|firm| body(&balance(firm), 200)["result"].take()).collect()
}

/// A little of everything that a kernel does.
fn trade(cluster: &Cluster) {
    let shares = [("S".to_owned(), 1000)].into();
    for firm in 0..FIRMS {
        let [buyer, seller] = [firm, (firm + 1) % FIRMS].map(|it| format!("f{it}"));
        cluster.send(&actors::open_firm(&buyer, 10_000, &shares)).unwrap();
        cluster.send(&actors::open_contract(&format!("c{firm}"), &buyer, &seller, "S")).unwrap();
    }
    let settle = |count: u64| {
        let trade = |it| Trade { qty: if it % 7 == 0 { 5000 } else { 1 + it % 3 }, price: 3 };
        let trades = (0..count).map(|it| actors::settle(format!("c{}", it % FIRMS), trade(it)));
        assert!(cluster.send_all(trades).iter().all(Result::is_ok));
    };
    settle(20);
    body(&post(cluster, 1, "firm/f0/open", &[], r#"{"cash": 1}"#), 422);
    body(&post(cluster, 1, "drill/a/relay", &[], r#"{"path": ["b", "c"], "forward": true}"#), 200);
    cluster.send(&actors::flood("a", "f1", 20, 0)).unwrap();
    crank(cluster, &["rules", &crank_kernel::RULES.to_string()]);
    for (firm, method) in [("f0", "split"), ("f1", "split"), ("f0", "merge")] {
        body(&post(cluster, 1, &format!("firm/{firm}/{method}"), &[], "null"), 200);
        settle(40);
    }
    crank(cluster, &["vat", "pause", "firm/f2"]);
    crank(cluster, &["vat", "resume", "firm/f2"]);
    settle(8);
}

#[test]
#[ignore = "it writes to the repository, and is run by hand when the format's number is raised"]
fn record_anew() {
    let recording = recordings().join(FORMAT.to_string());
    assert!(!recording.exists(), "format {FORMAT} has been recorded; raise `FORMAT` first");
    // Its path is recorded, so it must not name the checkout.
    let store = tempfile::tempdir().unwrap();
    let flags = ["--checkpoint-bytes", "8000", "--landmark-every", "0", "--archive"];
    let mut cluster = lone_node().flags(flags).flags([store.path()]).start().unwrap();
    trade(&cluster);
    let (export, stored) = (cluster.folder().join("export"), cluster.folder().join("stored"));
    cluster.audit(&export).unwrap();
    let ends = replay(&cluster, &export, &[]);
    let is_stored = |cluster: &Cluster| {
        let from = ["history", "export", &text(&stored), "--from", &text(store.path())];
        run(cluster, &from).status.success().then_some(())?;
        let reached = replay(cluster, &stored, &[]);
        (0..2).all(|id| reached[id][0].as_u64() >= ends[id][0].as_u64()).then_some(())
    };
    cluster.wait_for("the store to have everything", is_stored).unwrap();
    let books = books(&cluster);
    cluster.terminate(&[1]).unwrap();

    let command = &cluster.node(1).command;
    let name = command.iter().skip_while(|word| *word != "--cluster").nth(1);
    let expected = json!({"cluster": name, "ends": ends, "books": books});
    let mut node = read(&cluster.node(1).data_dir);
    node.retain(|name, _| !name.ends_with("reserve") && !name.ends_with("signing.key"));
    // A node builds these again, and they are large.
    node.retain(|name, _| !name.starts_with("index") && !name.starts_with("programs"));
    write(&recording.join("node"), &node);
    write(&recording.join("store"), &read(store.path()));
    write(&recording.join("export"), &read(&export));
    fs::write(recording.join("expected.json"), format!("{expected:#}\n")).unwrap();
}

#[test]
fn what_was_recorded_in_this_format_is_read_exactly() {
    let recording = recordings().join(FORMAT.to_string());
    assert!(recording.exists(), "format {FORMAT} is not recorded; see CONTRIBUTING.md");
    let mut cluster = lone_node().without_app().start().unwrap();
    let copy = cluster.folder().join("copy");
    write(&copy, &read(&recording));
    let expected: Value =
        serde_json::from_slice(&fs::read(copy.join("expected.json")).unwrap()).unwrap();
    let (export, store) = (copy.join("export"), text(&copy.join("store")));
    assert_eq!(replay(&cluster, &export, &["--from-start"]), expected["ends"], "{CHANGED}");
    assert_eq!(replay(&cluster, &export, &[]), expected["ends"], "{CHANGED}");

    // An export grows only by a history that continues it.
    let output = run(&cluster, &["history", "export", &text(&export), "--from", &store]);
    assert!(output.status.success(), "{CHANGED}: {output:?}");
    replay(&cluster, &export, &["--from-start"]);

    cluster.terminate(&[1]).unwrap();
    let (folder, peer) = (copy.join("node"), cluster.node(1).peer.clone());
    crank_server::readdress(&[(crank_node::NodeId(1), (&*folder, &*peer))].into()).unwrap();
    cluster.set_flag(1, "--data-dir", &text(&folder)).unwrap();
    cluster.set_flag(1, "--cluster", expected["cluster"].as_str().unwrap()).unwrap();
    cluster.set_flag(1, "--archive", &store).unwrap();
    let logged = cluster.log(1).unwrap().len();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().expect(CHANGED);
    assert_eq!(books(&cluster), expected["books"], "{CHANGED}");
    cluster.audit(&export).expect(CHANGED);
    // A node that cannot read one of its files does without it if it can, and says so.
    let log = cluster.log(1).unwrap().split_off(logged);
    assert!(!log.contains("damaged") && !log.contains("cannot"), "{CHANGED}: {log}");

    body(&post(&cluster, 1, "contract/c1/settle", &[], r#"{"qty": 1, "price": 3}"#), 200);
    assert_ne!(books(&cluster), expected["books"]);
    cluster.audit(&export).unwrap();
    replay(&cluster, &export, &["--from-start"]);
}

#[test]
fn what_was_recorded_in_another_format_is_refused_and_left_as_it_is() {
    let numbers = fs::read_dir(recordings()).unwrap().map(|it| it.unwrap().file_name());
    let others: Vec<_> = numbers.filter(|number| *number != *FORMAT.to_string()).collect();
    assert!(!others.is_empty());
    for number in others {
        refuses(&recordings().join(&number), &format!("is in format {}", number.display()));
    }
}

fn refuses(recording: &Path, reason: &str) {
    let mut cluster = lone_node().without_app().start().unwrap();
    cluster.terminate(&[1]).unwrap();
    let (copy, own) = (cluster.folder().join("copy"), cluster.node(1).data_dir.clone());
    let mut files = read(recording);
    // Its node's folder as well without its identity, and its archives under this build's identity.
    for (name, bytes) in read(&recording.join("node")) {
        if !text(&name).starts_with("identity") {
            files.insert(Path::new("nameless").join(&name), bytes.clone());
        }
        if name.starts_with("kernels") {
            files.insert(Path::new("mixed").join(&name), bytes);
        }
    }
    let ours = read(&own).into_iter().filter(|(name, _)| !name.starts_with("kernels"));
    files.extend(ours.map(|(name, bytes)| (Path::new("mixed").join(name), bytes)));
    write(&copy, &files);
    let path = |name| text(&copy.join(name));
    let (export, store, new) = (path("export"), path("store"), text(&cluster.folder().join("new")));
    let is_refusal = |said: &str| said.contains(reason) && !said.contains("damaged");

    let node_says = |cluster: &mut Cluster, flag, value: &str, ends: bool| {
        cluster.set_flag(1, flag, value).unwrap();
        let logged = cluster.log(1).unwrap().len();
        cluster.restart(&[1]).unwrap();
        cluster.expect_to_end(&[1]);
        let said = |cluster: &Cluster| {
            let said = cluster.log(1).unwrap().split_off(logged);
            (said.contains(reason) || said.contains("damaged")).then_some(said)
        };
        let said = cluster.wait_for("the node to refuse it", said).unwrap();
        assert!(is_refusal(&said), "{value}: {said}");
        if ends { cluster.wait_until_ended(1) } else { cluster.terminate(&[1]) }.unwrap();
    };
    for folder in ["node", "nameless", "mixed"] {
        node_says(&mut cluster, "--data-dir", &path(folder), true);
    }
    cluster.set_flag(1, "--data-dir", &text(&own)).unwrap();
    node_says(&mut cluster, "--archive", &store, false);

    let dev = ["dev", "--port", "0", "--dir", &new, "--restore", &export];
    let into = ["history", "export", &export];
    let from = ["history", "export", &new, "--from", &store];
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    for words in [&["replay", &export][..], &into, &from, &dev] {
        let output = run(&cluster, words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && is_refusal(&said), "{words:?}: {output:?}");
    }
    assert!(read(&copy) == files, "some of its files were changed");
}
