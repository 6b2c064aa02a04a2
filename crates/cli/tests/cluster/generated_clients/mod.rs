//! The clients that the manual's commands generate from `/openapi.json`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crank_forge::run;
use crank_harness::Cluster;

use crate::stage::{CALM, setup};

const MANUAL: &str = include_str!("../../../../../docs/guide/http.md");
/// Each program settles a trade, reads what is left of 2^63 - 1, and calls something that sleeps for an hour.
const PRINTED: &str = "settled\n9214364837600034814\nno result";

/// Returns the cluster, and the folder of the generator's programs.
fn generate(language: &str) -> (Cluster, PathBuf) {
    let programs = crank_forge::pypi_programs(crank_forge::OPENAPI_GENERATOR).unwrap();
    let cluster = setup(3, 2).flags(CALM).start().unwrap();
    let document = cluster.get(1, "/openapi.json").unwrap();
    fs::write(cluster.folder().join("api.json"), document.body).unwrap();
    let mut commands =
        MANUAL.lines().filter_map(|it| it.strip_prefix("    openapi-generator-cli "));
    let words = commands.find(|it| it.ends_with(language)).unwrap().split(' ');
    let mut generator = Command::new(programs.join("openapi-generator-cli"));
    run(generator.args(words).current_dir(cluster.folder())).unwrap();
    (cluster, programs)
}

#[test]
fn a_generated_go_client_is_exact_and_takes_no_202_for_a_result() {
    let programs = crank_forge::go_programs().unwrap();
    let (cluster, _) = generate("go");
    fs::write(cluster.folder().join("main.go"), include_str!("main.go")).unwrap();
    let mut go = Command::new(programs.join("go"));
    go.args(["run", "main.go", &cluster.node(1).url]).current_dir(cluster.folder());
    // Without modules, it takes its one library from Debian's folder.
    go.env("GO111MODULE", "off").env("GOPATH", programs.join("../../../share/gocode"));
    assert_eq!(run(go.env_remove("GOROOT")).unwrap(), PRINTED);
}

#[test]
fn a_generated_java_client_is_exact_and_takes_no_202_for_a_result() {
    let annotations = crank_forge::java_libraries().unwrap();
    let (cluster, programs) = generate("java");
    fs::write(cluster.folder().join("Main.java"), include_str!("Main.java")).unwrap();
    // The generator's own jar has every part of Jackson that its clients need.
    let script = r#"CLASSPATH="$(find "$0/.." -name openapi-generator.jar):$1:classes"; export CLASSPATH
        javac -proc:none -encoding UTF-8 -d classes Main.java $(find java/src/main -name '*.java') && java Main "$2""#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).args([programs, annotations]).arg(&cluster.node(1).url);
    assert_eq!(run(shell.current_dir(cluster.folder())).unwrap(), PRINTED);
}
