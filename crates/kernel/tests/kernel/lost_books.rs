//! Lost batches change no amount that they did not touch, and leave no hold that nobody can end.

use crank_kernel::{ActorId, Code, Command, Incident, Invocation, KernelId, Outcome, Remedy};
use serde_json::{Value, json};

use crate::cluster::{Cluster, actor, encode};
use crate::exchange::verdict;
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::shops::{SHOP, order, run, seats, shops};

impl Cluster {
    /// Loses a batch of this kernel that another has heard from, and that has changed nothing.
    pub fn lose_a_harmless_batch(&mut self, kernel: usize) {
        let (survives, other) = (self.batch(kernel), (kernel + 1) % self.members.len());
        let till = format!("till/{}", self.id_on(kernel, "till", "harmless"));
        self.call(&till, "visit_home", &self.id_on(other, "shop", "never-opened")).failure();
        self.drain();
        self.lose(kernel, survives);
        self.drain();
    }

    pub fn all_incidents(&self) -> Vec<Incident> {
        (0..self.members.len()).flat_map(|kernel| self.incidents(kernel)).collect()
    }

    fn holding_incident(&self) -> Incident {
        let holding = self.all_incidents().into_iter().filter(|it| !it.holds.is_empty());
        let [incident] = Vec::from_iter(holding).try_into().unwrap();
        incident
    }
}

/// The shop has so many seats and no hold, and can sell just those.
#[track_caller]
pub fn assert_free(cluster: &mut Cluster, count: i64) {
    let stock: Value = cluster.combined(SHOP, "stock");
    assert_eq!((&stock["amounts"]["seats"], &stock["holds"]), (&json!(count), &json!(0)));
    cluster.call(SHOP, "change", &order("seats", -count - 1, 0)).failure();
    cluster.call(SHOP, "change", &order("seats", -count, 0)).bytes();
}

pub fn booking(change: i64, pause_ms: u32) -> Value {
    let mut booking = order("seats", change, pause_ms);
    booking["commits"] = true.into();
    booking
}

#[test]
fn a_hold_outlives_a_loss_wherever_it_was_taken() {
    // A branch has the right to 25 of the seats, so it asks the home for 90.
    for (is_at_branch, held, loses_home) in
        [(false, 90, false), (true, 20, true), (true, 90, true), (true, 90, false)]
    {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            let holder = if is_at_branch { &till } else { SHOP };
            let hold = cluster.start(holder, "reserve", &booking(-held, 60_000));
            cluster.pass_time(1_000);
            cluster.pass_time(1_000);
            cluster.lose_a_harmless_batch(if loses_home { 1 - away } else { away });
            cluster.call(SHOP, "change", &order("seats", held - 101, 0)).failure();
            cluster.pass_time(60_000);
            cluster.wait(hold).bytes();
            assert_free(&mut cluster, 100 - held);
            cluster.assert_no_incidents();
        }
    }
}

#[test]
fn a_merge_that_one_end_has_lost_moves_nothing_twice_and_loses_nothing() {
    lose_a_merge(1000, true);
}

#[test]
fn nor_does_it_if_the_branch_has_had_its_shares_from_the_start() {
    lose_a_merge(1_000_000, false);
}

