//! `examples/instructions` on real processes: its page in the guide, and its books under faults.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crank_client::api::Outcome;
use crank_client::{Client, Config, Request};
use crank_harness::{Cluster, PATIENCE, Setup};
use fastrand::Rng;
use serde_json::{Value, json};
use tokio::time::sleep;

const CRANK: &str = env!("CARGO_BIN_EXE_crank");
const GUIDE: &str = include_str!("../../../../docs/guide/instructions.md");
const KERNELS: u32 = 3;
const FIRMS: usize = 5;
const DESKS: u64 = 48;
/// Little enough that firms are often short.
const OPENING: [(&str, i64); 2] = [("cash", 3_000), ("ACME", 300)];

fn setup() -> Setup {
    let setup = Setup::new(CRANK).inside(env!("CARGO_TARGET_TMPDIR")).shape(3, KERNELS, 3);
    setup.app(crank_project::example("instructions"))
}

#[test]
fn the_guide_holds() {
    let cluster = setup().start().unwrap();
    let script: String = GUIDE.split("```").filter_map(|it| it.strip_prefix("sh\n")).collect();
    let path = format!(
        "{}:{}",
        Path::new(CRANK).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let mut shell = Command::new("sh");
    shell.args(["-ec", &script]).env("PATH", path).env("CRANK_URL", cluster.urls());
    let ran = shell.env("CRANK_TIMEOUT_MS", PATIENCE.as_millis().to_string()).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stdout);
    let statuses = Vec::from_iter(
        said.lines().filter(|it| it.starts_with('"')).map(|it| it.trim_matches('"')),
    );
    assert!(ran.status.success(), "{ran:?}");
    assert_eq!(statuses, ["settled", "cancelled", "settled"]);
}

