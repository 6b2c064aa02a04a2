//! Transactions that read a row, call another kernel and then write that row take turns at it.

use deals_actors::Op;

use crate::deals::{call, firms};

#[test]
fn each_of_a_crowd_that_reads_calls_and_writes_runs_only_a_few_times() {
    const CROWD: usize = 40;
    let homes: [usize; CROWD + 2] = std::array::from_fn(|nth| [1, 2].get(nth).map_or(0, |it| *it));
    let (mut cluster, [hot, far, clerks @ ..]) = firms(3, homes);
    let script = [Op::IsBooked(1), call(&far, &[Op::Apply(1)]), Op::Book(1)];
    // A message's transaction cannot move to the crowd.
    let sends = clerks.iter().map(|it| Op::Send(it.clone(), vec![call(&hot, &script)]));
    let before = cluster.deliveries();
    cluster.deal(&clerks[0], &Vec::from_iter(sends));
    cluster.drain();
    let each = (cluster.deliveries() - before) / CROWD as u64;
    assert!(each < 25, "{each} deliveries for each");
    cluster.deal(&far, &[Op::Apply(-100 - CROWD as i64)]);
    cluster.assert_no_incidents();
}
