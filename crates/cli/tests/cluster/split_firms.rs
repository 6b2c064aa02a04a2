//! What operators and auditors do works on firms that are split.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use crank_client::Request;
use crank_client::api::Outcome::Refused;
use crank_harness::{Cluster, Setup};
use serde_json::{Value, json};
use tidewater::actors::{self, Balance, Settlement, Status, Trade};

use crate::archive::{offline, passes, path};
use crate::stage::{
    CALM, body, crank, expect_notices, fresh_id, hosts, post, problem, setup, with_workflow,
};

const CASH: u64 = 1_000_000;
const SHARES: u64 = 100_000;
const PRICE: u64 = 3;

/// Three firms, each on the kernel of its number. Each buys from the next, under a contract beside that seller.
struct Market {
    firms: [String; 3],
    /// Each firm's cash and shares, going by the trades that have settled.
    books: [(u64, u64); 3],
}

impl Market {
    /// The first two firms are split.
    fn open(cluster: &Cluster) -> Self {
        let firms = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "firm", "f").unwrap());
        let market = Self { firms, books: [(CASH, SHARES); 3] };
        for (buyer, firm) in market.firms.iter().enumerate() {
            cluster.send(&actors::open_firm(firm, CASH, &[("S".into(), SHARES)].into())).unwrap();
            let (contract, seller) = (market.contract(buyer), &market.firms[(buyer + 1) % 3]);
            cluster.send(&actors::open_contract(&contract, firm, seller, "S")).unwrap();
        }
        market.call(cluster, 0, "split");
        market.call(cluster, 1, "split");
        market
    }

    fn name(&self, firm: usize) -> String {
        format!("firm/{}", self.firms[firm])
    }

    fn contract(&self, buyer: usize) -> String {
        format!("{}:c", self.firms[(buyer + 1) % 3])
    }

    fn call(&self, cluster: &Cluster, firm: usize, method: &str) {
        cluster.send(&Request::call("firm", &self.firms[firm], method)).unwrap();
    }

    /// Enters a trade in the books, and returns its request.
    fn book(&mut self, buyer: usize, qty: u64) -> Request {
        let (cash, shares) = &mut self.books[buyer];
        (*cash, *shares) = (*cash - qty * PRICE, *shares + qty);
        let (cash, shares) = &mut self.books[(buyer + 1) % 3];
        (*cash, *shares) = (*cash + qty * PRICE, *shares - qty);
        actors::settle(self.contract(buyer), Trade { qty, price: PRICE })
    }

    fn trade(&mut self, cluster: &Cluster, numbers: Range<usize>) {
        let trades: Vec<_> = numbers.map(|it| self.book(it % 3, 1 + it as u64 % 3)).collect();
        for answer in cluster.send_all(trades) {
            assert_eq!(answer.unwrap().decode::<Settlement>().unwrap().status, Status::Settled);
        }
    }

    fn check(&self, cluster: &Cluster) {
        for (firm, (cash, shares)) in self.firms.iter().zip(self.books) {
            let has: Balance = cluster.result(&actors::balance(firm)).unwrap();
            let owned = has.holdings.get("S").copied().unwrap_or(0);
            assert_eq!((has.cash, owned, has.open_holds), (cash, shares, 0), "{firm}");
        }
    }

    /// The firm's branches, as its details list them.
    fn branches(&self, cluster: &Cluster, firm: usize) -> Vec<Value> {
        let [all, rowless] = ["", "?most=0"].map(|query| {
            let path = format!("/v1/state/{}{query}", self.name(firm));
            body(&cluster.get(1, &path).unwrap(), 200)["branches"].take()
        });
        assert_eq!(all, rowless);
        all.as_array().unwrap().clone()
    }
}

fn calm() -> Setup {
    setup(3, 3).flags(CALM).flags(["--checkpoint-bytes", "20000"])
}

