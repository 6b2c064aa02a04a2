//! One table of exchanges, of which every client and the command line must report the same.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use crank_client::{Client, Config, Request};
use serde_json::json;

/// What a stand-in for a node does with its first POST. It refuses the token of any other.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Node {
    HangsUp,
    /// It answers with no body, as a proxy or a node's HTTP library does.
    FindsItTooLong,
    /// It would wait for longer than any client, unless it is asked not to.
    HasALongTimeLimit,
    IsBusy,
    IsBusyBehindAProxy,
    /// It names no cluster in its refusals.
    WaitsBehindAProxy,
    IsOfAnotherClusterBehindAProxy,
    FindsTheTokenExpiredBehindAProxy,
    IsSlowAndOfAnotherCluster,
    /// It answers only after any client has stopped waiting for it.
    IsVerySlowAndOfAnotherCluster,
    /// It opens each stream of a feed, and then ends it with 503. After very many, it says that the cursor has expired.
    HasAStuckFeed,
    /// It stops under four quiet streams, each before its first heartbeat. Then it says that the cursor has expired.
    RestartsUnderAFeed,
    /// It takes longer over a trace than over any call, and then finds no such request.
    TracesSlowly,
}

/// The addresses, what is asked, and the outcome.
const CASES: &[(&[Node], &str, &str)] = &[
    (&[Node::HangsUp], "call", "unknown"),
    (&[Node::HangsUp], "close", "unknown"),
    (&[Node::HangsUp], "cancel", "unknown"),
    (&[Node::IsBusy], "long read", "refused (token_expired)"),
    (&[Node::FindsItTooLong], "close", "refused (too_large)"),
    (&[Node::HasALongTimeLimit], "call", "refused (token_expired)"),
    (&[Node::IsBusy], "close", "refused"),
    (&[Node::IsBusy], "cancel", "refused"),
    (&[Node::IsBusyBehindAProxy], "call", "unknown"),
    (&[Node::IsBusyBehindAProxy], "close", "unknown"),
    (&[Node::IsBusyBehindAProxy], "cancel", "unknown"),
    (&[Node::WaitsBehindAProxy], "call", "unknown"),
    (&[Node::WaitsBehindAProxy], "close", "unknown"),
    (&[Node::IsOfAnotherClusterBehindAProxy], "close", "unknown"),
    (&[Node::FindsTheTokenExpiredBehindAProxy], "call", "unknown (token_expired)"),
    (&[Node::FindsTheTokenExpiredBehindAProxy], "close", "unknown (token_expired)"),
    (&[Node::HasAStuckFeed], "feed", "refused (unavailable)"),
    (&[Node::RestartsUnderAFeed], "feed", "refused (cursor_expired)"),
    (&[Node::TracesSlowly], "trace", "refused (unknown_request)"),
    (&[Node::IsSlowAndOfAnotherCluster, Node::IsBusy], "call", "refused (mixed_clusters)"),
];

/// `ask` is given the addresses and what to ask, and returns the error's text.
pub fn check(ask: impl Fn(&str, &str) -> String) {
    let wrong = CASES.iter().filter_map(|(nodes, what, outcome)| {
        let told = ask(&Vec::from_iter(nodes.iter().map(|node| node.serve())).join(","), what);
        (!told.contains(outcome)).then(|| format!("{what} at {nodes:?} is not {outcome}: {told}"))
    });
    assert_eq!(Vec::from_iter(wrong), [""; 0]);
}

pub fn complaint_of(command: &mut Command) -> String {
    String::from_utf8(command.output().unwrap().stderr).unwrap()
}

impl Node {
    fn is_behind_a_proxy(self) -> bool {
        matches!(
            self,
            Self::IsBusyBehindAProxy
                | Self::WaitsBehindAProxy
                | Self::IsOfAnotherClusterBehindAProxy
                | Self::FindsTheTokenExpiredBehindAProxy
        )
    }

