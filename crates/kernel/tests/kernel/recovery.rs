//! A recovery's cut and redo, on histories from which the ends of some kernels' logs are taken away.

use std::collections::BTreeMap;

use crank_kernel::{
    Batch, BatchIndex, Event, Input, Kernel, KernelId, Notice, Outcome, Request, RequestId,
    Settings, Time,
};
use crank_redo::{ClientRecord, Error, Report, Surviving, Survivors};
use deals_actors::Op::{Apply, Near, Try};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SANDBOX};
use crate::deals::{firms, make_scarce};
use crate::fate::Fate;
use crate::network::Weather::Stormy;

const FIRMS: usize = 6;

/// Trades as transactions, and as workflows.
const APPS: [&str; 2] = ["tidewater", "tidewater-five"];

/// The settings and the time of a cluster, what is left of each kernel's log, how long each was, and what clients have kept.
pub struct Logs((Settings, Time), Vec<Vec<Surviving>>, Vec<usize>, pub Vec<ClientRecord>);

impl Survivors for Logs {
    fn kernels(&self) -> u32 {
        self.0.0.kernels
    }

    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error> {
        Ok(Kernel::new(kernel, self.0.0.clone(), SANDBOX.clone()))
    }

    fn tail(&self, kernel: KernelId) -> &[Surviving] {
        &self.1[kernel.0 as usize]
    }

    fn is_whole(&self, kernel: KernelId) -> bool {
        self.tail(kernel).len() == self.2[kernel.0 as usize]
    }

    fn records(&self) -> &[ClientRecord] {
        &self.3
    }

    fn earlier(&self, _: KernelId, _: BatchIndex) -> Result<Batch, Error> {
        unreachable!("the floor is before the first batch")
    }
}

impl Logs {
    /// All batches, but of kernel 0 only the first so many.
    pub fn losing(cluster: &Cluster, survive: usize) -> Self {
        let log = |member: &crate::cluster::Member| {
            Vec::from_iter(member.log.iter().map(|it| Surviving {
                batch: it.0.encode(),
                hash: Some(it.1.hash),
                is_committed: true,
            }))
        };
        let mut logs = Vec::from_iter(cluster.members.iter().map(log));
        let lengths = logs.iter().map(Vec::len).collect();
        logs[0].truncate(survive);
        Self((cluster.settings.clone(), cluster.time), logs, lengths, Vec::new())
    }

    pub fn tail_mut(&mut self, kernel: usize) -> &mut Vec<Surviving> {
        &mut self.1[kernel]
    }

    /// Each kernel's log is replayed, as its replicas would.
    pub fn recover(&self) -> (Cluster, Report) {
        let recovered = crank_redo::recover(self, &Default::default()).unwrap();
        let mut cluster = Cluster::of_kernels(recovered.kernels, self.0.1);
        cluster.settings = self.0.0.clone();
        for (id, (member, batches)) in (0..).zip(cluster.members.iter_mut().zip(recovered.batches))
        {
            let mut replica = self.at_floor(KernelId(id)).unwrap();
            for (batch, hash) in batches {
                let batch = Batch::decode(&batch).unwrap();
                let mut outputs = replica.run(&batch).unwrap();
                assert_eq!(outputs.hash, hash);
                // Feeds go by this time.
                outputs.pressure.time = replica.mark().time;
                member.log.push((batch, outputs));
            }
        }
        cluster.drain();
        (cluster, recovered.report)
    }
}

/// A kernel's events up to a batch, each with its place.
pub fn feed(cluster: &Cluster, kernel: usize, batches: usize) -> Vec<(Time, BatchIndex, Event)> {
    let outputs = cluster.members[kernel].log.iter().take(batches).map(|it| &it.1);
    outputs
        .flat_map(|it| it.emitted.iter().map(|event| (it.pressure.time, it.batch, event.decode())))
        .collect()
}

/// Requires that every event that survives keeps its place. Gives the trades of each contract that a reader then has booked.
fn booked(before: &Cluster, survive: usize, after: &Cluster) -> BTreeMap<String, u64> {
    let mut booked = Vec::new();
    for kernel in 0..before.members.len() {
        let old = feed(before, kernel, if kernel == 0 { survive } else { usize::MAX });
        let new = feed(after, kernel, usize::MAX);
        assert!(new.starts_with(&old), "kernel {kernel} has other events than its readers had");
        for (_, batch, Event { actor, topic, data, .. }) in new {
            let (actor, data) = (actor.to_string(), crate::cluster::decode::<Value>(&data));
            if topic == "settled" {
                booked.push((actor, json!({"batch": batch, "data": data})));
            } else {
                assert_eq!(topic, "retracted:settled");
                booked.remove(
                    booked.iter().position(|it| (&it.0, &it.1) == (&actor, &data)).unwrap(),
                );
            }
        }
    }
    booked.into_iter().fold(BTreeMap::new(), |mut counts, (contract, _)| {
        *counts.entry(contract).or_default() += 1;
        counts
    })
}

