//! Actors' calls to the world outside: after the gate, under one key, with one answer, and only where allowed.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use crank_client::api::Outcome::{self, Failed, Stalled};
use crank_client::{Endpoint, Request};
use crank_harness::{Cluster, PATIENCE};
use serde_json::{Value, json};

use crate::archive::{passes, path};
use crate::events::{frames, perform, puppets};
use crate::stage::{CALM, setup};

/// Far longer than any test waits.
const PATIENT_MS: u64 = 600_000;

/// A server whose every answer the test gives by hand.
pub struct Server {
    pub url: String,
    pub attempts: mpsc::Receiver<Attempt>,
}

pub struct Attempt {
    /// Such as `POST /pay`.
    line: String,
    key: String,
    socket: TcpStream,
}

impl Server {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (came, attempts) = mpsc::channel();
        let read = |socket: TcpStream| {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let key = head.iter().find_map(|line| line.strip_prefix("idempotency-key: "))?.into();
            Some(Attempt { line: head[0].replace(" HTTP/1.1", ""), key, socket })
        };
        thread::spawn(move || {
            listener.incoming().flatten().filter_map(read).all(|it| came.send(it).is_ok())
        });
        Self { url, attempts }
    }

    pub fn next(&self) -> Attempt {
        self.attempts.recv_timeout(PATIENCE).unwrap()
    }

    pub fn fetch(&self, method: &str, path: &str) -> Value {
        json!({"Fetch": [method, format!("{}{path}", self.url), PATIENT_MS]})
    }
}

impl Attempt {
    /// `status` may go on with headers. Returns the key.
    pub fn answer(mut self, status: &str, body: &str) -> String {
        let head =
            format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}", body.len());
        // Its node may have been killed.
        let _ = write!(self.socket, "{head}\r\n\r\n{body}");
        self.key
    }
}

/// Starts a script, does something meanwhile, and gives what the script told or how it failed.
fn during(
    cluster: &mut Cluster,
    script: Value,
    meanwhile: impl FnOnce(&mut Cluster),
) -> Result<Vec<String>, Outcome> {
    let request = perform("p", script);
    cluster.send(&request.clone().until_saved()).unwrap();
    meanwhile(cluster);
    cluster.send(&request).map(|answer| answer.decode().unwrap()).map_err(|error| error.outcome())
}

fn traced(cluster: &Cluster, export: &Path, request: &str) -> Value {
    let trace = cluster.crank().arg("trace").arg(export).args([request, "--json"]).output();
    serde_json::from_slice(&trace.unwrap().stdout).unwrap()
}

#[test]
fn a_call_outlives_its_leaders_under_one_key_and_is_not_made_again_by_a_replay() {
    let server = Server::start();
    let mut cluster = puppets(3, 1).flags(["--allow-outbound", &server.url]).start().unwrap();
    let request = perform("p", json!([server.fetch("POST", "/pay"), {"Add": 1}]));
    let id = cluster.send(&request.clone().until_saved()).unwrap().request.unwrap();
    let mut keys = BTreeSet::from([server.next().answer("503 Busy", "")]);

    let (unanswered, leader) = (server.next(), cluster.leader(0).unwrap());
    cluster.kill(&[leader]).unwrap();
    keys.insert(unanswered.answer("200 OK", "to a dead leader"));
    let unanswered = server.next();
    cluster.kill(&cluster.running()).unwrap();
    keys.insert(unanswered.answer("200 OK", "to a dead cluster"));
    cluster.restart(&cluster.all()).unwrap();

    // From here on every attempt is answered, each differently. A busy machine may add elections of its own.
    cluster.wait_until_serving().unwrap();
    let mut bodies = Vec::new();
    let path = format!("/v1/requests/{id}");
    let has_ended = |cluster: &Cluster| {
        for attempt in server.attempts.try_iter() {
            bodies.push(format!("200 paid {}", bodies.len()));
            keys.insert(attempt.answer("200 OK", &bodies[bodies.len() - 1][4..]));
        }
        cluster.get(1, &path).ok().filter(|response| response.status == 200)
    };
    cluster.wait_for("the answer", has_ended).unwrap();
    let told: Vec<String> = cluster.result(&request).unwrap();
    assert!(told.len() == 1 && bodies.contains(&told[0]), "{told:?}");

    // Nodes that restart run the log again, and so does the audit.
    cluster.kill(&cluster.all()).unwrap();
    keys.extend(server.attempts.try_iter().map(|attempt| attempt.key));
    cluster.restart(&cluster.all()).unwrap();
    let export = cluster.folder().join("export");
    cluster.audit(&export).unwrap();
    assert_eq!(cluster.result::<Vec<String>>(&perform("p", json!(["Count"]))).unwrap(), ["1"]);
    let trace = traced(&cluster, &export, &id);
    let [asked, answered] = &trace["deliveries"].as_array().unwrap()[..] else { panic!("{trace}") };
    assert_eq!(keys, BTreeSet::from([asked["fetches"][0]["key"].as_str().unwrap().to_owned()]));
    assert_eq!(answered["message"]["result"]["response"]["body"], told[0][4..]);

    let later = perform("p", json!([server.fetch("POST", "/later")]));
    let id = cluster.send(&later.until_saved()).unwrap().request.unwrap();
    let next = server.next();
    assert!(next.line == "POST /later" && !keys.contains(&next.key), "{}", next.line);
    let export = cluster.folder().join("unanswered");
    cluster.audit(&export).unwrap();
    assert_eq!(traced(&cluster, &export, &id)["pending"][0]["key"], next.key);
}

