//! One table of exchanges, of which every client and the command line must report the same.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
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
    IsSlowAndOfAnotherCluster,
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
    fn serve(self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let has_had_one = Arc::<AtomicBool>::default();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let has_had_one = Arc::clone(&has_had_one);
                thread::spawn(move || self.respond(&socket, &has_had_one));
            }
        });
        url
    }

    fn respond(self, mut socket: &TcpStream, has_had_one: &AtomicBool) -> io::Result<()> {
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
        let (status, code) = match head.starts_with("post") {
            false => (200, ""),
            true if self == Self::HasALongTimeLimit && !head.contains("prefer: wait=") => {
                (401, "kept_waiting")
            }
            true if has_had_one.swap(true, SeqCst) => (401, "token_expired"),
            true if self == Self::HangsUp => return Ok(()),
            true => (503, "unavailable"),
        };
        let body = json!({
            "status": status, "code": code, "outcome": "refused", "detail": "", "nodes": [], "kernels": [],
        });
        let option = if self == Self::IsBusyBehindAProxy { "" } else { ", crank-direct" };
        let head = format!("crank-cluster: {cluster}\r\nconnection: close{option}");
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
            "close" => &["snapshot", "--close", folder.path().to_str().unwrap()],
            _ => &["cancel", &request],
        };
        complaint_of(Command::new(env!("CARGO_BIN_EXE_crank")).args(words).args(["--url", urls]))
    });
}
