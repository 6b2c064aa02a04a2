//! Cancelling a request. `undo_property` cancels generated handlers at each of their points.

use bank_actors::Op::{self, *};
use bank_actors::{End, Target};
use crank_abi::FailureKind;
use crank_kernel::{
    Answer, Code, Command, Directive, Input, KernelId, Key, Notice, Query, RequestId,
};
use rand::RngExt;
use serde_json::json;

use crate::cluster::{Cluster, Ticket, actor};
use crate::exchange::verdict;
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::recovery::Logs;
use crate::typescript::build_project;

const LONG_MS: u64 = 1_000_000;

impl Cluster {
    /// Runs until a request is admitted.
    pub fn id_of(&mut self, ticket: Ticket) -> RequestId {
        self.run_until(|it| *it.fate(ticket) != Fate::Unheard);
        match self.fate(ticket) {
            Fate::Saved(request) => *request,
            Fate::Finished(finished) => finished.request,
            other => panic!("it was not admitted: {other:?}"),
        }
    }

    pub fn begin_cancel(&mut self, ticket: Ticket) -> Ticket {
        let request = self.id_of(ticket);
        self.begin_directive(request.kernel.0 as usize, Command::Cancel { request, owner: None })
    }

    fn cancel(&mut self, ticket: Ticket) -> Fate {
        let cancel = self.begin_cancel(ticket);
        self.wait(cancel)
    }

    #[track_caller]
    fn assert_cancels(&mut self, ticket: Ticket) {
        assert_eq!(self.cancel(ticket), Fate::Done);
        assert_eq!(self.fate(ticket).failure().kind, FailureKind::Cancelled);
    }
}

/// A funded ledger on each of three kernels.
struct Bank {
    cluster: Cluster,
    ids: [String; 3],
}

impl Bank {
    fn new() -> Self {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        let ids = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
        ids.iter().for_each(|id| _ = cluster.call(&format!("ledger/{id}"), "fund", &100).bytes());
        Self { cluster, ids }
    }

    fn to(&self, kernel: usize) -> Target {
        Target { id: self.ids[kernel].clone(), is_nearest: false }
    }

    fn call(&self, kernel: usize, ops: Vec<Op>) -> Op {
        Call(self.to(kernel), 9 * LONG_MS, ops)
    }

    fn begin(&mut self, ops: &[Op]) -> Ticket {
        let ticket = self.cluster.start(&format!("ledger/{}", self.ids[0]), "run", &ops);
        self.cluster.drain();
        ticket
    }

    fn books(&self) -> [([i64; 3], u64); 3] {
        self.ids.each_ref().map(|id| self.cluster.combined(&format!("ledger/{id}"), "books"))
    }
}

#[test]
fn a_cancel_reaches_every_task_of_its_request_and_leaves_nothing() {
    let mut bank = Bank::new();
    let before = bank.books();
    let holds = vec![Apply(-1, true), Hold(-5, vec![Until(9, LONG_MS)], End::Commit)];
    let forwarded = Forward(bank.to(1), 3, bank.to(2), vec![Field(4, true), Sleep(LONG_MS)]);
    let nested = bank.call(2, vec![Row(2, true), bank.call(1, holds)]);
    let request = bank.begin(&[Field(1, true), Join(vec![vec![nested], vec![forwarded]])]);
    assert_eq!(bank.books(), [([1, 0, 100], 0), ([0, 3, 99], 1), ([4, 2, 100], 0)]);

    bank.cluster.assert_cancels(request);
    assert_eq!(bank.books(), before);
    assert_eq!(bank.cluster.cancel(request), Fate::Done, "a repeat is told the same");
    bank.cluster.pass_time(10 * LONG_MS);
    assert_eq!(bank.books(), before);
    bank.cluster.assert_no_incidents();
    bank.cluster.assert_replays(1);
}

