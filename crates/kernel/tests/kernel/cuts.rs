//! A cut is consistent whatever is under way, and the books balance at one that has no open trade.

use bank_actors::{Op, Target};
use crank_kernel::{
    ActorId, Answer, BranchRead, Command, CutEnd, Imbalance, InFlightKind, Input, Kernel, KernelId,
    Query, Remedy,
};
use probe_actors::Step::{Call, Sleep};
use rand::RngExt;

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather::{Calm, Stormy};
use crate::transfers::{MINUTE_MS, Market};

impl Cluster {
    /// Tells the kernels of a cut one by one, with batches in between, so that packets tell some of them first.
    pub fn counted_cut(&mut self, number: u64) -> (Vec<CutEnd>, Option<Imbalance>) {
        let end = |kernel| {
            let ticket = self.submit_to(kernel, Input::Command(Command::Cut { number }));
            self.wait(ticket);
            let (end, imbalance) = match self.query(kernel, &Query::Cut) {
                Answer::Cut(_, Some(end)) => (end, None),
                Answer::CountedCut(end, imbalance) => (end, Some(imbalance)),
                _ => panic!("kernel {kernel} has taken no cut"),
            };
            assert_eq!(end.number, number);
            (*end, imbalance)
        };
        let (ends, imbalances): (_, Vec<_>) = (0..3).map(end).unzip();
        (ends, imbalances.into_iter().sum())
    }

    fn cut(&mut self, number: u64) -> Vec<CutEnd> {
        self.counted_cut(number).0
    }

    /// The kinds of work that keep the next cut from being the first close.
    fn open_trades(&mut self) -> Vec<InFlightKind> {
        let (ends, imbalance) = self.counted_cut(self.members[0].kernel.pressure().cut + 1);
        let is_in_doubt = CutEnd::are_in_doubt(&ends, imbalance, Imbalance::default());
        let suspects = CutEnd::suspects(&ends).filter(|_| is_in_doubt);
        CutEnd::open_trades(&ends).chain(suspects).map(|it| it.kind).collect()
    }

    /// What an index keeps of a firm's branches at a cut must be what those would have answered.
    fn check_branch_books(&self, past: &Self, firm: &str) {
        let (actor, view) = (ActorId::new("firm", firm), "#owned".to_owned());
        let read =
            BranchRead { branches: 3, view: view.clone(), argument: vec![0xf6].into(), only: None };
        let query = Query::Branch { actor: actor.clone(), view, argument: read.argument.clone() };
        for (now, then) in self.members.iter().zip(&past.members) {
            let (next, _) = &now.log[then.kernel.batch().0 as usize];
            let books = then.kernel.branch_books_before(next).unwrap().unwrap().only(&actor);
            let kept = Answer::Branch(books.result(&actor, &read).unwrap());
            assert_eq!(kept, then.kernel.query(&query).unwrap());
        }
    }

    /// The same kernels as they stood at a cut or, with no ends, before their first batches.
    pub fn at(&self, ends: &[CutEnd]) -> Self {
        let mut past = Self::with_settings(&self.settings, &[], Calm, 0);
        for (id, member) in (0..).map(KernelId).zip(&mut past.members) {
            member.kernel = Kernel::new(id, self.settings.clone(), SANDBOX.clone());
        }
        past.advance_to(self, ends);
        past
    }

    /// Runs another cluster's batches up to a cut.
    pub fn advance_to(&mut self, present: &Self, ends: &[CutEnd]) {
        for (index, end) in ends.iter().enumerate() {
            let kernel = &mut self.members[index].kernel;
            let batches = kernel.batch().0 as usize..end.batch.0 as usize;
            for (batch, _) in &present.members[index].log[batches] {
                for input in &batch.inputs {
                    if let Input::Packet(packet) = input {
                        assert!(packet.batch <= ends[packet.from.0 as usize].batch);
                    }
                }
                kernel.run(batch).unwrap();
            }
            assert_eq!(kernel.hash(), end.hash);
        }
    }
}