fn lose_a_merge(amount: i64, must_ask: bool) {
    // So many changed assets nearly fill a page of a merge in TypeScript, and take several in a recovery.
    let stock: Vec<_> = (0..450).map(|item| (format!("item{item}"), amount)).collect();
    let changes: Vec<_> = stock.iter().map(|(item, _)| (item, -7)).collect();
    for (loses_home, keeps_split) in [(false, true), (true, true), (true, false)] {
        for (mut cluster, away, till) in shops(&stock) {
            let loser = if loses_home { 1 - away } else { away };
            let mut survives = cluster.batch(loser);
            // What an earlier merge has moved counts too.
            for _ in 0..2 {
                run(&mut cluster, "split");
                // Once it has all its shares, the branch makes these changes itself. The home makes the first, and takes it back.
                for (door, change) in [(&*till, -1), (SHOP, 1)].into_iter().filter(|_| must_ask) {
                    let mut trial = order("", 0, 0);
                    trial["changes"] = stock.iter().map(|it| json!([it.0, change])).collect();
                    cluster.call(door, "change", &trial).bytes();
                }
                for changes in changes.chunks(100) {
                    let mut sale = order("", 0, 0);
                    sale["changes"] = json!(changes);
                    cluster.call(&till, "change", &sale).bytes();
                }
                cluster.drain();
                survives = if keeps_split { cluster.batch(loser) } else { survives };
                run(&mut cluster, "merge");
            }
            let before: Value = cluster.combined(SHOP, "stock");
            cluster.lose(loser, survives);
            cluster.drain();
            let after: Value = cluster.combined(SHOP, "stock");
            for (item, _) in &stock {
                let [after, before] = [&after, &before].map(|it| &it["amounts"][item]);
                assert_eq!(after, before, "{item}, {loses_home}, {keeps_split}");
            }
        }
    }
}

#[test]
fn what_a_destroyed_actor_had_earned_does_not_reach_its_successor() {
    for loses_home in [false, true] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            cluster.call(&till, "change", &order("seats", 50, 0)).bytes();
            run(&mut cluster, "merge");
            let loser = if loses_home { 1 - away } else { away };
            let survives = cluster.batch(loser);
            run(&mut cluster, "close");
            cluster.call(SHOP, "open", &[("seats", 10)]).bytes();
            cluster.lose(loser, survives);
            cluster.drain();
            assert_free(&mut cluster, if loses_home { 150 } else { 10 });
        }
    }
}

#[test]
fn a_home_that_has_forgotten_its_split_neither_shows_nor_spends_what_its_branches_have_spent() {
    for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
        let survives = cluster.batch(1 - away);
        run(&mut cluster, "split");
        cluster.call(&till, "change", &order("seats", -20, 0)).bytes();
        // The branch says nothing itself.
        let branch = format!("{SHOP}@branch-{away}");
        cluster.pull(&branch, Command::Pause);
        cluster.lose(1 - away, survives);
        (0..2).for_each(|_| cluster.step());
        for _ in 0..30 {
            let shown = cluster.view_bytes(SHOP, "total", encode(&"seats"));
            assert!(!matches!(shown, crank_kernel::Answer::View(Ok(_))), "{shown:?}");
            cluster.step();
        }
        let sale = cluster.start(SHOP, "change", &order("seats", -90, 0));
        cluster.pass_time(100);
        cluster.pull(&branch, Command::Resume);
        cluster.wait(sale).failure();
        assert_eq!(seats(&cluster), 80);
    }
}

#[test]
fn no_home_that_has_forgotten_its_split_shows_a_wrong_total_however_many_there_are() {
    let mut cluster = Cluster::new(2, &["shops"], Calm, 0);
    let ids = (0..).map(|number| format!("s{number}"));
    let ids: Vec<_> =
        ids.filter(|id| cluster.home(&ActorId::new("shop", id)) == 0).take(2_010).collect();
    let till = format!("till/{}", cluster.id_on(1, "till", "t"));
    let shops: Vec<_> = ids.iter().map(|id| format!("shop/{id}")).collect();
    shops.iter().for_each(|shop| _ = cluster.start(shop, "open", &[("seats", 100)]));
    cluster.drain();
    let survives = cluster.batch(0);
    shops.iter().for_each(|shop| _ = cluster.start(shop, "split", &()));
    cluster.drain();
    for id in &ids {
        let mut sale = order("seats", -20, 0);
        sale["shop"] = json!(id);
        cluster.start(&till, "change", &sale);
    }
    cluster.drain();
    // The branches say nothing themselves.
    shops.iter().for_each(|shop| cluster.pull(&format!("{shop}@branch-1"), Command::Pause));
    cluster.lose(0, survives);
    cluster.drain();
    assert!(!cluster.members[0].kernel.pressure().reconciling);
    for shop in &shops {
        let shown = cluster.view_bytes(shop, "total", encode(&"seats"));
        assert!(!matches!(shown, crank_kernel::Answer::View(Ok(_))), "{shop}: {shown:?}");
    }
}

