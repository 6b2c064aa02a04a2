//! Each contract trades more often than a lock could pass on, while its firms split, merge and run out of rights.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_node::NodeId;
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, spell, world};
use crate::shape::ms;
use crate::{App, Chance, Optimize, Shape};

const FIRMS: usize = 40;
const CONTRACTS: usize = 30;
const TRADES_A_SECOND: u32 = 1_800;

/// Five firms are on half of all sides.
fn draw_firm(chance: &mut Chance) -> usize {
    if chance.one_in(2) { chance.index(5) } else { 5 + chance.index(FIRMS - 5) }
}

/// Four kernels, which are 16 ms apart.
fn distant_kernels() -> Stage {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(Shape::new(4, 4, 1));
    let links = (1..=4).flat_map(|from| (1..=4).map(move |to| (NodeId(from), NodeId(to))));
    stage.world.network.delays.extend(links.map(|link| (link, ms(16))));
    stage
}

/// Each firm has just what its trades will take. Gives the longest wait of a trade.
fn trade(mut chance: Chance) -> Duration {
    let mut stage = distant_kernels();
    let pairs = std::iter::repeat_with(|| [(); 2].map(|()| draw_firm(&mut chance)));
    let pairs = Vec::from_iter(pairs.filter(|[buyer, seller]| buyer != seller).take(CONTRACTS));
    let (mut funds, mut calls) = (vec![[0, 0]; FIRMS], Vec::new());
    for _ in 0..4 * TRADES_A_SECOND {
        let contract = chance.index(CONTRACTS);
        let ([buyer, seller], [qty, price]) =
            (pairs[contract], [(); 2].map(|()| chance.between(1..=100)));
        funds[buyer][0] += qty * price;
        funds[seller][1] += qty;
        let trade = json!({"qty": qty, "price": price});
        calls.push(call(&format!("contract/c{contract}"), "settle", trade));
        if chance.one_in(100) {
            let (firm, method) = (chance.pick(&[buyer, seller]), chance.pick(&["split", "merge"]));
            calls.push(call(&format!("firm/f{firm}"), method, Value::Null));
        }
    }
    let firms = funds.iter().enumerate().map(|(firm, [cash, shares])| {
        call(&format!("firm/f{firm}"), "open", json!({"cash": cash, "holdings": {"ACME": shares}}))
    });
    let contracts = pairs.iter().enumerate().map(|(contract, pair)| {
        let [buyer, seller] = pair.map(|firm| format!("f{firm}"));
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": "ACME"});
        call(&format!("contract/c{contract}"), "open", terms)
    });
    for opening in firms.chain(contracts) {
        assert!(stage.call(Node(NodeId(1)), opening, None).ends_with("done"));
    }

    let (mut calls, mut open, mut longest) = (calls.into_iter(), BTreeMap::new(), Duration::ZERO);
    while calls.len() + open.len() > 0 {
        if let Some(call) = calls.next() {
            let (kernel, is_trade) = (stage.home(&call), call.method == "settle");
            let (node, call) =
                (stage.world.shape.placement.group(kernel)[0], stage.operation(call, None));
            let ticket = stage.world.ask(node, kernel, call, PATIENCE * 4).expect("it is up");
            open.extend(is_trade.then_some((ticket, stage.world.now())));
        }
        let until = stage.world.now() + Duration::from_secs(1) / TRADES_A_SECOND;
        while let Some((ticket, reply)) = stage.world.advance(until) {
            let Some(sent) = open.remove(&ticket) else { continue };
            assert_eq!(spell(reply.expect("it is up"), None), r#"{"status":"settled"}"#);
            longest = longest.max(stage.world.now() - sent);
        }
    }
    longest
}

/// Some trades then lock their contract, and a crowd forms there. It must dissolve again.
#[test]
fn trades_of_a_busy_contract_do_not_move_to_a_busier_firm() {
    let longest = [1, 2, 3].map(|seed| trade(Chance::new(seed)));
    assert!(longest.iter().all(|it| *it < ms(1_000)), "{longest:?}");
}