#[test]
fn if_any_task_is_past_its_point_of_no_return_all_go_on() {
    let mut bank = Bank::new();
    let nap = || Sleep(LONG_MS);
    let cases = [
        (vec![Field(1, false), nap()], "has no undo"),
        (vec![NoReturn, nap()], "point of no return"),
        (vec![Hold(-1, vec![bank.call(0, vec![nap()])], End::Commit)], "holds amounts"),
        (vec![Apply(1, true), nap()], "may have been spent"),
    ];
    for (done, (ops, why)) in (1..).zip(cases) {
        let willing = bank.call(1, vec![nap(), Row(1, true)]);
        let request = bank.begin(&[Join(vec![vec![willing], vec![bank.call(2, ops)]])]);
        let refusal = bank.cluster.cancel(request).refusal().clone();
        assert!(refusal.code == Code::TooLate && refusal.detail.contains(why), "{refusal:?}");
        bank.cluster.pass_time(LONG_MS);
        bank.cluster.fate(request).bytes();
        assert_eq!(bank.books()[1].0[1], done);
        assert_eq!(bank.cluster.cancel(request).refusal().code, Code::AlreadyEnded);
    }
    bank.cluster.assert_no_incidents();
}

#[test]
fn a_transfer_that_has_agreed_is_not_made_when_its_funds_come_unless_the_cancel_is_refused() {
    for (has_undo, left) in [(true, [101, 100]), (false, [0, 201])] {
        let mut bank = Bank::new();
        let transfer = Transfer(bank.ids[0].clone(), bank.ids[1].clone(), 101, Some(LONG_MS));
        let away = bank.call(2, vec![Field(1, has_undo), Sleep(LONG_MS)]);
        let request = bank.begin(&[Join(vec![vec![transfer], vec![away]])]);
        bank.cluster.network.cut_off = Some(KernelId(2));
        let cancel = bank.cluster.begin_cancel(request);
        (0..30).for_each(|_| bank.cluster.step());
        bank.cluster.call(&format!("ledger/{}", bank.ids[0]), "fund", &1).bytes();
        (0..30).for_each(|_| bank.cluster.step());
        assert_eq!(bank.books()[0], ([0, 0, 101], 0));

        bank.cluster.network.cut_off = None;
        assert_eq!(bank.cluster.wait(cancel) == Fate::Done, has_undo);
        bank.cluster.drain();
        assert_eq!(bank.books()[..2], left.map(|cash| ([0, 0, cash], 0)));
        bank.cluster.assert_no_incidents();
    }
}

#[test]
fn a_task_that_has_agreed_stands_still_until_a_kernel_that_is_away_has_voted() {
    for (has_undo, left) in [(true, 0), (false, 7)] {
        let mut bank = Bank::new();
        let soon_final = bank.call(1, vec![Sleep(LONG_MS), Field(7, false)]);
        let away = bank.call(2, vec![Field(1, has_undo), Sleep(2 * LONG_MS)]);
        let request = bank.begin(&[Join(vec![vec![soon_final], vec![away]])]);
        bank.cluster.network.cut_off = Some(KernelId(2));
        let cancel = bank.cluster.begin_cancel(request);
        for _ in 0..3 {
            (0..30).for_each(|_| bank.cluster.step());
            bank.cluster.time.0 += LONG_MS / 2;
        }
        assert!(bank.cluster.fate(cancel).is_open() && bank.books()[1].0[0] == 0);

        bank.cluster.network.cut_off = None;
        assert_eq!(bank.cluster.wait(cancel) == Fate::Done, has_undo);
        bank.cluster.pass_time(LONG_MS);
        assert_eq!(bank.books()[1].0[0], left);
        assert!(!bank.cluster.fate(request).is_open());
        bank.cluster.assert_no_incidents();
    }
}

#[test]
fn a_late_copy_of_a_cancel_that_was_refused_cancels_nothing() {
    let mut bank = Bank::new();
    let asks = Hold(-1, vec![bank.call(1, vec![Sleep(LONG_MS)])], End::Release);
    let ticket = bank.begin(&[asks, Sleep(LONG_MS)]);
    let command = Command::Cancel { request: bank.cluster.id_of(ticket), owner: None };
    let input = Input::Directive(Box::new(Directive::new(Key::Text("k".into()), command)));
    for pause_ms in [LONG_MS, 0] {
        let copy = bank.cluster.submit_to(0, input.clone());
        assert_eq!(bank.cluster.wait(copy).refusal().code, Code::TooLate);
        bank.cluster.pass_time(pause_ms);
    }
    bank.cluster.assert_cancels(ticket);
}

