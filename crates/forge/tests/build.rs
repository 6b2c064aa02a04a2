//! Builds of a small crate with the real toolchain.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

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
    build_as_it_is(workspace)
}

fn build_as_it_is(workspace: &Path) -> Result<Vec<u8>, Error> {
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

/// A registry's packages are hidden in the same way, so its folder need not exist before the build.
#[test]
fn a_module_is_the_same_wherever_a_package_outside_its_workspace_lies() {
    let folder = tempfile::tempdir().unwrap();
    let script = r#"fn main() {
        std::fs::copy("source.rs", std::env::var("OUT_DIR").unwrap() + "/made.rs").unwrap();
    }"#;
    let modules = ["here", "some where/else"].map(|place| {
        let app = "package = { name = 'small-app', edition = '2024' }\n\
                   dependencies.part.path = '../part'\n[workspace]";
        for (name, text) in [
            ("app/Cargo.toml", app),
            ("app/src/lib.rs", "pub use part::*;"),
            ("part/Cargo.toml", "package = { name = 'part', edition = '2024' }"),
            ("part/src/lib.rs", r#"include!(concat!(env!("OUT_DIR"), "/made.rs"));"#),
            ("part/build.rs", script),
            ("part/source.rs", SOURCE),
        ] {
            crank_forge::lay::file(&folder.path().join(place).join(name), text.as_bytes()).unwrap();
        }
        build_as_it_is(&folder.path().join(place).join("app")).unwrap()
    });
    assert!(String::from_utf8_lossy(&modules[0]).contains("/crates/part-0.0.0/out/made.rs"));
    assert!(modules[0] == modules[1]);
}

#[test]
fn the_compilers_words_reach_the_caller() {
    let folder = tempfile::tempdir().unwrap();
    let error = build(folder.path(), "const X: u8 = y;").unwrap_err().to_string();
    assert!(error.contains("cannot find value `y`"), "{error}");
}

#[test]
fn a_module_is_that_of_its_sources_whatever_their_times_and_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let workspace = &folder.path().join("an app");
    let put = |name: &str, text: &str| {
        let path = workspace.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    };
    let exports = |name: &str| {
        let source =
            format!("#[unsafe(no_mangle)] fn {name}() -> *const u8 {{ part::WORD.as_ptr() }}");
        put("src/lib.rs", &source);
    };
    let has =
        |word: &str| String::from_utf8_lossy(&build_as_it_is(workspace).unwrap()).contains(word);
    let manifest = "package = { name = 'small-app', edition = '2024' }\n\
                    dependencies.part.path = 'part'\n[workspace]\n";
    put("Cargo.toml", manifest);
    put("part/Cargo.toml", "package = { name = 'part', edition = '2024' }");
    put("part/src/lib.rs", "pub const WORD: &str = include_str!(\"a word\");");
    put("part/src/a word", "apple");
    put("src/lib.rs", "a mistake");
    build_as_it_is(workspace).unwrap_err();

    exports("first_name");
    put("part/src/a word", "lemon");
    assert!(has("lemon"));
    exports("second_name");
    assert!(has("second_name"));
    put("part/src/a word", "mango");
    assert!(has("mango"));
    put("Cargo.toml", &format!("{manifest}[lib]\nname = 'other'"));
    exports("third_name");
    assert!(has("third_name"));

    let built_at = || {
        let module = workspace.join("target/wasm/wasm32-unknown-unknown/actor/other.wasm");
        fs::metadata(module).unwrap().modified().unwrap()
    };
    let before = built_at();
    assert!(has("third_name") && built_at() == before, "what is unchanged is not built again");
}

#[test]
fn a_module_has_what_its_build_script_would_read_now() {
    for declaration in ["cargo::rerun-if-changed=words/one", "cargo:rerun-if-changed=words", ""] {
        let folder = tempfile::tempdir().unwrap();
        let workspace = folder.path();
        let script = format!(
            r#"fn main() {{
                println!("{declaration}");
                println!("cargo::rustc-env=WORD={{}}", std::fs::read_to_string("words/one").unwrap());
            }}"#
        );
        fs::write(workspace.join("build.rs"), script).unwrap();
        fs::create_dir(workspace.join("words")).unwrap();
        let put = |word| {
            let path = workspace.join("words/one");
            fs::write(&path, word).unwrap();
            fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        };
        put("apple");
        let source = r#"#[unsafe(no_mangle)] fn word() -> *const u8 { env!("WORD").as_ptr() }"#;
        build(workspace, source).unwrap();
        put("lemon");
        let built_at = || {
            let module = build_as_it_is(workspace).unwrap();
            assert!(String::from_utf8_lossy(&module).contains("lemon"), "{declaration}");
            let built = workspace.join("target/wasm/wasm32-unknown-unknown/actor/small_app.wasm");
            fs::metadata(built).unwrap().modified().unwrap()
        };
        assert_eq!(built_at(), built_at(), "what is unchanged is not built again");
    }
}

#[test]
fn a_module_keeps_its_description_and_not_the_code_that_made_it() {
    let source = |ending: &str| {
        format!(
            r#"
            #[link(wasm_import_module = "crank")]
            unsafe extern "C" {{ fn ask(question: *const u8, length: usize) -> usize; }}

            #[unsafe(no_mangle)]
            #[inline(never)]
            extern "C" fn crank_describe() {{
                let description = std::hint::black_box("worked out").to_ascii_uppercase();
                unsafe {{ ask(description.as_ptr(), description.len()) }};
                {ending}
            }}

            #[unsafe(no_mangle)]
            extern "C" fn crank_run() {{ crank_describe() }}
            "#
        )
    };
    let folder = tempfile::tempdir().unwrap();
    let words = |module: &[u8]| {
        ["worked out", "WORKED OUT"].map(|word| String::from_utf8_lossy(module).contains(word))
    };
    let here = build(&folder.path().join("here"), &source("")).unwrap();
    assert_eq!(words(&here), [false, true]);
    assert!(here == build(&folder.path().join("some where/else"), &source("")).unwrap());

    // It fails again when it is deployed, where the reason is told.
    let failing = build(&folder.path().join("here"), &source("panic!()")).unwrap();
    assert_eq!(words(&failing), [true, false]);
}
