//! Reads of a split firm, while one client sells a share and buys it back by way of other kernels.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{BatchIndex, Code, KernelId, Key, Query, Request};
use crank_node::{Freshness, NodeId, Operation, Reply, Ticket, Until};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, spell, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Death, Optimize, Shape};

const HOME: KernelId = KernelId(0);
/// All that the firm's cash ever is.
const CASH: [&str; 2] = ["1000000", "1000100"];

/// A split firm on kernel 0, which sells on kernel 1 and buys on kernel 2.
struct Floor {
    stage: Stage,
    firm: String,
    buyer: String,
    /// It sells to the buyer on kernel 2, for 1,000.
    second_sale: Call,
    trades: [Call; 2],
}

impl Floor {
    fn open(shape: Shape) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        let [firm, buyer, seller] = [0, 1, 2].map(|kernel| {
            let is_there = |id: &String| {
                stage.home(&call(&format!("firm/{id}"), "", Value::Null)) == KernelId(kernel)
            };
            (0..).map(|number| format!("f{number}")).find(is_there).unwrap()
        });
        let mut must = |actor: &str, method, argument| {
            let answer = stage.call(Node(NodeId(1)), call(actor, method, argument), None);
            assert!(answer.ends_with("done"), "{answer}");
        };
        for id in [&firm, &buyer, &seller] {
            let opening = json!({"cash": 1_000_000, "holdings": {"ACME": 1_000_000}});
            must(&format!("firm/{id}"), "open", opening);
        }
        let sides = [(&buyer, &buyer, &firm), (&seller, &firm, &seller)];
        let trades = sides.map(|(partner, buyer, seller)| {
            let contract = format!("contract/{partner}:c");
            must(&contract, "open", json!({"buyer": buyer, "seller": seller, "symbol": "ACME"}));
            call(&contract, "settle", json!({"qty": 1, "price": 100}))
        });
        let contract = format!("contract/{seller}:second");
        must(&contract, "open", json!({"buyer": buyer, "seller": firm, "symbol": "ACME"}));
        let second_sale = call(&contract, "settle", json!({"qty": 1, "price": 1_000}));
        must(&format!("firm/{firm}"), "split", Value::Null);
        stage.wait(ms(500));
        Self {
            stage,
            firm: format!("firm/{firm}"),
            buyer: format!("firm/{buyer}"),
            second_sale,
            trades,
        }
    }

    fn leader(&self, kernel: u32) -> NodeId {
        self.stage.world.leader(KernelId(kernel)).unwrap()
    }

    fn read(&mut self, node: NodeId) -> Ticket {
        let view = call(&self.firm, "cash", Value::Null).view();
        self.stage
            .world
            .ask(node, HOME, Operation::Read(view, Freshness::Linearizable), PATIENCE)
            .unwrap()
    }

    /// Sends a sale if the turn is even, and otherwise a purchase.
    fn trade(&mut self, turn: usize) -> Ticket {
        let Call { actor, method, argument } = self.trades[turn % 2].clone();
        let (key, argument) = (Key::Text(format!("trade {turn}")), encode(&argument));
        let request = Request::new("", &key, actor.address(), &method, &argument);
        let kernel = 1 + turn as u32 % 2;
        let (node, call) = (self.leader(kernel), Operation::Call(request, Until::Finished));
        self.stage.world.ask(node, KernelId(kernel), call, PATIENCE).unwrap()
    }

    fn next_answer(&mut self) -> (Ticket, String) {
        let world = &mut self.stage.world;
        let (ticket, reply) = world.advance(world.now() + PATIENCE * 2).expect("one is open");
        (ticket, spell(reply.expect("its node is up"), None))
    }

    fn settle(&mut self, turn: usize) {
        let ticket = self.trade(turn);
        assert_eq!(self.next_answer(), (ticket, r#"{"status":"settled"}"#.into()));
    }

    /// Has a read see kernel 1 before the sale and kernel 2 after the purchase, with `meanwhile` before both.
    fn read_across_two_trades(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let (door, link) = (self.leader(0), [(self.leader(0), self.leader(2))].into());
        self.read(door);
        assert_eq!(self.next_answer().1, CASH[0]);
        self.stage.world.cut(&link);
        let read = self.read(door);
        assert!(self.stage.world.advance(self.stage.world.now() + ms(40)).is_none());
        meanwhile(self);
        (0..2).for_each(|turn| self.settle(turn));
        self.stage.world.mend(&link);
        assert_eq!(self.next_answer(), (read, CASH[0].into()));
        self.stage.world.audit();
    }

    /// Makes a sale behind a fence, and has the buyer's cash read again and again until that sale is answered.
    fn watch_the_buyer(&mut self, node: NodeId, freshness: Freshness) {
        (0..2).for_each(|turn| self.settle(turn));
        let (door, link) = (self.leader(0), [(self.leader(0), self.leader(2))].into());
        self.read(door);
        assert_eq!(self.next_answer().1, CASH[0]);
        self.stage.wait(ms(200));
        self.stage.world.cut(&link);
        self.read(door);
        assert!(self.stage.world.advance(self.stage.world.now() + ms(10)).is_none());
        let (sale, view) = (self.trade(2), call(&self.buyer, "cash", Value::Null).view());
        loop {
            let read = Operation::Read(view.clone(), freshness);
            self.stage.world.ask(node, KernelId(1), read, PATIENCE).unwrap();
            match self.next_answer() {
                (ticket, _) if ticket == sale => return,
                (_, cash) => assert_eq!(cash, "999900", "it shows a sale that a fence hides"),
            }
        }
    }
}

/// The firm's read comes early to kernel 1 and late to kernel 2, and the buyer's the other way round. Two sales fall in between.
#[test]
fn reads_of_two_firms_do_not_show_two_sales_in_opposite_orders() {
    let mut floor = Floor::open(Shape::new(3, 3, 1));
    let split = call(&floor.buyer, "split", Value::Null);
    assert!(floor.stage.call(Node(NodeId(1)), split, None).ends_with("done"));
    let nodes = [0, 1, 2].map(|kernel| floor.leader(kernel));
    let slow = [(nodes[0], nodes[2]), (nodes[1], nodes[0])];
    floor.stage.world.network.delays.extend(slow.map(|link| (link, ms(8))));
    let mut seen = BTreeSet::new();
    for turn in 0..30 {
        floor.stage.wait(ms(500));
        let (stage, before) = (&mut floor.stage, 1_100 * turn as i64);
        let reads = [(&floor.firm, 0), (&floor.buyer, 1)].map(|(firm, kernel)| {
            let read =
                Operation::Read(call(firm, "cash", Value::Null).view(), Freshness::Linearizable);
            stage.world.ask(nodes[kernel], KernelId(kernel as u32), read, PATIENCE).unwrap()
        });
        let mut answers = BTreeMap::new();
        let sales_at = stage.world.now() + ms(turn % 10);
        while let Some((ticket, reply)) = stage.world.advance(sales_at) {
            answers.insert(ticket, spell(reply.unwrap(), None));
        }
        for (sale, kernel) in [(floor.trades[0].clone(), 1), (floor.second_sale.clone(), 2)] {
            let sale = stage.operation(sale, None);
            stage.world.ask(nodes[kernel], KernelId(kernel as u32), sale, PATIENCE).unwrap();
        }
        while answers.len() < 4 {
            answers.extend([floor.next_answer()]);
        }
        let [gained, lost] =
            reads.map(|it| (answers[&it].parse::<i64>().unwrap() - 1_000_000).abs() - before);
        assert!(
            gained + lost != 1_100 || gained * lost == 0,
            "one gains {gained}, and the other loses {lost}"
        );
        seen.extend([gained, lost]);
    }
    assert!(
        seen.contains(&100) || seen.contains(&1_000),
        "no read came between the sales: {seen:?}"
    );
    floor.stage.world.audit();
}

#[test]
fn a_read_of_a_whole_firm_needs_only_the_roots_of_its_open_parts_and_none_with_a_least_batch() {
    let mut floor = Floor::open(Shape::new(4, 4, 1));
    let merge = call(&floor.firm, "merge", Value::Null);
    assert!(floor.stage.call(Node(NodeId(1)), merge, None).ends_with("done"));
    let [home, root, bystander] = [0, 2, 3].map(|kernel| floor.leader(kernel));
    floor.stage.world.stop(bystander, Death::Killed);
    // Parts of kernels 1 and 2 come and go while the firm is read.
    let (mut read, mut turn) = (floor.read(home), 0);
    floor.trade(turn);
    while turn < 100 {
        let (ticket, answer) = floor.next_answer();
        if ticket == read {
            assert!(CASH.contains(&&*answer), "the cash is {answer}");
            read = floor.read(home);
        } else {
            turn += 1;
            floor.trade(turn);
        }
    }
    (0..2).for_each(|_| _ = floor.next_answer());
    floor.stage.wait(ms(100));

    // A part votes, and its root is cut off before it hears of that or gives up.
    let others = (1..=4).map(NodeId).filter(|it| *it != root);
    floor.stage.world.cut(&others.clone().map(|it| (it, root)).collect());
    floor.trade(101);
    floor.stage.wait(ms(100));
    floor.stage.world.cut(&others.map(|it| (root, it)).collect());
    let view = call(&floor.firm, "cash", Value::Null).view();
    let mut read = |freshness| {
        let ticket =
            floor.stage.world.ask(home, HOME, Operation::Read(view.clone(), freshness), PATIENCE);
        std::iter::repeat_with(|| floor.next_answer()).find(|it| Some(it.0) == ticket).unwrap().1
    };
    assert_eq!(read(Freshness::AtLeast(BatchIndex(1))), CASH[1]);
    assert!(read(Freshness::Linearizable).starts_with("refused"));
}

#[test]
fn a_follower_does_not_show_what_a_fence_hides() {
    let mut floor = Floor::open(Shape::new(9, 3, 3));
    let members =
        (1..=9).map(NodeId).filter(|&it| floor.stage.world.status(it, KernelId(1)).is_some());
    let follower = members.filter(|&node| node != floor.leader(1)).min().unwrap();
    floor.watch_the_buyer(follower, Freshness::AtLeast(BatchIndex(1)));
}

#[test]
fn a_read_of_another_split_firm_does_not_show_what_a_fence_hides() {
    let mut floor = Floor::open(Shape::new(3, 3, 1));
    let split = call(&floor.buyer, "split", Value::Null);
    assert!(floor.stage.call(Node(NodeId(1)), split, None).ends_with("done"));
    floor.stage.wait(ms(500));
    floor.watch_the_buyer(floor.leader(1), Freshness::Linearizable);
}

#[test]
fn a_read_does_not_show_a_purchase_without_the_sale_that_was_confirmed_before_it() {
    Floor::open(Shape::new(3, 3, 1)).read_across_two_trades(|_| {});
}

#[test]
fn a_read_does_not_rely_on_the_fence_of_a_leader_that_has_gone() {
    Floor::open(Shape::new(9, 3, 3)).read_across_two_trades(|floor| {
        let (old, world) = (floor.leader(1), &mut floor.stage.world);
        world.stop(old, Death::Killed);
        while world.leader(KernelId(1)).is_none_or(|leader| leader == old) {
            assert!(world.advance(world.now() + ms(1)).is_none());
        }
    });
}

/// The batch that the old leader named may have been replaced by another of the same number.
#[test]
fn only_the_leader_that_named_the_homes_batch_can_prove_it() {
    let mut floor = Floor::open(Shape::new(3, 3, 3));
    let (old, stage) = (floor.leader(0), &mut floor.stage);
    let old_term = stage.world.status(old, HOME).unwrap().term;
    stage.world.stop(old, Death::Killed);
    while stage.world.leader(HOME).is_none_or(|leader| leader == old) {
        stage.wait(ms(1));
    }
    let new = stage.world.leader(HOME).unwrap();
    let new_term = stage.world.status(new, HOME).unwrap().term;
    let [stale, current] = [old_term, new_term].map(|term| {
        stage.ask(Node(new), HOME, Operation::Read(Query::Ping, Freshness::InTerm(term)))
    });
    assert!(matches!(&stale, Reply::Refused(why) if why.code == Code::Conflict), "{stale:?}");
    assert!(matches!(current, Reply::Read(..)), "{current:?}");
}

#[test]
fn readers_at_every_node_and_a_trader_that_never_pause_are_all_answered() {
    let mut floor = Floor::open(Shape::new(5, 4, 3));
    let mut readers: BTreeMap<_, _> = (1..=5).map(|it| (floor.read(NodeId(it)), it)).collect();
    let (mut reads, mut turn) = (BTreeMap::from_iter(CASH.map(|cash| (cash, 0))), 0);
    floor.trade(turn);
    while turn < 200 || reads.values().any(|count| *count < 100) {
        let (ticket, answer) = floor.next_answer();
        if let Some(node) = readers.remove(&ticket) {
            *reads.get_mut(&*answer).unwrap_or_else(|| panic!("the cash is {answer}")) += 1;
            readers.insert(floor.read(NodeId(node)), node);
        } else {
            assert_eq!(answer, r#"{"status":"settled"}"#);
            turn += 1;
            floor.trade(turn);
        }
    }
    floor.stage.world.audit();
}
