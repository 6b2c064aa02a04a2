//! `docs/guide/tutorial.md`, followed in each language from a folder outside the repository.
//!
//! A block of code that starts with a file's name is saved, and the reload awaited. A `console` block is
//! typed into a shell, and each command must print what is shown, where `…` stands for anything.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crank_harness::{Cluster, Setup};
use crank_project::Project;
use serde_json::Value;

const CRANK: &str = env!("CARGO_BIN_EXE_crank");
const TUTORIAL: &str = include_str!("../../../../docs/guide/tutorial.md");

#[test]
fn the_tutorial_holds_in_rust() {
    let mut reader = Reader::follow("rust", "rust");
    let source = "src/lib.rs";
    let sound = "ctx.actor::<Counter>(&pour.into)";
    let held = &format!("let _held = ctx.with(|counter| &mut counter.count)?; {sound}");
    let said = reader.edit(source, sound, held);
    assert!(said.contains("finish the change inside the closure"), "{said}");
    reader.edit(source, held, sound);

    let said = reader.edit(
        source,
        "fn count(&self) -> u64 {",
        "fn count(&self) -> u64 { std::time::Instant::now();",
    );
    assert!(said.contains("warning: the app can reach `SystemTime::now()`"), "{said}");
    let printed = reader.shell("curl localhost:7401/v1/actors/counter/visits/count");
    assert!(printed.contains("use `ctx.now_ms()`"), "{printed}");
}

#[test]
fn the_tutorial_holds_in_typescript() {
    let mut reader = Reader::follow("typescript", "ts");
    let (source, field) = ("src/counter.ts", "total: u64 = 0n;");
    let said = reader.edit(source, field, &format!("{field} limit = 100;"));
    assert!(said.contains("`@migrations(..)`"), "{said}");

    reader.edit(source, "limit = 100;", "@view over(limit: u64) { return this.total > limit; }");
    let printed = reader.shell("curl localhost:7401/v1/actors/counter/visits/over?limit=1");
    assert!(printed.contains("goes in `?args=`"), "{printed}");
}

struct Reader {
    cluster: Cluster,
    project: PathBuf,
    /// How much of what `crank dev` has said was read.
    heard: usize,
    _home: tempfile::TempDir,
}

impl Reader {
    fn follow(language: &str, fence: &str) -> Self {
        let home = tempfile::tempdir().unwrap();
        let [project, elsewhere] =
            ["here", "some where/else"].map(|it| new_project(&home.path().join(it), language));
        if language == "rust" {
            // A first build compiles the SDK, which on a busy machine could outlast the harness's patience.
            std::thread::scope(|scope| {
                scope.spawn(|| Project::find(&project).unwrap().draft().unwrap());
                build(&elsewhere);
            });
        }
        let cluster = Setup::new(CRANK)
            .inside(env!("CARGO_TARGET_TMPDIR"))
            .project(&project)
            .start()
            .unwrap();
        let mut reader = Self { cluster, project, heard: 0, _home: home };
        let mut said = reader.hear();
        assert!(said.contains("deployed tally 0.1.0"), "{said}");

        let mut source = None;
        for block in TUTORIAL.split("```").skip(1).step_by(2) {
            let (kind, text) = block.split_once('\n').unwrap();
            if kind == "console" {
                text.split("$ ").skip(1).for_each(|exchange| reader.expect(exchange));
            } else if kind == fence {
                let path = text.lines().next().unwrap().strip_prefix("// ").unwrap();
                said = reader.save(path, text);
                assert!(said.contains("deployed tally"), "{said}");
                source = Some((path, text));
            }
        }

        // An auditor builds the same source somewhere else, and gets the module that is deployed.
        let (path, text) = source.unwrap();
        fs::write(elsewhere.join(path), text).unwrap();
        let built = build(&elsewhere);
        // In Rust, a save deploys only a draft.
        let release = build(&reader.project);
        crate::stage::crank(&reader.cluster, &["deploy", release["file"].as_str().unwrap()]);
        let deployed: Value = reader.cluster.get(1, "/v1/apps").unwrap().json().unwrap();
        assert!(
            built["module"].is_string() && built["warnings"] == Value::Array(Vec::new()),
            "{built}"
        );
        assert_eq!(built["module"], deployed["apps"][0]["module"]);

        // A save that does not build leaves the last good version serving, and the next is taken.
        let said = reader.edit(path, "add(", "add(?");
        assert!(said.contains(path) && said.contains("Mend that and save"), "{said}");
        reader.expect("curl -d 1 localhost:7401/v1/actors/counter/still/add\n{\"result\":1,…");
        assert!(reader.save(path, text).contains("deployed tally"));
        reader
    }