/// Runs the statement of `examples/investigation.md` that gives each firm's balances.
fn balances_by_sql(tables: &str) -> BTreeMap<(String, String), u64> {
    let page = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/investigation.md");
    let page = std::fs::read_to_string(page).unwrap();
    let query = page.split_once("create table books as").unwrap().1.split_once(';').unwrap().0;
    let script = format!("create view writes as from '{tables}/writes/*.parquet'; {query}");
    let duckdb = crank_forge::duckdb_programs().unwrap().join("duckdb");
    let output = Command::new(duckdb).args(["-noheader", "-list", "-c", &script]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let row = |line: &str| {
        let cells: Vec<_> = line.split('|').collect();
        ((cells[0].into(), cells[1].into()), cells[2].parse().unwrap())
    };
    String::from_utf8(output.stdout).unwrap().lines().map(row).collect()
}

#[test]
fn an_auditor_sees_whole_split_and_merged_firms_rightly_and_traces_a_recall() {
    let mut cluster = calm().start().unwrap();
    let mut market = Market::open(&cluster);
    market.trade(&cluster, 0..150);
    // Neither the seller's branch nor its home has so many shares, until the home recalls the rights.
    let large = cluster.send(&market.book(2, SHARES * 9 / 10)).unwrap();
    assert_eq!(large.decode::<Settlement>().unwrap().status, Status::Settled);
    market.trade(&cluster, 150..200);
    market.call(&cluster, 1, "merge");
    market.trade(&cluster, 200..250);

    let folder = cluster.folder().to_str().unwrap().to_owned();
    let (export, tables) = (format!("{folder}/export"), format!("{folder}/tables"));
    cluster.audit(Path::new(&export)).unwrap();
    let audit = |words: &[&str]| -> Value {
        let output = cluster.crank().args(words).arg("--json").output().unwrap();
        assert!(output.status.success(), "{words:?}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    };
    audit(&["history", "parquet", &export, &tables]);
    let books = market.firms.iter().zip(market.books).flat_map(|(firm, (cash, shares))| {
        [((firm.clone(), "cash".into()), cash), ((firm.clone(), "S".into()), shares)]
    });
    assert_eq!(balances_by_sql(&tables), books.collect());

    let (name, branches) = (market.name(0), market.branches(&cluster, 0));
    assert_eq!(branches, [0, 1, 2].map(|kernel| format!("{name}@branch-{kernel}")));
    let (cash, shares) = market.books[0];
    for source in [&export, &cluster.node(2).url] {
        let state = audit(&["state", source, &name, "--limit", "1"]);
        assert_eq!(state["totals"], json!({"cash": cash, "shares/S": shares}), "{state}");
        assert_eq!(state["branches"][2]["actor"], branches[2]);
    }
    let text = cluster.crank().args(["state", &export, &name]).output().unwrap().stdout;
    assert!(String::from_utf8(text).unwrap().contains(&format!("\"cash\" = {cash}\n")));
    let merged = audit(&["state", &export, &market.name(1)]);
    assert_eq!(merged["rows"][0]["value"]["owned"], market.books[1].0, "{merged}");
    assert!(merged["branches"] == json!([]) && market.branches(&cluster, 1).is_empty());

    let trace = audit(&["trace", &export, large.request.as_deref().unwrap()]);
    assert_eq!(trace["outcome"]["result"]["status"], "settled", "{trace}");
    let steps = trace["deliveries"].as_array().unwrap();
    let ran = |message: &'static str| {
        let has = move |it: &&Value| !it["handler"]["argument"][message].is_null();
        steps.iter().filter(has).map(|it| &it["handler"]["actor"])
    };
    assert!(branches.iter().all(|branch| ran("recall").any(|it| it == branch)), "{trace}");
    assert_eq!(ran("return").filter(|it| **it == name).count(), 3, "{trace}");

    // A branch has a history of its own, on its own kernel.
    let recall = steps.iter().find(|it| it["handler"]["actor"] == branches[1]).unwrap();
    let changes = audit(&["changes", &export, branches[1].as_str().unwrap(), "--limit", "1000"]);
    assert_eq!(changes["kernel"], 1);
    assert!(changes["deliveries"].as_array().unwrap().iter().any(|it| it["id"] == recall["id"]));
}

#[test]
fn every_tool_finds_a_contract_beside_its_firm_and_a_branch_on_its_kernel() {
    let cluster = calm().start().unwrap();
    let mut market = Market::open(&cluster);
    market.trade(&cluster, 0..3);
    let (contract, firm) = (format!("contract/{}", market.contract(1)), market.name(0));
    let (vat, branch) = (format!("contract/{}:*", market.firms[2]), format!("{firm}@branch-1"));
    for (actor, vat, kernel, home) in
        [(&contract, &vat, 2, None), (&branch, &branch, 1, Some(&firm))]
    {
        let get = |route| body(&cluster.get(1, &format!("/v1/{route}/{actor}")).unwrap(), 200);
        for answer in [get("route"), get("state")] {
            assert_eq!((&answer["vat"], &answer["kernel"]), (&json!(vat), &json!(kernel)));
        }
        assert_eq!(get("state")["branch_of"], json!(home));
        let output =
            cluster.crank().args(["state", &cluster.node(1).url, actor, "--json"]).output();
        let state: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        assert_eq!(state["kernel"], kernel);
        assert!(!state["state"].is_null() || state["rows"] != json!([]), "{state}");
    }

    // The second firm buys from the third, so its trade passes through its branch on that one's kernel.
    for vat in [vat, format!("{}@branch-2", market.name(1))] {
        crank(&cluster, &["vat", "pause", &vat]);
        assert_eq!(crank(&cluster, &["vat", "list"])["paused"][0]["vat"], vat);
        let refused =
            post(&cluster, 1, &format!("{contract}/settle"), &[], r#"{"qty": 1, "price": 1}"#);
        assert_eq!(problem(&refused, 503, Refused).code, "paused");
        market.trade(&cluster, 0..1);
        crank(&cluster, &["vat", "resume", &vat]);
    }
    market.trade(&cluster, 1..2);
    market.check(&cluster);
}

#[test]
fn split_firms_trade_through_an_upgrade_and_a_rollback_and_then_merge() {
    let mut cluster = calm().start().unwrap();
    let mut market = Market::open(&cluster);
    let next = crank_forge::app_path("tidewater-next");
    let next = ["deploy", next.to_str().unwrap()];
    for (round, words) in [next, ["rollback", "tidewater"], next].iter().enumerate() {
        // Notices are the firm's own state, which the migrations change.
        expect_notices(&mut cluster, "d", &market.firms[0], round as u64);
        std::thread::scope(|scope| {
            let change = scope.spawn(|| crank(&cluster, words));
            while !change.is_finished() {
                market.trade(&cluster, 0..30);
            }
        });
        market.trade(&cluster, 0..30);
        market.check(&cluster);
        assert_eq!(market.branches(&cluster, 0).len(), 3);
    }
    market.call(&cluster, 0, "merge");
    assert!(market.branches(&cluster, 0).is_empty());
    market.check(&cluster);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_cluster_that_is_restored_with_split_firms_trades_on_and_merges() {
    let mut old = calm().start().unwrap();
    let mut market = Market::open(&old);
    market.trade(&old, 0..150);
    let export = old.folder().join("export");
    old.audit(&export).unwrap();
    old.kill(&old.all()).unwrap();

    let new = calm().without_app().flags(["--restore", export.to_str().unwrap()]);
    let mut new = new.start().unwrap();
    market.check(&new);
    assert_eq!(market.branches(&new, 0).len(), 3);
    market.trade(&new, 0..50);
    let large = new.result::<Settlement>(&market.book(2, SHARES * 9 / 10)).unwrap();
    assert_eq!(large.status, Status::Settled);
    for firm in [0, 1] {
        market.call(&new, firm, "merge");
        assert!(market.branches(&new, firm).is_empty());
    }
    market.check(&new);
    new.audit(&new.folder().join("export")).unwrap();
}

/// Whether an export ends with a message of this request on its way to this kernel, with this word in it.
fn is_pending(cluster: &Cluster, export: &str, request: &str, kernel: u32, word: &str) -> bool {
    let trace = offline(cluster, &["trace", export, request]).1;
    let mut pending = trace["pending"].as_array().into_iter().flatten();
    pending.any(|it| it["kernel"] == kernel && it.to_string().contains(&format!("\"{word}\"")))
}

/// Each kernel has a node of its own. Paused branches hold messages back until the network is cut, so that
/// their answers, and all that new trades send, are certain to be between kernels in the export.
#[test]
fn a_restored_cluster_finishes_the_trades_recall_and_merge_that_were_between_kernels() {
    let mut old = with_workflow(calm()).shape(3, 3, 1).start().unwrap();
    let (archive, export) = (path(&old, "archive"), path(&old, "export"));
    old.all().into_iter().for_each(|node| old.set_flag(node, "--archive", &archive).unwrap());
    let network = old.interpose().unwrap();
    let kernels = old.wait_until_serving().unwrap().kernels;
    let nodes = [0, 1, 2].map(|kernel| hosts(&kernels[kernel])[0]);
    let mut market = Market::open(&old);
    market.trade(&old, 0..150);

    // A request is sent to the node of its own kernel, which takes it even when it is cut off.
    let mut begun = Vec::new();
    let mut begin = |old: &Cluster, market: &mut Market, buyer: usize, qty: u64| {
        let key = format!("k{}", begun.len());
        let headers = [("prefer", "respond-async"), ("idempotency-key", &key)];
        let path = format!("contract/{}/settle", market.contract(buyer));
        let trade = json!({"qty": qty, "price": PRICE}).to_string();
        let saved = body(&post(old, nodes[(buyer + 1) % 3], &path, &headers, &trade), 202);
        let request = saved["request"].as_str().unwrap().to_owned();
        begun.push((request.clone(), market.book(buyer, qty).key(key)));
        request
    };
    // Two more firms, which stay whole, trade on the third kernel under a contract on the first.
    let [payer, payee] = ["payer", "payee"].map(|name| old.id_on(2, "firm", name).unwrap());
    old.send(&actors::open_firm(&payer, PRICE, &BTreeMap::new())).unwrap();
    old.send(&actors::open_firm(&payee, 0, &[("S".into(), 1)].into())).unwrap();
    let distant = old.id_on(0, "contract", "distant").unwrap();
    old.send(&actors::open_contract(&distant, &payer, &payee, "S")).unwrap();

    let paused = [
        (format!("{}@branch-0", market.name(1)), 0),
        (format!("{}@branch-2", market.name(0)), 2),
        (format!("firm/{payee}"), 2),
    ];
    let paused = paused.map(|(vat, kernel)| (vat, old.node(nodes[kernel]).url.clone()));
    // The sale is admitted before the payee's pause, and reaches its firms after it.
    network.cut(nodes.iter().flat_map(|&from| nodes.map(|to| (from, to))));
    let sale = actors::settle(&distant, Trade { qty: 1, price: PRICE }).key("sale");
    let headers = [("prefer", "respond-async"), ("idempotency-key", "sale")];
    let trade = json!({"qty": 1, "price": PRICE}).to_string();
    let saved = post(&old, nodes[0], &format!("contract/{distant}/settle"), &headers, &trade);
    let replying = body(&saved, 202)["request"].as_str().unwrap().to_owned();
    crank(&old, &["vat", "pause", &paused[2].0, "--url", &paused[2].1]);
    network.heal(false);
    old.wait_until_serving().unwrap();
    paused[..2].iter().for_each(|(vat, _)| drop(crank(&old, &["vat", "pause", vat])));

    // The first firm holds its cash while the second recalls its shares, from a paused branch too.
    let recalling = begin(&old, &mut market, 0, SHARES * 9 / 10);
    let state = format!("/v1/state/{}", market.name(1));
    let awaits_one = |old: &Cluster| {
        let maps = body(&old.get(1, &state).unwrap(), 200)["maps"].take();
        let mut rows = maps.as_array()?.iter().flat_map(|it| it["rows"].as_array()).flatten();
        rows.any(|it| it["value"]["loans"]["awaited"] == 1).then_some(())
    };
    old.wait_for("the other branches to return their rights", awaits_one).unwrap();
    // The first firm's paused branch is to decide a trade, and is the first to be merged.
    let deciding = begin(&old, &mut market, 2, 7);
    for buyer in [&market.firms[2], &payer] {
        let holds = |old: &Cluster| {
            let has: Balance = old.result(&actors::balance(buyer)).unwrap();
            (has.open_holds == 1).then_some(())
        };
        old.wait_for("the buyer's hold", holds).unwrap();
    }
    let merge = Request::call("firm", &market.firms[0], "merge").until_saved();
    let merge = old.send(&merge).unwrap().request.unwrap();
    // A stream keeps its order, so what these follow has arrived.
    for (from, to) in [(0, 2), (1, 0)] {
        let drill = fresh_id(&old, from, "drill");
        expect_notices(&mut old, &drill, &market.firms[to], 0);
    }

    network.cut(nodes.iter().flat_map(|&from| nodes.map(|to| (from, to))));
    paused.iter().for_each(|(vat, url)| drop(crank(&old, &["vat", "resume", vat, "--url", url])));
    let unheard = begin(&old, &mut market, 2, 11);
    // The third firm holds its shares, and the second's branch must ask its home for so much cash.
    let asking = begin(&old, &mut market, 1, SHARES * 6 / 10);

    let between = [
        (&recalling, 1, "return"),
        (&merge, 0, "absorb"),
        // The merge has passed it in the paused branch, which has thus closed and must ask its home.
        (&deciding, 0, "change"),
        (&replying, 0, "reply"),
        (&unheard, 2, "exchange"),
        (&asking, 1, "change"),
    ];
    let has_all = |old: &Cluster| {
        let (status, _) = offline(old, &["history", "export", &export, "--from", &archive]);
        let has =
            |&(it, kernel, word): &(&String, _, _)| is_pending(old, &export, it, kernel, word);
        (status == 0 && between.iter().all(has)).then_some(())
    };
    old.wait_for("the archive to have all that", has_all).unwrap();
    old.kill(&old.all()).unwrap();
    let in_flight = passes(&old, &["replay", &export])["streams"]["in_flight"].as_u64();
    assert!(in_flight >= Some(between.len() as u64), "{in_flight:?}");

    // Nobody sends anything again until each request has ended by itself.
    let mut new = calm().without_app().flags(["--restore", &export]).start().unwrap();
    let mut result_of = |request: &str| {
        let ask = |new: &Cluster| new.get(1, &format!("/v1/requests/{request}")).ok();
        let ended = new.wait_for(request, |new| ask(new).filter(|it| it.status != 202));
        body(&ended.unwrap(), 200)["result"].take()
    };
    begun.push((replying, sale));
    for (request, _) in &begun {
        assert_eq!(result_of(request), json!({"status": "settled"}));
    }
    result_of(&merge);
    market.check(&new);
    for (firm, cash, shares) in [(&payer, 0, 1), (&payee, PRICE, 0)] {
        let has: Balance = new.result(&actors::balance(firm)).unwrap();
        let owned = has.holdings.get("S").copied().unwrap_or(0);
        assert_eq!((has.cash, owned, has.open_holds), (cash, shares, 0), "{firm}");
    }
    assert_eq!([0, 1].map(|firm| market.branches(&new, firm).len()), [0, 3]);
    for (request, again) in &begun {
        assert_eq!(new.send(again).unwrap().request.as_ref(), Some(request));
    }

    // No right was lost or doubled: each firm can sell all of its shares, and then no kernel finds one more.
    for seller in [1, 2, 0] {
        let (buyer, shares) = ((seller + 2) % 3, market.books[seller].1);
        let sell = |qty| actors::settle(market.contract(buyer), Trade { qty, price: 0 });
        let status = |qty| new.result::<Settlement>(&sell(qty)).unwrap().status;
        assert_eq!([shares + 1, shares].map(status), [Status::Rejected, Status::Settled]);
        market.books[seller].1 = 0;
        market.books[buyer].1 += shares;
        for kernel in 0..3 {
            let (contract, firm) = (fresh_id(&new, kernel, "contract"), &market.firms[seller]);
            new.send(&actors::open_contract(&contract, firm, firm, "S")).unwrap();
            let one_more = actors::settle(contract, Trade { qty: 1, price: 0 });
            assert_eq!(new.result::<Settlement>(&one_more).unwrap().status, Status::Rejected);
        }
    }
    market.check(&new);
    new.audit(&new.folder().join("export")).unwrap();
}
