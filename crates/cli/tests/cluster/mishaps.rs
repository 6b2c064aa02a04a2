//! Failing disks and wrong clocks, made with a preloaded library, which needs no privilege.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use crank_harness::Cluster;

/// The switches of one node. Their order is that of the fields in `mishaps.c`.
#[derive(Clone, Copy)]
pub enum Mishap {
    ClockAheadSeconds,
    DiskFull,
    SyncFails,
    /// The node dies halfway through its next write to the log.
    WriteTears,
    /// As after a suspension, during which the steady clock stood still.
    SteadyClockBehindSeconds,
    /// The file or folder with this inode cannot be read.
    BadInode,
}

pub struct Mishaps(File);

impl Mishaps {
    /// Restarts a node so that mishaps can befall it, until it is next restarted.
    pub fn of(cluster: &mut Cluster, node: u64) -> Self {
        let library = cluster.folder().join("mishaps.so");
        if !library.exists() {
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mishaps.c");
            let mut cc = Command::new("cc");
            let built = cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).output();
            assert!(built.as_ref().is_ok_and(|built| built.status.success()), "{built:?}");
        }
        let path = cluster.folder().join(format!("mishaps-{node}"));
        let switches = File::create(&path).unwrap();
        switches.set_len(4096).unwrap();
        Self::restart(cluster, node);
        Self(switches)
    }

    /// Restarts such a node with its switches as they are.
    pub fn restart(cluster: &mut Cluster, node: u64) {
        let [library, path] =
            ["mishaps.so", &format!("mishaps-{node}")].map(|it| cluster.folder().join(it));
        cluster.terminate(&[node]).unwrap();
        cluster.restart_with(node, &[("LD_PRELOAD", &library), ("MISHAPS", &path)]).unwrap();
        cluster.wait_until_serving().unwrap();
    }

    pub fn set(&self, mishap: Mishap, value: impl Into<i64>) {
        self.0.write_all_at(&value.into().to_ne_bytes(), mishap as u64 * 8).unwrap();
    }
}
