//! Schemathesis makes up requests from `/openapi.json`, and holds the answers to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{open_market, start};

const PACKAGES: &str = include_str!("schemathesis.txt");
/// Asked to expel a real node, the cluster would rightly do so.
const CONFIG: &str = "[parameters]\n\"path.node\" = 99\n";
const CHECKS: &str = "status_code_conformance,content_type_conformance,\
                      response_schema_conformance,response_headers_conformance,ignored_auth";

fn install() -> PathBuf {
    let home = Path::new(env!("CARGO_TARGET_TMPDIR")).join("schemathesis");
    let run = |command: &mut Command| assert!(command.status().unwrap().success(), "{command:?}");
    if fs::read_to_string(home.join("installed")).ok().as_deref() != Some(PACKAGES) {
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&home));
        fs::write(home.join("wanted"), PACKAGES).unwrap();
        run(Command::new(home.join("bin/pip")).args(["install", "-qr"]).arg(home.join("wanted")));
        fs::rename(home.join("wanted"), home.join("installed")).unwrap();
    }
    home.join("bin/schemathesis")
}

#[test]
fn made_up_requests_crash_nothing_and_get_only_documented_answers() {
    let program = install();
    let mut cluster = start(3, &["--request-timeout-ms", "1000"]);
    open_market(&cluster);
    let examples = std::env::var("SCHEMATHESIS_EXAMPLES").unwrap_or("5".to_owned());
    let (url, credentials) = (&cluster.node(1).url, cluster.credentials());
    fs::write(cluster.folder().join("schemathesis.toml"), CONFIG).unwrap();
    fs::write(cluster.folder().join("hooks.py"), include_str!("schemathesis_hooks.py")).unwrap();
    let mut command = Command::new(program);
    command
        .env("SCHEMATHESIS_HOOKS", "hooks")
        .args(["run", &format!("{url}/openapi.json"), "--checks", CHECKS])
        .args(["--max-examples", &examples, "--phases", "coverage,fuzzing"])
        .args(["--generation-deterministic", "--suppress-health-check", "all"])
        .args(["--request-timeout", "180"])
        // It is what they are for: a drill keeps the cluster busy for as long as it is asked to.
        // And a stream of events has no end to wait for.
        .args(["--exclude-path-regex", "/drill/.*/(flood|rally)|^/v1/events$"])
        .args([
            "--header",
            &format!("Authorization: Bearer {}", credentials.token.as_ref().unwrap()),
        ])
        .arg("--tls-verify")
        .arg(credentials.ca_cert.as_ref().unwrap());
    let output = cluster.enclose(command.current_dir(cluster.folder())).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()));
    assert!(output.status.success());
    assert_eq!(cluster.get(1, "/v1/token").unwrap().status, 200, "it revoked its own token");
    cluster.check_alive().unwrap();
    for node in cluster.all() {
        assert!(!cluster.log(node).unwrap().contains("panicked"));
    }
}