#[test]
fn a_transfer_is_whole_at_every_cut_and_opens_no_trade_while_it_waits_for_funds() {
    let (mut market, mut open) = (Market::new(4, Stormy, 0), 0);
    market.start(0, &[(0, 1, "gold", 1), (1, 2, "seats", 1)], Some(100 * MINUTE_MS), "answer");
    for number in 1..=60 {
        let from = number as usize % 4;
        market.start(from, &[(from, (from + 1) % 4, "cash", 7)], None, "answer");
        (0..market.cluster.random.random_range(0..150)).for_each(|_| market.cluster.step());
        let is_at_rest = number % 10 == 0;
        is_at_rest.then(|| market.cluster.drain());
        let ends = market.cluster.cut(number);
        let past = market.cluster.at(&ends);
        let stock = |shop| past.combined::<serde_json::Value>(&market.shop(shop), "stock");
        let cash: u64 = (0..4).filter_map(|shop| stock(shop)["amounts"]["cash"].as_u64()).sum();
        let is_open = CutEnd::open_trades(&ends).next().is_some();
        assert!(cash == 400 && !(is_open && is_at_rest), "cut {number}");
        open += u32::from(is_open);
    }
    assert!(open > 0);
}

#[test]
fn the_books_balance_at_every_cut_that_names_no_open_trade() {
    let (mut closed, mut unbalanced) = (0, 0);
    for seed in 0..6 {
        let mut cluster = Cluster::new(3, &["tidewater-five"], Stormy, seed);
        let firms = [0, 1, 2].map(|kernel| cluster.open_firm(kernel, (900, 90), kernel == 2));
        let contracts =
            [(0, 0, 1), (2, 1, 0), (1, 2, 0), (0, 1, 2)].map(|(kernel, buyer, seller)| {
                cluster.open_contract(kernel, &firms[buyer], &firms[seller])
            });
        for number in 1..=40 {
            let (contract, qty) =
                (cluster.random.random_range(0..4), cluster.random.random_range(1..40));
            cluster.offer(&contracts[contract], qty, 7);
            (0..cluster.random.random_range(0..250)).for_each(|_| cluster.step());
            let ends = cluster.cut(number);
            let past = cluster.at(&ends);
            firms.iter().for_each(|firm| cluster.check_branch_books(&past, firm));
            let books = firms.iter().map(|firm| past.books(firm));
            let totals =
                books.fold((0, 0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1, sum.2 + it.2));
            if CutEnd::open_trades(&ends).next().is_none() {
                assert_eq!(totals, (2700, 270, 0), "seed {seed}, cut {number}");
                closed += 1;
            }
            unbalanced += u32::from(totals.0 != 2700);
        }
        cluster.drain();
        assert_eq!(CutEnd::open_trades(&cluster.cut(41)).next(), None);
    }
    assert!(
        closed >= 10 && unbalanced >= 5,
        "{closed} cuts closed, and {unbalanced} did not balance"
    );
}

#[test]
fn the_books_balance_at_every_cut_amid_transactions() {
    let mut with_open = 0;
    for seed in 0..6 {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let firms = [0, 1, 2].map(|kernel| cluster.open_firm(kernel, (900, 90), kernel == 2));
        let contracts =
            [(0, 0, 1), (2, 1, 0), (1, 2, 0), (0, 1, 2)].map(|(kernel, buyer, seller)| {
                cluster.open_contract(kernel, &firms[buyer], &firms[seller])
            });
        for number in 1..=40 {
            let (contract, qty) =
                (cluster.random.random_range(0..4), cluster.random.random_range(1..40));
            cluster.offer(&contracts[contract], qty, 7);
            (0..cluster.random.random_range(0..250)).for_each(|_| cluster.step());
            let ends = cluster.cut(number);
            let past = cluster.at(&ends);
            let books = firms.iter().map(|firm| past.books(firm));
            let totals = books.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            assert_eq!(totals, (2700, 270), "seed {seed}, cut {number}");
            with_open += u32::from(past.members.iter().any(|it| it.kernel.open_transactions() > 0));
        }
    }
    assert!(with_open >= 10, "only {with_open} cuts had open transactions");
}