/// Every request that was answered, with its id and its answer.
pub fn answered(cluster: &Cluster) -> Vec<(Request, RequestId, BatchIndex, Outcome)> {
    let inputs = cluster.members.iter().flat_map(|it| &it.log).flat_map(|it| &it.0.inputs);
    let requests = inputs
        .filter_map(|it| if let Input::Request(it) = it { Some((it.digest(), it)) } else { None });
    let requests = BTreeMap::from_iter(requests);
    let ends = cluster.outputs().flat_map(|it| &it.notices).filter_map(|notice| match notice {
        Notice::Finished(it) => {
            Some((requests[&it.request.key].clone(), it.request, it.batch, it.outcome.clone()))
        }
        _ => None,
    });
    ends.collect()
}

/// Opens firms, and has them trade at random with contracts on these kernels. Gives the length of kernel 0's log halfway.
fn trade(cluster: &mut Cluster, funds: u64, roots: &[usize]) -> usize {
    let firms =
        Vec::from_iter((0..FIRMS).map(|it| cluster.id_on(it % 3, "firm", &format!("f{it}-"))));
    let mut contracts = Vec::new();
    for firm in &firms {
        cluster
            .call(
                &format!("firm/{firm}"),
                "open",
                &json!({"cash": funds, "holdings": {"ACME": funds}}),
            )
            .bytes();
    }
    for number in 0..4 * FIRMS {
        let (buyer, seller) =
            (&firms[number % FIRMS], &firms[(number + 1 + number / FIRMS) % FIRMS]);
        let name = format!(
            "contract/{}",
            cluster.id_on(roots[number % roots.len()], "contract", &format!("c{number}-"))
        );
        cluster
            .call(&name, "open", &json!({"buyer": buyer, "seller": seller, "symbol": "ACME"}))
            .bytes();
        contracts.push(name);
    }
    let mut halfway = 0;
    for number in 0..300 {
        let (contract, qty) =
            (cluster.random.random_range(0..contracts.len()), cluster.random.random_range(1..=6));
        cluster.start(&contracts[contract], "settle", &json!({"qty": qty, "price": 1}));
        (0..cluster.random.random_range(0..8)).for_each(|_| cluster.step());
        if number == 100 {
            halfway = cluster.members[0].log.len();
        }
    }
    cluster.drain();
    halfway
}

/// Requires that each answer that survives stands or is listed, and that the books follow from the answers that stand.
fn check(before: &Cluster, survive: usize, funds: u64) -> Report {
    let (mut after, report) = Logs::losing(before, survive).recover();
    check_lost(before, survive, &report);
    let mut settled = BTreeMap::<String, u64>::new();
    for (request, id, batch, first) in answered(before) {
        let is_lost = id.kernel == KernelId(0) && batch.0 > survive as u64;
        let listed = report.changed.iter().find(|it| it.request == id);
        let Fate::Finished(now) = after.send(request.clone()) else {
            panic!("{request:?} is refused")
        };
        if !is_lost {
            assert_eq!(
                (now.request, Some(&now.outcome)),
                (id, listed.map_or(Some(&first), |it| it.after.as_ref()))
            );
        }
        if let (Outcome::Returned(result), "settle") = (&now.outcome, request.method()) {
            let count = settled.entry(request.actor().to_string()).or_default();
            *count += u64::from(crate::cluster::decode::<Value>(result)["status"] == "settled");
        }
    }
    after.drain();
    let booked = booked(before, survive, &after);
    for (contract, count) in settled {
        assert_eq!(booked.get(&contract).copied().unwrap_or(0), count, "the feed of {contract}");
        assert_eq!(
            after.view::<Value>(&contract, "summary", &())["settled_count"],
            count,
            "{contract}"
        );
    }
    let firms =
        (0..FIRMS).map(|it| format!("firm/{}", after.id_on(it % 3, "firm", &format!("f{it}-"))));
    let books = Vec::from_iter(firms.map(|firm| after.combined::<Value>(&firm, "balance")));
    let sum = |amount: fn(&Value) -> &Value| {
        books.iter().filter_map(|it| amount(it).as_u64()).sum::<u64>()
    };
    let whole = funds * FIRMS as u64;
    assert_eq!(
        (sum(|it| &it["cash"]), sum(|it| &it["holdings"]["ACME"]), sum(|it| &it["open_holds"])),
        (whole, whole, 0)
    );
    report
}

