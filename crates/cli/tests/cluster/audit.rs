//! An auditor replays the history offline, and gets the same hashes or a clear error.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::stage::{Trading, setup, start, with_workflow};

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

#[test]
fn a_replay_counts_every_delivery_of_a_workflow() {
    let mut cluster = with_workflow(setup(3, 3)).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    trading.goes_on(&mut cluster);
    let report = trading.finish();
    let kernels = cluster.audit(&cluster.folder().join("export")).unwrap();
    let deliveries: u64 = kernels.iter().map(|kernel| kernel.deliveries).sum();
    // A trade takes five deliveries, or three if a firm trades with itself, as about one in twenty does.
    assert!(10 * deliveries >= 48 * report.settled, "{deliveries} deliveries for {report}");
}

#[test]
fn replay_gives_every_replicas_hashes_and_fails_on_one_changed_byte() {
    let mut cluster = start(3, 3);
    let trading = Trading::begin(&mut cluster);
    let leader = cluster.leader(0).unwrap();
    cluster.kill(&[leader]).unwrap();
    trading.goes_on(&mut cluster);
    cluster.restart(&[leader]).unwrap();
    let report = trading.finish();

    let export = cluster.folder().join("export");
    let kernels = cluster.audit(&export).unwrap();
    let deliveries: u64 = kernels.iter().map(|kernel| kernel.deliveries).sum();
    // A trade takes one delivery if it stays on one kernel, and otherwise more.
    assert!(deliveries > report.settled, "{deliveries} deliveries for {report}");
    let earlier = kernels[1].batch - 10;
    let hashes = cluster.all().into_iter().map(|node| cluster.hash_at(node, 1, earlier).unwrap());
    let hashes: Vec<_> = hashes.collect();

    cluster.kill(&cluster.all()).unwrap();
    let replay = |flags: &[&str]| {
        let mut command = cluster.crank();
        let output = command.args(["replay", "--from-start", "--json"]).args(flags).arg(&export);
        let output = output.output().unwrap();
        (output.status.code(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    let (_, until) = replay(&["--kernel", "1", "--until", &earlier.to_string()]);
    assert!(hashes.iter().all(|hash| until["kernels"][0]["hash"] == **hash), "{until}");

    let is_history = |file: &PathBuf| file.parent().unwrap().ends_with("history");
    let history: Vec<_> = files_in(&export).into_iter().filter(is_history).collect();
    assert!(history.len() > kernels.len(), "the history is in one piece: {history:?}");
    for file in [&history[0], &history[history.len() / 2], history.last().unwrap()] {
        let whole = fs::read(file).unwrap();
        for at in [0, whole.len() / 2, whole.len() - 1] {
            let mut changed = whole.clone();
            changed[at] ^= 1;
            fs::write(file, changed).unwrap();
            let (status, verdict) = replay(&[]);
            let name = file.file_name().unwrap().to_str().unwrap();
            assert_eq!((status, &verdict["ok"]), (Some(1), &Value::Bool(false)), "{name} at {at}");
            assert!(verdict.to_string().contains(name), "{name} is not named in {verdict}");
        }
        fs::write(file, whole).unwrap();
    }
    assert_eq!(replay(&[]).0, Some(0));
}
