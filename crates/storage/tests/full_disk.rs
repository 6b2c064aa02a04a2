//! A disk that really fills up: a small tmpfs, in a mount namespace of the test's own.
//!
//! It is a program apart, because a child process briefly shares the locks of any test beside it.

#[path = "disk/model.rs"]
mod model;

use std::fs::{self, File};
use std::io::Write as _;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use crank_kernel::{KernelId, Settings};
use crank_node::NodeId;
use crank_storage::{Folder, Identity, LogError, OnDamage, Store, StoreError};

use model::{KERNELS, Model, contents};

const DISK: &str = "CRANK_TEST_SMALL_DISK";

#[test]
fn a_full_disk_loses_nothing_and_recovers() {
    if let Some(disk) = std::env::var_os(DISK) {
        return fill_and_free(disk.as_ref());
    }
    let disk = tempfile::tempdir().unwrap();
    let on_small_disk = |command: &str| {
        let script =
            format!("mount -t tmpfs -o size=32m,nr_inodes=200 none \"${DISK}\" && {command}");
        let mut unshare = Command::new("unshare");
        // A user namespace lets an ordinary user mount a tmpfs.
        unshare.args(["-Urm", "sh", "-c", &script]).arg(std::env::current_exe().unwrap());
        unshare.env(DISK, disk.path()).status().is_ok_and(|status| status.success())
    };
    assert!(
        on_small_disk("true"),
        "this test needs a small disk, and `unshare -Urm` could not mount a tmpfs. Allow user \
         namespaces, or set {DISK} to an empty file system of 32 MiB that the test may fill"
    );
    assert!(on_small_disk("\"$0\" a_full_disk_loses_nothing_and_recovers"));
}

fn fill_and_free(disk: &Path) {
    let identity = Identity { cluster: "test".into(), node: NodeId(1), settings: Settings::new(4) };
    let folder = Folder::open(disk.join("node"), &identity).unwrap();
    let store = folder.store(KernelId(0)).unwrap();
    let mut space = folder.space();
    let mut model = Model::new(0);
    let reserve = disk.join("node/reserve");
    let take_all_room = || {
        let mut hog = File::options().create(true).append(true).open(disk.join("hog")).unwrap();
        while hog.write_all(&[1; 4096]).is_ok() {}
    };

    for restart in [false, true, true, false] {
        let (mut log, saved) = folder.open_log(&KERNELS, OnDamage::Refuse).unwrap();
        assert_eq!(contents(saved), model.logs);
        assert!(!space.is_short() && reserve.exists());

        take_all_room();
        assert!(space.is_short());
        assert_eq!(store.put("pieces/a", Bytes::from("a")), Err(StoreError::Full));

        // Until four tries in a row fail. Earlier ones may get through, as old files are freed.
        let (mut waiting, mut synced) = (Vec::new(), model.logs.clone());
        while waiting.len() < 4 {
            // Each is of another shard, so their ids are in no order.
            let write = model.write(KERNELS[waiting.len()], 50_000);
            waiting.push(crank_node::Write { id: crank_node::WriteId(1), ..write });
            match log.write(&waiting) {
                Ok(()) => (waiting, synced) = (Vec::new(), model.logs.clone()),
                Err(LogError::Full) => assert!(!reserve.exists(), "the reserve is used first"),
                Err(error) => panic!("{error}"),
            }
        }

        if restart {
            drop(log);
            take_all_room();
            let (_, saved) = folder.open_log(&KERNELS, OnDamage::Refuse).unwrap();
            assert_eq!(contents(saved), synced);
            model.logs = synced;
            fs::remove_file(disk.join("hog")).unwrap();
        } else {
            fs::remove_file(disk.join("hog")).unwrap();
            log.write(&waiting).unwrap();
        }
        store.put("pieces/a", Bytes::from("a")).unwrap();
    }
    assert_eq!(contents(folder.open_log(&KERNELS, OnDamage::Refuse).unwrap().1), model.logs);

    // A kernel comes to the node when there is no room even for its folder.
    let hogs = (0..10_000).map(|count| disk.join(format!("hog-{count}")));
    let hogs: Vec<_> = hogs.take_while(|hog| fs::create_dir(hog).is_ok()).collect();
    let store = folder.store_on_demand(KernelId(1));
    assert_eq!((store.list("history"), store.get("manifest")), (Ok(Vec::new()), Ok(None)));
    assert_eq!(store.put("pieces/a", Bytes::from("a")), Err(StoreError::Full));
    hogs.iter().for_each(|hog| fs::remove_dir(hog).unwrap());
    store.put("pieces/a", Bytes::from("a")).unwrap();
}