#[test]
fn a_call_goes_only_where_it_may_and_a_failure_after_it_says_what_may_be_left() {
    let (server, other) = (Server::start(), Server::start());
    // Nothing listens there, and no test can be given that port.
    let allowed = format!("probe={},another={},http://127.0.0.1:1", server.url, other.url);
    let mut cluster =
        puppets(3, 1).flags(CALM).flags(["--allow-outbound", &allowed]).start().unwrap();
    let mut run = |script: Value, answers: &[(&str, &str)]| {
        let answer = |(status, body): &(&str, &str)| drop(server.next().answer(status, body));
        during(&mut cluster, script, |_| answers.iter().for_each(answer))
    };
    let post = server.fetch("POST", "/");

    let moved = format!("307 Moved\r\nlocation: {}/", other.url);
    assert_eq!(run(json!([post]), &[(&moved, "there")]).unwrap(), ["307 there"]);
    let disguised = format!("{}@{}/", server.url, &other.url["http://".len()..]);
    for url in [&other.url, &disguised, "file:///etc/passwd", "http://127.0.0.1:1/"] {
        let fetch = json!({"Fetch": ["POST", url, 5000]});
        assert!(run(json!([fetch]), &[]).unwrap()[0].starts_with("Unsent: not sent"), "{url}");
    }
    let huge = "x".repeat((256 << 10) + 1);
    assert!(run(json!([post]), &[("200 OK", &huge)]).unwrap()[0].starts_with("Violation"));

    // A crank that fails sends nothing. One that reads, or is turned down, leaves nothing.
    assert_eq!(run(json!([{"Abort": server.url}]), &[]), Err(Failed));
    assert_eq!(run(json!([server.fetch("GET", "/"), "Refuse"]), &[("200 OK", "")]), Err(Failed));
    assert_eq!(run(json!([post, "Refuse"]), &[("402 No", "")]), Err(Failed));
    assert_eq!(run(json!([other.fetch("POST", "/"), "Refuse"]), &[]), Err(Failed));
    assert_eq!(run(json!([post, "Refuse"]), &[("200 OK", "")]), Err(Stalled));
    assert_eq!(run(json!([post, "Refuse"]), &[("500 Oops", ""), ("401 No", "")]), Err(Stalled));
    let undo = json!({"Undoable": [0, [server.fetch("DELETE", "/")]]});
    // The undo of a step does not cover the request, and so is not sent.
    assert_eq!(run(json!([undo, post, "Refuse"]), &[("200 OK", "")]), Err(Stalled));
    // An attached undo is sent after a request that was carried out, and not after one that was turned down.
    let attached = json!([{"Post": [server.url, [server.fetch("DELETE", "/")]]}, "Refuse"]);
    assert_eq!(run(attached.clone(), &[("200 OK", ""), ("200 OK", "")]), Err(Failed));
    assert_eq!(run(attached, &[("402 No", "")]), Err(Failed));
    assert!(server.attempts.try_recv().is_err() && other.attempts.try_recv().is_err());

    let silent = json!({"Fetch": ["POST", server.url, 5000]});
    assert!(run(json!([silent]), &[]).unwrap()[0].starts_with("Timeout: it may have been"));
}