#[test]
fn a_trade_that_waits_is_named_and_a_request_that_has_changed_nothing_is_not() {
    let mut cluster = Cluster::new(3, &["tidewater-five", "probe"], Calm, 0);
    cluster.begin("a", &[Call("b".into(), vec![Sleep(60_000)])]);
    let firms = [0, 1].map(|kernel| cluster.open_firm(kernel, (900, 90), false));
    let contract = cluster.open_contract(0, &firms[0], &firms[1]);
    assert_eq!(CutEnd::open_trades(&cluster.cut(1)).next(), None);

    cluster.offer(&contract, 1, 1);
    cluster.pull(&format!("firm/{}", firms[1]), Command::Pause);
    cluster.drain();
    let ends = cluster.cut(2);
    let named =
        CutEnd::open_trades(&ends).map(|it| (it.kind, &*it.invocation.as_ref().unwrap().method));
    assert_eq!(
        Vec::from_iter(named),
        [
            (InFlightKind::Task, "settle"),
            (InFlightKind::Task, "exchange"),
            (InFlightKind::Call, "decide")
        ]
    );
}

/// Has one ledger take 10 out of its escrow, have another put it in, and answer. Until `complete` lets the second do that,
/// the cash is in neither, and a cut must name the given kind of work. See `journal/bugs/close-misses-a-credit.md`.
fn transfer(credit: fn(Target) -> Op, kind: InFlightKind, complete: fn(&mut Cluster)) {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let cash = |cluster: &Cluster, id| {
        cluster.view::<([i64; 3], u64)>(&format!("ledger/{id}"), "books", &()).0[2]
    };
    cluster.call("ledger/a", "fund", &100).bytes();
    cluster.call("ledger/b", "fund", &100).bytes();
    let ops = [Op::Apply(-10, false), credit(Target { id: "b".into(), is_nearest: false })];
    let ticket = cluster.start("ledger/a", "run", &ops);
    cluster.drain();
    cluster.pass_time(1_000);
    cluster.wait(ticket).bytes();
    assert_eq!([cash(&cluster, "a"), cash(&cluster, "b")], [90, 100]);
    assert_eq!(cluster.open_trades(), [kind]);

    complete(&mut cluster);
    cluster.drain();
    assert_eq!([cash(&cluster, "a"), cash(&cluster, "b")], [90, 110]);
    assert_eq!(cluster.open_trades(), []);
}

fn late_credit() -> Vec<Op> {
    vec![Op::Sleep(60_000), Op::Apply(10, false)]
}

#[test]
fn a_trade_is_open_while_the_handler_of_its_message_waits() {
    transfer(|to| Op::Send(to, late_credit()), InFlightKind::Task, |it| it.pass_time(60_000));
}

#[test]
fn a_trade_is_open_until_a_call_that_has_timed_out_has_ended() {
    transfer(|to| Op::Try(to, 1, late_credit()), InFlightKind::Task, |it| it.pass_time(60_000));
}

#[test]
fn a_trade_stays_open_if_its_handler_has_ignored_a_timeout_and_that_call_was_withdrawn() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    cluster.call("ledger/a", "fund", &100).bytes();
    let b = Target { id: "b".into(), is_nearest: false };
    let ops = [Op::Apply(-10, false), Op::Try(b, 1, vec![Op::Apply(10, false)])];
    let ticket = cluster.start("ledger/a", "run", &ops);
    cluster.id_of(ticket);
    cluster.pull("ledger/b", Command::Pause);
    cluster.pass_time(1_000);
    cluster.wait(ticket).bytes();
    cluster.drain();
    assert_eq!(cluster.open_trades(), [InFlightKind::Call, InFlightKind::DeadLetter]);

    cluster.pull("ledger/b", Command::Resume);
    cluster.drain();
    assert_eq!(cluster.open_trades(), [InFlightKind::DeadLetter]);
    let [letter] = cluster.all_incidents().try_into().unwrap();
    assert!(letter.failure.message.contains("was withdrawn"));

    cluster.resolve(&letter, crank_kernel::Remedy::Retry);
    cluster.drain();
    assert_eq!(cluster.open_trades(), []);
    assert_eq!(cluster.combined::<([i64; 3], u64)>("ledger/b", "books").0[2], 10);
}

