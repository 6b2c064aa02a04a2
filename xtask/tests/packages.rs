//! Packages the debug `crank`, and then installs and uses each package outside the checkout.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use crank_forge::run;
use crank_harness::Setup;
use serde_json::{Value, json};

const XTASK: &str = env!("CARGO_BIN_EXE_xtask");

/// One test covers all three, so that they are packaged once.
#[test]
fn every_package_installs_and_settles_a_trade() {
    let folder = tempfile::tempdir().unwrap();
    let built = Path::new(XTASK).with_file_name("crank");
    assert!(built.exists(), "build crank first: `cargo build --workspace --bins --tests`");
    let mut package = Command::new(XTASK);
    package.args(["package", "--crank"]).arg(built).arg("--out").arg(folder.path());
    let files = run(&mut package).unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 3, "{files}");

    let file = |ending| files.lines().find(|file| file.ends_with(ending)).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| use_the_archive(file(".tar.gz")));
        scope.spawn(|| use_the_wheel(file(".whl")));
        scope.spawn(|| use_the_npm_package(file(".tgz")));
    });
}

fn use_the_archive(file: &str) {
    let folder = tempfile::tempdir().unwrap();
    run(Command::new("tar").args(["-xf", file]).current_dir(&folder)).unwrap();
    let root = folder.path().join(concat!("crankworks-", env!("CARGO_PKG_VERSION")));
    expect_licences(&root);
    let crank = Installed { program: root.join("bin/crank"), path: env::var("PATH").unwrap() };
    crank.settles_a_trade(&root);

    // Compiling a Rust app takes a minute, and the tutorial's test does it. This checks where its SDK comes from.
    let app = crank.new_app(folder.path(), "rust");
    let mut tree = Command::new("cargo");
    let tree = run(tree.args(["tree", "--offline"]).current_dir(&app)).unwrap();
    let local: Vec<_> = tree.split(['(', ')']).map(Path::new).filter(|it| it.has_root()).collect();
    assert!(!local.is_empty() && local.iter().all(|path| path.starts_with(&app)), "{tree}");
}

fn use_the_wheel(file: &str) {
    assert!(file.contains("-py3-none-manylinux_2_"), "{file}");
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path();
    run(Command::new("python3").args(["-m", "venv"]).arg(root)).unwrap();
    run(Command::new(root.join("bin/pip")).args(["install", "--no-index", file])).unwrap();
    let licences = ["-path", "*/crankworks_cli-*.dist-info/licenses"];
    expect_licences(run(Command::new("find").arg(root).args(licences)).unwrap().as_ref());
    let client = root.join("share/crankworks/clients/python/src");
    run(Command::new("python3").args(["-c", "from crankworks import Client"]).current_dir(client))
        .unwrap();
    let path = root.join("bin").display().to_string();
    Installed { program: root.join("bin/crank"), path }.settles_a_trade(root);
}

fn use_the_npm_package(file: &str) {
    let folder = tempfile::tempdir().unwrap();
    // The path has nothing but Node.js and npm, so it has no Rust.
    let bin = folder.path().join("bin");
    let link = r#"mkdir "$0" && ln -s "$(node -p process.execPath)" "$(command -v npm)" "$0""#;
    run(Command::new("sh").args(["-c", link]).arg(&bin)).unwrap();
    let mut npm = Command::new(bin.join("npm"));
    npm.args(["install", "--global", "--offline", "--no-audit", file, "--prefix"])
        .arg(folder.path());
    run(npm.env("PATH", &bin)).unwrap();

    let root = folder.path().join("lib/node_modules/crankworks-cli");
    expect_licences(&root);
    let crank = Installed { program: bin.join("crank"), path: bin.display().to_string() };
    crank.settles_a_trade(&root);

    let client = concat!("crankworks-client-", env!("CARGO_PKG_VERSION"), ".tgz");
    let client = root.join("share/crankworks/clients/typescript").join(client);
    assert!(run(Command::new("tar").arg("-tf").arg(client)).unwrap().contains("dist/index.js"));

    let app = crank.new_app(folder.path(), "typescript");
    crank.run(&app, &["build"]);
    let cluster = crank.cluster(&app.join("target/apps/tally.wasm"));
    let answer = run(cluster.crank().args(["call", "counter/visits", "add", "5", "--json"]));
    assert_eq!(answer.unwrap().parse::<Value>().unwrap()["result"], 5);
}

fn expect_licences(folder: &Path) {
    for (file, words) in [
        ("LICENSE-MIT", "Permission is hereby granted"),
        ("LICENSE-APACHE", "Apache License"),
        ("LICENSE-THIRD-PARTY", "\nwasmtime "),
        ("LICENSE-THIRD-PARTY", "For Zstandard software"),
        ("LICENSE-THIRD-PARTY", "=\npreact "),
    ] {
        assert!(fs::read_to_string(folder.join(file)).unwrap().contains(words), "{file}: {words}");
    }
}

/// Every file that a page links to is installed with it.
fn expect_linked_files(share: &Path) {
    let (pages, mut dead) = (run(Command::new("find").arg(share).args(["-name", "*.md"])), vec![]);
    for page in pages.unwrap().lines().map(Path::new) {
        let text = fs::read_to_string(page).unwrap();
        let prose = text.split("```").step_by(2).collect::<String>();
        for link in prose.split("](").skip(1) {
            let file = link.split([')', '#']).next().unwrap();
            if !file.contains("://") && !page.with_file_name("").join(file).exists() {
                dead.push(format!("{}: {file}", page.display()));
            }
        }
    }
    assert_eq!(dead, [""; 0]);
}

/// An installed `crank`, and the `PATH` that it runs with.
struct Installed {
    program: PathBuf,
    path: String,
}

impl Installed {
    fn cluster(&self, app: &Path) -> crank_harness::Cluster {
        let setup = Setup::new(&self.program).environment([("PATH", self.path.as_str())]);
        setup.shape(1, 2, 1).app(app).start().unwrap()
    }

    /// Runs the commands of the install page.
    fn settles_a_trade(&self, root: &Path) {
        let share = root.join("share/crankworks");
        expect_linked_files(&share);
        let cluster = self.cluster(&share.join("tidewater.wasm"));
        let page = fs::read_to_string(share.join("docs/guide/install.md")).unwrap();
        for call in page.lines().filter_map(|line| line.strip_prefix("    crank call ")) {
            let words = call.splitn(3, ' ').map(|word| word.trim_matches('\''));
            run(cluster.crank().arg("call").args(words)).unwrap();
        }
        let balance: Value = cluster.result(&tidewater::actors::balance("ada")).unwrap();
        assert_eq!((&balance["cash"], &balance["holdings"]), (&json!(980), &json!({"ACME": 2})));

        // It names what is wrong with the source only once it has found the old program.
        let upgrade = run(cluster.crank().arg("upgrade").arg(&share).arg("new")).unwrap_err();
        assert!(upgrade.to_string().contains("is neither the folder"), "{upgrade}");

        for file in ["/console.js", "/console.css"] {
            assert_eq!(cluster.get(1, file).unwrap().status, 200, "{file}");
        }
    }

    fn new_app(&self, parent: &Path, language: &str) -> PathBuf {
        self.run(parent, &["new", "tally", "--lang", language]);
        parent.join("tally").canonicalize().unwrap()
    }

    fn run(&self, folder: &Path, words: &[&str]) {
        let mut crank = Command::new(&self.program);
        run(crank.args(words).current_dir(folder).env("PATH", &self.path)).unwrap();
    }
}
