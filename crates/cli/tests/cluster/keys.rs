//! A key has one effect, however it is written and however late it comes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crank_client::api::Outcome::Refused;
use crank_harness::Cluster;
use serde_json::json;

use crate::absences::wait_until_forgotten;
use crate::events::{perform, puppets};
use crate::stage::{body, post, problem, setup};

#[test]
fn a_key_in_quotes_is_the_same_in_a_header_a_batch_and_a_look_up() {
    let cluster = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    let (script, header) = (json!([{"Add": 1}]), [("idempotency-key", "\"k\"")]);
    let first = body(&post(&cluster, 1, "puppet/p/perform", &header, &script.to_string()), 200);
    for key in ["k", "\"k\""] {
        let repeat = cluster.send(&perform("p", script.clone()).key(key)).unwrap();
        assert_eq!(repeat.request.as_deref(), first["request"].as_str(), "{key}");
    }
    assert_eq!(body(&cluster.get(1, "/v1/keys/puppet/p/%22k%22").unwrap(), 200), first);
}

#[test]
fn a_text_key_is_refused_once_its_kernel_has_forgotten_it() {
    let mut cluster =
        setup(1, 1).shape(1, 1, 1).flags(["--key-window-ms", "4000"]).start().unwrap();
    let (nap, header) = (json!({"ms": 1}), [("idempotency-key", "k")]);
    let first = body(&post(&cluster, 1, "drill/d/nap", &header, &nap.to_string()), 200);
    wait_until_forgotten(&mut cluster, &first);
    let late = post(&cluster, 1, "drill/d/nap", &header, &nap.to_string());
    assert_eq!(problem(&late, 409, Refused).code, "key_expired");
    let line = |key| crank_client::Request::call("drill", "d", "nap").args(&nap).unwrap().key(key);
    assert_eq!(cluster.send(&line("k")).unwrap_err().problem.code, "key_expired");
    cluster.send(&line("new")).unwrap();
}

#[test]
fn the_rust_client_of_format_5_gets_no_202_that_it_would_take_for_a_result() {
    let flags = ["--request-timeout-ms", "4000"];
    let cluster = setup(1, 1).shape(1, 1, 1).flags(flags).start().unwrap();
    let line =
        json!({"type": "drill", "id": "d", "method": "nap", "args": {"ms": 900_000}, "key": "k"});
    let send = |more: &str| {
        let mut socket = TcpStream::connect(cluster.urls().replace("http://", "")).unwrap();
        let head =
            "POST /v1/batch HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/x-ndjson";
        let size = line.to_string().len() + 1;
        write!(
            socket,
            "{head}\r\n{more}transfer-encoding: chunked\r\n\r\n{size:x}\r\n{line}\n\r\n"
        )
        .unwrap();
        BufReader::new(socket).lines().map(Result::unwrap).filter(|line| line.starts_with('{'))
    };
    for (mut answers, status) in [
        (send(""), 504),
        (send("x-forwarded-for: 127.0.0.1\r\n"), 504),
        (send("crank-referrals: 1\r\n"), 202),
    ] {
        let answer = answers.next().unwrap();
        assert!(answer.contains(&format!("\"status\":{status}")), "{answer}");
    }
}

