//! `cargo xtask lint-scripts`: lints and type-checks Python, JavaScript and TypeScript.
//!
//! It checks every such file that Git does not ignore, unless `xtask/lint/exempt.txt` lists it. So a
//! new file is checked wherever it is put. Files under a `tests` folder are only linted.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::npm;
use crate::shell::{command, read, root, run};

const PYTHON_TOOLS: &str = "ruff==0.17.5 mypy==2.5.0";
const NODE_TOOLS: &str = "xtask/lint";
const EXEMPT: &str = include_str!("../lint/exempt.txt");

/// CI already compiles all of these folders, each with its own `tsconfig.json`.
const COMPILED: [&str; 2] = ["console/src/", "clients/typescript/src/"];
/// TypeScript in these folders runs in actors, so it has the SDK and not Node.js.
const ACTORS: [&str; 4] = ["apps/", "checks/", "crates/", "examples/"];

#[derive(clap::Args)]
pub struct Options {
    /// First format the Python, and apply Ruff's safe fixes
    #[arg(long)]
    fix: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let listing = ["ls-files", "-z", "--cached", "--others", "--exclude-standard"];
        let listing = read(&mut command("git", &listing))?;
        let written_in = |language| -> Vec<&str> {
            let files = listing.split('\0').filter(|file| Language::of(file) == Some(language));
            files.filter(|file| !EXEMPT.lines().any(|exempt| exempt == *file)).collect()
        };
        let python = check_python(written_in(Language::Python), self.fix);
        python.and(check_node(written_in(Language::JavaScript), written_in(Language::TypeScript)))
    }
}

pub fn lint() -> Result<()> {
    Options { fix: false }.run()
}

#[derive(Clone, Copy, PartialEq)]
enum Language {
    Python,
    JavaScript,
    TypeScript,
}

impl Language {
    /// Goes by the extension or, if there is none, by the `#!` line.
    fn of(file: &str) -> Option<Self> {
        // Git still lists a deleted file until the deletion is staged.
        let path = Some(root().join(file)).filter(|path| path.is_file())?;
        let Some(extension) = path.extension() else {
            let line = BufReader::new(File::open(path).ok()?).lines().next()?.ok()?;
            return line.strip_prefix("#!")?.contains("python").then_some(Self::Python);
        };
        match extension.to_str()? {
            "py" | "pyi" => Some(Self::Python),
            "js" | "jsx" | "mjs" | "cjs" => Some(Self::JavaScript),
            "ts" | "tsx" | "mts" | "cts" => Some(Self::TypeScript),
            _ => None,
        }
    }
}

fn is_test(file: &str) -> bool {
    file.split('/').any(|part| part == "tests")
}

fn is_in(folders: &[&str], file: &str) -> bool {
    folders.iter().any(|folder| file.starts_with(folder))
}

fn check_python(mut files: Vec<&str>, fix: bool) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let programs = crank_forge::pypi_programs(PYTHON_TOOLS)?;
    let ruff = |arguments: &[&str]| {
        run(command(programs.join("ruff"), arguments).arg("--config=ruff.toml").args(&files))
    };
    if fix {
        ruff(&["check", "--fix-only"]).and(ruff(&["format"]))?;
    }
    let mut result = ruff(&["check"]).and(ruff(&["format", "--check"]));

    // Scripts import their neighbours by bare names, which another folder may use too.
    files.retain(|file| !is_test(file));
    files.sort_by_key(|file| Path::new(*file).parent());
    for neighbours in files.chunk_by(|a, b| Path::new(a).parent() == Path::new(b).parent()) {
        let mut mypy = command(programs.join("mypy"), &["--config-file=xtask/lint/mypy.ini"]);
        // mypy does not look beside a script that has no extension.
        let folder = root().join(neighbours[0]).with_file_name("");
        if !folder.join("__init__.py").exists() {
            mypy.env("MYPYPATH", folder);
        }
        result = result.and(run(mypy.args(neighbours)));
    }
    result
}

fn check_node(javascript: Vec<&str>, typescript: Vec<&str>) -> Result<()> {
    let files = [&javascript[..], &typescript].concat();
    if files.is_empty() {
        return Ok(());
    }
    npm::install(NODE_TOOLS)?;
    let programs = root().join(NODE_TOOLS).join("node_modules/.bin");
    let linted = run(command(programs.join("oxlint"), &["--deny-warnings"]).args(&files));

    let sources = files.into_iter().filter(|file| !is_test(file) && !is_in(&COMPILED, file));
    let (actors, others): (Vec<_>, Vec<_>) =
        sources.partition(|file| typescript.contains(file) && is_in(&ACTORS, file));
    let tsc = programs.join("tsc");
    linted.and(check_types(&tsc, "crates/typescript/sdk/tsconfig.json", &actors)).and(check_types(
        &tsc,
        "xtask/lint/tsconfig.json",
        &others,
    ))
}

/// Runs `tsc` on these files, and ignores its errors in the exempt files that they import.
fn check_types(tsc: &Path, settings: &str, files: &[&str]) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    eprintln!("==> tsc {}", files.join(" "));
    let project = root().join("target/lint");
    fs::create_dir_all(&project)?;
    let files: Vec<_> = files.iter().map(|file| root().join(file)).collect();
    let config = json!({"extends": root().join(settings), "files": files});
    fs::write(project.join("tsconfig.json"), config.to_string())?;

    let output = command(tsc, &["--pretty", "false", "--project"]).arg(project).output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    let has_run = output.status.success() || !report.is_empty();
    ensure!(has_run, "tsc failed: {}", String::from_utf8_lossy(&output.stderr));
    // An error begins with `FILE(LINE,COLUMN)`, and its further lines are indented.
    let mut is_exempt = false;
    let errors = report.lines().filter(|line| {
        if !line.starts_with(' ') {
            is_exempt = EXEMPT.lines().any(|file| line.split('(').next() == Some(file));
        }
        !is_exempt
    });
    let errors: Vec<_> = errors.collect();
    ensure!(errors.is_empty(), "tsc found errors:\n{}", errors.join("\n"));
    Ok(())
}