#[test]
fn an_undo_does_not_overtake_a_request_on_which_its_server_is_still_working() {
    let server = Server::start();
    let flags = ["--allow-outbound", &server.url];
    let mut cluster = puppets(1, 1).shape(1, 1, 1).flags(CALM).flags(flags).start().unwrap();
    let script = json!([{"PostWithin": [server.url, 4000, [server.fetch("DELETE", "/")]]}]);
    let began = std::time::Instant::now();
    let never_answer = |_: &mut Cluster| {
        let (_charge, refund) = (server.next(), server.next());
        // No delay of the test's own can make this fail.
        assert!(refund.line == "DELETE /" && began.elapsed().as_secs() >= 9);
        refund.answer("200 OK", "");
    };
    during(&mut cluster, script, never_answer).unwrap_err();
}

/// This is what is left of the known issue K121, so the test is expected to fail.
#[test]
#[should_panic(expected = "the undo has overtaken its request")]
fn an_undo_does_not_overtake_a_request_however_long_that_is_held_up() {
    let server = Server::start();
    let flags = ["--allow-outbound", &server.url];
    let mut cluster = puppets(1, 1).shape(1, 1, 1).flags(CALM).flags(flags).start().unwrap();
    let script = json!([{"PostWithin": [server.url, 4000, [server.fetch("DELETE", "/")]]}]);
    let mut handled = Vec::new();
    let hold_up = |_: &mut Cluster| {
        let (charge, refund) = (server.next(), server.next());
        handled = vec![refund.line.clone(), charge.line.clone()];
        refund.answer("200 OK", "");
    };
    during(&mut cluster, script, hold_up).unwrap_err();
    assert_eq!(handled, ["POST /", "DELETE /"], "the undo has overtaken its request");
}

#[test]
fn a_status_counts_even_if_its_response_cannot_be_read() {
    let server = Server::start();
    let flags = ["--allow-outbound", &server.url];
    let mut cluster = puppets(1, 1).shape(1, 1, 1).flags(CALM).flags(flags).start().unwrap();
    let (post, huge) = (server.fetch("POST", "/"), "x".repeat((256 << 10) + 1));
    let declined = |_: &mut Cluster| drop(server.next().answer("402 No", &huge));
    assert_eq!(during(&mut cluster, json!([post, "Refuse"]), declined), Err(Failed));
    let busy_at_first = |_: &mut Cluster| {
        server.next().answer("503 Busy", &huge);
        server.next().answer("200 OK", "paid");
    };
    assert_eq!(during(&mut cluster, json!([post]), busy_at_first).unwrap(), ["200 paid"]);
}

#[test]
fn a_call_that_the_lost_cluster_has_made_is_not_unsent_after_a_restore() {
    let server = Server::start();
    let flags = ["--allow-outbound", &server.url];
    let mut old = puppets(1, 1).shape(1, 1, 1).flags(flags).start().unwrap();
    let request =
        perform("p", json!([server.fetch("GET", "/price"), server.fetch("POST", "/pay")]));
    old.send(&request.clone().until_saved()).unwrap();
    let (price, export) = (server.next(), path(&old, "export"));
    passes(&old, &["history", "export", &export]);
    price.answer("200 OK", "");
    server.next().answer("200 OK", "paid");
    old.kill(&[1]).unwrap();

    // It may call nobody.
    let new = setup(1, 1).shape(1, 1, 1).without_app().flags(["--restore", &export]);
    let mut new = new.start().unwrap();
    let withheld = |new: &Cluster| {
        let list = crate::stage::crank(new, &["incidents", "list"]);
        let mut stalled = list["stalled"].as_array()?.iter();
        let incident = stalled.find(|it| it["detail"].to_string().contains("/pay"))?;
        Some(format!("0:{}", incident["number"]))
    };
    let name = new.wait_for("the call to be withheld", withheld).unwrap();
    passes(&new, &["incidents", "retry", &name, "--accept-repeat"]);
    let told: Vec<String> = new.result(&request).unwrap();
    assert!(told[1].starts_with("Timeout: it may have been"), "{told:?}");
}

#[test]
fn https_is_spoken_only_to_a_server_whose_certificate_is_trusted() {
    let secure = setup(1, 1).shape(1, 1, 1).without_app().flags(["--secure"]).start().unwrap();
    let url = &secure.node(1).url;
    let mut cluster =
        puppets(1, 1).shape(1, 1, 1).flags(["--allow-outbound", url]).start().unwrap();
    let script = |ms| json!([{"Fetch": ["GET", format!("{url}/healthz"), ms]}]);
    let told = during(&mut cluster, script(1000), |_| {}).unwrap();
    assert!(told[0].starts_with("Unsent") || told[0].starts_with("Timeout"), "{told:?}");

    cluster.terminate(&[1]).unwrap();
    let authority = secure.credentials().ca_cert.as_deref().unwrap();
    cluster.restart_with(1, &[("SSL_CERT_FILE", authority)]).unwrap();
    let told = during(&mut cluster, script(PATIENT_MS), |_| {}).unwrap();
    assert!(told[0].starts_with("200"), "{told:?}");
}