/// Requires that the report names only lost requests as lost, and each that has paid or been paid on another kernel.
fn check_lost(before: &Cluster, survive: usize, report: &Report) {
    let digest_start = |id: &RequestId| u32::from_be_bytes(*id.key.0.first_chunk().unwrap());
    let lost = answered(before)
        .into_iter()
        .filter(|it| it.1.kernel == KernelId(0) && it.1.batch.0 > survive as u64);
    let lost = BTreeMap::from_iter(
        lost.map(|(request, id, _, outcome)| (digest_start(&id), (request, outcome))),
    );
    let named = BTreeMap::from_iter(report.lost.iter().map(|it| (it.tag.digest_start(), it)));
    assert!(named.keys().all(|it| lost.contains_key(it)), "{named:?}");
    for (start, (request, outcome)) in lost {
        let terms = before.view::<Value>(&request.actor().to_string(), "summary", &());
        let is_far = |side| {
            before.home(&crank_kernel::ActorId::new("firm", terms[side].as_str().unwrap())) != 0
        };
        let has_settled = matches!(&outcome, Outcome::Returned(it) if crate::cluster::decode::<Value>(it)["status"] == "settled");
        if has_settled && (is_far("buyer") || is_far("seller")) {
            // A run of the request itself survives if it has met a lock before it was admitted.
            let calls = named[&start].calls.iter();
            let mut calls = calls.filter(|it| it.caller.is_some() || it.actor != request.actor());
            assert!(calls.all(|it| it.actor.actor_type == "firm"));
        }
    }
}

#[test]
fn no_kernel_moves_back_if_nothing_is_lost() {
    let mut cluster = Cluster::new(3, &["tidewater"], Stormy, 1);
    trade(&mut cluster, 10, &[0, 1, 2]);
    let report = check(&cluster, usize::MAX, 10);
    assert!(report.kernels.iter().all(|it| it.cut == it.batch) && report.changed.is_empty());
}

/// Kernel 0 has firms, but no contract.
fn keep_every_answer(app: &str, seed: u64, funds: u64) {
    let mut cluster = Cluster::new(3, &[app], Stormy, seed);
    let survive = trade(&mut cluster, funds, &[1, 2]);
    let Report { redone, changed, .. } = check(&cluster, survive, funds);
    assert!(redone > 100);
    assert!(
        changed.is_empty(),
        "{app}, seed {seed}: {} of {redone} answers change, such as {:?}",
        changed.len(),
        changed.first()
    );
}

#[test]
fn no_answer_changes_if_every_request_survives() {
    for app in APPS {
        for (seed, funds) in (0..).zip([1_000_000, 10, 10, 10, 10, 10]) {
            keep_every_answer(app, seed, funds);
        }
    }
}

/// It was under way at the latest cut, and would now find the funds.
#[test]
fn a_workflow_that_a_lost_batch_rejected_does_not_pay_by_going_on_from_the_cut() {
    keep_every_answer("tidewater-five", 22, 10);
}

#[test]
fn a_rejection_that_no_surviving_run_has_given_is_kept() {
    keep_every_answer("tidewater-five", 17, 10);
}

#[test]
fn the_books_are_whole_and_every_other_answer_stands_when_requests_are_lost() {
    for app in APPS {
        for (seed, funds) in (0..).zip([1_000_000, 10, 10, 10]) {
            let mut cluster = Cluster::new(3, &[app], Stormy, seed);
            let survive = trade(&mut cluster, funds, &[0, 1, 2]);
            let report = check(&cluster, survive, funds);
            println!(
                "{app}, funds {funds}: {} of {} answers change",
                report.changed.len(),
                report.redone
            );
            assert_eq!(report.changed.is_empty(), funds > 10);
            assert!(!report.lost.is_empty());
        }
    }
}

