//! Each kind of bad input gets a clear error, and loses nothing: checked traffic runs throughout.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use crank_client::Method;
use crank_client::api::Outcome::{Failed, Refused};
use crank_harness::{Cluster, PATIENCE};
use serde_json::Value;

use crate::events::puppets;
use crate::stage::{Trading, is_open, post, problem, start};

fn while_trading(abuse: impl FnOnce(&mut Cluster)) {
    let mut cluster = start(3, 3);
    let trading = Trading::begin(&mut cluster);
    abuse(&mut cluster);
    cluster.wait_until_serving().unwrap();
    trading.goes_on(&mut cluster);
    trading.finish();
}

/// A node's command line, with other values for some flags.
fn command_with(cluster: &Cluster, node: u64, changes: &[(&str, &str)]) -> Vec<String> {
    let mut command = cluster.node(node).command.clone();
    for (flag, value) in changes {
        let at = command.iter().position(|word| word == flag).unwrap_or_else(|| {
            command.extend([flag.to_string(), String::new()]);
            command.len() - 2
        });
        command[at + 1] = value.to_string();
    }
    command
}

#[track_caller]
fn fails_saying(cluster: &Cluster, command: &[String], status: i32, words: &[&str]) {
    let output = cluster.run(command).unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(status), "{said}");
    assert!(words.iter().all(|word| said.contains(word)) && !said.contains("panicked"), "{said}");
}

#[test]
fn malformed_json_and_arguments_that_do_not_fit_are_400() {
    while_trading(|cluster| {
        let (deep, key) = ("[".repeat(100_000), [("idempotency-key", "unspent")]);
        for argument in [
            "{\"cash\": 1,",
            "{\"cash\": 1, \"holdings\": {}} trailing",
            "\u{0}\u{1}",
            &deep,
            "",
            "[]",
            r#"{"cash": "much", "holdings": {}}"#,
            r#"{"cash": -1, "holdings": {}}"#,
            r#"{"cash": 1.5, "holdings": {}}"#,
            r#"{"cash": 9223372036854775808, "holdings": {}}"#,
        ] {
            problem(&post(cluster, 1, "firm/a/open", &key, argument), 400, Refused);
        }
        assert!(!is_open(cluster, "a"));
        let sound = r#"{"cash": 9223372036854775807, "holdings": {}}"#;
        assert_eq!(post(cluster, 1, "firm/a/open", &key, sound).status, 200);

        let long_key = "k".repeat(256);
        let response = post(cluster, 2, "firm/b/open", &[("idempotency-key", &long_key)], sound);
        problem(&response, 400, Refused);
        problem(&cluster.get(3, "/v1/actors/firm/a/balance?min_batch=soon").unwrap(), 400, Refused);
        let not_a_module = cluster.http(1, (Method::POST, "/v1/apps"), &[], "\0asm?").unwrap();
        problem(&not_a_module, 400, Refused);
    });
}

