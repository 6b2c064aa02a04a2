//! A method with no mark that forwards is one with the method that it leads to.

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
