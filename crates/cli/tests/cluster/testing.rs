//! `docs/guide/testing.md`, followed in each language from a folder outside the repository, and the ways in which a
//! test can go wrong that it lists.
//!
//! A block that starts with a file's name is saved, or applied if it is a diff. The command in a `console` block
//! must print what is shown, where `…` stands for anything, and must fail just if it shows a seed that does.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crank_forge::lay;

const CRANK: &str = env!("CARGO_BIN_EXE_crank");
const GUIDE: &str = include_str!("../../../../docs/guide/testing.md");

const FETCHING: &str = r#"
-    #[view]
+    #[public]
+    #[overlapping]
+    async fn ask(ctx: Context<Self>, url: String) -> Result<u64> {
+        ctx.fetch("GET", &url).await?.json()
+    }
+    #[view]
"#;

#[test]
fn the_guide_holds_in_rust() {
    let author = Author::follow("rust", ".rs");
    author.patch("src/lib.rs", FETCHING);
    author.save("tests/outside.rs", include_str!("testing/outside.rs.txt"));
    // Without `crank test`, the kit has to find `crank` and have the changed app built.
    let (passed, said) = author.shell("CRANK_SEEDS=3 cargo test");
    assert!(passed && said.matches(" ... ok").count() == 4, "{said}");
    assert_a_filter_must_match(&author);
}

#[test]
fn the_guide_holds_in_typescript() {
    assert_a_filter_must_match(&Author::follow("typescript", ".ts"));
}

fn assert_a_filter_must_match(author: &Author) {
    let (passed, said) = author.shell("crank test --seeds 1 lost");
    assert!(passed, "{said}");
    let (passed, said) = author.shell("crank test misspelt");
    assert!(!passed && said.contains("no test has `misspelt`"), "{said}");
}

#[test]
fn an_option_for_seeds_counts_before_a_variable() {
    let author = Author::start("typescript");
    let test = r#"import { simulate } from "crankworks/test";
        simulate("counts", async () => console.log("one seed"));"#;
    author.save("tests/counter.test.ts", test);
    let (passed, said) = author.shell("CRANK_SEED=7 crank test --seeds 3");
    assert!(passed && said.matches("one seed").count() >= 3, "{said}");
}

#[test]
fn what_a_test_would_overlook_fails_it() {
    let author = Author::start("typescript");
    author.save("src/counter.ts", include_str!("testing/troubles.ts"));
    author.save("tests/counter.test.ts", include_str!("testing/troubles.test.ts"));
    let (passed, said) = author.shell("CRANK_SEED=overruled crank test --seeds 2");
    assert!(!passed, "{said}");
    for expected in [
        r#"the public methods of a trouble are ["#,
        "trouble/t/echo is refused: ",
        "a one-way message failed: trouble/other refuse(): no",
        "a task stalled, with effects not undone: trouble/t stall(): no",
        r#"no answer in 300 simulated seconds from ["trouble/t/doze"]"#,
        "the app calls http://bank.test/rate: `serve` it",
    ] {
        assert!(said.contains(expected), "{expected}\n{said}");
    }
    assert_eq!([" ... FAILED", " ... ok"].map(|it| said.matches(it).count()), [6, 6], "{said}");
}

#[test]
fn a_rust_app_gains_optional_fields_beside_another_app() {
    gain_optional_fields("rust", "src/lib.rs", include_str!("testing/purse.rs.txt"));
}

#[test]
fn a_typescript_app_gains_optional_fields_beside_another_app() {
    gain_optional_fields("typescript", "src/counter.ts", include_str!("testing/purse.ts.txt"));
}