#[test]
fn a_client_cancels_only_its_own_request_also_one_that_has_forwarded() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let [first, far] = [0, 2].map(|kernel| cluster.id_on(kernel, "drill", "d"));
    let drill = format!("drill/{first}");
    let nap = cluster.start(&drill, "nap", &json!({"ms": 60_000}));
    let request = cluster.id_of(nap);
    let other = RequestId { batch: request.batch.next(), ..request };
    for (request, owner) in [(request, "eve"), (other, "exchange"), (request, "exchange")] {
        assert!(cluster.fate(nap).is_open());
        let fate = cluster.direct(0, Command::Cancel { request, owner: Some(owner.into()) });
        assert!(!cluster.fate(nap).is_open() || fate.refusal().code == Code::UnknownRequest);
    }
    assert_eq!(cluster.fate(nap).failure().kind, FailureKind::Cancelled);

    let relay = cluster.start(&drill, "relay", &json!({"path": [far], "forward": true}));
    let handler = Query::Handler(cluster.id_of(relay), "exchange".into());
    assert_eq!(cluster.query(0, &handler), Answer::Handler(actor(&drill), "relay".into()));
}

#[test]
fn a_request_that_never_sleeps_is_cancelled_between_two_calls() {
    for partner in 0..2 {
        let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
        let [first, partner] =
            [(0, "a"), (partner, "b")].map(|(at, stem)| cluster.id_on(at, "drill", stem));
        let endless = json!({"partner": partner, "calls": 1_u64 << 60});
        let rally = cluster.start(&format!("drill/{first}"), "rally", &endless);
        cluster.assert_cancels(rally);
    }
}

#[test]
fn a_trade_can_be_cancelled_until_its_second_firm_has_been_asked() {
    let typescript = build_project("../../../apps/tidewater/five/typescript");
    for wasm in [crank_forge::app("tidewater-five").to_vec(), typescript] {
        let mut cluster = Cluster::new(3, &[], Calm, 0);
        cluster.deploy(&wasm).unwrap();
        let buyer = cluster.open_firm(1, (100, 0), false);
        let seller = cluster.open_firm(2, (0, i64::MAX), false);
        let contract = cluster.open_contract(0, &buyer, &seller);
        let offer_as_it_is_paused = |cluster: &mut Cluster, firm: &str| {
            cluster.network.cut_off = Some(KernelId(0));
            cluster.pull(&format!("firm/{firm}"), Command::Pause);
            let trade = cluster.offer(&contract, i64::MAX, 0);
            cluster.id_of(trade);
            cluster.network.cut_off = None;
            trade
        };

        let trade = offer_as_it_is_paused(&mut cluster, &buyer);
        cluster.assert_cancels(trade);
        cluster.resume_all();
        cluster.drain();
        assert_eq!(cluster.books(&buyer), (100, 0, 0));

        // It fits only if the contract has given up the room that it had reserved for the first.
        let trade = offer_as_it_is_paused(&mut cluster, &seller);
        cluster.drain();
        assert_eq!(cluster.cancel(trade).refusal().code, Code::TooLate);
        cluster.resume_all();
        assert_eq!(verdict(&cluster.wait(trade)), "settled");
        assert_eq!(cluster.books(&buyer), (100, i64::MAX, 0));
        cluster.assert_no_incidents();
    }
}

#[test]
fn cancels_that_race_with_trades_of_split_firms_are_answered_truly() {
    let (cancelled, too_late, _) = race_cancels_with_trades("tidewater-five");
    assert!(cancelled > 20 && too_late > 20, "{cancelled} cancelled, and {too_late} too late");
}

/// A transaction can be cancelled until it has ended.
#[test]
fn so_are_those_that_race_with_transactions() {
    let (cancelled, too_late, settled) = race_cancels_with_trades("tidewater");
    assert!(cancelled > 20 && too_late == 0 && settled > 0, "{cancelled}, {too_late}, {settled}");
}

