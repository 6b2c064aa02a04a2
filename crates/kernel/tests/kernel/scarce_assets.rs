//! A root changes a split firm's scarce cash at its home, and is refused only if the firm as a whole is short.

use crank_kernel::KernelId;
use deals_actors::Op::{Apply, Fail, IsBooked, Merge, Try};
use rand::RngExt;
use serde_json::json;

use crate::cluster::{Cluster, encode};
use crate::deals::{call, firms, name};
use crate::exchange::verdict;
use crate::network::Weather::{self, Calm, Stormy};

const HOME: usize = 1;
const PLENTY: i64 = 1 << 40;

/// A split firm whose cash is all at its home, with a rich partner on each kernel.
struct Market {
    cluster: Cluster,
    firm: String,
    /// By kernel: a contract under which the firm buys from that partner, and one under which it sells.
    buys: Vec<String>,
    sells: Vec<String>,
}

impl Market {
    /// The firm earns its cash at a branch, so the home's account shows rights that have come from elsewhere.
    fn new(cash: i64, weather: Weather, seed: u64) -> Self {
        let mut cluster = Cluster::new(4, &["tidewater"], Calm, seed);
        let firm = cluster.open_firm(HOME, (0, PLENTY), true);
        let (mut buys, mut sells) = (Vec::new(), Vec::new());
        for kernel in 0..4 {
            let partner = cluster.open_firm(kernel, (PLENTY, PLENTY), false);
            buys.push(cluster.open_contract(kernel, &firm, &partner));
            sells.push(cluster.open_contract(kernel, &partner, &firm));
        }
        assert_eq!(cluster.trade(&sells[0], 1, cash), "settled");
        assert!(cluster.trade(&buys[0], 1, PLENTY).ends_with("is short of cash"));
        cluster.drain();
        cluster.weather = weather;
        Self { cluster, firm, buys, sells }
    }

    fn deliveries_at_home(&self) -> u64 {
        self.cluster.members[HOME].log.iter().map(|it| it.1.deliveries).sum()
    }

    fn open_at_home(cluster: &Cluster) -> usize {
        cluster.members[HOME].kernel.open_transactions()
    }

    #[track_caller]
    fn assert_ends_with(mut self, cash: i64) {
        self.cluster.drain();
        assert_eq!(self.cluster.books(&self.firm).0, cash);
        assert!(self.cluster.members.iter().all(|it| it.kernel.open_transactions() == 0));
        // No right was lost or made.
        assert!(self.cluster.trade(&self.buys[2], 1, cash + 1).ends_with("is short of cash"));
        assert_eq!(self.cluster.trade(&self.buys[2], 1, cash), "settled");
        self.cluster.assert_no_incidents();
    }
}

#[test]
fn all_the_trades_of_a_batch_settle_if_the_firm_can_pay_for_them() {
    let mut market = Market::new(1000, Calm, 0);
    let before = market.deliveries_at_home();
    let tickets = Vec::from_iter((0..20).map(|_| market.cluster.offer(&market.buys[0], 1, 40)));
    market.cluster.drain();
    assert!(tickets.iter().all(|it| verdict(market.cluster.fate(*it)) == "settled"));
    let deliveries = market.deliveries_at_home() - before;
    assert!(deliveries <= 2 * 20, "{deliveries} are more than a call and a commit for each");
    market.assert_ends_with(200);
}

#[test]
fn a_refusal_waits_for_a_credit_that_was_confirmed_at_a_branch() {
    for buyers_kernel in [HOME, 2] {
        let mut market = Market::new(10, Calm, 0);
        let cluster = &mut market.cluster;
        let sale = cluster.offer(&market.sells[0], 1, 500);
        cluster.run_until(|it| Market::open_at_home(it) > 0);
        cluster.network.stalled = Some((KernelId(0), KernelId(HOME as u32)));
        assert_eq!(verdict(&cluster.wait(sale)), "settled");

        let purchase = cluster.offer(&market.buys[buyers_kernel], 1, 505);
        (0..100).for_each(|_| cluster.step());
        assert!(cluster.fate(purchase).is_open());
        cluster.network.stalled = None;
        assert_eq!(verdict(&cluster.wait(purchase)), "settled");
        market.assert_ends_with(5);
    }
}