#[test]
fn a_trade_is_open_while_its_message_is_a_dead_letter() {
    // The message first takes a fee, which the ledger cannot pay yet.
    let credit = |to| Op::Send(to, vec![Op::Apply(-500, false), Op::Apply(10, false)]);
    transfer(credit, InFlightKind::DeadLetter, |cluster| {
        cluster.call("ledger/b", "fund", &500).bytes();
        let letter = cluster.all_incidents().remove(0);
        cluster.resolve(&letter, Remedy::Retry);
    });
}

#[test]
fn a_trade_is_open_while_it_waits_for_a_timer_or_a_message_to_its_own_actor() {
    fn credit(to: Target) -> Op {
        Op::Call(to, 1_000, vec![Op::Apply(10, false)])
    }
    let wait = |cluster: &mut Cluster| cluster.pass_time(60_000);
    transfer(|to| Op::Later(60_000, vec![credit(to)]), InFlightKind::Timer, wait);
    let by_two_timers = |to| Op::Later(1, vec![Op::Later(50_000, vec![credit(to)])]);
    transfer(by_two_timers, InFlightKind::Timer, wait);
    let by_message = |to| {
        Op::Send(Target { id: "a".into(), is_nearest: false }, vec![Op::Sleep(60_000), credit(to)])
    };
    transfer(by_message, InFlightKind::Task, wait);
}

#[test]
fn a_trade_stays_open_after_the_retry_of_its_dead_letter_has_passed_it_on() {
    let credit = |to| {
        Op::Send(to, vec![Op::Later(60_000, vec![Op::Apply(10, false)]), Op::Apply(-500, false)])
    };
    transfer(credit, InFlightKind::DeadLetter, |cluster| {
        cluster.call("ledger/b", "fund", &500).bytes();
        let letter = cluster.all_incidents().remove(0);
        cluster.resolve(&letter, Remedy::Retry);
        cluster.drain();
        assert_eq!(cluster.open_trades(), [InFlightKind::Timer]);
        cluster.pass_time(60_000);
    });
}

#[test]
fn a_trade_whose_call_fails_after_its_caller_has_ended_is_open_at_every_step() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let [a, b] = [0, 1].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
    let payer = format!("ledger/{a}");
    cluster.call(&payer, "fund", &100).bytes();
    let credit =
        Op::Try(Target { id: b, is_nearest: false }, 1, vec![Op::Sleep(60_000), Op::Refuse]);
    let ticket = cluster.start(&payer, "run", &[Op::Apply(-10, false), credit]);
    cluster.drain();
    cluster.pass_time(1_000);
    cluster.wait(ticket).bytes();
    assert_eq!(cluster.open_trades(), [InFlightKind::Task]);
    cluster.pull(&payer, Command::Pause);
    cluster.pass_time(60_000);
    assert_eq!(cluster.open_trades(), [InFlightKind::Reply]);
    cluster.pull(&payer, Command::Resume);
    cluster.drain();
    assert_eq!(cluster.open_trades(), [InFlightKind::DeadLetter]);
    let letter = cluster.all_incidents().remove(0);
    cluster.resolve(&letter, Remedy::Discard);
    assert_eq!(cluster.open_trades(), []);
}

#[test]
fn a_timer_or_a_failed_call_from_before_any_change_is_only_suspect() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let call = Op::Call(Target { id: "b".into(), is_nearest: false }, 1_000, vec![Op::Refuse]);
    let ops = [Op::Later(60_000, vec![]), Op::Abandon(vec![call]), Op::Apply(10, false)];
    // A change that nothing makes up for is no opening balance, and may be half of a trade.
    cluster.call("ledger/a", "run", &ops).bytes();
    cluster.drain();
    assert_eq!(cluster.all_incidents().len(), 1);
    assert_eq!(CutEnd::open_trades(&cluster.cut(1)).next(), None);
    assert_eq!(cluster.open_trades(), [InFlightKind::Timer, InFlightKind::DeadLetter]);
}

