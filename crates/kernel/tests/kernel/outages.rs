//! A kernel that is down delays only the trades that need it, and those do not pile up without limit.

use crank_kernel::{Code, Command, KernelId, Settings};
use probe_actors::Step::{self, Add, Call, Forward, Put, Send};
use serde_json::json;

use crate::cluster::{Cluster, Ticket, cramped, encode};
use crate::exchange::verdict;
use crate::fate::Fate;
use crate::network::Weather::Calm;

const DOWN: usize = 2;

fn cut_off(cluster: &mut Cluster) {
    cluster.drain();
    cluster.network.cut_off = Some(KernelId(DOWN as u32));
}

/// Offers one trade after another while the kernel is down, and counts those that were taken on.
/// All of those must settle once it is back.
fn offer_until_refused(cluster: &mut Cluster, contract: &str, most: usize) -> usize {
    cut_off(cluster);
    let mut tickets = Vec::new();
    for _ in 0..most / 10 {
        tickets.extend((0..10).map(|_| cluster.offer(contract, 1, 1)));
        (0..6).for_each(|_| cluster.step());
    }
    tickets.retain(|ticket| !cluster.fate(*ticket).is_overloaded());
    tickets.retain(|ticket| cluster.fate(*ticket).is_open());
    cluster.network.cut_off = None;
    assert!(tickets.iter().all(|ticket| verdict(&cluster.wait(*ticket)) == "settled"));
    cluster.drain();
    assert_eq!(cluster.trade(contract, 1, 1), "settled", "requests are taken again");
    tickets.len()
}

#[test]
fn only_a_trade_that_needs_the_rights_of_a_branch_that_is_down_waits() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    // Each branch gets 100.
    let buyer = cluster.open_firm(0, (600, 0), true);
    let seller = cluster.open_firm(1, (0, 10), false);
    let contract = cluster.open_contract(1, &buyer, &seller);
    cut_off(&mut cluster);

    // The branch pays, then the home, and then the rights that the others return.
    for price in [50, 200, 200] {
        assert_eq!(cluster.trade(&contract, 1, price), "settled");
    }
    let [payable, too_dear] = [100, 151].map(|price| cluster.offer(&contract, 1, price));
    let merge = cluster.start(&format!("firm/{buyer}"), "merge", &());
    assert_eq!(cluster.trade(&contract, 1, 50), "settled");
    for _ in 0..300 {
        cluster.time.0 += 100;
        cluster.step();
    }
    assert!([payable, too_dear, merge].iter().all(|ticket| cluster.fate(*ticket).is_open()));

    cluster.network.cut_off = None;
    assert_eq!(verdict(&cluster.wait(payable)), "settled");
    assert!(verdict(&cluster.wait(too_dear)).contains("short of cash"));
    cluster.wait(merge).bytes();
    assert_eq!([&buyer, &seller].map(|firm| cluster.books(firm)), [(0, 5, 0), (600, 5, 0)]);
}

#[test]
fn a_trade_that_waits_at_its_own_kernel_for_those_rights_does_not_hold_up_its_contract() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let [buyer, seller] = [0, 0].map(|it| cluster.open_firm(it, (60_000, 60_000), true));
    let contract = cluster.open_contract(0, &buyer, &seller);
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    cut_off(&mut cluster);
    let too_dear = cluster.offer(&contract, 1, 60_000);
    for _ in 0..3 {
        (0..30).for_each(|_| cluster.step());
        let small = cluster.offer(&contract, 1, 1);
        (0..30).for_each(|_| cluster.step());
        assert_eq!(verdict(cluster.fate(small)), "settled");
    }
    assert!(cluster.fate(too_dear).is_open());
    cluster.network.cut_off = None;
    assert!(verdict(&cluster.wait(too_dear)).contains("short of cash"));
}