#[test]
fn a_trade_is_refused_for_open_debits_only_if_those_settle() {
    // With one open the asset is quiet, and with ten it is busy.
    for (open, buyers_kernel) in [(1, HOME), (1, 2), (10, HOME), (10, 2)] {
        for sellers_shares in [0, 10] {
            println!("{open} open, a buyer on {buyers_kernel}, {sellers_shares} shares");
            let mut market = Market::new(1000, Calm, 0);
            let cluster = &mut market.cluster;
            let seller = cluster.open_firm(3, (0, sellers_shares), false);
            let contract = cluster.open_contract(0, &market.firm, &seller);
            cluster.stopped = Some(3);
            // A firm that asks for a trade makes its own leg first.
            let offer = |_| {
                let trade = encode(&json!({"qty": 1, "price": 1000 / open}));
                let mut request = cluster.request(&contract, "settle", trade);
                request.change(|it| it.principal = format!("firm/{}", market.firm));
                cluster.submit(request)
            };
            let first = Vec::from_iter((0..open).map(offer));
            cluster.run_until(|it| Market::open_at_home(it) == open as usize);

            let later = cluster.offer(&market.buys[buyers_kernel], 1, 600);
            (0..100).for_each(|_| cluster.step());
            cluster.stopped = None;
            let is_settled = |ticket| verdict(&cluster.wait(ticket)) == "settled";
            let settled = Vec::from_iter(first.into_iter().chain([later]).map(is_settled));
            let (later, first) = settled.split_last().unwrap();
            let spent = first.iter().filter(|it| **it).count() as i64 * 1000 / open;
            assert!(*later || spent > 400, "it was refused, though only {spent} were spent");
            market.assert_ends_with(1000 - spent - 600 * i64::from(*later));
        }
    }
}

#[test]
fn scarce_cash_adds_up_through_storms_merges_and_splits() {
    for seed in 0..6 {
        let mut market = Market::new(100, Stormy, seed);
        let (cluster, firm) = (&mut market.cluster, format!("firm/{}", market.firm));
        let mut trades = Vec::new();
        for step in 0..150 {
            let (kernel, price) = (step % 4, cluster.random.random_range(1..200));
            let is_sale = cluster.random.random_bool(0.45);
            let contract = if is_sale { &market.sells[kernel] } else { &market.buys[kernel] };
            trades.push((cluster.offer(contract, 1, price), if is_sale { price } else { -price }));
            if step % 30 == 29 {
                cluster.start(&firm, if step % 60 == 29 { "merge" } else { "split" }, &());
            }
            (0..2).for_each(|_| cluster.step());
        }
        let all = trades.len();
        trades.retain(|it| verdict(&cluster.wait(it.0)) == "settled");
        assert!((all / 2..all).contains(&trades.len()), "seed {seed}: {} settled", trades.len());
        market.assert_ends_with(100 + trades.iter().map(|it| it.1).sum::<i64>());
    }
}

#[test]
fn a_backlog_of_scarce_changes_splits_a_firm_only_if_its_code_is_costly() {
    for (reads, splits) in [(0, false), (100, true)] {
        let (mut cluster, [root, firm]) = firms(2, [0, 1]);
        let change = [vec![IsBooked(1); reads], vec![Apply(1000)]].concat();
        cluster.stopped = Some(1);
        let script = [call(&firm, &change), Fail];
        let tickets = Vec::from_iter((0..900).map(|_| cluster.begin_deal(&root, &script)));
        cluster.run_until(|it| it.members[0].kernel.open_transactions() == tickets.len());
        cluster.stopped = None;
        tickets.into_iter().for_each(|it| _ = cluster.wait(it).failure());
        cluster.run_for(100);
        let merge = cluster.call(&name(&firm), "work", &vec![Merge]);
        match splits {
            true => _ = merge.bytes(),
            false => assert!(merge.failure().message.contains("is not split")),
        }
    }
}

#[test]
fn refusals_that_have_waited_do_not_fall_behind_the_calls_of_many_vats() {
    let homes: [usize; 33] = std::array::from_fn(|nth| if nth < 3 { nth + 1 } else { 0 });
    let (mut cluster, [firm, holder, root, crowd @ ..]) = firms(4, homes);
    // An open credit has the refusals flush its root.
    cluster.begin_deal(
        &holder,
        &[vec![call(&firm, &[Apply(1)])], vec![call(&root, &[]); 200]].concat(),
    );
    cluster.run_for(10);
    cluster.network.stalled = Some((KernelId(2), KernelId(HOME as u32)));
    let too_much = [Try(firm.clone(), vec![Apply(-1000)])];
    let refused = Vec::from_iter((0..100).map(|_| cluster.begin_deal(&root, &too_much)));
    cluster.run_for(50);
    assert!(refused.iter().all(|it| cluster.fate(*it).is_open()));

    cluster.stopped = Some(HOME);
    let begin = |id: &String| cluster.begin_deal(id, &[call(&firm, &[])]);
    let calls = Vec::from_iter(crowd.iter().cycle().take(1200).map(begin));
    cluster.free_links();
    cluster.run_until(|it| it.members[0].kernel.open_transactions() == calls.len());
    (cluster.stopped, cluster.fuel) = (None, Some(500_000));
    refused.into_iter().for_each(|it| _ = cluster.wait(it).bytes());
    let passed = calls.iter().filter(|it| !cluster.fate(**it).is_open()).count();
    assert!(passed < calls.len() / 2, "{passed} calls have ended first");
}
