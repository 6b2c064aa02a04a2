//! A method with no mark that forwards is one with the method that it leads to.

use std::collections::BTreeSet;

use deals_actors::Op;

use crate::cluster::Cluster;
use crate::deals::{firms, name};
use crate::fate::Fate;
use crate::network::Weather::Calm;

#[test]
fn it_goes_on_to_a_workflow_with_the_random_values_that_have_led_there() {
    for other in [0, 1] {
        let (mut cluster, [ada, bob]) = firms(2, [0, other]);
        for _ in 0..40 {
            let fate = cluster.call(&name(&ada), "toss", &(&bob, [Op::Fail]));
            assert!(matches!(fate, Fate::Finished(_)), "{fate:?}");
        }
        // A failed transaction leaves nothing, and a workflow keeps its first step.
        let notes = cluster.notes_of(&ada);
        assert!(!notes.is_empty() && notes.iter().all(|it| it == "heads"), "{notes:?}");
    }
}

#[test]
fn it_has_the_fuel_that_its_callee_asks_for() {
    let mut cluster = Cluster::new(2, &["mill"], Calm, 0);
    let [first, near, far] = cluster.accounts([0, 0, 1]);
    for path in [vec![], vec![&far], vec![&near, &far, &near]] {
        let ticket = cluster.ask(&first, "pass_on", &(path, 3));
        cluster.wait(ticket).bytes();
    }
}

/// What a chain of so many forwarders draws in each of some requests. The first is on kernel 0, and the rest are one firm on `kernel`.
fn draws_of_chain(length: usize, kernel: usize, requests: usize) -> Vec<u64> {
    let (mut cluster, [first, rest]) = firms(2, [0, kernel]);
    for _ in 0..requests {
        cluster.call(&name(&first), "relay", &(vec![&rest; length - 1], Vec::<Op>::new())).bytes();
    }
    cluster.notes_of(&rest).iter().map(|it| it.parse().unwrap()).collect()
}

#[test]
fn no_two_of_a_chain_draw_the_same_value() {
    for (length, kernel) in [(2, 0), (2, 1), (4, 0), (4, 1)] {
        let different = BTreeSet::from_iter(draws_of_chain(length, kernel, 30));
        assert_eq!(different.len(), 30 * length, "a chain of {length} that ends on {kernel}");
    }
}

#[test]
fn the_second_of_a_chain_chooses_a_workflow_as_often_as_it_draws_one() {
    for (length, kernel) in [(2, 1), (2, 0), (3, 1)] {
        let draws = draws_of_chain(length, kernel, 200);
        let count = draws.chunks(length).filter(|it| it[length - 1].is_multiple_of(2)).count();
        assert!(count > 75, "only {count} of 200 went to the workflow");
    }
}
