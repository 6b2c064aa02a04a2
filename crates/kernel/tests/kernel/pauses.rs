//! The pause of an actor stops its branches too, and a resume frees them all.

use crank_kernel::{Code, Command, KernelId, Vat};

use crate::cluster::Cluster;
use crate::exchange::verdict;
use crate::network::Weather::{Calm, Stormy};

/// A firm on kernel 0, and for each kernel a contract in which it buys from a firm there.
fn open(cluster: &mut Cluster) -> (String, [String; 3]) {
    let firm = cluster.open_firm(0, (60_000, 0), false);
    let sellers = [0, 1, 2].map(|kernel| cluster.open_firm(kernel, (0, 60_000), false));
    let buys = [0, 1, 2].map(|kernel| cluster.open_contract(kernel, &firm, &sellers[kernel]));
    cluster.drain();
    (format!("firm/{firm}"), buys)
}

fn split(cluster: &mut Cluster, firm: &str) {
    cluster.call(firm, "split", &()).bytes();
    cluster.drain();
}

fn paused(cluster: &Cluster) -> [usize; 3] {
    [0, 1, 2].map(|kernel| cluster.standing(kernel).paused.len())
}

/// Each seller is paid for a trade that is decided without the buyer, so none may begin.
fn assert_spends_nothing_until_resumed(cluster: &mut Cluster, firm: &str, buys: &[String; 3]) {
    let tickets = buys.each_ref().map(|buy| cluster.offer(buy, 1, 1));
    (0..2).for_each(|_| cluster.pass_time(1_000));
    let settled = |buy| cluster.combined::<serde_json::Value>(buy, "summary")["settled_count"] != 0;
    assert!(!buys.iter().any(|buy| settled(buy)), "the paused firm has traded");

    cluster.pull(firm, Command::Resume);
    tickets.into_iter().for_each(|ticket| _ = cluster.wait(ticket));
    cluster.drain();
    assert_eq!(paused(cluster), [0; 3]);
    buys.iter().for_each(|buy| assert_eq!(cluster.trade(buy, 1, 1), "settled"));
    cluster.assert_no_incidents();
}

#[test]
fn a_split_firm_is_paused_on_every_kernel_by_either_name_of_its_vat() {
    for is_named in [true, false] {
        let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
        let (firm, buys) = open(&mut cluster);
        split(&mut cluster, &firm);
        cluster
            .pull(&firm, |vat| Command::Pause(if is_named { vat } else { Vat::nameless(vat.id) }));
        cluster.drain();
        for buy in &buys {
            let ticket = cluster.offer(buy, 1, 1);
            assert_eq!(cluster.wait(ticket).refusal().code, Code::Paused);
        }
        assert_eq!(cluster.combined::<u64>(&firm, "cash"), 60_000, "it can still be read");
        assert_spends_nothing_until_resumed(&mut cluster, &firm, &buys);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_pause_at_any_moment_of_a_split_or_a_merge_stops_every_part() {
    for (method, steps) in (0..12).flat_map(|steps| [("split", steps), ("merge", steps)]) {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, steps);
        let (firm, buys) = open(&mut cluster);
        if method == "merge" {
            split(&mut cluster, &firm);
        }
        cluster.start(&firm, method, &());
        (0..steps * 3).for_each(|_| cluster.step());
        cluster.pull(&firm, Command::Pause);
        cluster.pass_time(1);
        assert_spends_nothing_until_resumed(&mut cluster, &firm, &buys);
    }
}

#[test]
fn the_pause_of_a_whole_firm_pauses_no_vat_of_another_kernel() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let (firm, buys) = open(&mut cluster);
    split(&mut cluster, &firm);
    cluster.call(&firm, "merge", &()).bytes();
    cluster.pull(&firm, Command::Pause);
    cluster.drain();
    assert_eq!((paused(&cluster), cluster.standing(0).paused[0].0.branches), ([1, 0, 0], 0));
    assert_spends_nothing_until_resumed(&mut cluster, &firm, &buys);
}

#[test]
fn a_kernel_that_was_cut_off_ends_as_the_last_command_left_the_home() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let (firm, buys) = open(&mut cluster);
    split(&mut cluster, &firm);
    cluster.network.cut_off = Some(KernelId(2));
    for lever in [Command::Pause, Command::Resume, Command::Pause] {
        cluster.pull(&firm, lever);
    }
    let ticket = cluster.offer(&buys[2], 1, 1);
    assert_eq!(verdict(&cluster.wait(ticket)), "settled", "so the pause is not confirmed yet");
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(paused(&cluster), [2, 1, 1]);
}

#[test]
fn no_kernel_admits_a_trade_with_a_paused_firm_whether_that_would_go_first_or_second() {
    let mut cluster = Cluster::new(3, &["tidewater"], Calm, 0);
    let (firm, buys) = open(&mut cluster);
    let seller = cluster.open_firm(1, (0, 10), false);
    let far = cluster.open_contract(2, firm.strip_prefix("firm/").unwrap(), &seller);
    cluster.pull(&firm, Command::Pause);
    cluster.pass_time(60_000);
    for buy in buys.iter().chain([&far]) {
        let ticket = cluster.offer(buy, 1, 1);
        cluster.drain();
        assert_eq!(cluster.fate(ticket).refusal().code, Code::Paused);
    }
    assert_spends_nothing_until_resumed(&mut cluster, &firm, &buys);
}