#[test]
fn oversized_bodies_are_413() {
    while_trading(|cluster| {
        let argument = format!(r#"{{"cash": 1, "holdings": {{"{}": 1}}}}"#, "A".repeat(20 << 20));
        problem(&post(cluster, 1, "firm/a/open", &[], &argument), 413, Refused);

        let line =
            |id, args| format!(r#"{{"type":"firm","id":"{id}","method":"open","args":{args}}}"#);
        let lines = [line("a", &*argument), line("b", r#"{"cash": 1, "holdings": {}}"#)].join("\n");
        let response = cluster.http(2, (Method::POST, "/v1/batch"), &[], lines).unwrap();
        let answers = serde_json::Deserializer::from_slice(&response.body).into_iter::<Value>();
        let mut statuses: Vec<_> = answers
            .map(Result::unwrap)
            .map(|it| (it["index"].as_u64(), it["status"].as_u64()))
            .collect();
        statuses.sort();
        assert_eq!(statuses, [(Some(0), Some(413)), (Some(1), Some(200))]);
        assert!(!is_open(cluster, "a") && is_open(cluster, "b"));
    });
}

#[test]
fn a_connection_outlasts_an_answer_that_was_given_before_the_body_came() {
    let mut cluster = start(3, 1);
    for target in ["PUT /v1/rules", "POST /nowhere", "GET /healthz"] {
        // A node waits only so long for the body, so a try that this machine held up proves nothing.
        let goes_on = |cluster: &Cluster| {
            let address = cluster.node(1).url.trim_start_matches("http://");
            let mut socket = TcpStream::connect(address).unwrap();
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            let head = format!("{target} HTTP/1.1\r\nhost: localhost\r\ncontent-length: 2\r\n\r\n");
            socket.write_all(head.as_bytes()).unwrap();
            socket.read_exact(&mut [0]).unwrap();
            let next = "{}GET /healthz HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
            socket.write_all(next.as_bytes()).ok()?;
            std::io::read_to_string(socket).ok()?.contains("HTTP/1.1 200").then_some(())
        };
        cluster.wait_for("a second answer", goes_on).unwrap();
    }
}

#[test]
fn unknown_actors_and_methods_are_turned_away_by_name() {
    while_trading(|cluster| {
        for (path, unknown) in [("bank/a/open", "bank"), ("firm/a/dissolve", "dissolve")] {
            let detail = problem(&post(cluster, 1, path, &[], "{}"), 404, Refused).detail;
            assert!(detail.contains(unknown), "{detail}");
            problem(&cluster.get(2, &format!("/v1/actors/{path}")).unwrap(), 404, Refused);
        }
        for path in ["/v1/route/bank/a", "/v1/requests/nonsense", "/v1/nothing"] {
            problem(&cluster.get(3, path).unwrap(), 404, Refused);
        }
        let internal = post(cluster, 1, "firm/a/notice", &[], r#"{"number": 0, "spin": 0}"#);
        assert!([403, 404].contains(&problem(&internal, internal.status, Refused).status));

        problem(&cluster.get(1, "/v1/actors/firm/unopened/balance").unwrap(), 422, Failed);
        let trade = r#"{"qty": 1, "price": 1}"#;
        problem(&post(cluster, 2, "contract/unopened/settle", &[], trade), 422, Failed);
    });
}

#[test]
fn ordinary_mistakes_are_told_their_remedy() {
    let cluster = puppets(3, 1).start().unwrap();
    let says = |response, status, words: &str| {
        let detail = problem(&response, status, Refused).detail;
        assert!(detail.contains(words), "{detail}");
    };
    says(post(&cluster, 1, "puppet/a/perform", &[], "ada"), 400, "double quotes");
    says(post(&cluster, 1, "puppet/a/preform", &[], "[]"), 404, "/openapi.json");
    says(cluster.get(1, "/v1/events?type=puppet&id=a").unwrap(), 400, "add `kernel=K`");

    for (command, words) in [
        (&["call", "puppet/a", "perform", "ada"][..], r#"'"ada"'"#),
        (&["call", "puppet/a/perform", "[]"], "TYPE/ID, a space"),
        (&["status", "--url", "http://127.0.0.1:1"], "`crank dev` starts one"),
    ] {
        let said = cluster.crank().args(command).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains(words), "{command:?}");
    }
}

#[test]
fn garbage_on_the_peer_port_is_logged_and_hung_up_on() {
    while_trading(|cluster| {
        let noise: Vec<u8> = (0..100_000).map(|_| rand::random()).collect();
        let http = b"GET / HTTP/1.1\r\nHost: crank\r\n\r\n".repeat(8);
        for node in cluster.all() {
            for garbage in [&noise[..], &http, &[0; 4096], &[0xff; 4096]] {
                let mut socket = TcpStream::connect(&cluster.node(node).peer).unwrap();
                socket.set_read_timeout(Some(PATIENCE)).unwrap();
                // The node may hang up at any point, and with a reset.
                let _ = socket.write_all(garbage);
                let ended = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
                assert!(
                    matches!(ended, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)),
                    "{ended:?}"
                );
            }
            let logged = |cluster: &Cluster| cluster.log(node).ok()?.find("on the peer port");
            cluster.wait_for("a line in the log", logged).unwrap();
        }
    });
}

#[test]
fn a_data_folder_that_is_held_or_foreign_is_left_alone() {
    while_trading(|cluster| {
        let elsewhere = [("--http", "127.0.0.1:0"), ("--peer-listen", "127.0.0.1:0")];
        let folder = cluster.node(1).data_dir.display().to_string();
        fails_saying(cluster, &command_with(cluster, 1, &elsewhere), 1, &[&folder, "in use"]);

        cluster.kill(&[1]).unwrap();
        let stranger = command_with(cluster, 1, &[("--cluster", "another")]);
        fails_saying(cluster, &stranger, 2, &[&folder, "cluster", "another"]);
        let neighbour =
            command_with(cluster, 2, &[elsewhere[0], elsewhere[1], ("--data-dir", &folder)]);
        fails_saying(cluster, &neighbour, 2, &[&folder, "node"]);
        cluster.restart(&[1]).unwrap();
    });
}

#[test]
fn a_port_in_use_is_named() {
    while_trading(|cluster| {
        cluster.kill(&[1]).unwrap();
        let node = cluster.node(1).clone();
        for address in [node.url.trim_start_matches("http://"), &node.peer] {
            let _squatter = TcpListener::bind(address).unwrap();
            fails_saying(cluster, &node.command, 1, &[address, "in use"]);
        }
        cluster.restart(&[1]).unwrap();

        let port = cluster.node(2).url.rsplit(':').next().unwrap();
        let folder = cluster.folder().join("second").display().to_string();
        let dev = [&node.command[0], "dev", "--port", port, "--dir", &folder].map(str::to_owned);
        fails_saying(cluster, &dev, 1, &[port, "in use"]);
    });
}