#[test]
fn a_trade_that_is_sent_again_while_it_waits_for_rights_is_not_refused_for_its_own_hold() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let buyer = cluster.open_firm(0, (600, 0), true);
    let seller = cluster.open_firm(1, (0, 10), false);
    let contract = cluster.open_contract(0, &buyer, &seller);
    cut_off(&mut cluster);
    let trade = encode(&json!({"qty": 1, "price": 590}));
    let request = cluster.request(&contract, "settle", trade);
    let copies = [(); 2].map(|()| {
        let ticket = cluster.submit(request.clone());
        (0..30).for_each(|_| cluster.step());
        ticket
    });
    cluster.network.cut_off = None;
    assert_eq!(copies.map(|it| verdict(&cluster.wait(it))), ["settled"; 2]);
    assert_eq!(cluster.books(&buyer), (10, 1, 0));
}

#[test]
fn an_asset_that_is_nearly_gone_is_not_handed_out_and_so_needs_no_recall() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let buyer = cluster.open_firm(0, (30, 0), false);
    let seller = cluster.open_firm(1, (0, 1_000_000), false);
    let contract = cluster.open_contract(1, &buyer, &seller);
    let free: Vec<_> = (0..1100).map(|_| cluster.offer(&contract, 100, 0)).collect();
    assert!(free.into_iter().all(|ticket| verdict(&cluster.wait(ticket)) == "settled"));
    assert!(cluster.has_branches(&format!("firm/{buyer}"), "cash"));
    cut_off(&mut cluster);
    assert!(cluster.trade(&contract, 1, 31).contains("short of cash"));
}

#[test]
fn a_branch_goes_on_trading_while_its_home_is_down() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let buyer = cluster.open_firm(DOWN, (600, 0), true);
    let seller = cluster.open_firm(1, (0, 10), false);
    let contract = cluster.open_contract(1, &buyer, &seller);
    cut_off(&mut cluster);
    let waiting = cluster.offer(&contract, 1, 101);
    assert_eq!(cluster.trade(&contract, 1, 100), "settled");
    assert!(cluster.fate(waiting).is_open());
    cluster.network.cut_off = None;
    assert_eq!(verdict(&cluster.wait(waiting)), "settled");
}

#[test]
fn trades_are_refused_once_a_branchs_calls_to_its_home_pile_up() {
    let settings = cramped(3);
    let mut cluster = Cluster::with_settings(&settings, &["tidewater"], Calm, 0);
    let buyer = cluster.open_firm(DOWN, (10_000, 0), true);
    let other = cluster.open_firm(1, (0, 1), false);
    // A trade that is too dear has the cash recalled, so that only the home can pay.
    let dear = cluster.open_contract(1, &buyer, &other);
    assert!(cluster.trade(&dear, 1, 10_001).contains("short of cash"));
    let seller = cluster.open_firm(1, (0, 10_000), false);
    let contract = cluster.open_contract(1, &buyer, &seller);
    let limit = (settings.quotas.window_messages + 2 * settings.quotas.vat_backlog) as usize;
    let waiting = offer_until_refused(&mut cluster, &contract, 450);
    assert!((1..limit).contains(&waiting), "{waiting} waited");
}

#[test]
fn trades_are_refused_while_the_second_firms_kernel_stays_down() {
    let settings = cramped(3);
    let mut cluster = Cluster::with_settings(&settings, &["tidewater"], Calm, 0);
    let [buyer, seller] = [1, DOWN].map(|it| cluster.open_firm(it, (10_000, 10_000), false));
    let limit = (settings.quotas.window_messages + 2 * settings.quotas.vat_backlog) as usize;
    for kernel in [1, 0] {
        let contract = cluster.open_contract(kernel, &buyer, &seller);
        let waiting = offer_until_refused(&mut cluster, &contract, 450);
        assert!((1..limit).contains(&waiting), "{waiting} waited, with the contract on {kernel}");
    }
}