#[test]
fn a_message_whose_sender_moved_no_amount_opens_no_trade_by_waiting_or_failing() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    cluster.call("ledger/b", "fund", &100).bytes();
    let send = |ops| Op::Send(Target { id: "b".into(), is_nearest: false }, ops);
    let undone = vec![Op::Apply(-10, true), Op::Sleep(1), Op::Refuse];
    cluster.call("ledger/a", "run", &[send(vec![Op::Sleep(60_000)]), send(undone)]).bytes();
    cluster.drain();
    cluster.pass_time(1_000);
    assert_eq!(cluster.all_incidents().len(), 1);
    assert_eq!(CutEnd::open_trades(&cluster.cut(1)).next(), None);
}

/// A ledger with 100 on each kernel. The last is split.
fn ledgers(cluster: &mut Cluster) -> [String; 3] {
    let ids = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
    ids.iter().for_each(|id| _ = cluster.call(&format!("ledger/{id}"), "fund", &100).bytes());
    cluster.call(&format!("ledger/{}", ids[2]), "split", &()).bytes();
    cluster.drain();
    ids
}

#[test]
fn what_waits_for_funds_or_for_a_condition_opens_no_trade() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let [a, b, c] = ledgers(&mut cluster);
    let at_branch = Target { id: c.clone(), is_nearest: true };
    let waits = [
        Op::Until(1, 600_000),
        Op::Await(-500, true, 600_000),
        Op::Transfer(b.clone(), c.clone(), 500, Some(600_000)),
        Op::Transfer(c.clone(), a.clone(), 500, Some(600_000)),
        Op::Call(at_branch, 600_000, vec![Op::Await(-500, false, 600_000)]),
    ];
    let tickets = waits.map(|op| cluster.start(&format!("ledger/{a}"), "run", &[op]));
    for id in [a, b, c] {
        cluster.drain();
        cluster.call(&format!("ledger/{id}"), "fund", &1).bytes();
        cluster.pass_time(5_000);
        assert_eq!(cluster.open_trades(), []);
    }
    assert!(tickets.iter().all(|ticket| cluster.fate(*ticket).is_open()));
}

#[test]
fn the_books_balance_at_every_close_among_transfers_that_wait_fail_and_are_cancelled() {
    let (mut closed, mut unbalanced) = (0, 0);
    for seed in 0..12 {
        let mut cluster = Cluster::new(3, &["bank"], Stormy, seed);
        let ids = ledgers(&mut cluster);
        for number in 1..=25 {
            let [by, from, to] = [(); 3].map(|()| ids[cluster.random.random_range(0..3)].clone());
            let amount = cluster.random.random_range(1..60);
            let credit = vec![Op::Apply(amount, true)];
            let credit = Op::Call(Target { id: to.clone(), is_nearest: true }, 600_000, credit);
            let transfer = Op::Transfer(from, to, amount as u64, Some(300));
            let ops = match cluster.random.random_range(0..4) {
                0 => vec![transfer],
                1 => vec![transfer, Op::Refuse],
                2 => vec![Op::Until(1, 20), transfer, Op::Until(1, 20)],
                _ => vec![Op::Await(-amount, seed % 2 == 0, 300), Op::Sleep(20), credit],
            };
            let ticket = cluster.start(&format!("ledger/{by}"), "run", &ops);
            (0..cluster.random.random_range(0..60)).for_each(|_| cluster.step());
            if number % 3 == 0 {
                cluster.begin_cancel(ticket);
            }
            let steps = cluster.random.random_range(0..[10, 600][number as usize % 2]);
            (0..steps).for_each(|_| cluster.step());
            let ends = cluster.cut(number);
            let past = cluster.at(&ends);
            let books = |id| past.combined::<([i64; 3], u64)>(&format!("ledger/{id}"), "books");
            let cash: i64 = ids.iter().map(|id| books(id).0[2]).sum();
            if CutEnd::open_trades(&ends).next().is_none() {
                assert_eq!(cash, 300, "seed {seed}, cut {number}");
                closed += 1;
            }
            unbalanced += u32::from(cash != 300);
        }
    }
    assert!(closed >= 30 && unbalanced >= 10, "{closed} closed, and {unbalanced} did not balance");
}
