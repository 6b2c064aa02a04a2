//! A node learns what a whole squad knows, and meets only its relays.

use crank_control::{Charter, Profile};
use crank_kernel::{BatchIndex, Era, KernelId};

use super::tests::Member;
use super::*;
use crate::cluster::inquiry::Inquirer;

/// Too many to be kept warm, so only questions open connections.
const NODES: u64 = 520;
const ASKER: NodeId = NodeId(2);

/// The asker, and those of the second squad that are up. No other node has an address.
fn start(down: &[u64]) -> (Member, Vec<Member>) {
    let up = (33..=64).filter(|it| !down.contains(it));
    let listen = |node| (NodeId(node), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let listeners = BTreeMap::from_iter([ASKER.0].into_iter().chain(up).map(listen));
    let profile = |node| {
        let address = listeners.get(&NodeId(node)).map(|it| it.local_addr().unwrap().to_string());
        Profile { peer: address.unwrap_or(node.to_string()), rules: 1, ..Profile::default() }
    };
    let charter = Charter { name: "test".into(), id: 7, kernel: crank_kernel::Settings::new(1) };
    let map = Map::found(charter, (1..=NODES).map(profile).collect(), 1);
    let start = |(node, listener)| Member::start(node, map.clone(), listener, None);
    let mut members = Vec::from_iter(listeners.into_iter().map(start));
    (members.remove(0), members)
}

fn met_by(asker: &Member) -> usize {
    (33..=64).filter(|&node| asker.peers.is_linked(NodeId(node))).count()
}

/// One relay is down, and then all three are.
const CASES: [(&[u64], bool); 2] = [(&[34, 50], true), (&[33, 34, 35, 36], false)];

#[test]
fn an_inquiry_hears_every_node_that_is_up_and_dials_them_all_only_if_their_relays_are_down() {
    for (down, has_relays) in CASES {
        let ((asker, squad), proof) = (start(down), (Era::default(), BatchIndex(77)));
        squad.last().unwrap().peers.desk.proofs.note(KernelId(0), proof);
        let (peers, control) = (Arc::clone(&asker.peers), Arc::clone(&asker.control));
        let (runtime, inbox) = (asker.runtime.handle().clone(), peers.desk.inbox.clone());
        let inquirer = Inquirer { runtime, control, peers, store: None, inbox };
        let (mut silent, mut reached) = (Vec::from_iter((33..=64).map(NodeId)), Default::default());
        for _ in 0..20 {
            let found = asker.runtime.block_on(inquirer.ask_nodes(KernelId(0), &silent));
            (silent, reached) = (found.silent, found.reached.max(reached));
            if silent.len() == down.len() {
                break;
            }
        }
        assert_eq!((silent, reached), (down.iter().copied().map(NodeId).collect(), proof));
        assert!(!has_relays || met_by(&asker) < 8, "it has met {}", met_by(&asker));
    }
}

#[test]
fn a_survey_finds_every_node_that_is_up_and_dials_them_all_only_if_their_relays_are_down() {
    for (down, has_relays) in CASES {
        let (asker, _squad) = start(down);
        let is_exact = |_| {
            let survey = asker.peers.desk.surveyor.ask_all(&asker.peers, Duration::from_secs(3));
            let survey = asker.runtime.block_on(survey);
            (33..=64).all(|node| survey.is_up(NodeId(node)) != down.contains(&node))
        };
        assert!((0..20).any(is_exact));
        assert!(!has_relays || met_by(&asker) < 8, "it has met {}", met_by(&asker));
    }
}