    /// Saves a file, and returns what `crank dev` makes of it.
    fn save(&mut self, path: &str, text: &str) -> String {
        crank_forge::lay::file(&self.project.join(path), text.as_bytes()).unwrap();
        self.hear()
    }

    fn edit(&mut self, path: &str, old: &str, new: &str) -> String {
        let text = fs::read_to_string(self.project.join(path)).unwrap();
        assert!(text.contains(old));
        self.save(path, &text.replacen(old, new, 1))
    }

    /// Waits for the end of the next reload.
    fn hear(&mut self) -> String {
        let (log, heard) = (self.cluster.folder().join("dev.log"), self.heard);
        let ended = |_: &Cluster| {
            let said = fs::read_to_string(&log).ok()?.split_off(heard);
            (said.contains("deployed ") || said.contains("Mend that and save")).then_some(said)
        };
        let said = self.cluster.wait_for("a reload", ended).unwrap();
        self.heard += said.len();
        said
    }

    /// Runs a command as a reader would, with two allowances for a busy machine: a read may be too early
    /// for a timer, and a call is sent again under its key if the node could not say what became of it.
    fn expect(&mut self, exchange: &str) {
        let (command, shown) = exchange.split_once('\n').unwrap();
        let is_call = command.contains(" -d ");
        let key = format!("curl -H 'Idempotency-Key: {}' ", rand::random::<u64>());
        let keyed = command.replacen(
            "curl ",
            &key,
            usize::from(is_call && !command.contains("Idempotency")),
        );
        let start = std::time::Instant::now();
        loop {
            let printed = self.shell(&keyed);
            let mut rest = Some(printed.as_str());
            for piece in shown.trim().split('…') {
                rest = rest.and_then(|rest| Some(rest.split_once(piece.trim())?.1));
            }
            if rest.is_some() {
                return;
            }
            let is_unsettled =
                ["\"status\":503", "\"status\":504"].iter().any(|it| printed.contains(it));
            let may_change = is_unsettled || command.starts_with("curl") && !is_call;
            assert!(
                may_change && start.elapsed() < crank_harness::PATIENCE,
                "$ {command}\n{printed}"
            );
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }

    fn shell(&self, command: &str) -> String {
        let url = &self.cluster.node(1).url;
        let command =
            command.replace("localhost:7401", url).replace("crank ", &format!("'{CRANK}' "));
        let mut shell = Command::new("sh");
        shell.args(["-c", &command]).current_dir(&self.project).env("CRANK_URL", url);
        let output = self.cluster.enclose(&mut shell).output().unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned()
    }
}

fn new_project(parent: &Path, language: &str) -> PathBuf {
    fs::create_dir_all(parent).unwrap();
    let new = || {
        Command::new(CRANK).args(["new", "tally", "--lang", language]).current_dir(parent).output()
    };
    assert!(new().unwrap().status.success());
    assert_eq!(new().unwrap().status.code(), Some(1), "a project was overwritten");
    parent.join("tally")
}

fn build(project: &Path) -> Value {
    let built =
        Command::new(CRANK).args(["build", "--json"]).current_dir(project).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    serde_json::from_slice(&built.stdout).unwrap()
}