#[test]
fn the_books_are_what_clients_saw_while_nodes_are_killed_paused_and_cut_off() {
    // Most instructions outlast this limit, so their clients are told 202 and must go on.
    let mut cluster = setup().flags(["--request-timeout-ms", "2000"]).start().unwrap();
    let network = cluster.interpose().unwrap();
    for firm in 0..FIRMS {
        cluster.send(&call("firm", firm, "open", json!(BTreeMap::from(OPENING)))).unwrap();
    }

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime
        .block_on(Client::connect(Config::new(&cluster.urls()).unwrap().timeout(PATIENCE)))
        .unwrap();
    let ((tell, told), (stop, stopped)) = (mpsc::channel(), tokio::sync::watch::channel(false));
    let desks = Vec::from_iter((0..DESKS).map(|desk| {
        let (client, tell, stopped, mut dice) =
            (client.clone(), tell.clone(), stopped.clone(), Rng::with_seed(desk));
        runtime.spawn(async move {
            for number in (0..).take_while(|_| !*stopped.borrow()) {
                tell.send(instruct(&client, format!("D{desk}N{number}"), &mut dice).await).unwrap();
            }
        })
    }));

    let mut seen = Vec::<Seen>::new();
    let mut work_until = |cluster: &mut Cluster, is_enough: &dyn Fn(&[Seen], usize) -> bool| {
        seen.extend(told.try_iter());
        let before = seen.len();
        let worked = cluster.wait_for("instructions to end", |_| {
            seen.extend(told.try_iter());
            (is_enough(&seen, seen.len() - before) || desks.iter().any(|it| it.is_finished()))
                .then_some(())
        });
        worked.unwrap();
    };
    for (fault, kernel) in
        ["kill", "pause", "cut", "kill all", "cut", "pause"].into_iter().zip((0..KERNELS).cycle())
    {
        work_until(&mut cluster, &|_, ended| ended >= DESKS as usize);
        let (leader, all) = (cluster.leader(kernel).unwrap(), cluster.all());
        let victims = if fault == "kill all" { all.clone() } else { vec![leader] };
        match fault {
            "pause" => cluster.pause(&victims).unwrap(),
            "cut" => network.cut(all.iter().flat_map(|&node| [(leader, node), (node, leader)])),
            _ => cluster.kill(&victims).unwrap(),
        }
        thread::sleep(Duration::from_millis(2_500));
        match fault {
            "pause" => cluster.resume(&victims).unwrap(),
            "cut" => network.heal(kernel % 2 == 0),
            _ => cluster.restart(&victims).unwrap(),
        }
    }
    let every_ending = [
        (Way::Queued, "settled"),
        (Way::Netted, "settled"),
        (Way::FundedLate, "settled"),
        (Way::FundedLate, "cancelled"),
        (Way::HalfAffirmed, "cancelled"),
        (Way::HalfAffirmed, "expired"),
        (Way::Unfunded, "expired"),
    ];
    work_until(&mut cluster, &|seen, ended| {
        ended > 0
            && every_ending
                .iter()
                .all(|&wanted| seen.iter().any(|it| (it.way, &*it.ending) == wanted))
    });
    stop.send(true).unwrap();
    desks.into_iter().for_each(|desk| runtime.block_on(desk).unwrap());
    seen.extend(told.try_iter());

    let opening =
        (0..FIRMS).flat_map(|firm| OPENING.map(|(asset, amount)| (firm, asset.to_owned(), amount)));
    let mut books = BTreeMap::<_, i64>::new();
    for (firm, asset, amount) in opening.chain(seen.iter().flat_map(|it| it.changes.clone())) {
        *books.entry((firm, asset)).or_default() += amount;
    }
    for ((firm, asset), amount) in books {
        let balance = Request::view("firm", firm.to_string(), "balance").args(&asset).unwrap();
        assert_eq!(cluster.result::<i64>(&balance).unwrap(), amount, "{asset} of firm {firm}");
    }
    for Seen { id, ending, .. } in &seen {
        assert_eq!(
            cluster.result::<String>(&Request::view("instruction", id, "status")).unwrap(),
            *ending,
            "{id}"
        );
    }
    let is_at_rest = |it: &Cluster| {
        (it.get(1, "/v1/tasks").ok()?.json::<Value>().ok()?["tasks"] == json!([])).then_some(())
    };
    cluster.wait_for("no task to be left", is_at_rest).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
    eprintln!("{} instructions", seen.len());
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Way {
    Queued,
    Netted,
    /// The seller gets the shares only after both firms have affirmed.
    FundedLate,
    Unfunded,
    HalfAffirmed,
}

/// What a client was told of one instruction.
struct Seen {
    id: String,
    way: Way,
    ending: String,
    /// What that means for each firm's assets.
    changes: Vec<(usize, String, i64)>,
}

async fn instruct(client: &Client, id: String, dice: &mut Rng) -> Seen {
    use Way::*;
    let way = dice
        .choice([
            Queued,
            Queued,
            Netted,
            Netted,
            Netted,
            FundedLate,
            FundedLate,
            Unfunded,
            HalfAffirmed,
        ])
        .unwrap();
    let (buyer, shares, cash) = (dice.usize(..FIRMS), dice.i64(1..100), dice.i64(1..1_000));
    let seller = (buyer + dice.usize(1..FIRMS)) % FIRMS;
    let symbol = if matches!(way, FundedLate | Unfunded) { id.clone() } else { "ACME".to_owned() };
    let trade = json!({"buyer": buyer.to_string(), "seller": seller.to_string(), "symbol": symbol, "shares": shares, "cash": cash});
    let terms = json!({"trade": trade, "seconds": dice.u32(1..7), "batch": (way == Netted).then(|| dice.choice(["a", "b"]))});
    let submit = call("instruction", &id, "submit", terms);
    let request = client.send(&submit.clone().until_saved()).await.unwrap().request.unwrap();

    let [funds_after, cancel_after] = [(); 2].map(|()| Duration::from_millis(dice.u64(..400)));
    let firms = async {
        let mut affirmations = 0;
        for firm in &[buyer, seller][usize::from(way == HalfAffirmed)..] {
            match client.send(&call("firm", firm, "affirm", json!(id))).await {
                Ok(_) => affirmations += 1,
                Err(error) => assert_eq!(error.outcome(), Outcome::Failed, "{error}"),
            }
        }
        if way == FundedLate {
            sleep(funds_after).await;
            client.send(&call("firm", seller, "deposit", json!({&symbol: shares}))).await.unwrap();
        }
        affirmations
    };
    let regrets = dice.u8(..3) == 0;
    let cancel = async {
        sleep(cancel_after).await;
        let is_final = |error: crank_client::Error| {
            assert!(["too_late", "already_ended"].contains(&&*error.problem.code), "{error}")
        };
        regrets && client.cancel(&request).await.map_err(is_final).is_ok()
    };
    let (answer, affirmations, is_cancelled) = tokio::join!(client.send(&submit), firms, cancel);

    let (ending, named) = match answer {
        Ok(answer) => (answer.decode().unwrap(), answer.request),
        Err(error) => (error.problem.code, error.problem.request),
    };
    let is_right = match &*ending {
        "cancelled" => is_cancelled,
        "expired" => !is_cancelled,
        "settled" => !is_cancelled && affirmations == 2 && way != Unfunded,
        _ => false,
    };
    assert!(is_right && named == Some(request), "{id}, {way:?}, ends as {ending} in {named:?}");
    let (moved, funded) = (i64::from(ending == "settled"), i64::from(way == FundedLate));
    let changes = vec![
        (buyer, "cash".to_owned(), -cash * moved),
        (seller, "cash".to_owned(), cash * moved),
        (buyer, symbol.clone(), shares * moved),
        (seller, symbol, shares * (funded - moved)),
    ];
    Seen { id, way, ending, changes }
}

fn call(actor_type: &str, id: impl ToString, method: &str, argument: Value) -> Request {
    Request::call(actor_type, id.to_string(), method).args(&argument).unwrap()
}
