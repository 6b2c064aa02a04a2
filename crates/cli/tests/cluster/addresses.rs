//! Addresses that are silent, that are a proxy's, or that lead to another cluster.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use crank_client::api::Outcome::Refused;
use crank_client::{Client, Config, Request};
use crank_harness::{Cluster, PATIENCE};
use serde_json::{Value, json};

use crate::stage::{body, crank, is_open, post, problem, setup};

const CASH: &str = r#"{"cash": 1}"#;

/// Like nginx, it passes on only whole requests, and removes `Connection` options.
struct Proxy {
    url: String,
    upstream: Arc<Mutex<String>>,
}

impl Proxy {
    fn to(upstream: &str) -> Self {
        let (listener, url) = listen();
        let upstream = Arc::new(Mutex::new(upstream.to_owned()));
        let current = upstream.clone();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let address = current.lock().unwrap().replace("http://", "");
                thread::spawn(move || forward(&socket, &address));
            }
        });
        Self { url, upstream }
    }
}

fn forward(mut client: &TcpStream, upstream: &str) -> io::Result<u64> {
    let mut request = BufReader::new(client);
    let (head, mut body) = (read_head(&mut request), Vec::new());
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let length = length.unwrap_or(if head.contains("chunked") { u64::MAX } else { 0 });
    if request.take(length).read_to_end(&mut body)? as u64 != length {
        return Ok(0);
    }
    let mut node = TcpStream::connect(upstream)?;
    node.write_all(&[head.as_bytes(), &body].concat())?;
    let mut response = BufReader::new(node);
    client.write_all(read_head(&mut response).as_bytes())?;
    io::copy(&mut response, &mut client)
}

fn read_head(message: &mut impl BufRead) -> String {
    let lines = message.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let kept = lines.filter(|line| !line.starts_with("connection:"));
    kept.map(|line| line + "\r\n").collect::<String>() + "connection: close\r\n\r\n"
}

/// Until something accepts from it, it is as silent as a frozen node.
fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn single_node() -> Cluster {
    setup(1, 1).shape(1, 1, 1).start().unwrap()
}

fn advertise(cluster: &mut Cluster, url: &str) {
    let nodes = cluster.all();
    cluster.terminate(&nodes).unwrap();
    nodes.iter().for_each(|&node| cluster.set_flag(node, "--url", url).unwrap());
    cluster.restart(&nodes).unwrap();
    let is_advertised = |cluster: &Cluster| {
        let nodes = cluster.describe().ok()?.nodes;
        nodes.iter().all(|node| node.url.as_deref() == Some(url)).then_some(())
    };
    cluster.wait_for("the new address", is_advertised).unwrap();
    cluster.wait_until_serving().unwrap();
}

fn open(firm: &str) -> Request {
    Request::call("firm", firm, "open").args(&json!({"cash": 1})).unwrap()
}

#[test]
fn no_request_takes_effect_in_another_cluster() {
    let (near, mut far) = (single_node(), single_node());
    advertise(&mut far, &near.urls());
    crank(&far, &["call", "firm/a", "open", CASH]);
    assert_eq!([&far, &near].map(|it| is_open(it, "a")), [true, false]);
    assert!(body(&far.get(1, "/v1/history/actors/firm/a").unwrap(), 200)["state"].is_object());

    let id = far.get(1, "/v1/cluster").unwrap().json::<Value>().unwrap()["id"].take();
    let misdirected =
        post(&near, 1, "firm/b/open", &[("crank-cluster", id.as_str().unwrap())], CASH);
    assert_eq!(problem(&misdirected, 409, Refused).code, "wrong_cluster");

    // An address that a client uses comes to lead elsewhere.
    let proxy = Proxy::to(&far.urls());
    far.with_client(async |_| {
        let config = Config::new(&proxy.url).unwrap().timeout(PATIENCE);
        let client = Client::connect(config).await.unwrap();
        client.send(&open("c")).await.unwrap();
        *proxy.upstream.lock().unwrap() = near.urls();
        client.with_timeout(Duration::from_secs(1)).send(&open("d")).await.unwrap_err();
        *proxy.upstream.lock().unwrap() = far.urls();
        client.send(&open("e")).await.unwrap();
    });
    assert_eq!(["b", "c", "d", "e"].map(|firm| is_open(&near, firm)), [false; 4]);

    // If one of the two is slow to answer, the other is used.
    let both = format!("{},{}", far.urls(), near.urls());
    let is_refused = |cluster: &Cluster| {
        let output = cluster.crank().args(["status", "--url", &both]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("are different clusters").then_some(())
    };
    far.wait_for("two clusters to be refused", is_refused).unwrap();
}

#[test]
fn commands_need_only_a_proxy_to_one_node_and_pass_over_a_silent_address() {
    let (mut cluster, (_listener, silent)) = (setup(3, 2).start().unwrap(), listen());
    advertise(&mut cluster, &silent);
    let urls = format!("{silent},{}", Proxy::to(&cluster.node(1).url).url);
    let run = |words: &[&str]| crank(&cluster, &[words, &["--url", &urls]].concat());
    let file = |name| cluster.folder().join(name).display().to_string();

    run(&["deploy", crank_forge::app_path("tidewater").to_str().unwrap()]);
    run(&["call", "firm/a", "open", CASH]);
    assert_eq!(run(&["read", "firm/a", "cash"])["result"], 1);
    let events = cluster.get(1, "/v1/events?kernel=0&follow=false").unwrap();
    assert_eq!(events.headers["x-accel-buffering"], "no");
    run(&["vat", "pause", "firm/a"]);
    run(&["incidents", "list"]);
    assert_eq!(run(&["history", "keys", &file("keys.json")])["keys"], 3);
    assert_eq!(run(&["history", "export", &file("export")])["unsigned"], json!([]));
}

#[test]
fn commands_pass_over_a_node_that_is_cut_off_from_its_peers() {
    let mut cluster = setup(3, 1).start().unwrap();
    let network = cluster.interpose().unwrap();
    cluster.wait_until_serving().unwrap();
    crank(&cluster, &["call", "firm/a", "open", CASH]);
    network.cut([(1, 2), (2, 1), (1, 3), (3, 1)]);
    for (node, status) in [(1, 503), (2, 200)] {
        let says_so = |it: &Cluster| {
            it.get(node, "/v1/actors/firm/a/cash").ok().filter(|it| it.status == status)
        };
        cluster.wait_for("the cut to show", says_so).unwrap();
    }
    for words in [&["vat", "pause", "firm/a"][..], &["apps"], &["quotas"], &["logbook"]] {
        crank(&cluster, words);
    }
    let is_alone = |it: &Cluster| {
        let seen: crank_client::api::Cluster = it.get(1, "/v1/cluster").ok()?.json().ok()?;
        seen.nodes.iter().all(|node| node.up == (node.id == 1)).then_some(())
    };
    cluster.wait_for("node 1 to call the others down", is_alone).unwrap();
    for words in [&["nodes", "list"][..], &["status"]] {
        assert_eq!(crank(&cluster, words)["nodes"][1]["up"], true, "{words:?}");
    }
    crank(&cluster, &["history", "export", cluster.folder().join("export").to_str().unwrap()]);
}
