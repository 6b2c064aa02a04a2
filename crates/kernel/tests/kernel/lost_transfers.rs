//! Whatever lost batches cut in two of a transfer is listed, and leaves no hold or place that nobody can end.

use crank_kernel::Remedy;

use crate::network::Weather::Calm;
use crate::transfers::{KERNELS, MINUTE_MS, Market};

/// Has each kernel lose its batches from each moment of a story on, a little later and much later. Gives how often that
/// has left the cash other than `whole` allows.
fn lose_at_every_moment(
    story: impl Fn(&mut Market, usize),
    whole: impl Fn(&[u64]) -> bool,
) -> usize {
    let mut cut_in_two = 0;
    for (kernel, lost_steps) in (0..KERNELS).flat_map(|kernel| [(kernel, 3), (kernel, 30)]) {
        for moment in (0..24).step_by(KERNELS) {
            let mut market = Market::new(3, Calm, 0);
            let mut survives = 0;
            for step in 0..moment + lost_steps {
                (step == moment).then(|| survives = market.cluster.batch(kernel));
                story(&mut market, step);
                market.cluster.step();
            }
            market.cluster.lose(kernel, survives);
            market.cluster.drain();
            market.cluster.pass_time(MINUTE_MS.into());
            let incidents = market.cluster.all_incidents();
            incidents.iter().for_each(|it| _ = market.cluster.resolve(it, Remedy::Discard));
            market.cluster.drain();
            println!("kernel {kernel} has lost {lost_steps} steps from {moment}: {incidents:#?}");
            if !whole(&market.amounts("cash")) {
                assert!(!incidents.is_empty());
                cut_in_two += 1;
            }
            market.assert_all_is_free();
            market.cluster.assert_no_incidents();
        }
    }
    cut_in_two
}

#[test]
fn a_transfer_that_lost_batches_cut_in_two_is_listed() {
    let story = |market: &mut Market, step| match step {
        0 => {
            _ = market.start(
                1,
                &[(0, 1, "cash", 100), (0, 2, "cash", 50)],
                Some(MINUTE_MS),
                "answer",
            )
        }
        9 => _ = market.cluster.start(&market.shop(0), "deposit", &[("cash", 50)]),
        _ => {}
    };
    let whole = |cash: &[u64]| matches!(cash, [100 | 150, 100, 100] | [0, 200, 150]);
    assert!(lose_at_every_moment(story, whole) > 0);
}

#[test]
fn a_hold_that_has_waited_for_funds_is_not_left_behind_by_lost_batches() {
    let story = |market: &mut Market, step| match step {
        0 => _ = market.take_when_funded(150, "hold"),
        6 => {
            // Each batch then has one delivery, so a loss can fall between any two.
            market.cluster.fuel = Some(1);
            market.cluster.start(&market.shop(0), "deposit", &[("cash", 50)]);
        }
        _ => {}
    };
    assert_eq!(lose_at_every_moment(story, |cash| matches!(cash, [0 | 100 | 150, 100, 100])), 0);
}
