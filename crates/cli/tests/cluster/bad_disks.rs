//! A node that comes back with an empty, old or damaged disk abstains, and then heals by itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crank_client::api::ReplicaState;
use crank_harness::Cluster;
use crank_kernel::KernelId;
use crank_storage::segment::Segment;
use crank_storage::{Folder, LogError, OnDamage, envelope};
use serde_json::Value;

use crate::stage::{Act, Trading, is_open, open_firm_on, replica, setup, start, try_to_open};

const KERNELS: u32 = 2;
const VICTIM: u64 = 3;

/// `between` is done to the victim after `interrupt`, and `ruin` when it is next down. Both are given
/// its data folder. Returns what it has logged.
fn heals((interrupt, go_on): (Act, Act), between: impl Fn(&Path), ruin: impl Fn(&Path)) -> String {
    let mut cluster = start(3, KERNELS);
    let disk = cluster.node(VICTIM).data_dir.clone();
    let trading = Trading::begin(&mut cluster);
    interrupt(&mut cluster, &[VICTIM]).unwrap();
    between(&disk);
    go_on(&mut cluster, &[VICTIM]).unwrap();
    trading.goes_on(&mut cluster);
    wait_for_history(&mut cluster);
    let saved = open_firm_on(&cluster, 0);
    cluster.kill(&[VICTIM]).unwrap();
    ruin(&disk);

    // Node 1 and the victim would be a majority, were the victim to take part.
    cluster.pause(&[2]).unwrap();
    cluster.restart(&[VICTIM]).unwrap();
    let abstains = |cluster: &Cluster| {
        let victim = replica(cluster, 0, VICTIM)?;
        (victim.state == ReplicaState::CatchingUp && victim.reason?.contains("abstains"))
            .then_some(())
    };
    cluster.wait_for("the victim to abstain", abstains).unwrap();
    for node in [1, VICTIM] {
        // A leader may push back before it has noticed that it is alone. That proves nothing.
        let write = |cluster: &Cluster| {
            Some(try_to_open(cluster, node, &format!("through-{node}")).unwrap())
                .filter(|it| it.status != 429)
        };
        let write = cluster.wait_for("more than push-back", write).unwrap();
        let read = cluster.get(node, &format!("/v1/actors/firm/{saved}/balance")).unwrap();
        assert!(
            [write.status, read.status].iter().all(|it| [503, 504].contains(it)),
            "{write:?} {read:?}"
        );
    }
    assert_eq!(cluster.get(VICTIM, "/readyz").unwrap().status, 503);
    assert!(abstains(&cluster).is_some());

    cluster.resume(&[2]).unwrap();
    cluster.wait_until_serving().unwrap();
    trading.goes_on(&mut cluster);
    trading.finish();
    wait_for_history(&mut cluster);

    assert!(is_open(&cluster, &saved));
    cluster.audit(&cluster.folder().join("export")).unwrap();
    cluster.log(VICTIM).unwrap()
}

/// Waits until the victim has an intact copy of every segment that node 1 has now.
fn wait_for_history(cluster: &mut Cluster) {
    for kernel in 0..KERNELS {
        let folder = |node| cluster.node(node).data_dir.join(format!("kernels/{kernel}/history"));
        let (theirs, ours) = (files(&folder(1)), folder(VICTIM));
        assert!(theirs.len() > 1, "too little history: {theirs:?}");
        let is_whole = |theirs: &PathBuf| {
            let file = fs::read(ours.join(theirs.file_name().unwrap())).unwrap_or_default();
            Segment::decode(KernelId(kernel), &file).is_ok()
        };
        cluster.wait_for("the history", |_| theirs.iter().all(is_whole).then_some(())).unwrap();
    }
}

fn damage_heals(ruin: impl Fn(&Path)) -> String {
    heals((|_, _| Ok(()), |_, _| Ok(())), |_| {}, ruin)
}

fn old_copy_heals(interruption: (Act, Act)) {
    let copy = |disk: &Path| {
        let copied =
            Command::new("cp").arg("-a").arg(disk).arg(disk.with_extension("old")).status();
        assert!(copied.unwrap().success());
    };
    heals(interruption, copy, |disk| {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(disk.with_extension("old"), disk).unwrap();
    });
}

