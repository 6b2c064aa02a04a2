//! Files, paths and parameters as people save and type them.

use std::fs;

use crank_client::Method;
use crank_client::api::Outcome::Refused;

use crate::stage::{CALM, body, crank, problem, setup};

fn utf16(text: &str) -> Vec<u8> {
    "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect()
}

#[test]
fn a_byte_order_mark_and_a_tilde_are_understood() {
    let cluster = setup(1, 1).shape(1, 1, 1).flags(CALM).flags(["--secure"]).start().unwrap();
    let post = |path, bytes: Vec<u8>| {
        body(&cluster.http(1, (Method::POST, path), &[], bytes).unwrap(), 200)
    };
    post("/v1/actors/firm/a/open", "\u{feff}{\"cash\": 1}\r\n".into());
    post("/v1/actors/firm/b/open", utf16(r#"{"cash": 1}"#));
    post("/v1/kernels/0/quotas", utf16("{}"));
    let line = "\u{feff}{\"type\": \"firm\", \"id\": \"a\", \"view\": \"cash\"}\r\n";
    assert_eq!(post("/v1/batch", line.into())["result"], 1);
    crank(&cluster, &["call", "firm/c", "open", "\u{feff}{\"cash\": 1}"]);

    let (home, credentials) = (cluster.folder(), cluster.credentials());
    let pem = fs::read_to_string(credentials.ca_cert.as_ref().unwrap()).unwrap();
    let token = format!("\u{feff}{}\r", credentials.token.as_ref().unwrap());
    let commented = [b"Z\xfcrich\n", pem.as_bytes()].concat();
    for saved in [format!("\u{feff}{pem}").into(), utf16(&pem.replace('\n', "\r\n")), commented] {
        fs::write(home.join("saved.pem"), saved).unwrap();
        let mut export = cluster.crank();
        export.args(["history", "export", "~/export", "--ca-cert=~/saved.pem"]).current_dir(home);
        let output = export.env("HOME", home).env("CRANK_TOKEN", &token).output().unwrap();
        assert!(output.status.success() && home.join("export").exists(), "{output:?}");
    }
}

#[test]
fn a_parameter_that_a_route_does_not_have_is_refused() {
    let cluster = setup(1, 1).shape(1, 1, 1).without_app().start().unwrap();
    for (method, path, json) in [
        (Method::GET, "/v1/actors/firm/a/balance?before=2020-01-01", ""),
        (Method::POST, "/v1/actors/firm/a/open?before", ""),
        (Method::GET, "/v1/history/actors/firm/a?batch=1&before=2", ""),
        (Method::GET, "/v1/cluster?%62efore=1", ""),
        (Method::POST, "/v1/replicas", r#"{"replicas": 1, "before": 1}"#),
    ] {
        let response = cluster.http(1, (method, path), &[], json).unwrap();
        assert!(problem(&response, 400, Refused).detail.contains("`before`"), "{path}");
    }
    for path in ["/v1/cluster?", "/healthz?before=1"] {
        assert_eq!(cluster.get(1, path).unwrap().status, 200);
    }
}

#[test]
fn a_command_fails_if_its_output_is_lost_but_not_if_its_reader_has_gone() {
    let run = |out: std::process::Stdio| {
        let mut crank = std::process::Command::new(env!("CARGO_BIN_EXE_crank"));
        crank.args(["completions", "bash"]).stdout(out).output().unwrap()
    };
    let lost = run(fs::File::options().write(true).open("/dev/full").unwrap().into());
    assert_eq!(lost.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&lost.stderr).contains("output is lost"), "{lost:?}");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(run(writer.into()).status.success());
}

#[test]
fn a_mistyped_bucket_is_not_taken_for_a_folder() {
    let cluster = setup(1, 1).shape(1, 1, 1).without_app().start().unwrap();
    let export = ["history", "export", "s3:/bucket/folder"];
    assert!(
        !cluster
            .crank()
            .current_dir(cluster.folder())
            .args(export)
            .output()
            .unwrap()
            .status
            .success()
    );
}
