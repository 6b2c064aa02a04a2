//! A node keeps its machine code in the user's cache folder, and needs none of it.

use std::fs;
use std::path::Path;

use crate::stage::{crank, setup};

#[test]
fn a_node_serves_whatever_became_of_its_cache_and_keeps_none_in_its_data_folder() {
    let app = crank_forge::app_path("counter");
    let mut cluster = setup(1, 1).shape(1, 1, 1).without_app().app(app).start().unwrap();
    let (cache, temporary) = (cluster.folder().join("cache"), cluster.folder().join("tmp"));
    let in_data = cluster.node(1).data_dir.join("cache");
    let mut restart = |cache: &Path, count: u64| {
        cluster.kill(&[1]).unwrap();
        cluster.restart_with(1, &[("XDG_CACHE_HOME", cache), ("TMPDIR", &temporary)]).unwrap();
        cluster.wait_until_serving().unwrap();
        assert_eq!(crank(&cluster, &["call", "counter/c", "add", "1"])["result"], count);
    };
    let files = |folder: &Path| {
        Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()))
    };

    restart(&cache, 1);
    let [entry] = &files(&cache.join("crankworks/code"))[..] else { panic!("not one entry") };
    let whole = fs::read(entry).unwrap();
    restart(&cache, 2);

    let mut damaged = whole.clone();
    damaged[4096..whole.len() / 2].fill(0xcc);
    fs::write(entry, damaged).unwrap();
    restart(&cache, 3);
    assert!(fs::read(entry).unwrap() == whole);

    restart(&in_data, 4);
    assert!(!in_data.exists());
    assert_eq!(files(&files(&temporary)[0]).len(), 1);
}
