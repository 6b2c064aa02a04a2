//! Changes that wait for funds get them oldest first.

use bank_actors::Op;
use crank_kernel::{Command, KernelId, Settings};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;

#[test]
fn a_change_keeps_a_place_for_each_asset_that_it_lacks_and_for_no_other() {
    for (splits, shares) in [(false, 0), (true, 0), (true, 900), (false, 1000), (true, 1000)] {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        cluster.call("vault/v", "open", &()).bytes();
        cluster.call("vault/v", "add", &[("shares", shares)]).bytes();
        splits.then(|| cluster.call("vault/v", "split", &()));
        let mut add = |changes: &[(&str, i64)]| {
            cluster.drain();
            cluster.start("vault/v", "add", &changes)
        };
        let (older, younger) =
            (add(&[("cash", -10), ("shares", -1000)]), add(&[("shares", -1000)]));
        add(&[("shares", 1000 - shares)]);
        add(&[("cash", 10)]);
        let (winner, loser) = if shares < 1000 { (older, younger) } else { (younger, older) };
        cluster.drain();
        cluster.fate(winner).bytes();
        cluster.pass_time(60_000);
        cluster.fate(loser).failure();
    }
}

#[test]
fn a_change_that_is_short_keeps_its_place_and_its_deadline_while_a_branch_is_away() {
    let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
    let vault = &format!("vault/{}", cluster.id_on(0, "vault", "v"));
    cluster.call(vault, "open", &()).bytes();
    cluster.call(vault, "add", &[("bonds", 5), ("cash", 1000)]).bytes();
    cluster.call(vault, "split", &()).bytes();
    cluster.drain();
    // This brings all rights to bonds home.
    cluster.call(vault, "add", &[("bonds", -6)]).failure();
    cluster.network.cut_off = Some(KernelId(1));
    let [older, younger] = [&[("bonds", -10), ("cash", -1000)][..], &[("bonds", -5)]].map(|it| {
        let request = cluster.start(vault, "add", &it);
        (0..30).for_each(|_| cluster.step());
        request
    });
    assert!(cluster.fate(younger).is_open());
    cluster.time.0 += 60_000;
    (0..30).for_each(|_| cluster.step());
    assert_eq!(cluster.fate(older).failure().message, "there is too little bonds");
}

#[test]
fn a_paused_callers_transfer_is_made_only_if_it_is_resumed_in_time() {
    let (short, late) = ("has too little cash", "had not answered by the deadline");
    for (funded_ms, resumed_ms, refusal) in
        [(1000, 1000, None), (1000, 20_000, Some(late)), (9000, 20_000, Some(short))]
    {
        let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
        let transfer = Op::Transfer("a".into(), "b".into(), 100, Some(8000));
        let request = cluster.start("ledger/deal", "run", &[transfer]);
        cluster.drain();
        cluster.pull("ledger/deal", Command::Pause);
        cluster.pass_time(funded_ms);
        cluster.call("ledger/a", "fund", &100).bytes();
        cluster.drain();
        cluster.pass_time(resumed_ms);
        cluster.pull("ledger/deal", Command::Resume);
        match (cluster.wait(request), refusal) {
            (fate, Some(words)) => assert!(fate.failure().message.ends_with(words), "{fate:?}"),
            (fate, None) => _ = fate.bytes(),
        }
        cluster.drain();
        let paid = if refusal.is_none() { 100 } else { 0 };
        assert_eq!(cluster.combined::<([i64; 3], u64)>("ledger/b", "books").0[2], paid);
    }
}

#[test]
fn a_transfer_is_not_made_after_its_deadline_while_a_party_is_away() {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    let [payer, payee] = [0, 1].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
    let name = &format!("ledger/{payer}");
    cluster.call(name, "fund", &100).bytes();
    cluster.network.cut_off = Some(KernelId(1));
    let request = cluster.start(name, "run", &[Op::Transfer(payer, payee, 100, Some(1000))]);
    for _ in 0..30 {
        cluster.step();
        cluster.time.0 += 1000;
    }
    assert!(cluster.fate(request).failure().message.ends_with("had not answered by the deadline"));
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(cluster.combined::<([i64; 3], u64)>(name, "books").0[2], 100, "it was made late");
}

