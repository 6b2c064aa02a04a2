use std::fs;

use bytes::Bytes;
use crank_kernel::{KernelId, Settings};
use crank_node::NodeId;
use crank_storage::{Folder, FolderError, Identity, ObjectStore, Store, envelope};

use crate::{identity, open, snapshot};

#[test]
fn one_process_at_a_time() {
    let root = tempfile::tempdir().unwrap();
    let first = open(root.path());
    assert!(matches!(Folder::open(root.path(), &identity()), Err(FolderError::Locked(_))));
    drop(first);
    open(root.path());
}

#[test]
fn a_foreign_folder_is_refused_and_left_alone() {
    let root = tempfile::tempdir().unwrap();
    drop(open(root.path()));
    let before = snapshot(root.path());
    for (stranger, words) in [
        (Identity { cluster: "other".into(), ..identity() }, "another cluster"),
        (Identity { node: NodeId(2), ..identity() }, "belongs to node 1"),
        (Identity { settings: Settings::new(5), ..identity() }, "kernels: 4"),
    ] {
        let error = Folder::open(root.path(), &stranger).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
        assert_eq!(snapshot(root.path()), before);
    }
}

#[test]
fn one_damaged_copy_of_the_identity_is_mended_and_two_are_refused() {
    let root = tempfile::tempdir().unwrap();
    drop(open(root.path()));
    let before = snapshot(root.path());
    fs::write(root.path().join("identity.json"), "{}").unwrap();
    drop(open(root.path()));
    assert_eq!(snapshot(root.path()), before);

    fs::write(root.path().join("identity.json"), "{}").unwrap();
    fs::remove_file(root.path().join("identity.copy.json")).unwrap();
    assert!(matches!(Folder::open(root.path(), &identity()), Err(FolderError::Nameless(_))));
}

#[test]
fn the_store_keeps_files_and_sweeps_drafts() {
    let root = tempfile::tempdir().unwrap();
    let folder = open(root.path());
    let store = folder.store(KernelId(3)).unwrap();
    assert_eq!(store.list("pieces").unwrap(), [""; 0]);
    for name in ["pieces/b", "pieces/a", "history/c", "pieces/a"] {
        store.put(name, Bytes::from(name)).unwrap();
    }
    assert_eq!(store.list("pieces").unwrap(), ["pieces/a", "pieces/b"]);
    assert_eq!(store.get("pieces/a").unwrap().unwrap(), "pieces/a");
    store.delete("pieces/a").unwrap();
    store.delete("pieces/a").unwrap();
    assert_eq!(store.get("pieces/a").unwrap(), None);

    let draft = root.path().join("kernels/3/pieces/d#1");
    fs::write(&draft, "half").unwrap();
    assert_eq!(folder.store(KernelId(3)).unwrap().list("pieces").unwrap(), ["pieces/b"]);
    assert!(!draft.exists());
    assert!(ObjectStore::create("gs://bucket/key").is_err());
}

#[test]
fn a_folder_of_a_later_format_is_refused_as_that_whatever_its_identity_looks_like() {
    let root = tempfile::tempdir().unwrap();
    drop(open(root.path()));
    let later = envelope::wrap_json(&serde_json::json!({"format": 200, "whose": "unknown"}));
    for name in ["identity.copy.json", "identity.json"] {
        fs::write(root.path().join(name), &later).unwrap();
        let before = snapshot(root.path());
        let error = Folder::open(root.path(), &identity()).unwrap_err().to_string();
        assert!(error.contains("is in format 200"), "{error}");
        assert_eq!(snapshot(root.path()), before);
    }
}

#[test]
fn a_folder_remembers_where_the_shared_store_was() {
    let folder = tempfile::tempdir().unwrap();
    let former = |place| crank_storage::former_places(folder.path(), place).unwrap();
    assert!(former("a").is_empty() && former("a").is_empty());
    assert_eq!([former("b"), former("b")], [["a"]; 2]);
    assert_eq!(former("c"), ["b", "a"]);
}