/// Counts the trades that were cancelled, whose cancels were too late, and that settled.
fn race_cancels_with_trades(app: &str) -> (u32, u32, u32) {
    let (mut cancelled, mut too_late, mut settled) = (0, 0, 0);
    for seed in 0..4 {
        let mut cluster = Cluster::new(3, &[app], Stormy, seed);
        let firms = [1, 2].map(|kernel| cluster.open_firm(kernel, (1000, 1000), seed > 0));
        let contracts = [0, 1].map(|it| cluster.open_contract(0, &firms[it], &firms[1 - it]));
        let mut races = Vec::new();
        for turn in 0..60 {
            let qty = cluster.random.random_range(1..600);
            let trade = cluster.offer(&contracts[turn % 2], qty, 1);
            (0..cluster.random.random_range(0..20)).for_each(|_| cluster.step());
            races.push((trade, cluster.begin_cancel(trade), [qty, -qty][turn % 2]));
        }
        let mut bought = 0;
        for (trade, cancel, qty) in races {
            let (trade, cancel) = (cluster.wait(trade), cluster.wait(cancel));
            if cancel == Fate::Done {
                assert_eq!(trade.failure().kind, FailureKind::Cancelled);
                cancelled += 1;
            } else {
                too_late += u32::from(cancel.refusal().code == Code::TooLate);
                settled += u32::from(verdict(&trade) == "settled");
                bought += if verdict(&trade) == "settled" { qty } else { 0 };
            }
        }
        cluster.drain();
        assert_eq!(cluster.books(&firms[0]), (1000 - bought, 1000 + bought, 0));
        assert_eq!(cluster.books(&firms[1]), (1000 + bought, 1000 - bought, 0));
        cluster.assert_no_incidents();
    }
    (cancelled, too_late, settled)
}

#[test]
fn a_cancel_whose_undo_fails_says_so() {
    let mut bank = Bank::new();
    let request =
        bank.begin(&[bank.call(1, vec![Field(-1, true), Sleep(LONG_MS)]), Field(1, false)]);
    // The undo will overflow.
    bank.begin(&[bank.call(1, vec![Field(1, true), Field(i64::MAX, true)])]);
    assert_eq!(bank.cluster.cancel(request).refusal().code, Code::UndoFailed);
    assert_eq!(bank.cluster.fate(request).stall().kind, FailureKind::Cancelled);
}

#[test]
fn handlers_that_call_on_and_on_are_cancelled_side_by_side_or_after_a_forward() {
    let mut bank = Bank::new();
    let before = bank.books();
    let busy = vec![bank.call(0, vec![Field(1, true)]); 300];
    let cases = [
        Join([1, 2].map(|at| vec![bank.call(at, busy.clone())]).into()),
        bank.call(1, vec![Join(vec![busy.clone(); 3])]),
        Forward(bank.to(1), 1, bank.to(2), busy),
    ];
    for case in cases {
        let request = bank.cluster.start(&format!("ledger/{}", bank.ids[0]), "run", &[case]);
        (0..30).for_each(|_| bank.cluster.step());
        let deliveries = bank.cluster.deliveries();
        bank.cluster.assert_cancels(request);
        assert!(
            bank.cluster.deliveries() - deliveries < 600,
            "it has let them make all their calls"
        );
        assert_eq!(bank.books(), before);
    }
    bank.cluster.pass_time(LONG_MS);
    bank.cluster.assert_no_incidents();
    bank.cluster.assert_replays(7);
}

#[test]
fn so_are_callees_that_forward_after_each_call() {
    let cases = [[[0, 0], [1, 1]], [[0, 1], [1, 0]], [[2, 2], [1, 2]], [[2, 2], [2, 2]]];
    for (kernels, front) in cases.into_iter().flat_map(|it| [(it, "g"), (it, "front")]) {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        let pairs = kernels.map(|pair| pair.map(|kernel| cluster.id_on(kernel, "gate", "g")));
        let (front, polled) = (cluster.id_on(0, "gate", front), cluster.id_on(2, "gate", "polled"));
        let request = cluster.start(&format!("gate/{front}"), "poll_all", &(pairs, polled));
        (0..30).for_each(|_| cluster.step());
        let cancel = cluster.begin_cancel(request);
        for _ in 0..300 {
            cluster.time.0 += 50;
            cluster.step();
        }
        assert_eq!(*cluster.fate(cancel), Fate::Done, "{kernels:?} from {front}");
        assert_eq!(cluster.fate(request).failure().kind, FailureKind::Cancelled);
    }
}