/// The source's second version has the lines marked `//NEW`, and its third also those marked `//MEND`.
fn gain_optional_fields(language: &str, file: &str, source: &str) {
    let (author, new) = (Author::start(language), source.replace("//NEW ", ""));
    let run = |command: &str| {
        let (passed, said) = author.shell(&format!("({command})"));
        assert!(passed, "{said}");
        said
    };
    for (source, name) in [(source, "old"), (&new, "new")] {
        author.save(file, source);
        run(&format!("crank build && cp target/apps/tally.wasm ../{name}.wasm"));
    }
    author.save(file, &new.replace("//MEND ", ""));
    run("crank new ../shop --lang typescript");
    author.save("../shop/src/counter.ts", include_str!("testing/shop.ts.txt"));
    author.save("../shop/tests/counter.test.ts", include_str!("testing/shop.test.ts.txt"));
    assert_eq!(run("cd ../shop && crank test").matches(" ... ok").count(), 5);
}

#[test]
fn the_order_saga_passes_its_own_test() {
    test_example("order-saga");
}

#[test]
fn so_does_the_clearing_house_in_typescript() {
    test_example("clearing-typescript");
}

fn test_example(name: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(name);
    let tested = Command::new(CRANK).args(["test", "--json"]).current_dir(folder).output().unwrap();
    let said = String::from_utf8_lossy(&tested.stderr);
    assert!(tested.stdout == b"{\"ok\":true}\n" && said.contains(" ... ok"), "{said}");
}

struct Author {
    project: PathBuf,
    _home: tempfile::TempDir,
}

impl Author {
    fn start(language: &str) -> Self {
        let home = tempfile::tempdir().unwrap();
        let project = home.path().join("tally");
        let new = Command::new(CRANK).arg("new").arg(&project).args(["--lang", language]).output();
        assert!(new.unwrap().status.success());
        Self { project, _home: home }
    }

    fn follow(language: &str, extension: &str) -> Self {
        let author = Self::start(language);
        for block in GUIDE.split("```").skip(1).step_by(2) {
            let (kind, block) = block.split_once('\n').unwrap();
            let (heading, text) = block.split_once('\n').unwrap();
            let path = heading.strip_prefix("// ").filter(|path| path.ends_with(extension));
            match (kind, path) {
                ("console", _) => author.expect(heading.strip_prefix("$ ").unwrap(), text),
                ("diff", Some(path)) => author.patch(path, text),
                (_, Some(path)) => author.save(path, text),
                (_, None) => {}
            }
        }
        author
    }

    fn save(&self, path: &str, text: &str) {
        lay::file(&self.project.join(path), text.as_bytes()).unwrap();
    }

    fn patch(&self, path: &str, diff: &str) {
        let side = |sign| diff.split_inclusive('\n').filter_map(move |it| it.strip_prefix(sign));
        let [old, new] = ['-', '+'].map(|sign| String::from_iter(side(sign)));
        let text = fs::read_to_string(self.project.join(path)).unwrap();
        assert!(text.contains(&old), "{old}");
        self.save(path, &text.replace(&old, &new));
    }

    fn expect(&self, command: &str, shown: &str) {
        let (passed, said) = self.shell(command);
        assert_eq!(passed, !shown.contains("fails"), "$ {command}\n{said}");
        let mut rest = said.as_str();
        for piece in shown.split(['…', '\n']).map(str::trim) {
            rest = rest.split_once(piece).unwrap_or_else(|| panic!("no `{piece}` in:\n{said}")).1;
        }
        if let Some((_, again)) = said.split_once("to repeat it: ") {
            let (passed, repeated) = self.shell(again.lines().next().unwrap());
            assert!(!passed, "{repeated}");
            assert_eq!(report(&repeated), report(&said));
        }
    }

    /// Whether a command succeeds, and all that it prints.
    fn shell(&self, command: &str) -> (bool, String) {
        let programs = Path::new(CRANK).parent().unwrap().display();
        let path = format!("{programs}:{}", std::env::var("PATH").unwrap());
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{command} 2>&1")]).current_dir(&self.project).env("PATH", path);
        let output = shell.env_remove("CARGO_TARGET_DIR").output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stdout).into_owned())
    }
}

fn report(said: &str) -> &str {
    &said[said.find(" fails, on ").unwrap()..said.find("to repeat it").unwrap()]
}