#[test]
fn a_caller_that_returns_after_the_deadline_hears_whether_its_payer_was_short_then() {
    let (short, late) = ("has too little cash", "had not answered by the deadline");
    for (funded_ms, words) in [(1000, late), (9000, short)] {
        let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
        let [payer, caller] = [0, 1].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
        let transfer = Op::Transfer(payer.clone(), caller.clone(), 100, Some(8000));
        let request = cluster.start(&format!("ledger/{caller}"), "run", &[transfer]);
        cluster.drain();
        cluster.network.cut_off = Some(KernelId(1));
        cluster.time.0 += funded_ms;
        cluster.call(&format!("ledger/{payer}"), "fund", &100).bytes();
        cluster.time.0 += 20_000;
        (0..5).for_each(|_| cluster.step());
        cluster.network.cut_off = None;
        let fate = cluster.wait(request);
        assert!(fate.failure().message.ends_with(words), "{fate:?}");
    }
}

/// How many batches a line of 2,000 takes to drain, once all are due and another change has taken half of their funds.
fn batches_to_drain() -> u64 {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &["bank"], Calm, 0);
    let deals = Vec::from_iter((0..8).map(|nth| format!("ledger/deal{nth}")));
    for (nth, deal) in deals.iter().enumerate() {
        let pay = |it: u64| {
            vec![Op::Transfer("a".into(), format!("b{nth}"), 1 + it % 2 * 2, Some(9_000_000))]
        };
        cluster.start(deal, "run", &[Op::Join((0..250).map(pay).collect())]);
        cluster.drain();
        cluster.pull(deal, Command::Pause);
    }
    (0..40).for_each(|_| _ = cluster.call("ledger/a", "fund", &100).bytes());
    cluster.call("ledger/a", "run", &[Op::Apply(-2000, false)]).bytes();
    let batch = |it: &Cluster| it.members[0].kernel.mark().batch.0;
    let first = batch(&cluster);
    // Only the older half may be paid, in whichever order they come.
    for nth in [4, 3, 5, 1, 7, 2, 0, 6] {
        cluster.pull(&deals[nth], Command::Resume);
    }
    cluster.drain();
    let cash = |nth| cluster.combined::<([i64; 3], u64)>(&format!("ledger/b{nth}"), "books").0[2];
    assert_eq!(std::array::from_fn(cash), [500, 500, 500, 500, 0, 0, 0, 0]);
    batch(&cluster) - first
}

#[test]
fn a_long_line_is_not_read_for_each_try_once_its_funds_have_been_taken() {
    let batches = batches_to_drain();
    assert!(batches <= 9, "it takes {batches} batches");
}

/// The fuel that a payer's kernel spends on each transfer, if so many hundreds come at once from other kernels and wait.
fn fuel_to_join_a_line(hundreds: usize) -> u64 {
    let mut cluster = Cluster::with_settings(&Settings::new(16), &["bank"], Calm, 0);
    let [payer, payee] = ["payer", "payee"].map(|stem| cluster.id_on(0, "ledger", stem));
    for id in [&payer, &payee] {
        cluster.call(&format!("ledger/{id}"), "fund", &1).bytes();
    }
    let pay = |_| vec![Op::Transfer(payer.clone(), payee.clone(), 5, Some(9_000_000))];
    let spent = |it: &Cluster| it.members[0].log.iter().map(|it| it.1.fuel_used).sum::<u64>();
    let before = spent(&cluster);
    for nth in 0..hundreds {
        let deal = cluster.id_on(1 + nth % 15, "ledger", &format!("deal{nth}-"));
        cluster.start(&format!("ledger/{deal}"), "run", &[Op::Join((0..100).map(pay).collect())]);
    }
    cluster.drain();
    (spent(&cluster) - before) / (hundreds as u64 * 100)
}

#[test]
fn to_join_a_long_line_from_another_kernel_takes_no_more_fuel_than_a_short_one() {
    let (short, long) = (fuel_to_join_a_line(5), fuel_to_join_a_line(15));
    assert!(long <= short + short / 100, "each takes {long}, and {short} in a short line");
}