#[test]
fn such_a_handler_gets_each_reply_once_if_the_cancel_is_refused() {
    let mut bank = Bank::new();
    let busy = bank.call(1, vec![bank.call(0, vec![Field(1, true)]); 100]);
    let away = bank.call(2, vec![Field(1, false), Sleep(LONG_MS)]);
    let ops = [Join(vec![vec![busy], vec![away]]), Refuse];
    let request = bank.cluster.start(&format!("ledger/{}", bank.ids[0]), "run", &ops);
    (0..30).for_each(|_| bank.cluster.step());
    bank.cluster.network.cut_off = Some(KernelId(2));
    let cancel = bank.cluster.begin_cancel(request);
    (0..3000).for_each(|_| bank.cluster.step());
    assert!(bank.books()[0].0[0] < 100, "it has not stood still");

    bank.cluster.network.cut_off = None;
    assert_eq!(bank.cluster.wait(cancel).refusal().code, Code::TooLate);
    bank.cluster.drain();
    assert_eq!(bank.books()[0].0[0], 100);
    bank.cluster.pass_time(LONG_MS);
    // The change with no undo keeps the others back, until an operator has them sent.
    let [incident] = bank.cluster.all_incidents().try_into().unwrap();
    assert_eq!((incident.failed_undos.len(), bank.books()[0].0[0]), (100, 100));
    assert_eq!(bank.cluster.resolve(&incident, crank_kernel::Remedy::Retry), Fate::Done);
    bank.cluster.drain();
    assert_eq!(bank.books()[0].0[0], 0);
}

#[test]
fn a_transfer_that_has_stood_still_takes_no_funds_that_came_after_its_deadline() {
    let mut bank = Bank::new();
    let transfer = Transfer(bank.ids[0].clone(), bank.ids[1].clone(), 101, Some(5000));
    let away = bank.call(2, vec![Field(1, false), Sleep(LONG_MS)]);
    let request = bank.begin(&[Join(vec![vec![transfer], vec![away]])]);
    bank.cluster.network.cut_off = Some(KernelId(2));
    let cancel = bank.cluster.begin_cancel(request);
    (0..30).for_each(|_| bank.cluster.step());
    bank.cluster.time.0 += 60_000;
    bank.cluster.call(&format!("ledger/{}", bank.ids[0]), "fund", &1).bytes();
    (0..30).for_each(|_| bank.cluster.step());

    bank.cluster.network.cut_off = None;
    assert_eq!(bank.cluster.wait(cancel).refusal().code, Code::TooLate);
    bank.cluster.drain();
    assert_eq!(bank.books()[0], ([0, 0, 101], 0));
}

#[test]
fn callees_that_are_open_transactions_or_still_queued_agree() {
    for has_undo in [true, false] {
        let mut bank = Bank::new();
        let [paused, idle] = ["paused", "idle"].map(|stem| bank.cluster.id_on(1, "ledger", stem));
        let paused_name = &format!("ledger/{paused}");
        let to = |id: &String| Target { id: id.clone(), is_nearest: false };
        let arms = vec![
            vec![Sleep(10), Atomically(to(&idle), vec![to(&paused)])],
            vec![Sleep(10), Call(to(&paused), LONG_MS, vec![Row(1, true)])],
            vec![bank.call(2, vec![Field(1, has_undo), Sleep(LONG_MS)])],
        ];
        let request = bank.cluster.start(&format!("ledger/{}", bank.ids[0]), "run", &[Join(arms)]);
        bank.cluster.id_of(request);
        bank.cluster.pull(paused_name, crank_kernel::Command::Pause);
        bank.cluster.pass_time(100);
        bank.cluster.network.cut_off = Some(KernelId(2));
        let cancel = bank.cluster.begin_cancel(request);
        (0..30).for_each(|_| bank.cluster.step());
        bank.cluster.pull(paused_name, crank_kernel::Command::Resume);
        (0..30).for_each(|_| bank.cluster.step());
        let books = |bank: &Bank| bank.cluster.combined::<([i64; 3], u64)>(paused_name, "books").0;
        assert_eq!(books(&bank), [0; 3], "they have not stood still");

        bank.cluster.network.cut_off = None;
        assert_eq!(bank.cluster.wait(cancel) == Fate::Done, has_undo);
        bank.cluster.drain();
        assert_eq!(books(&bank), if has_undo { [0; 3] } else { [1, 1, 0] });
        bank.cluster.assert_no_incidents();
        bank.cluster.assert_replays(3);
    }
}