/// The finished files in a folder, in order.
fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let finished = entries.filter(|entry| !entry.file_name().to_string_lossy().contains('#'));
    let mut files: Vec<_> = finished.map(|entry| entry.path()).collect();
    files.sort();
    files
}

/// Flips one bit, so many bytes before the last that is not zero.
fn flip(file: &Path, from_end: usize) {
    let mut bytes = fs::read(file).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    bytes[end - from_end] ^= 4;
    fs::write(file, bytes).unwrap();
}

#[test]
fn an_empty_disk_heals() {
    damage_heals(|disk| fs::remove_dir_all(disk).unwrap());
}

#[test]
fn a_copy_from_an_earlier_boot_heals() {
    old_copy_heals((Cluster::terminate, Cluster::restart));
}

#[test]
fn a_copy_from_the_same_boot_heals() {
    old_copy_heals((Cluster::pause, Cluster::resume));
}

#[test]
fn a_damaged_log_heals() {
    let log = damage_heals(|disk| {
        let mut files = files(&disk.join("log"));
        files.retain(|file| file.extension().is_some_and(|it| it == "raftlog"));
        // Many writes back, so it is no torn tail, and less than a checkpoint, so it is still wanted.
        flip(files.last().unwrap(), 100_000);
    });
    assert!(log.contains("the log is damaged"), "{log}");
}

#[test]
fn a_damaged_checkpoint_heals() {
    let log = damage_heals(|disk| {
        files(&disk.join("kernels/0/pieces")).iter().for_each(|piece| flip(piece, 20));
        flip(&disk.join("kernels/1/checkpoint"), 20);
    });
    assert!(log.contains("cannot load from this disk"), "{log}");
    assert!(log.contains("checkpoint is missing or damaged"), "{log}");
}

#[test]
fn a_damaged_or_missing_history_segment_heals() {
    let log = damage_heals(|disk| {
        flip(&files(&disk.join("kernels/0/history"))[0], 20);
        fs::remove_file(&files(&disk.join("kernels/1/history"))[0]).unwrap();
    });
    assert!(log.lines().any(|line| line.contains("history/") && line.contains("damaged")), "{log}");
}

#[test]
fn damage_to_the_last_write_of_a_node_that_fell_idle_is_not_taken_for_a_torn_tail() {
    for nodes in [1, 3] {
        let mut cluster = setup(nodes, 1).shape(nodes, 1, nodes).start().unwrap();
        let firm = open_firm_on(&cluster, 0);
        cluster.wait_for("the damage to be noticed", |it| notices_damage(it, &firm)).unwrap();
    }
}

#[test]
fn damage_to_what_a_lone_replica_confirmed_just_before_a_crash_is_noticed() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let firm = open_firm_on(&cluster, 0);
    cluster.kill(&[1]).unwrap();
    assert!(notices_damage(&cluster, &firm).is_some());
}

/// Damages the last mention of a firm in a copy of the first node's log, and opens that.
fn notices_damage(cluster: &Cluster, firm: &str) -> Option<()> {
    let (disk, copy) = (cluster.node(1).data_dir.clone(), cluster.folder().join("copy"));
    // The copy is what a crash would leave.
    let _ = fs::remove_dir_all(&copy);
    Command::new("cp").arg("-a").arg(&disk).arg(&copy).status().unwrap().success().then_some(())?;
    let mut logs = files(&copy.join("log"));
    logs.retain(|file| file.extension().is_some_and(|it| it == "raftlog"));
    let mut bytes = fs::read(logs.last()?).unwrap();
    let at = bytes.windows(firm.len()).rposition(|it| it == firm.as_bytes())?;
    bytes[at] ^= 4;
    fs::write(logs.last()?, bytes).unwrap();

    let identity = fs::read(copy.join("identity.json")).unwrap();
    let identity = envelope::unwrap_json::<Value>(&identity).unwrap()["identity"].take();
    let folder = Folder::open(&copy, &serde_json::from_value(identity).unwrap()).unwrap();
    let opened = folder.open_log(&[KernelId(0)], OnDamage::Refuse);
    matches!(opened, Err(LogError::Damaged(..))).then_some(())
}