#[test]
fn few_trades_are_taken_on_for_a_kernel_once_it_has_been_silent_for_a_while() {
    let mut settings = Settings::new(3);
    settings.quotas.window_messages = 200;
    let mut cluster = Cluster::with_settings(&settings, &["tidewater"], Calm, 0);
    let [buyer, near, far] = [1, 0, DOWN].map(|it| cluster.open_firm(it, (1000, 1000), false));
    let [healthy, stuck] = [near, far].map(|seller| cluster.open_contract(1, &buyer, &seller));
    cut_off(&mut cluster);
    let offer = |cluster: &mut Cluster, count| {
        let tickets = Vec::from_iter((0..count).map(|_| cluster.offer(&stuck, 1, 1)));
        (0..20).for_each(|_| cluster.step());
        tickets
    };
    // The second lot finds more than its kernel's share of a window waiting, but not for long.
    let early = [offer(&mut cluster, 110), offer(&mut cluster, 10)].concat();
    cluster.time.0 += 400;
    assert_eq!(cluster.trade(&healthy, 1, 1), "settled");
    assert!(offer(&mut cluster, 10).into_iter().all(|it| cluster.fate(it).is_overloaded()));
    assert_eq!(cluster.trade(&healthy, 1, 1), "settled");

    cluster.network.cut_off = None;
    assert!(early.into_iter().all(|ticket| verdict(&cluster.wait(ticket)) == "settled"));
    assert_eq!(cluster.trade(&stuck, 1, 1), "settled");
    cluster.assert_replays(1);
}

/// Its warning may never be withdrawn, so it must count only for the trades that go through it.
#[test]
fn a_first_firms_kernel_that_warned_of_the_second_and_then_went_down_delays_no_others() {
    let mut cluster = Cluster::with_settings(&cramped(3), &["tidewater-five"], Calm, 0);
    let [near, far, seller] = [0, 1, DOWN].map(|it| cluster.open_firm(it, (1000, 1000), false));
    let [direct, roundabout] = [near, far].map(|buyer| cluster.open_contract(0, &buyer, &seller));
    cut_off(&mut cluster);
    let is_refused = |_| {
        let ticket = cluster.offer(&roundabout, 1, 1);
        (0..3).for_each(|_| cluster.step());
        cluster.fate(ticket).is_overloaded()
    };
    assert!((0..300).any(is_refused));
    cluster.network.cut_off = Some(KernelId(1));
    assert_eq!(cluster.trade(&direct, 1, 1), "settled");
}

/// Limits that a few hundred requests pass.
fn narrow() -> Settings {
    let mut settings = cramped(3);
    settings.quotas.kernel_backlog = 60;
    settings
}

/// Makes one request after another while the kernel is down, and returns those that wait.
fn press(
    cluster: &mut Cluster,
    mut request: impl FnMut(&mut Cluster, usize) -> Ticket,
) -> Vec<Ticket> {
    let mut tickets = Vec::new();
    for number in 0..400 {
        tickets.push(request(cluster, number));
        (0..2).filter(|_| number % 5 == 4).for_each(|_| cluster.step());
    }
    (0..6).for_each(|_| cluster.step());
    tickets.retain(|ticket| !cluster.fate(*ticket).is_overloaded());
    tickets
}

#[test]
fn trades_for_many_firms_of_a_dead_kernel_are_refused_and_others_of_the_same_firm_are_not() {
    let mut cluster = Cluster::with_settings(&narrow(), &["tidewater"], Calm, 0);
    let [buyer, healthy] = [1, 1].map(|it| cluster.open_firm(it, (10_000, 10_000), false));
    let open = |_| {
        let seller = cluster.open_firm(DOWN, (0, 10_000), false);
        cluster.open_contract(0, &buyer, &seller)
    };
    let contracts: Vec<_> = (0..120).map(open).collect();
    let unrelated = cluster.open_contract(0, &buyer, &healthy);
    cut_off(&mut cluster);

    let waiting = press(&mut cluster, |it, number| it.offer(&contracts[number % 120], 1, 1));
    assert!((60..90).contains(&waiting.len()), "{} waited", waiting.len());
    assert_eq!(cluster.trade(&unrelated, 1, 1), "settled");

    cluster.network.cut_off = None;
    assert!(waiting.iter().all(|ticket| verdict(&cluster.wait(*ticket)) == "settled"));
    cluster.drain();
    assert_eq!(cluster.trade(&contracts[0], 1, 1), "settled");
    cluster.assert_replays(50);
}

