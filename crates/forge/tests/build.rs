//! Builds of a small crate with the real toolchain.

use std::fs;
use std::path::Path;

use crank_forge::{Build, Error, Toolchain};

/// Has a panic in its own code and one in the standard library's, since each records a path.
const SOURCE: &str = r#"
    #[unsafe(no_mangle)]
    extern "C" fn crank_run(length: usize) -> u8 {
        let mut bytes = std::hint::black_box(vec![1_u8; length]);
        bytes.remove(7) + bytes[length]
    }
"#;

fn build(workspace: &Path, source: &str) -> Result<Vec<u8>, Error> {
    let manifest = "package = { name = 'small-app', edition = '2024' }\n[workspace]";
    fs::create_dir_all(workspace.join("src")).unwrap();
    fs::write(workspace.join("Cargo.toml"), manifest).unwrap();
    fs::write(workspace.join("src/lib.rs"), source).unwrap();
    let target = &workspace.join("target");
    let build =
        Build { workspace, package: "small-app", app: "small", target, show_progress: false };
    let module = build.run(&Toolchain::find_or_install()?)?;
    assert_eq!(module, target.join("apps/small.wasm"));
    Ok(fs::read(module).unwrap())
}

#[test]
fn a_module_is_the_same_wherever_it_is_built() {
    let folder = tempfile::tempdir().unwrap();
    let here = build(&folder.path().join("here"), SOURCE).unwrap();
    let there = build(&folder.path().join("some where/else"), SOURCE).unwrap();
    assert!(here.starts_with(b"\0asm") && here == there);

    // The toolchain lies in a hidden folder of the user's.
    let home = std::env::home_dir().unwrap().join(".");
    assert!(!String::from_utf8_lossy(&here).contains(home.to_str().unwrap()));
}

#[test]
fn the_compilers_words_reach_the_caller() {
    let folder = tempfile::tempdir().unwrap();
    let error = build(folder.path(), "const X: u8 = y;").unwrap_err().to_string();
    assert!(error.contains("cannot find value `y`"), "{error}");
}
