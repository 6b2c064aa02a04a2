//! The store in a real folder.

use std::sync::mpsc;
use std::time::Duration;

use crank_storage::{ObjectStore, Store};

/// A restore does this. A task may wait only so often before it must yield, and one that blocks never does.
#[test]
fn a_task_of_a_runtime_may_use_the_store_any_number_of_times() {
    let (done, is_done) = mpsc::channel();
    std::thread::spawn(move || {
        let folder = tempfile::tempdir().unwrap();
        let store = ObjectStore::open(folder.path()).unwrap();
        store.put("a", "a".into()).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build();
        runtime.unwrap().block_on(async { (0..1000).for_each(|_| drop(store.get("a").unwrap())) });
        done.send(()).unwrap();
    });
    is_done.recv_timeout(Duration::from_secs(60)).expect("it hangs");
}
