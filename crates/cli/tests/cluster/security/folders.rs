//! The folders that hold what tokens guard are closed to the machine's other users.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crank_harness::Cluster;

use super::start;

fn mode(folder: &Path) -> u32 {
    folder.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn a_secure_node_closes_its_data_folder_and_its_archive_however_it_finds_them() {
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let archive = parent.path().join("archive");
    let mut cluster = start(3, &["--archive", archive.to_str().unwrap()]);
    let has_history = |_: &Cluster| archive.join("kernels").exists().then_some(());
    cluster.wait_for("the archive to be used", has_history).unwrap();
    let data = cluster.node(1).data_dir.clone();
    assert_eq!((mode(&data), mode(&archive) & 0o7), (0o700, 0));

    // This is how a cluster that was not secure leaves them.
    cluster.terminate(&[1]).unwrap();
    for folder in [&data, &archive] {
        fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap();
    }
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    assert_eq!(mode(&data), 0o700);
    let is_closed = |_: &Cluster| (mode(&archive) == 0o700).then_some(());
    cluster.wait_for("the archive to be closed", is_closed).unwrap();
}