#[test]
fn a_running_call_keeps_its_receipt_through_a_restart() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).start().unwrap();
    let nap = json!({"ms": 900_000});
    let headers = [("idempotency-key", "k"), ("prefer", "respond-async")];
    let first = body(&post(&cluster, 1, "drill/d/nap", &headers, &nap.to_string()), 202);
    body(&post(&cluster, 1, "drill/e/nap", &[], r#"{"ms": 1}"#), 200);
    cluster.terminate(&[1]).unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    let line = crank_client::Request::call("drill", "d", "nap").args(&nap).unwrap().key("k");
    assert_eq!(json!(cluster.send(&line.until_saved()).unwrap().hash), first["hash"]);
    assert_eq!(body(&post(&cluster, 1, "drill/d/nap", &headers, &nap.to_string()), 202), first);
}

#[test]
fn an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good() {
    let flags =
        ["--key-window-ms", "4000", "--checkpoint-bytes", "2000", "--request-timeout-ms", "4000"];
    let mut cluster = setup(1, 1).shape(1, 1, 1).flags(flags).start().unwrap();
    let call =
        |cluster: &_| post(cluster, 1, "drill/d/nap", &[("idempotency-key", "k")], r#"{"ms": 1}"#);
    let headers = [("idempotency-key", "long"), ("prefer", "respond-async")];
    let submit =
        |cluster: &_| body(&post(cluster, 1, "drill/e/nap", &headers, r#"{"ms": 900000}"#), 202);
    let (first, saved) = (body(&call(&cluster), 200), submit(&cluster));
    wait_until_forgotten(&mut cluster, &first);
    cluster.terminate(&[1]).unwrap();
    let folder = cluster.node(1).data_dir.clone();
    fs::remove_dir_all(folder.join("index")).unwrap();
    let files = fs::read_dir(folder.join("kernels/0/history")).unwrap().map(Result::unwrap);
    let begins_by = |it: &fs::DirEntry| {
        it.file_name().to_str().unwrap()[..16].parse().ok() <= saved["batch"].as_u64()
    };
    let segment = files.filter(begins_by).map(|it| it.path()).max().unwrap();
    fs::write(&segment, "rot").unwrap();
    cluster.restart(&[1]).unwrap();
    cluster.wait_until_serving().unwrap();
    let repeat = call(&cluster);
    let (status, code) =
        if repeat.status == 503 { (503, "unavailable") } else { (409, "key_expired") };
    assert_eq!(problem(&repeat, status, Refused).code, code);
    let again = submit(&cluster);
    assert_eq!((&again["batch"], again.get("hash")), (&saved["batch"], None));

    let is_gone = |cluster: &Cluster| {
        (cluster.get(1, "/v1/keys/drill/d/k").ok()?.status == 410).then_some(())
    };
    cluster.wait_for("the look-up to be given up", is_gone).unwrap();
    let feed =
        |after| cluster.get(1, &format!("/v1/feeds/firm/a?follow=false{after}")).unwrap().status;
    assert_eq!([feed("&after=0"), feed("")], [410, 200]);
    assert_eq!(problem(&call(&cluster), 409, Refused).code, "key_expired");
    body(&post(&cluster, 1, "drill/d/nap", &[("idempotency-key", "new")], r#"{"ms": 1}"#), 200);
}

/// An index that lacks history which another replica has is only about to get it.
#[test]
fn no_key_runs_again_while_any_replica_may_have_the_history_that_the_indexes_lack() {
    let flags =
        ["--key-window-ms", "4000", "--checkpoint-bytes", "2000", "--request-timeout-ms", "4000"];
    let mut cluster = setup(3, 1).flags(flags).start().unwrap();
    let call =
        |cluster: &_| post(cluster, 2, "drill/d/nap", &[("idempotency-key", "k")], r#"{"ms": 1}"#);
    let answer = |it: &Cluster| Some(call(it)).filter(|it| it.status < 500);
    let first = body(&cluster.wait_for("the call", answer).unwrap(), 200);
    wait_until_forgotten(&mut cluster, &first);
    cluster.wait_until_serving().and_then(|_| cluster.terminate(&cluster.all())).unwrap();
    for node in cluster.all() {
        let folder = cluster.node(node).data_dir.clone();
        _ = fs::remove_dir_all(folder.join("index"));
        let files = fs::read_dir(folder.join("kernels/0/history")).unwrap().map(Result::unwrap);
        let begins_by = |it: &fs::DirEntry| {
            it.file_name().to_str().unwrap()[..16].parse().ok() <= first["batch"].as_u64()
        };
        fs::remove_file(files.filter(begins_by).map(|it| it.path()).max().unwrap()).unwrap();
    }
    cluster.restart(&cluster.all()).and_then(|()| cluster.wait_until_serving()).unwrap();
    let look_up = |it: &Cluster| it.get(2, "/v1/keys/drill/d/k").ok();
    let is_lost = |it: &Cluster| look_up(it).filter(|it| it.status == 410);
    cluster.wait_for("all replicas to say that it is lost", is_lost).unwrap();

    // It keeps no index. The others cannot know what its history has by now.
    cluster.kill(&[1]).unwrap();
    let is_in_doubt = |it: &Cluster| {
        let answer = look_up(it).filter(|it| it.status == 503)?;
        String::from_utf8_lossy(&answer.body).contains("not indexed yet").then_some(())
    };
    cluster.wait_for("the indexes to doubt that", is_in_doubt).unwrap();
    assert_eq!(call(&cluster).status, 503);
}
