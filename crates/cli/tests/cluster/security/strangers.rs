//! What connections with no token can make a node spend.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use crank_harness::Cluster;

use super::break_in::frame;
use super::{Tls, connect, dial, dial_with, start, trusting};

const HEADERS: u8 = 1;
const ENDS_HEAD: u8 = 0b100;
const ENDS_REQUEST: u8 = 0b101;
/// `GET /healthz`, as HPACK has it.
const ASK: &[u8] = b"\x82\x87\x04\x08/healthz\x01\x01x";

/// An HTTP/2 connection that gives answers no window.
fn deaf(cluster: &Cluster) -> Tls {
    let mut config = trusting(cluster).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    let mut connection = dial_with(&cluster.node(1).url, config);
    let hello = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &*frame(4, 0, 0, &[0, 4, 0, 0, 0, 0])];
    let _ = connection.write_all(&hello.concat());
    connection
}

/// One empty field so many times, in a byte each.
fn fields(times: usize) -> Vec<u8> {
    [b"\x40\x01a\x00", &*vec![0xbe; times]].concat()
}

fn process(cluster: &Cluster) -> String {
    format!("/proc/{}", cluster.node(1).pid)
}

fn peak_mib(cluster: &Cluster) -> u64 {
    let status = fs::read_to_string(process(cluster) + "/status").unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    peak.unwrap().parse::<u64>().unwrap() >> 10
}

/// The processor time of node 1's threads that have this name.
fn ticks(cluster: &Cluster, name: &str) -> u64 {
    let threads = fs::read_dir(process(cluster) + "/task").unwrap();
    let stats = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("stat")).ok());
    let spent = |stat: String| -> Option<u64> {
        let fields = stat.split_once(&format!("({name}) "))?.1.split(' ');
        Some(fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum())
    };
    stats.filter_map(spent).sum()
}

#[test]
fn trailers_do_not_fill_a_nodes_memory() {
    let cluster = start(3, &[]);
    let (before, streams) = (peak_mib(&cluster), (1..126).step_by(2));
    let asks: Vec<_> = streams.clone().flat_map(|it| frame(HEADERS, ENDS_HEAD, it, ASK)).collect();
    let trailers: Vec<_> =
        streams.flat_map(|it| frame(HEADERS, ENDS_REQUEST, it, &fields(1950))).collect();
    let attack = |_| {
        let mut connection = deaf(&cluster);
        // The trailers are kept only if their request is being answered.
        let _ = connection.write_all(&asks).and_then(|()| connection.read_exact(&mut [0; 1000]));
        let _ = connection.write_all(&trailers);
        connection
    };
    let open: Vec<_> = (0..150).map(attack).collect();
    assert_eq!(cluster.get(1, "/v1/token").unwrap().status, 200);
    let grown = peak_mib(&cluster) - before;
    assert!(grown < 300, "{} strangers took {grown} MiB", open.len());
}

#[test]
fn heads_that_never_end_are_hung_up_on_before_they_fill_a_nodes_memory() {
    let cluster = start(3, &[]);
    let head = format!("GET /healthz HTTP/1.1\r\nlong: {}", "a".repeat(120 << 10));
    let attack = |_| {
        let mut connection = connect(&cluster, 1);
        let _ = connection.write_all(head.as_bytes());
        connection
    };
    let mut open: Vec<_> = (0..600).map(attack).collect();
    assert_eq!(cluster.get(1, "/v1/token").unwrap().status, 200);
    let is_served = |connection: &mut Tls| {
        connection.write_all(b"\r\n\r\n").and_then(|()| connection.read_exact(&mut [0])).is_ok()
    };
    let served = open.iter_mut().map(is_served).filter(|is_served| *is_served).count();
    assert!(served < 500, "it kept {served} heads");
}

#[test]
fn the_threads_that_read_peers_parse_nothing_that_a_stranger_sends() {
    let mut cluster = start(3, &["--io-threads", "1"]);
    let head = [ASK, &fields(7000)].concat();
    let heads: Vec<_> =
        (1..20).step_by(2).flat_map(|it| frame(HEADERS, ENDS_REQUEST, it, &head)).collect();
    let at_the_door = |cluster: &Cluster| {
        let mut connection = deaf(cluster);
        let _ = connection.write_all(&heads).and_then(|()| connection.read_exact(&mut [0; 150]));
    };
    let on_the_peer_port = |cluster: &Cluster| {
        let config = trusting(cluster).with_no_client_auth();
        let _ = dial_with(&cluster.node(1).peer, config).read(&mut [0]);
    };
    let attacks =
        [("clients", &at_the_door as &dyn Fn(&Cluster)), ("greetings", &on_the_peer_port)];
    for (threads, attack) in attacks {
        let spent = |cluster: &Cluster| ticks(cluster, threads);
        let before = spent(&cluster);
        let is_busy = |cluster: &Cluster| {
            (0..20).for_each(|_| attack(cluster));
            (spent(cluster) > before + 30).then_some(())
        };
        cluster.wait_for(&format!("the threads for {threads} to do the work"), is_busy).unwrap();
    }
}

#[test]
fn strangers_in_the_lobby_make_way_for_a_newcomer() {
    const FILES: usize = 512;
    let mut cluster = start(3, &[]);
    cluster.kill(&cluster.all()).and_then(|()| cluster.wipe(1)).unwrap();
    cluster.limit_open_files(1, FILES as u32).and_then(|()| cluster.restart(&[1])).unwrap();
    let port = cluster.node(1).peer.clone();
    cluster.wait_for("the lobby", |_| TcpStream::connect(&port).ok()).unwrap();

    let _silent: Vec<_> = (0..FILES).map(|_| dial(&port)).collect();
    let mut newcomer = dial_with(&port, trusting(&cluster).with_no_client_auth());
    newcomer.conn.complete_io(&mut newcomer.sock).unwrap();
}