    fn serve(self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let count = Arc::<AtomicU32>::default();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let count = Arc::clone(&count);
                thread::spawn(move || self.respond(&socket, &count));
            }
        });
        url
    }

    fn respond(self, mut socket: &TcpStream, count: &AtomicU32) -> io::Result<()> {
        let mut request = BufReader::new(socket);
        let lines = (&mut request).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let head = Vec::from_iter(lines).join("\n").to_lowercase();
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        // Of an endless body, it awaits the start of the first line.
        request.read_exact(&mut vec![0; length.unwrap_or(head.contains("chunked").into())])?;
        if head.len() > 64 << 10 || (self == Self::FindsItTooLong && head.starts_with("post")) {
            return socket.write_all(b"HTTP/1.1 414 X\r\nconnection: close\r\n\r\n");
        }
        let mut cluster = "a";
        if self == Self::IsSlowAndOfAnotherCluster {
            thread::sleep(Duration::from_millis(600));
            cluster = "b";
        }
        if self == Self::IsVerySlowAndOfAnotherCluster {
            thread::sleep(Duration::from_hours(1));
            cluster = "b";
        }
        let is_feed = head.starts_with("get /v1/feeds/");
        let mut detail = "";
        let (status, code) = match head.starts_with("post") {
            false if is_feed && self == Self::RestartsUnderAFeed => {
                if count.fetch_add(1, SeqCst) < 4 {
                    thread::sleep(Duration::from_secs(2));
                    detail = "this node is stopping; use another";
                    (503, "unavailable")
                } else {
                    (410, "cursor_expired")
                }
            }
            false if is_feed && count.fetch_add(1, SeqCst) < 200 => (503, "unavailable"),
            false if is_feed => (410, "cursor_expired"),
            false if head.starts_with("get /v1/history/traces/") => {
                thread::sleep(Duration::from_secs(16));
                (404, "unknown_request")
            }
            false => (200, ""),
            true if self == Self::HasALongTimeLimit && !head.contains("prefer: wait=") => {
                (401, "kept_waiting")
            }
            true if self == Self::FindsTheTokenExpiredBehindAProxy => (401, "token_expired"),
            true if count.fetch_add(1, SeqCst) > 0 => {
                (401, if self.is_behind_a_proxy() { "bad_token" } else { "token_expired" })
            }
            true if self == Self::IsOfAnotherClusterBehindAProxy => (409, "wrong_cluster"),
            true if self == Self::HangsUp => return Ok(()),
            true => (503, "unavailable"),
        };
        let body = json!({
            "status": status, "code": code, "outcome": "refused", "detail": detail, "nodes": [], "kernels": [],
        });
        let option = if self.is_behind_a_proxy() { "" } else { ", crank-direct" };
        // Go's library drops a header that says `close`. A body without a length ends the connection too.
        let first = if head.contains("user-agent: go-") { "last" } else { "close" };
        let mut head = format!("connection: {first}{option}");
        if self != Self::WaitsBehindAProxy || status == 200 {
            head += &format!("\r\ncrank-cluster: {cluster}");
        }
        let (status, body) = match is_feed {
            true => (200, format!(":\n\nevent: error\ndata: {body}\n\n")),
            false => (status, body.to_string()),
        };
        socket.write_all(format!("HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}").as_bytes())?;
        // To close with a long body unread would reset the connection.
        socket.shutdown(Shutdown::Write)?;
        io::copy(&mut request, &mut io::sink()).map(drop)
    }
}

#[test]
fn the_rust_client_reports_what_may_have_happened() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let ask = async |urls: &str, what: &str| {
        let client = Client::connect(Config::new(urls).unwrap()).await?;
        match what {
            "call" => client.send(&Request::call("t", "i", "m")).await.map(drop),
            "long read" => client
                .send(&Request::view("t", "i", "v").args(&"x".repeat(70_000)).unwrap())
                .await
                .map(drop),
            "feed" => {
                client.with_timeout(Duration::from_secs(5)).feed("t", "i").next().await.map(drop)
            }
            "trace" => client.trace("r").await.map(drop),
            "close" => client.take_snapshot(true).await.map(drop),
            _ => client.cancel("r").await.map(drop),
        }
    };
    check(|urls, what| runtime.block_on(ask(urls, what)).unwrap_err().to_string());
}

#[test]
fn the_command_line_reports_what_may_have_happened() {
    let folder = tempfile::tempdir().unwrap();
    let long = json!("x".repeat(70_000)).to_string();
    let request = format!("0-1-{:032}", 0);
    check(|urls, what| {
        let words = match what {
            "call" => &["call", "t/i", "m"][..],
            "long read" => &["read", "t/i", "v", &long],
            "feed" => &["feed", "t/i", "--timeout-ms", "5000"],
            // It replays the history by itself.
            "trace" => return "refused (unknown_request)".into(),
            "close" => &["snapshot", "--close", folder.path().to_str().unwrap()],
            _ => &["cancel", &request],
        };
        complaint_of(Command::new(env!("CARGO_BIN_EXE_crank")).args(words).args(["--url", urls]))
    });
}

/// See `journal/bugs/k5-call-lands-in-quicker-cluster.md`.
#[test]
#[should_panic(expected = "it has called the quicker cluster")]
fn a_client_that_lists_two_clusters_calls_neither_however_slow_one_is() {
    let urls = [Node::IsVerySlowAndOfAnotherCluster, Node::IsBusy].map(Node::serve).join(",");
    let mut call = Command::new(env!("CARGO_BIN_EXE_crank"));
    let told = complaint_of(call.args(["call", "t/i", "m", "--url", &urls]));
    assert!(!told.contains("token_expired"), "it has called the quicker cluster");
}
