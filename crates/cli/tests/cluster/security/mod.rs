//! Clusters with TLS and tokens, and those who should not get in.

mod branches;
mod break_in;
mod browsers;
mod cancels;
mod clocks;
mod events;
mod feeds;
mod folders;
mod limits;
mod lists;
mod owners;
mod peers;
mod readers;
mod restores;
mod routes;
mod schema;
mod sign_on;
mod strangers;
mod tokens;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::Arc;

use crank_client::api::Outcome;
use crank_client::{Method, Response};
use crank_harness::{Cluster, PATIENCE};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, ConfigBuilder, RootCertStore, StreamOwned};
use serde_json::{Value, json};

use crate::stage::{body, crank, problem, setup};

type Tls = StreamOwned<ClientConnection, TcpStream>;

/// The first five nodes are seeds, and the first three hold the authority's key.
fn start(nodes: u32, flags: &[&str]) -> Cluster {
    setup(nodes, 2).flags(["--secure"]).flags(flags).start().unwrap()
}

/// A token from `crank token new`.
struct Token {
    id: String,
    text: String,
}

impl Token {
    fn new(cluster: &Cluster, flags: &str) -> Self {
        let words: Vec<&str> = ["token", "new"].into_iter().chain(flags.split(' ')).collect();
        Self::from(crank(cluster, &words))
    }

    fn from(made: Value) -> Self {
        let [id, text] = ["id", "token"].map(|name| made[name].as_str().unwrap().to_owned());
        Self { id, text }
    }

    /// As `docs/operations/security.md` has it for a firm.
    fn of_firm(cluster: &Cluster, firm: &str, more: &str) -> Self {
        let scopes = format!("--scope firm/{firm}/* --scope contract/*/settle");
        Self::new(cluster, format!("--principal firm/{firm} {scopes} {more}").trim())
    }

    fn forged(text: &str) -> Self {
        Self { id: String::new(), text: text.to_owned() }
    }

    fn send(&self, cluster: &Cluster, node: u64, request: (Method, &str), body: &str) -> Response {
        let bearer = format!("Bearer {}", self.text);
        let headers = [("authorization", &bearer[..]), ("idempotency-key", "order-1")];
        cluster.http(node, request, &headers, body).unwrap()
    }

    fn get(&self, cluster: &Cluster, node: u64, path: &str) -> Response {
        self.send(cluster, node, (Method::GET, path), "")
    }

    /// Waits until a node refuses it.
    fn wait_until(&self, cluster: &mut Cluster, node: u64, code: &str) {
        let refused = |cluster: &Cluster| {
            Some(self.get(cluster, node, "/v1/token")).filter(|response| response.status != 200)
        };
        assert_eq!(refusal(&cluster.wait_for(code, refused).unwrap(), 401), code);
    }
}

/// Opens firms `a`, `b` and `c`, and the contract `ab`.
fn open_market(cluster: &Cluster) {
    for firm in ["firm/a", "firm/b", "firm/c"] {
        crank(cluster, &["call", firm, "open", r#"{"cash": 1000, "holdings": {"ACME": 1000}}"#]);
    }
    let terms = json!({"buyer": "a", "seller": "b", "symbol": "ACME"});
    crank(cluster, &["call", "contract/ab", "open", &terms.to_string()]);
}

/// The code of a refusal with the given status.
#[track_caller]
fn refusal(response: &Response, status: u16) -> String {
    assert_eq!(response.headers.contains_key("www-authenticate"), response.status == 401);
    problem(response, status, Outcome::Refused).code
}

/// Settings that trust the cluster's authority, and have yet to say what they show.
fn trusting(cluster: &Cluster) -> ConfigBuilder<ClientConfig, rustls::client::WantsClientCert> {
    let ca_cert = cluster.credentials().ca_cert.as_ref().unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_cert).unwrap()).unwrap();
    #[allow(deprecated, reason = "there is only one provider in this build")]
    ClientConfig::builder().with_root_certificates(roots)
}

fn dial(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address.trim_start_matches("https://")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn dial_with(address: &str, config: ClientConfig) -> Tls {
    let session = ClientConnection::new(Arc::new(config), "127.0.0.1".try_into().unwrap());
    StreamOwned::new(session.unwrap(), dial(address))
}

/// A connection to a node's door.
fn connect(cluster: &Cluster, node: u64) -> Tls {
    dial_with(&cluster.node(node).url, trusting(cluster).with_no_client_auth())
}

/// One `/v1/batch` on one connection.
struct Stream(BufReader<Tls>);

impl Stream {
    /// Returns the status of the refusal, if the node does not take it.
    fn open(cluster: &Cluster, node: u64, token: &Token) -> Result<Self, u16> {
        let mut stream = BufReader::new(connect(cluster, node));
        let head = "POST /v1/batch HTTP/1.1\r\nhost: node\r\ntransfer-encoding: chunked";
        write!(stream.get_mut(), "{head}\r\nauthorization: Bearer {}\r\n\r\n", token.text).unwrap();
        let status = (&mut stream).lines().next().unwrap().unwrap();
        match status.split(' ').nth(1).unwrap().parse().unwrap() {
            200 => Ok(Self(stream)),
            other => Err(other),
        }
    }

    fn send(&mut self, line: &Value, times: usize) {
        let lines = format!("{line}\n").repeat(times);
        // Where the node has ended the stream, the next read says so.
        let _ = self.0.get_mut().write_all(format!("{:x}\r\n{lines}\r\n", lines.len()).as_bytes());
    }

    /// The next answer, or none once the node has ended the stream. A chunk holds whole lines.
    fn next(&mut self) -> Option<Value> {
        let mut lines = (&mut self.0).lines().map_while(Result::ok).take_while(|line| line != "0");
        lines.find(|line| line.starts_with('{')).map(|line| serde_json::from_str(&line).unwrap())
    }

    fn ask(&mut self, line: &Value) -> Option<Value> {
        self.send(line, 1);
        self.next()
    }
}

fn balance_of(firm: &str) -> Value {
    json!({"type": "firm", "id": firm, "view": "balance"})
}

/// The cluster's own description of its routes.
fn document(cluster: &Cluster) -> Value {
    body(&cluster.get(1, "/openapi.json").unwrap(), 200)
}