/// The lock's holder could itself be waiting behind a reply that the cancel keeps back.
#[test]
fn a_task_whose_reply_waits_for_a_lock_agrees() {
    let mut bank = Bank::new();
    let locked = bank.call(1, vec![bank.call(0, vec![Sleep(500)]), Field(1, false)]);
    let other = bank.call(0, vec![Row(1, true), Sleep(LONG_MS)]);
    let request = bank.begin(&[Join(vec![vec![locked], vec![other]])]);
    // Its root never hears the vote of the part that has the lock.
    let locks = [Atomically(bank.to(2), vec![bank.to(1)])];
    bank.cluster.start(&format!("ledger/{}", bank.ids[2]), "run", &locks);
    bank.cluster.network.cut_off = Some(KernelId(2));
    (0..600).for_each(|_| bank.cluster.step());
    let cancel = bank.cluster.begin_cancel(request);
    (0..100).for_each(|_| bank.cluster.step());
    let name = &format!("ledger/{}", bank.ids[0]);
    let books: ([i64; 3], u64) = bank.cluster.combined(name, "books");
    assert_eq!(books.0[1], 0, "the cancel has not been decided");

    bank.cluster.network.cut_off = None;
    assert_eq!(bank.cluster.wait(cancel), Fate::Done);
    bank.cluster.drain();
    assert_eq!(bank.books()[1].0[0], 1, "only the transaction's change stays");
}

#[test]
fn a_cancel_that_is_queued_or_under_way_at_a_recoverys_cut_gets_its_notice() {
    for fuel in [Some(0), None] {
        let mut bank = Bank::new();
        let request = bank.begin(&[bank.call(2, vec![Sleep(LONG_MS)])]);
        let cluster = &mut bank.cluster;
        (cluster.network.cut_off, cluster.fuel) = (Some(KernelId(2)), fuel);
        let cancel = cluster.begin_cancel(request);
        (0..30).for_each(|_| cluster.step());
        assert!(cluster.fate(cancel).is_open());

        let cut = cluster.members[0].log.len();
        let (after, _) = Logs::losing(cluster, cut).recover();
        let notices = after.members[0].log.iter().flat_map(|it| &it.1.notices);
        let refusals = notices.filter_map(|notice| match notice {
            Notice::Refused(attempt, problem) => {
                Some((attempt.batch.0 <= cut as u64, problem.code))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(refusals), [(true, Code::Unavailable)], "with fuel {fuel:?}");
    }
}

#[test]
#[should_panic(expected = "cancels pass the kernel's quota")]
fn cancels_keep_to_the_kernels_backlog() {
    let mut settings = crate::cluster::cramped(1);
    settings.quotas.kernel_backlog = 60;
    let mut cluster = Cluster::with_settings(&settings, &["deals"], Calm, 0);
    let first = cluster.start("firm/first", "open", &1);
    let request = cluster.id_of(first);
    cluster.fuel = Some(1);
    (0..100).for_each(|nth| _ = cluster.start(&format!("firm/f{nth}"), "open", &1));
    (0..20).for_each(|_| _ = cluster.begin_directive(0, Command::Cancel { request, owner: None }));
    cluster.step();
    let queued = cluster.members[0].kernel.pressure().queued_requests;
    assert!(queued <= 60, "cancels pass the kernel's quota: {queued}");
}