/// Has a task at the home or at a branch written off while it holds 90 of 100 seats. Its sleep is overdue, and the
/// only peer has itself lost what the lost batches had sent, and its history cannot be read.
fn write_off_a_hold(cluster: &mut Cluster, holder: &str) {
    let kernel = cluster.home(&actor(holder));
    cluster.start(holder, "reserve", &booking(-90, 5_000));
    (0..2).for_each(|_| cluster.pass_time(1_000));
    let (survives, peer_survives) = (cluster.batch(kernel), cluster.batch(1 - kernel));
    let till = format!("till/{}", cluster.id_on(kernel, "till", "harmless"));
    cluster.call(&till, "visit_home", &cluster.id_on(1 - kernel, "shop", "never-opened")).failure();
    cluster.lose(1 - kernel, peer_survives);
    cluster.drain();
    cluster.time.0 += 5_000;
    cluster.members[1 - kernel].lacks_history = true;
    cluster.lose(kernel, survives);
    cluster.drain();
}

#[test]
fn closing_an_incident_ends_its_hold_once() {
    let succeed = Remedy::Decide(Outcome::Returned(encode(&())));
    for (remedy, left) in [(Remedy::Discard, 100), (succeed, 10)] {
        for (is_split, is_at_branch) in [(false, false), (true, false), (true, true)] {
            for (mut cluster, _, till) in shops(&[("seats".into(), 100)]) {
                is_split.then(|| run(&mut cluster, "split"));
                write_off_a_hold(&mut cluster, if is_at_branch { &till } else { SHOP });
                cluster.call(SHOP, "change", &order("seats", -11, 0)).failure();

                let incident = cluster.holding_incident();
                let end = json!({"changes": [["seats", -90]], "commits": false, "recovery": 0});
                let (actor, argument) = (actor(SHOP), encode(&json!({"end_hold": end})));
                let by_hand =
                    Remedy::Call(Invocation { actor, method: "#escrow".into(), argument });
                assert_eq!(cluster.resolve(&incident, by_hand).refusal().code, Code::Forbidden);
                assert_eq!(cluster.resolve(&incident, remedy.clone()), Fate::Done);
                cluster.resolve(&incident, remedy.clone()).refusal();
                cluster.drain();
                assert_free(&mut cluster, left);
                cluster.assert_replays(1);
            }
        }
    }
}

#[test]
fn a_hold_is_listed_again_if_its_end_is_written_off() {
    for (mut cluster, away, _) in shops(&[("seats".into(), 100)]) {
        write_off_a_hold(&mut cluster, SHOP);
        cluster.pull(SHOP, Command::Pause);
        cluster.resolve(&cluster.holding_incident(), Remedy::Discard);
        cluster.lose_a_harmless_batch(1 - away);
        cluster.pull(SHOP, Command::Resume);
        cluster.resolve(&cluster.holding_incident(), Remedy::Discard);
        cluster.drain();
        assert_free(&mut cluster, 100);
    }
}

#[test]
fn a_handler_that_fails_with_a_hold_open_has_it_ended_with_its_incident() {
    // An undo in the crank that took the hold does not end that.
    for steps in [&["hold", "wait"][..], &["hold", "apply_undoable", "wait"]] {
        for (mut cluster, ..) in shops(&[("seats".into(), 100)]) {
            cluster.call(SHOP, "regret", &(order("seats", -10, 0), steps)).stall();
            cluster.resolve(&cluster.holding_incident(), Remedy::Discard);
            cluster.drain();
            assert_free(&mut cluster, 100);
        }
    }
}

#[test]
fn the_home_grants_a_hold_only_to_a_task_that_has_outlived_the_loss() {
    for is_lost in [true, false] {
        for (mut cluster, away, till) in shops(&[("seats".into(), 100)]) {
            run(&mut cluster, "split");
            // The home waits for the rights of its own kernel's branch.
            let branch = format!("{SHOP}@branch-{}", 1 - away);
            cluster.pull(&branch, Command::Pause);
            let survives = cluster.batch(away);
            let booked = cluster.start(&till, "reserve", &booking(-90, 0));
            cluster.pass_time(100);
            match is_lost {
                true => cluster.lose(away, survives),
                false => cluster.lose_a_harmless_batch(away),
            }
            cluster.drain();
            cluster.pull(&branch, Command::Resume);
            (0..3).for_each(|_| cluster.pass_time(1_000));
            if !is_lost {
                cluster.wait(booked).bytes();
            }
            assert_free(&mut cluster, if is_lost { 100 } else { 10 });
        }
    }
}

