use std::collections::{BTreeMap, VecDeque};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::TURN_FUEL;
use crate::checkpoint::shadow::Shadow;
use crate::checkpoint::stored::Stored;
use crate::messages::message::Sender;

const KERNEL: KernelId = KernelId(0);
const LIMIT: u64 = 5;

fn message(from: u64, to: u64, number: u32) -> Message {
    let lane = Lane { to: VatId(to), from: Sender::Vat(VatId(from)) };
    Message { lane, letter: Stored::new(number.to_le_bytes()), is_urgent: false }
}

fn queue_of(lanes: &[(u64, u64, u32)]) -> Queue {
    let mut queue = Queue::new(KERNEL, LIMIT);
    for &(from, to, count) in lanes {
        (0..count).for_each(|number| _ = queue.push(message(from, to, number)));
    }
    queue
}

fn deliver(queue: &mut Queue, fuel: impl Fn(Lane) -> u64) -> Option<Message> {
    let front = queue.front()?.clone();
    assert_eq!(queue.pop(fuel(front.lane)).0, front);
    Some(front)
}

#[test]
fn a_newcomer_waits_for_one_turn_of_a_flood_at_either_level() {
    for newcomer in [message(2, 2, 0), message(2, 1, 0)] {
        let mut queue = queue_of(&[(1, 1, 1000)]);
        (0..3).for_each(|_| drop(deliver(&mut queue, |_| TURN_FUEL / 10)));
        queue.push(newcomer.clone());
        let mut delivered = std::iter::from_fn(|| deliver(&mut queue, |_| TURN_FUEL / 10));
        assert_eq!(delivered.position(|message| message == newcomer), Some(7));
    }
}

#[test]
fn vats_share_fuel_evenly_whatever_their_cranks_cost_and_however_many_lanes_they_have() {
    let mut queue = queue_of(&[(1, 1, 100), (1, 2, 2000), (2, 2, 2000), (3, 2, 2000)]);
    let fuel = |lane: Lane| if lane.to == VatId(1) { 20 * TURN_FUEL } else { TURN_FUEL / 4 };
    let mut spent = [0; 2];
    for _ in 0..4000 {
        let lane = deliver(&mut queue, fuel).unwrap().lane;
        spent[lane.to.0 as usize - 1] += fuel(lane);
        assert!(spent[0].abs_diff(spent[1]) <= 21 * TURN_FUEL, "{spent:?}");
    }
}

#[test]
fn an_endless_crowd_of_newcomers_does_not_starve_a_busy_vat() {
    let mut queue = queue_of(&[(1, 1, 100), (1, 2, 1), (1, 3, 1)]);
    let mut busy_turns = 0;
    for newcomer in 4..304 {
        match deliver(&mut queue, |_| TURN_FUEL).unwrap().lane.to {
            VatId(1) => busy_turns += 1,
            _ => drop(queue.push(message(1, newcomer, 0))),
        }
    }
    assert_eq!(busy_turns, 100);
}

#[test]
fn one_flooded_vat_counts_towards_its_kernel_only_up_to_its_limit() {
    let queue = queue_of(&[(1, 1, 1000), (1, 2, 3)]);
    assert_eq!((queue.backlog(VatId(1)), queue.spread_backlog()), (1000, LIMIT + 3));
}