#[test]
fn a_trade_is_revoked_only_if_it_cannot_be_paid_for_without_the_lost_ones() {
    for seed in 1..4 {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let survive = trade(&mut cluster, 10, &[0, 1, 2]);
        let (after, report) = Logs::losing(&cluster, survive).recover();
        let requests = BTreeMap::from_iter(answered(&cluster).into_iter().map(|it| (it.1, it.0)));
        for changed in &report.changed {
            let crank_kernel::RequestParts { actor, argument, .. } =
                &requests[&changed.request].parts();
            let (terms, qty) = (
                after.view::<Value>(&actor.to_string(), "summary", &()),
                crate::cluster::decode::<Value>(argument)["qty"].as_u64(),
            );
            let [buyer, seller] = ["buyer", "seller"].map(|side| {
                after.combined::<Value>(
                    &format!("firm/{}", terms[side].as_str().unwrap()),
                    "balance",
                )
            });
            assert!(
                buyer["cash"].as_u64() < qty || seller["holdings"]["ACME"].as_u64() < qty,
                "seed {seed}: {changed:?}"
            );
        }
    }
}

#[test]
fn no_trade_is_revoked_if_clients_give_back_the_lost_ones() {
    give_back(false);
}

#[test]
fn nor_if_they_give_back_the_rejected_ones_too() {
    give_back(true);
}

fn give_back(has_rejections: bool) {
    let mut cluster = Cluster::new(3, &["tidewater"], Stormy, 1);
    let survive = trade(&mut cluster, 10, &[0, 1, 2]);
    let (mut logs, answers) = (Logs::losing(&cluster, survive), answered(&cluster));
    for (request, id, batch, outcome) in answers.clone() {
        let Outcome::Returned(result) = outcome else { panic!("{request:?} has failed") };
        let is_settled = crate::cluster::decode::<Value>(&result)["status"] == "settled";
        logs.3.extend((is_settled || has_rejections).then_some(ClientRecord {
            request,
            id,
            batch,
            result,
        }));
    }
    let (mut after, report) = logs.recover();
    assert!(report.added > 20 && report.changed.is_empty(), "{report:?}");
    for ClientRecord { request, id, result, .. } in logs.3 {
        let Fate::Finished(now) = after.send(request) else { panic!("{id} is refused") };
        assert_eq!((now.request, now.outcome), (id, Outcome::Returned(result)));
    }
}

#[test]
fn a_lost_request_is_listed_if_it_has_only_changed_a_scarce_asset() {
    let (mut cluster, [root, firm]) = firms(2, [0, 1]);
    make_scarce(&mut cluster, &firm, &root);
    let survive = cluster.members[0].log.len();
    cluster.deal(&root, &[Near(firm, vec![Apply(-90)])]);
    cluster.drain();
    let report = Logs::losing(&cluster, survive).recover().1;
    assert_eq!(report.lost.len(), 1, "the report does not name it");
}

#[test]
fn no_answer_changes_at_scarce_split_assets_if_every_lost_request_is_given_back() {
    give_every_lost_request_back((0..5).chain([22, 27, 31]));
}

#[test]
fn nor_does_one_if_a_lost_request_is_first_placed_before_its_funds() {
    give_every_lost_request_back([59, 62, 119].into_iter());
}

fn give_every_lost_request_back(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let (mut cluster, all) = firms(3, [0, 1, 2, 0, 1, 2]);
        all.iter().for_each(|firm| make_scarce(&mut cluster, firm, &all[0]));
        (cluster.weather, cluster.random) = (Stormy, rand::SeedableRng::seed_from_u64(seed));
        let survive = cluster.members[0].log.len();
        for _ in 0..300 {
            let [root, from, to] = [(); 3].map(|()| &all[cluster.random.random_range(0..FIRMS)]);
            let cash = cluster.random.random_range(20..=50);
            let leg = |firm: &String, change| Near(firm.clone(), vec![Apply(change)]);
            let script = [Try(root.clone(), vec![leg(from, -cash)]), leg(to, cash - 15)];
            let length = cluster.random.random_range(1..=2);
            cluster.begin_deal(root, &script[..length]);
            (0..cluster.random.random_range(0..3)).for_each(|_| cluster.step());
        }
        cluster.drain();
        let mut logs = Logs::losing(&cluster, survive);
        for (request, id, batch, outcome) in answered(&cluster) {
            if let Outcome::Returned(result) = outcome {
                logs.3.push(ClientRecord { request, id, batch, result });
            }
        }
        let changed = logs.recover().1.changed.len();
        assert_eq!(changed, 0, "answers have changed with seed {seed}");
    }
}