/// A buyer on kernel 1, whose trade waits for a paused seller on kernel 2.
fn slow_trade() -> (Cluster, [String; 2], crate::cluster::Ticket) {
    let mut cluster = Cluster::new(3, &["tidewater", "shops"], Calm, 0);
    let firms = [(1, (1000, 0)), (2, (0, 5))].map(|(at, has)| cluster.open_firm(at, has, false));
    let contract = cluster.open_contract(1, &firms[0], &firms[1]);
    let trade = cluster.offer(&contract, 2, 10);
    cluster.id_of(trade);
    cluster.pull(&format!("firm/{}", firms[1]), Command::Pause);
    cluster.drain();
    (cluster, firms, trade)
}

#[test]
fn a_slow_trade_between_unharmed_kernels_settles_whenever_it_can() {
    settle_slowly_across_a_loss(0);
}

#[test]
fn a_trade_that_only_waited_while_its_kernel_lost_batches_settles() {
    settle_slowly_across_a_loss(1);
}

fn settle_slowly_across_a_loss(loser: usize) {
    let (mut cluster, firms, trade) = slow_trade();
    cluster.lose_a_harmless_batch(loser);
    cluster.pass_time(3_600_000);
    cluster.pull(&format!("firm/{}", firms[1]), Command::Resume);
    assert_eq!(verdict(&cluster.wait(trade)), "settled");
    assert_eq!(firms.map(|firm| cluster.books(&firm)), [(980, 2, 0), (20, 3, 0)]);
    cluster.assert_no_incidents();
}

#[test]
fn a_trade_whose_second_leg_is_lost_is_not_answered_as_settled_afterwards() {
    let (mut cluster, firms, trade) = slow_trade();
    let ([buyer, seller], survives) =
        (firms.each_ref().map(|it| format!("firm/{it}")), cluster.batch(2));
    cluster.pull(&buyer, Command::Pause);
    cluster.pull(&seller, Command::Resume);
    cluster.drain();
    cluster.lose(2, survives);
    cluster.drain();
    cluster.pull(&buyer, Command::Resume);
    cluster.wait(trade).stall();
    cluster.resolve(&cluster.holding_incident(), Remedy::Discard);
    cluster.drain();
    assert_eq!(firms.map(|firm| cluster.books(&firm)), [(1000, 0, 0), (0, 5, 0)]);
}

#[test]
fn the_second_leg_of_a_lost_trade_is_listed_and_is_not_made_after_the_loss() {
    for is_made_before in [false, true] {
        let mut cluster = Cluster::new(2, &["tidewater"], Calm, 0);
        let [buyer, seller] = [0, 1].map(|kernel| cluster.open_firm(kernel, (100, 5), false));
        let (contract, name) =
            (cluster.open_contract(0, &buyer, &seller), format!("firm/{seller}"));
        let survives = cluster.batch(0);
        let trade = cluster.offer(&contract, 2, 10);
        cluster.id_of(trade);
        cluster.pull(&name, Command::Pause);
        cluster.drain();
        if is_made_before {
            cluster.network.cut_off = Some(KernelId(0));
            cluster.pull(&name, Command::Resume);
            (0..6).for_each(|_| cluster.step());
            cluster.network.cut_off = None;
        }
        cluster.lose(0, survives);
        cluster.drain();
        cluster.pull(&name, Command::Resume);
        cluster.drain();
        assert_eq!(cluster.books(&seller), if is_made_before { (120, 3, 0) } else { (100, 5, 0) });
        assert_eq!(cluster.all_incidents().len(), 1);
    }
}

