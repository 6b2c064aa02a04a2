//! Transfers among many escrows, and changes that wait for funds, in both languages.

use crank_abi::FailureKind;
use crank_kernel::{Answer, Awaited, Code, Finished, KernelId, Outcome, Query, Remedy, TaskFilter};
use rand::RngExt;
use serde_json::Value;

use crate::cluster::{Cluster, Ticket, actor};
use crate::fate::Fate;
use crate::network::Weather::{self, Calm, Stormy};
use crate::shops::order;
use crate::typescript::typescript;

pub const KERNELS: usize = 3;
pub const MINUTE_MS: u32 = 60_000;

/// From, to, asset and amount. Shops go by their numbers.
pub type Leg = (usize, usize, &'static str, u64);

/// Shops with 100 cash and 10 seats each. The nth is on the nth kernel, round and round, and so is the nth till.
pub struct Market {
    pub cluster: Cluster,
    pub ids: Vec<String>,
}

impl Market {
    pub fn new(shops: usize, weather: Weather, seed: u64) -> Self {
        Self::open(Cluster::new(KERNELS as u32, &["shops"], weather, seed), shops)
    }

    /// In both languages, each with whole shops and with split ones.
    fn all(shops: usize) -> impl Iterator<Item = Self> {
        (0..4).map(move |case| {
            let mut cluster = Cluster::new(KERNELS as u32, &[], Calm, 0);
            cluster
                .deploy(&if case < 2 { crank_forge::app("shops") } else { typescript() })
                .unwrap();
            let mut market = Self::open(cluster, shops);
            (0..shops).filter(|_| case % 2 == 1).for_each(|shop| market.run(shop, "split"));
            market
        })
    }

    fn open(mut cluster: Cluster, shops: usize) -> Self {
        // The last is never opened.
        let id = |shop| cluster.id_on(shop % KERNELS, "shop", &format!("s{shop}-"));
        let ids = Vec::from_iter((0..=shops).map(id));
        for id in &ids[..shops] {
            cluster.start(&format!("shop/{id}"), "open", &[("cash", 100), ("seats", 10)]);
        }
        cluster.drain();
        Self { cluster, ids }
    }

    pub fn shop(&self, shop: usize) -> String {
        format!("shop/{}", self.ids[shop])
    }

    pub fn run(&mut self, shop: usize, method: &str) {
        self.cluster.call(&self.shop(shop), method, &()).bytes();
        self.cluster.drain();
    }

    /// Has a till make a transfer, and `then` answer, `fail`, `fail_later` or `leave` it waiting and fail.
    pub fn start(&mut self, till: usize, legs: &[Leg], wait_ms: Option<u32>, then: &str) -> Ticket {
        let till = format!("till/{}", self.cluster.id_on(till % KERNELS, "till", "t"));
        let legs =
            Vec::from_iter(legs.iter().map(|it| (&self.ids[it.0], &self.ids[it.1], it.2, it.3)));
        self.cluster.start(&till, "transfer", &(legs, wait_ms, then))
    }

    /// Gives the refusal, if there is one.
    fn transfer(&mut self, legs: &[Leg]) -> Option<String> {
        let ticket = self.start(0, legs, None, "answer");
        self.cluster.wait(ticket).result()
    }

    fn queue(&mut self, till: usize, legs: &[Leg], wait_ms: u32) -> Ticket {
        let ticket = self.start(till, legs, Some(wait_ms), "answer");
        self.cluster.drain();
        ticket
    }

    /// Has the part of the first shop that is nearest to the second till take cash, waiting for a minute.
    pub fn take_when_funded(&mut self, amount: i64, how: &str) -> Ticket {
        let till = format!("till/{}", self.cluster.id_on(1, "till", "t"));
        let mut order = order("cash", -amount, MINUTE_MS);
        order["shop"] = self.ids[0].clone().into();
        self.cluster.start(&till, "await_funds", &(order, how))
    }

    pub fn deposit(&mut self, shop: usize, asset: &str, amount: u64) {
        self.cluster.call(&self.shop(shop), "deposit", &[(asset, amount)]).bytes();
        self.cluster.drain();
    }

    /// What each shop owns of an asset. None may have a hold.
    #[track_caller]
    pub fn amounts(&self, asset: &str) -> Vec<u64> {
        let amount = |shop| {
            let stock: Value = self.cluster.combined(&self.shop(shop), "stock");
            assert_eq!(stock["holds"], 0);
            stock["amounts"][asset].as_u64().unwrap_or(0)
        };
        (0..self.ids.len() - 1).map(amount).collect()
    }

    /// No hold and no place in a line keeps a change with a deadline from all that each shop has.
    #[track_caller]
    pub fn assert_all_is_free(&mut self) {
        for asset in ["cash", "seats"] {
            let mut sum = 0;
            for (shop, amount) in self.amounts(asset).into_iter().enumerate() {
                sum += amount;
                let leg = (shop, (shop + 1) % (self.ids.len() - 1), asset, sum);
                let ticket = self.queue(0, &[leg], MINUTE_MS);
                assert_eq!(self.cluster.fate(ticket).result::<Option<String>>(), None);
            }
        }
    }

    fn are_open<const N: usize>(&self, tickets: [Ticket; N]) -> [bool; N] {
        tickets.map(|ticket| self.cluster.fate(ticket).is_open())
    }
}

#[test]
fn all_legs_are_made_or_none_and_each_escrow_needs_only_its_sum() {
    for mut market in Market::all(3) {
        let circle =
            [(0, 1, "cash", 5000), (1, 2, "cash", 4950), (2, 0, "cash", 4900), (2, 0, "seats", 10)];
        assert_eq!(market.transfer(&circle), None);
        assert_eq!(market.transfer(&[]), None);
        for (leg, shop, why) in [
            ((2, 0, "cash", 152), 2, "has too little cash"),
            ((2, 3, "cash", 1), 3, "does not exist"),
            ((0, 1, "gold", u64::MAX), 0, "has too little gold"),
        ] {
            let refusal = format!("{} {why}", market.shop(shop));
            assert_eq!(market.transfer(&[(1, 2, "cash", 1), leg]), Some(refusal));
        }
        [0, 1].into_iter().for_each(|shop| market.deposit(shop, "gold", 1 << 62));
        let refusal = format!("{} would have too much gold", market.shop(1));
        assert_eq!(market.transfer(&[(0, 1, "gold", 1 << 62)]), Some(refusal));
        assert_eq!([market.amounts("cash"), market.amounts("seats")], [[0, 150, 150], [20, 10, 0]]);
        market.cluster.assert_no_incidents();
    }
}

#[test]
fn only_the_types_that_an_escrow_names_may_move_its_amounts() {
    for mut market in Market::all(2).step_by(2) {
        let theft = market.cluster.call(&market.shop(0), "grab", &market.ids[1]);
        let words =
            "a `shop` may not move the amounts of a `shop`: its `moved_by` does not list `shop`";
        assert_eq!(theft.failure().message, words);
        market.cluster.call(&market.shop(0), "grab", &market.ids[0]).bytes();
        assert_eq!(market.amounts("cash"), [100, 100]);
    }
}

#[test]
fn a_failure_takes_a_transfer_back_whole_or_else_stalls_with_all_of_it_standing() {
    let legs = [(0, 1, "cash", 100), (1, 2, "seats", 10)];
    for mut market in Market::all(3) {
        for then in ["fail", "fail_later"] {
            let ticket = market.start(1, &legs, None, then);
            market.cluster.wait(ticket).failure();
            assert_eq!([market.amounts("cash"), market.amounts("seats")], [[100; 3], [10; 3]]);
        }
        let ticket = market.start(1, &legs, None, "fail_later");
        market.cluster.drain();
        assert_eq!(market.transfer(&[(2, 0, "seats", 11)]), None);
        market.cluster.wait(ticket).stall();
        assert_eq!([market.amounts("cash"), market.amounts("seats")], [[0, 200, 100], [21, 0, 9]]);

        market.deposit(2, "seats", 1);
        let [incident] = market.cluster.all_incidents().try_into().unwrap();
        assert_eq!(market.cluster.resolve(&incident, Remedy::Retry), Fate::Done);
        market.cluster.drain();
        assert_eq!([market.amounts("cash"), market.amounts("seats")], [[100; 3], [21, 10, 0]]);
    }
}

#[test]
fn funds_go_to_the_oldest_and_nothing_runs_or_is_held_meanwhile() {
    for mut market in Market::all(3) {
        let first = market.queue(2, &[(0, 1, "cash", 150), (1, 0, "seats", 10)], MINUTE_MS);
        let second = market.take_when_funded(30, "hold");
        market.cluster.drain();
        let third = market.take_when_funded(1, "apply");
        market.cluster.drain();
        let deliveries = market.cluster.deliveries();
        market.cluster.pass_time(30_000);
        assert_eq!(
            (market.cluster.deliveries(), market.amounts("cash")),
            (deliveries, vec![100; 3])
        );

        // A change with no deadline passes the line, and a credit by way of a branch wakes it.
        assert_eq!(market.transfer(&[(0, 2, "cash", 10)]), None);
        let (till, mut credit) = (market.cluster.id_on(2, "till", "t"), order("cash", 89, 0));
        credit["shop"] = market.ids[0].clone().into();
        market.cluster.call(&format!("till/{till}"), "change", &credit).bytes();
        market.cluster.drain();
        assert_eq!(market.are_open([first, second, third]), [false, true, true]);
        assert_eq!(market.transfer(&[(2, 0, "cash", 2)]), None);
        market.cluster.drain();
        [first, second, third].into_iter().for_each(|it| _ = market.cluster.fate(it).bytes());
        assert_eq!([market.amounts("cash"), market.amounts("seats")], [[0, 250, 108], [20, 0, 10]]);
        market.cluster.assert_no_incidents();
    }
}

#[test]
fn one_that_times_out_or_whose_handler_fails_leaves_its_place_to_the_next() {
    for mut market in Market::all(2) {
        for (wait_ms, then) in [(5_000, "answer"), (MINUTE_MS, "leave")] {
            let first = market.start(1, &[(0, 1, "cash", 101)], Some(wait_ms), then);
            market.cluster.drain();
            let next = market.queue(0, &[(0, 1, "cash", 10)], MINUTE_MS);
            assert_eq!(market.are_open([first, next]), [true; 2]);
            market.cluster.pass_time(5_000);
            match market.cluster.fate(first) {
                fate if then == "leave" => _ = fate.failure(),
                fate => assert!(fate.result::<String>().ends_with("has too little cash")),
            }
            assert_eq!(market.cluster.fate(next).result::<Option<String>>(), None);
        }
        let late = market.take_when_funded(81, "hold");
        market.cluster.drain();
        market.cluster.pass_time(MINUTE_MS.into());
        assert_eq!(market.cluster.fate(late).failure().message, "there is too little cash");
        assert_eq!(market.amounts("cash"), [80, 120]);
        market.assert_all_is_free();
        market.cluster.assert_no_incidents();
    }
}

#[test]
fn a_cancel_that_races_with_the_funds_ends_the_wait_or_is_too_late() {
    let mut outcomes = [0; 2];
    for (is_cancel_first, steps) in (0..24).map(|case| (case < 6, case % 18)) {
        let mut market = Market::new(3, Calm, 0);
        let first = market.queue(1, &[(0, 2, "cash", 101)], MINUTE_MS);
        let next = market.queue(2, &[(0, 1, "cash", 1)], MINUTE_MS);
        let early = is_cancel_first.then(|| market.cluster.begin_cancel(first));
        (0..steps).filter(|_| is_cancel_first).for_each(|_| market.cluster.step());
        market.cluster.start(&market.shop(0), "deposit", &[("cash", 1)]);
        (0..steps).for_each(|_| market.cluster.step());
        let cancel = early.unwrap_or_else(|| market.cluster.begin_cancel(first));
        let is_cancelled = market.cluster.wait(cancel) == Fate::Done;
        market.cluster.drain();
        if is_cancelled {
            assert_eq!(market.cluster.fate(first).failure().kind, FailureKind::Cancelled);
            assert_eq!(market.amounts("cash"), [100, 101, 100]);
        } else {
            let code = market.cluster.fate(cancel).refusal().code;
            assert!(matches!(code, Code::TooLate | Code::AlreadyEnded));
            assert_eq!(
                (market.amounts("cash"), market.are_open([next])),
                (vec![0, 100, 201], [true])
            );
        }
        outcomes[usize::from(is_cancelled)] += 1;
        market.cluster.assert_no_incidents();
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn a_task_is_listed_with_the_funds_that_it_waits_for() {
    let mut market = Market::new(3, Calm, 0);
    market.queue(1, &[(0, 1, "cash", 1), (2, 0, "seats", 11)], MINUTE_MS);
    let filter = TaskFilter { principal: None, from: Default::default(), most: 9 };
    let Answer::Tasks(tasks) = market.cluster.query(1, &Query::Tasks(filter)) else { panic!() };
    assert_eq!(tasks.len(), 1, "its transaction is not listed too");
    let (awaited, until) = &tasks[0].waits[0];
    assert_eq!(*awaited, Awaited::Funds(actor(&market.shop(2)), "seats".into()));
    assert_eq!(until.unwrap().0, tasks[0].began.0 + u64::from(MINUTE_MS));
}

#[test]
fn while_memory_is_short_transfers_go_on_but_none_begins_to_wait() {
    let mut market = Market::new(2, Calm, 0);
    market.cluster.memory = crank_kernel::Memory::Short;
    let waiting = market.queue(0, &[(0, 1, "cash", 101)], MINUTE_MS);
    assert!(market.cluster.fate(waiting).is_overloaded());
    assert_eq!(market.transfer(&[(0, 1, "cash", 1)]), None);
}

#[test]
fn a_wait_outlasts_splits_merges_and_upgrades_but_not_its_actor() {
    let mut market = Market::new(2, Calm, 0);
    let [first, second] =
        [150, 1].map(|amount| market.queue(1, &[(0, 1, "cash", amount)], MINUTE_MS));
    ["split", "merge", "split"].into_iter().for_each(|method| market.run(0, method));
    for build in b'a'..b'e' {
        market.cluster.deploy(&[crank_forge::app("shops"), vec![0, 2, 1, build]].concat()).unwrap();
    }
    market.deposit(0, "cash", 50);
    assert_eq!(market.cluster.fate(first).result::<Option<String>>(), None);
    assert_eq!(market.amounts("cash"), [0, 250]);
    ["merge", "close"].into_iter().for_each(|method| market.run(0, method));
    assert!(market.cluster.fate(second).result::<String>().ends_with("does not exist"));
    market.cluster.assert_no_incidents();
    market.cluster.assert_replays(3);
}

#[test]
fn an_undo_does_not_reach_a_later_actor_of_the_same_name() {
    let mut market = Market::new(2, Calm, 0);
    let ticket = market.start(0, &[(0, 1, "cash", 5)], None, "fail_later");
    market.cluster.drain();
    market.run(1, "close");
    market.cluster.call(&market.shop(1), "open", &[("cash", 7)]).bytes();
    assert!(market.cluster.wait(ticket).stall().message.ends_with("was destroyed"));
    assert_eq!(market.amounts("cash"), [95, 7]);
}

#[test]
fn a_handler_that_fails_frees_the_other_sides_while_one_kernel_is_cut_off() {
    let mut market = Market::new(3, Calm, 0);
    market.cluster.network.cut_off = Some(KernelId(2));
    let ticket = market.start(0, &[(1, 2, "cash", 100)], None, "leave");
    for _ in 0..2 {
        (0..30).for_each(|_| market.cluster.step());
        market.cluster.time.0 += 5_000;
    }
    assert_eq!(market.transfer(&[(1, 0, "cash", 100)]), None);
    market.cluster.network.cut_off = None;
    market.cluster.wait(ticket).failure();
    assert_eq!(market.amounts("cash"), [200, 0, 100]);
}

#[test]
fn a_transfer_may_have_more_parties_than_a_handler_may_have_calls() {
    let mut market = Market::new(4200, Calm, 0);
    let legs = Vec::from_iter((1..4200).map(|shop| (shop, 0, "cash", 1)));
    let ticket = market.start(0, &legs, None, "fail");
    market.cluster.wait(ticket).failure();
    assert_eq!(market.transfer(&legs), None);
    assert_eq!(market.amounts("cash"), [vec![4299], vec![99; 4199]].concat());
}

impl Market {
    /// Starts a random transfer among four shops, and gives its legs.
    pub fn start_any(&mut self) -> (Ticket, Vec<Leg>) {
        let random = &mut self.cluster.random;
        let legs = Vec::from_iter((0..random.random_range(1..5)).map(|_| {
            let (asset, most) = [("cash", 120), ("seats", 12)][random.random_range(0..2)];
            (
                random.random_range(0..4),
                random.random_range(0..4),
                asset,
                random.random_range(0..most),
            )
        }));
        let wait_ms = [None, Some(0), Some(300), Some(MINUTE_MS)][random.random_range(0..4)];
        let till = random.random_range(0..KERNELS);
        (self.start(till, &legs, wait_ms, "answer"), legs)
    }
}

#[test]
fn rival_and_opposite_transfers_in_a_storm_move_just_what_their_answers_say() {
    let mut made = 0;
    for seed in 0..6 {
        let (mut market, mut started) = (Market::new(4, Stormy, seed), Vec::new());
        for turn in 0..50 {
            started.push(market.start_any());
            if turn % 7 == 0 {
                market.cluster.start(
                    &market.shop(turn % 2),
                    ["split", "merge"][turn / 14 % 2],
                    &(),
                );
            }
            (0..market.cluster.random.random_range(0..40)).for_each(|_| market.cluster.step());
        }
        market.cluster.drain();
        market.cluster.pass_time(MINUTE_MS.into());
        let mut books = [[100_u64; 4], [10; 4]];
        for (ticket, legs) in started {
            let fate = market.cluster.fate(ticket);
            assert!(
                matches!(fate, Fate::Finished(Finished { outcome: Outcome::Returned(_), .. })),
                "{fate:?}"
            );
            for (from, to, asset, amount) in
                legs.into_iter().filter(|_| fate.result::<Value>().is_null())
            {
                let book = &mut books[usize::from(asset == "seats")];
                book[from] = book[from].wrapping_sub(amount);
                book[to] = book[to].wrapping_add(amount);
                made += 1;
            }
        }
        assert_eq!([market.amounts("cash"), market.amounts("seats")], books, "seed {seed}");
        market.assert_all_is_free();
        market.cluster.assert_no_incidents();
        market.cluster.assert_replays(17);
    }
    assert!(made > 100, "only {made} legs were made");
}