#[test]
fn the_order_saga_charges_once_or_gives_everything_back_while_nodes_die() {
    const ORDERS: usize = 90;
    /// More than a JavaScript number holds.
    const PRICE: u64 = (1 << 60) + 1;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/order-saga/partners.mjs");
    let mut cluster =
        setup(3, 2).without_app().app(crank_project::example("order-saga")).start().unwrap();
    let mut partners = Command::new("node");
    let partners = cluster.enclose(partners.args([script, "0"]).stdout(Stdio::piped()));
    let mut partners = partners.spawn().unwrap();
    let url = BufReader::new(partners.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let books = |cluster: &Cluster| -> Value {
        let partners: Endpoint = url.parse().unwrap();
        cluster.with_client(async |_| partners.get("/").await.unwrap().json().unwrap())
    };
    cluster.terminate(&cluster.all()).unwrap();
    cluster
        .all()
        .into_iter()
        .for_each(|node| cluster.set_flag(node, "--allow-outbound", &url).unwrap());
    cluster.restart(&cluster.all()).unwrap();
    let call = |actor_type, id: &str, method, args: Value| {
        Request::call(actor_type, id, method).args(&args).unwrap()
    };
    cluster.send(&call("shop", "main", "setPartners", json!(url))).unwrap();
    cluster.send(&call("item", "tea", "restock", json!({"count": 1000, "price": PRICE}))).unwrap();

    let place = |number: usize| {
        let (card, address) =
            [("visa", "Quay"), ("declined", "Quay"), ("visa", "nowhere")][number % 3];
        let wish = json!({"item": "tea", "count": 2, "card": card, "address": address});
        call("order", &number.to_string(), "place", wish)
    };
    let orders: Vec<_> = (0..ORDERS).map(place).collect();
    for (node, wave) in (1..).zip(orders.chunks(ORDERS / 3)) {
        let saved = cluster.send_all(wave.iter().map(|order| order.clone().until_saved()));
        saved.into_iter().for_each(|saved| drop(saved.unwrap()));
        cluster.kill(&[node]).unwrap();
        cluster.restart(&[node]).unwrap();
        cluster.wait_until_serving().unwrap();
    }

    let mut placed = serde_json::Map::new();
    for (number, answer) in cluster.send_all(orders).into_iter().enumerate() {
        if number % 3 == 0 {
            let receipt = json!({"paid": 2 * PRICE, "tracking": format!("parcel-{number}")});
            assert_eq!(answer.unwrap().decode::<Value>().unwrap(), receipt);
            placed.insert(number.to_string(), json!(1));
        } else {
            assert_eq!(answer.as_ref().unwrap_err().outcome(), Failed, "{answer:?}");
        }
    }
    assert_eq!(books(&cluster), json!({"charges": placed, "shipments": placed}));
    let left: usize = cluster.result(&Request::view("item", "tea", "left")).unwrap();
    assert_eq!(left, 1000 - 2 * placed.len());
    let stream =
        |kernel| cluster.get(1, &format!("/v1/events?kernel={kernel}&follow=false")).unwrap();
    let events: Vec<_> = (0..2).flat_map(|kernel| frames(&stream(kernel).body)).collect();
    let count = |topic| events.iter().filter(|event| event["topic"] == topic).count();
    assert_eq!([count("placed"), count("abandoned")], [ORDERS / 3, 2 * ORDERS / 3]);
    partners.kill().and_then(|()| partners.wait()).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_refund_from_a_catch_does_not_overtake_its_charge_after_a_restart() {
    let server = Server::start();
    let flags = ["--allow-outbound", &server.url];
    let mut cluster = puppets(1, 1).shape(1, 1, 1).flags(CALM).flags(flags).start().unwrap();
    let charge = json!({"Fetch": ["POST", server.url, 4000]});
    let script = json!([charge, server.fetch("GET", "/"), server.fetch("DELETE", "/")]);
    let began = std::time::Instant::now();
    cluster.send(&perform("p", script).until_saved()).unwrap();
    // The read shows that the timeout is saved.
    let (_charge, _read) = (server.next(), server.next());
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    loop {
        let attempt = server.next();
        if attempt.line == "DELETE /" {
            break;
        }
        attempt.answer("200 OK", "");
    }
    // No delay of the test's own can make this fail.
    assert!(began.elapsed().as_secs() >= 8);
}