#[test]
fn a_roll_call_misses_no_call_that_is_on_its_way_and_outlasts_a_further_loss() {
    use probe_actors::Step::{Call, Count, Forward, Send, Sleep};
    for seed in 0..20 {
        let mut cluster = Cluster::new(4, &["probe"], Stormy, seed);
        let ids = [0, 1, 2, 3].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
        let survives = cluster.batch(0);
        let lost = cluster.begin(&ids[1], &[Call(ids[0].clone(), vec![Sleep(3_600_000), Count])]);
        cluster.drain();
        // These go round the unharmed kernels for as long as the roll calls take.
        let round = |first: usize| {
            (first..first + 14)
                .fold(vec![Count], |rest, hop| vec![Forward(ids[1 + hop % 3].clone(), rest)])
        };
        let mut unharmed = Vec::new();
        for turn in 0..30 {
            if turn == 3 {
                cluster.lose(0, survives);
            } else if turn == 6 + seed as usize && !cluster.members[0].kernel.pressure().reconciling
            {
                let survives = cluster.batch(0);
                cluster.begin(&ids[0], &[Send(ids[2].clone(), vec![Count])]);
                (0..12).for_each(|_| cluster.step());
                cluster.lose(0, survives);
            }
            unharmed.push(cluster.begin(&ids[1 + turn % 3], &round(turn)));
            unharmed.push(cluster.begin(&ids[1 + turn % 3], &[Call(ids[1].clone(), round(turn))]));
            (0..6).for_each(|_| cluster.step());
            cluster.time.0 += 100;
        }
        unharmed.into_iter().for_each(|ticket| _ = cluster.wait(ticket).bytes());
        cluster.wait(lost).stall();
    }
}

/// A trade with its contract on kernel 0, its buyer on kernel 1 and its seller on kernel 2, once kernel 1 has lost it.
fn lose_the_buyers_part(is_acknowledged: bool) -> (Cluster, i64) {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let firms = [1, 2].map(|kernel| cluster.open_firm(kernel, (100, 5), false));
    let contract = cluster.open_contract(0, &firms[0], &firms[1]);
    let survives = cluster.batch(1);
    cluster.network.cut_off = (!is_acknowledged).then_some(KernelId(0));
    cluster.offer(&contract, 2, 10);
    (0..30).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    cluster.drain();
    let cash = firms.iter().map(|firm| cluster.books(firm).0).sum();
    (cluster, cash)
}

#[test]
fn a_trade_that_had_ended_in_the_lost_batches_is_right_or_listed() {
    let (cluster, cash) = lose_the_buyers_part(true);
    assert!(cash == 200 || !cluster.all_incidents().is_empty(), "{cash} in cash, and no incident");
    // The contract's kernel lists the leg that is gone, and the seller's the one that stands.
    let methods = cluster.all_incidents().into_iter().map(|it| it.invocation.unwrap().method);
    assert_eq!(Vec::from_iter(methods), ["exchange", "decide"]);
    cluster.assert_replays(1);
}

#[test]
fn a_call_that_lost_batches_had_passed_on_takes_effect_once() {
    let (cluster, cash) = lose_the_buyers_part(false);
    assert!(cash == 200, "{cash} in cash");
    cluster.assert_no_incidents();
    cluster.assert_replays(1);
}

#[test]
fn a_call_that_no_third_kernel_can_have_heard_of_is_not_listed() {
    let mut cluster = Cluster::new(2, &["tidewater", "shops"], Calm, 0);
    let firms = [1, 1].map(|kernel| cluster.open_firm(kernel, (100, 5), false));
    let contract = cluster.open_contract(0, &firms[0], &firms[1]);
    let (survives, till) = (cluster.batch(1), format!("till/{}", cluster.id_on(1, "till", "t")));
    cluster.call(&till, "visit_home", &cluster.id_on(0, "shop", "never-opened")).failure();
    cluster.drain();
    cluster.network.cut_off = Some(KernelId(1));
    let trade = cluster.offer(&contract, 2, 10);
    (0..10).for_each(|_| cluster.step());
    cluster.lose(1, survives);
    cluster.network.cut_off = None;
    assert_eq!(verdict(&cluster.wait(trade)), "settled");
    cluster.assert_no_incidents();
}
