//! A feed that cannot advance says so, and the cursor of one that is only quiet keeps up with the time.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::SystemTime;

use crank_harness::{Cluster, PATIENCE};
use serde_json::json;

use crate::events::{perform, puppets};
use crate::mishaps::{Mishap, Mishaps};

const DAY_S: u32 = 86_400;
const BRIEF: [&str; 2] = ["--request-timeout-ms", "4000"];

/// The lines of a feed at the last node, which has an index, until it ends or has looked quiet for a minute.
fn open(cluster: &Cluster, feed: &str) -> impl Iterator<Item = String> + use<> {
    let node = cluster.node(cluster.all().len() as u64);
    let mut socket = TcpStream::connect(node.url.replace("http://", "")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // A node whose clock has just jumped ends its connections, as after a suspension. There are no lines then.
    let _ = write!(socket, "GET /v1/feeds/puppet/{feed} HTTP/1.0\r\nhost: localhost\r\n\r\n");
    let mut frames = 0;
    BufReader::new(socket).lines().map_while(Result::ok).take_while(move |line| {
        frames += u32::from(line.is_empty());
        frames < 9
    })
}

fn emit(cluster: &Cluster, id: &str) {
    cluster.send(&perform(id, json!([{"Emit": "news"}]))).unwrap();
}

fn is_refusal(line: String) -> bool {
    line.contains("\"status\":503")
}

#[test]
fn a_feed_ends_at_a_node_that_hears_no_leader() {
    let mut cluster = puppets(3, 1).flags(BRIEF).start().unwrap();
    emit(&cluster, "p");
    let mut lines = open(&cluster, "p");
    assert!(lines.any(|line| line.starts_with("data: {\"cursor\"")));
    cluster.kill(&[1, 2]).unwrap();
    assert!(lines.any(is_refusal));
}

#[test]
fn a_feed_ends_while_its_event_waits_for_a_kernel_whose_time_stands_still() {
    let mut cluster = puppets(1, 2).shape(1, 2, 1).flags(BRIEF).start().unwrap();
    let mishaps = Mishaps::of(&mut cluster, 1);
    let id = cluster.id_on(1, "puppet", "p").unwrap();
    cluster.send(&perform(&id, json!([{"Sleep": 500}]))).unwrap();
    mishaps.set(Mishap::ClockAheadSeconds, -300);
    emit(&cluster, &id);
    for mut lines in ["", "?follow=false"].map(|query| open(&cluster, &format!("{id}{query}"))) {
        assert!(lines.any(is_refusal));
    }
}

#[test]
fn the_cursor_of_a_quiet_feed_does_not_stay_behind_with_idle_kernels() {
    let mut cluster = puppets(1, 2).shape(1, 2, 1).start().unwrap();
    let mishaps = Mishaps::of(&mut cluster, 1);
    emit(&cluster, "p");
    let tomorrow_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + u64::from(DAY_S);
    mishaps.set(Mishap::ClockAheadSeconds, 2 * DAY_S);
    let has_moved = |cluster: &Cluster| {
        let time_ms = |line: String| line.strip_prefix("id: ")?.split('-').next()?.parse().ok();
        let last_ms: u64 = open(cluster, "p?follow=false").filter_map(time_ms).last()?;
        (last_ms / 1000 > tomorrow_s).then_some(())
    };
    cluster.wait_for("the cursor to move", has_moved).unwrap();
}
