use std::cell::Cell;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::sync::Barrier;
use std::thread;
use std::time::UNIX_EPOCH;

use crank_sandbox::{End, Host, Optimize, Stop};
use tempfile::TempDir;

use super::*;

fn new_cache() -> (DiskCache, PathBuf, TempDir) {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path().join("cache/code");
    (DiskCache::new(vec![folder.clone()]), folder, top)
}

/// Asks for the entry of this number, checks the answer, and says whether it had to be compiled.
fn compiles(cache: &DiskCache, number: u8) -> bool {
    let compiled = Cell::new(false);
    let compile = || {
        compiled.set(true);
        Ok(vec![number; 1 << 20])
    };
    assert!(cache.get_or_compile(&[number; 32], &compile).unwrap() == [number; 1 << 20]);
    compiled.get()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn an_entry_is_compiled_once_and_kept_in_a_private_folder() {
    let (cache, folder, _top) = new_cache();
    assert_eq!([1, 1, 2, 1, 2].map(|it| compiles(&cache, it)), [true, false, true, false, false]);
    assert_eq!(fs::metadata(folder).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn an_entry_that_cannot_be_trusted_is_replaced() {
    let (other_cache, other_folder, _top) = new_cache();
    compiles(&other_cache, 2);
    let other = files(&other_folder).remove(0);
    let harms: [&dyn Fn(&Path); 5] = [
        &|path| File::options().write(true).open(path).unwrap().write_all_at(&[9], 77).unwrap(),
        &|path| File::options().write(true).open(path).unwrap().set_len(1000).unwrap(),
        &|path| fs::write(path, fs::read(&other).unwrap()).unwrap(),
        &|path| fs::set_permissions(path, Permissions::from_mode(0o666)).unwrap(),
        &|path| fs::remove_file(path).and_then(|()| symlink(&other, path)).unwrap(),
    ];
    for harm in harms {
        let (cache, folder, _top) = new_cache();
        compiles(&cache, 1);
        harm(&files(&folder)[0]);
        assert_eq!([compiles(&cache, 1), compiles(&cache, 1)], [true, false]);
    }
    assert!(!compiles(&other_cache, 2));
}

#[test]
fn a_folder_that_others_can_write_to_or_that_cannot_be_made_is_passed_over() {
    let (mut cache, shared, top) = new_cache();
    compiles(&cache, 1);
    fs::set_permissions(&shared, Permissions::from_mode(0o777)).unwrap();
    cache.candidates.push(files(&shared)[0].join("beneath a file"));
    assert_eq!([compiles(&cache, 1), compiles(&cache, 1)], [true, true]);

    cache.candidates.push(top.path().join("usable"));
    assert_eq!([compiles(&cache, 1), compiles(&cache, 1)], [true, false]);
}

#[test]
fn the_entries_that_were_used_longest_ago_make_room() {
    let (mut cache, folder, _top) = new_cache();
    cache.max_bytes = 7 << 19;
    assert_eq!([1, 2, 3].map(|it| compiles(&cache, it)), [true; 3]);
    for number in [1, 2, 3] {
        let (_, entry) = cache.open(&[number; 32]).unwrap();
        entry.file.set_modified(UNIX_EPOCH + Duration::from_secs(number.into())).unwrap();
    }
    assert_eq!([1, 4].map(|it| compiles(&cache, it)), [false, true]);
    assert_eq!(files(&folder).len(), 3);
    assert_eq!([1, 3, 4, 2].map(|it| compiles(&cache, it)), [false, false, false, true]);
}

#[test]
fn those_who_want_an_entry_at_once_compile_it_once() {
    let (mut cache, _, _top) = new_cache();
    cache.patience = Duration::MAX;
    let begun = Barrier::new(2);
    let slow = || {
        begun.wait();
        thread::sleep(Duration::from_millis(100));
        Ok(vec![1; 1 << 20])
    };
    thread::scope(|scope| {
        scope.spawn(|| cache.get_or_compile(&[1; 32], &slow).unwrap());
        begun.wait();
        assert!(!compiles(&cache, 1));
    });
}

#[test]
fn a_paused_process_does_not_keep_others_waiting() {
    let (cache, _, _top) = new_cache();
    let (_, held) = cache.open(&[1; 32]).unwrap();
    held.file.lock().unwrap();
    assert_eq!([compiles(&cache, 1), compiles(&cache, 1)], [true, false]);
}

#[test]
fn a_refusal_leaves_no_entry() {
    let (cache, folder, _top) = new_cache();
    assert!(cache.get_or_compile(&[1; 32], &|| Err(LoadError::Refused("no".into()))).is_err());
    assert!(files(&folder).is_empty());
}

#[test]
fn a_cached_module_runs_like_a_compiled_one_and_each_setting_has_its_own_entry() {
    struct Silent;
    impl Host for Silent {
        fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
            Err(Stop)
        }
    }
    let text = r#"(module (memory (export "memory") 1) (func (export "crank_run") (param i32) (result i32)
        (i32.store (i32.const 8) (i32.const 7)) (i32.const 1)))"#;
    let (wasm, (_, folder, _top)) = (wat::parse_str(text).unwrap(), new_cache());
    let runs = [Optimize::None, Optimize::Speed, Optimize::None, Optimize::Speed].map(|optimize| {
        let sandbox = crate::sandbox_in(optimize, vec![folder.clone()]).unwrap();
        sandbox.load(&wasm).unwrap().run(&[], None, 10_000, &mut Silent).unwrap()
    });
    assert!(matches!(runs[0].end, End::Waiting(_)) && runs.iter().all(|run| *run == runs[0]));
    assert_eq!(files(&folder).len(), 2);
}