/// Requests come in at kernel 0, and `script` has them reach a puppet of the dead kernel by way of one on kernel 1.
/// Returns whether the first of their actors was still open to a request that stops short of the dead kernel.
fn pile_up(most: usize, script: impl Fn(usize, [String; 2]) -> (usize, Vec<Step>)) -> bool {
    let mut cluster = Cluster::with_settings(&narrow(), &["probe"], Calm, 0);
    let [middle, last] = [1, DOWN].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let begin = |cluster: &mut Cluster, (actor, script): (usize, Vec<Step>)| {
        cluster.begin(&cluster.id_on(0, "puppet", &format!("first{actor}-")), &script)
    };
    let far = |number| script(number, [middle.clone(), last.clone()]);
    cut_off(&mut cluster);
    let admitted = press(&mut cluster, |cluster, number| begin(cluster, far(number)));
    assert!((60..most).contains(&admitted.len()), "{} were admitted", admitted.len());
    let near = begin(&mut cluster, (0, vec![Call(middle.clone(), vec![Add(1)])]));
    let is_open = !cluster.wait(near).is_overloaded();

    cluster.network.cut_off = None;
    admitted.iter().for_each(|ticket| _ = cluster.wait(*ticket).bytes());
    cluster.drain();
    assert_eq!(cluster.count(&last), admitted.len() as i64);
    let again = begin(&mut cluster, far(0));
    cluster.wait(again).bytes();
    cluster.assert_replays(50);
    is_open
}

#[test]
fn a_request_like_one_that_got_stuck_later_is_refused_however_it_is_passed_on() {
    let hops: [fn(String, Vec<Step>) -> Step; 3] = [Call, Send, Forward];
    for hop in hops {
        let script =
            |_, [middle, last]: [String; 2]| (0, vec![hop(middle, vec![hop(last, vec![Add(1)])])]);
        assert!(pile_up(100, script), "another argument is still taken");
    }
}

#[test]
fn requests_that_differ_in_argument_or_in_actor_do_not_pile_up_either() {
    let script = |number, [middle, last]: [String; 2]| {
        vec![Put(number as u64, String::new()), Call(middle, vec![Call(last, vec![Add(1)])])]
    };
    pile_up(110, |number, path| (0, script(number, path)));
    pile_up(150, |number, path| (number, script(0, path)));
}

#[test]
fn requests_do_not_pile_up_behind_a_paused_vat_that_is_two_hops_away() {
    let mut cluster = Cluster::with_settings(&narrow(), &["probe"], Calm, 0);
    let [first, middle, last] = ["a", "b", "c"].map(|stem| cluster.id_on(0, "puppet", stem));
    cluster.pull(&format!("puppet/{last}"), Command::Pause);
    let script = [Call(middle, vec![Call(last.clone(), vec![Add(1)])])];
    let mut admitted = press(&mut cluster, |cluster, _| cluster.begin(&first, &script));
    assert_eq!(admitted.len(), 400, "none is told that the kernel is overloaded");
    admitted
        .retain(|it| !matches!(cluster.fate(*it), Fate::Refused(why) if why.code == Code::Paused));
    assert!((40..70).contains(&admitted.len()), "{} were admitted", admitted.len());
    cluster.pull(&format!("puppet/{last}"), Command::Resume);
    cluster.drain();
    cluster.tell(&first, &script);
    assert_eq!(cluster.count(&last), admitted.len() as i64 + 1);
}
