//! An upgrade lets no cluster serve beside the one that has taken its place.

use std::fs;

use crank_harness::Cluster;
use crank_storage::Whereabouts;

use super::{fails, old_setup, passes, upgrade};
use crate::archive::path;
use crate::stage::crank;
use crate::successors::begin_restore;

#[test]
fn the_restore_of_an_upgraded_export_ends_its_cluster_which_is_then_not_upgraded() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let archive = store.path().to_str().unwrap();
    let mut old = old_setup("probe", 1, 1).flags(["--archive", archive]).start().unwrap();
    let [export, converted] = ["export", "converted"].map(|name| path(&old, name));
    let is_in_use = |_: &Cluster| fs::metadata(store.path().join(Whereabouts::FILE)).ok();
    old.wait_for("the store", is_in_use).unwrap();
    crank(&old, &["history", "export", &export]);
    passes(&mut upgrade(&old, export.as_ref(), converted.as_ref()));
    assert!(begin_restore(&converted, true).log(1).unwrap().contains("is not dead"));

    // While `crank dev` runs, no other cluster takes the node's ports.
    old.terminate(&[1]).unwrap();
    let new = begin_restore(&converted, false);
    old.close().unwrap();
    let mut command = upgrade(&old, old.folder(), &new.folder().join("upgraded"));
    fails(command.args(["--archive", &path(&new, "store")]), "name it with --old-archive");
    fails(command.args(["--old-archive", archive]), "these nodes were given up");
    old.restart(&[1]).and_then(|()| old.wait_until_ended(1)).unwrap();
    assert!(old.log(1).unwrap().contains("this cluster was restored as"));
}