#[test]
fn lanes_keep_their_order_and_a_restored_queue_takes_the_same_turns() {
    let mut random = SmallRng::seed_from_u64(2);
    let (mut steady, mut restored) = (queue_of(&[]), queue_of(&[]));
    let mut shadow = Shadow::default();
    let mut model = BTreeMap::<Lane, VecDeque<Message>>::new();
    for number in 0..20_000 {
        let (from, to) = (random.random_range(0..3), random.random_range(0..5));
        let fuel = random.random_range(1..2 * TURN_FUEL);
        let both = [&mut steady, &mut restored];
        match random.random_range(0..100) {
            0..45 => {
                let message = Message { is_urgent: number % 3 == 0, ..message(from, to, number) };
                model.entry(message.lane).or_default().push_back(message.clone());
                both.into_iter().for_each(|queue| _ = queue.push(message.clone()));
            }
            85..92 if both[0].vats_in_line() > 0 => {
                both.into_iter().for_each(|queue| queue.rest_front_lane(from));
            }
            77..85 => both.into_iter().for_each(|queue| _ = queue.wake_lanes(|it| it == from)),
            45..92 => {
                let [one, other] = both.map(|queue| deliver(queue, |_| fuel));
                assert_eq!(one, other);
                if let Some(message) = one {
                    assert!(!steady.is_suspended(message.lane.to));
                    assert_eq!(model.get_mut(&message.lane).unwrap().pop_front(), Some(message));
                }
            }
            92 => both.into_iter().for_each(|queue| queue.suspend(VatId(to))),
            93 if !both[0].rests.contains(VatId(to)) => {
                both.into_iter().for_each(|queue| _ = queue.rest(VatId(to), from + 1));
            }
            93 | 94 => both.into_iter().for_each(|queue| queue.pass_batches(from + 2)),
            95..98 => both.into_iter().for_each(|queue| queue.resume(VatId(to))),
            _ => {
                shadow.follow(&mut restored);
                let mut queues = Queue::restore_all(&mut shadow.saved(), LIMIT).unwrap();
                restored = queues.remove(&KERNEL).unwrap_or_else(|| queue_of(&[]));
                assert_eq!(restored.spread_backlog(), steady.spread_backlog());
            }
        }
    }
    (0..5).for_each(|vat| steady.resume(VatId(vat)));
    while steady.wake_lanes(|_| true) {}
    steady.pass_batches(u32::MAX.into());
    let left = std::iter::from_fn(|| deliver(&mut steady, |_| 1)).count();
    assert_eq!(left, model.values().map(VecDeque::len).sum::<usize>());
}

#[test]
fn resting_lanes_wake_one_of_each_group_at_a_time_and_oldest_first() {
    let mut queue = queue_of(&Vec::from_iter((0..100).map(|vat| (1, vat, 1))));
    (0..100).for_each(|vat| queue.rest_front_lane(vat / 50));
    queue.push(message(1, 0, 1));
    queue.rest_front_lane(0);
    assert!(queue.wake_lanes(|_| true));
    let woken = std::iter::from_fn(|| deliver(&mut queue, |_| 1)).map(|it| it.lane.to.0);
    assert_eq!(woken.collect::<Vec<_>>(), [50, 0, 0]);
}

#[test]
fn a_checkpoint_of_a_long_lane_holds_only_what_changed() {
    let (mut queue, mut shadow) = (queue_of(&[(1, 1, 5000)]), Shadow::default());
    shadow.follow(&mut queue);
    deliver(&mut queue, |_| 1);
    // The message, the lane's turn, the vat's turn and the clock.
    assert_eq!(shadow.follow(&mut queue).len(), 4);
}

#[test]
fn urgent_lanes_pass_a_backlog_in_turn_but_pass_nothing_of_their_own() {
    let urgent = |from, number| Message { is_urgent: true, ..message(from, 1, number) };
    let mut queue = queue_of(&Vec::from_iter((10..1000).map(|from| (from, 1, 1))));
    let sent = [urgent(2, 0), urgent(2, 1), urgent(3, 0), message(3, 1, 1), urgent(3, 2)];
    sent.iter().for_each(|it| _ = queue.push(it.clone()));
    for expected in [&sent[0], &sent[2], &sent[1], &message(10, 1, 0)] {
        assert_eq!(deliver(&mut queue, |_| 10 * TURN_FUEL).as_ref(), Some(expected));
    }

    // One that is sent during a turn of its vat comes next.
    let front = queue.front().unwrap().clone();
    queue.begin_turn();
    queue.push(urgent(4, 0));
    assert_eq!(queue.pop(1).0, front);
    queue.end_turn();
    assert_eq!(deliver(&mut queue, |_| 1), Some(urgent(4, 0)));
    let rest = Vec::from_iter(std::iter::from_fn(|| deliver(&mut queue, |_| 1)));
    assert_eq!(rest[rest.len() - 2..], sent[3..]);
}
