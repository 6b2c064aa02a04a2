//! A transfer takes few round trips, however many parties it has.

use deals_actors::Op::PayMany;
use deals_actors::Report;

use crate::deals::firms;

#[test]
fn more_parties_than_go_side_by_side_are_asked_in_groups() {
    let (mut cluster, [ada]) = firms(3, [0]);
    let request = cluster.begin_deal(&ada, &[PayMany(ada.clone(), 16_500)]);
    cluster.run_for(200);
    assert!(!cluster.fate(request).is_open());
    let lines = cluster.wait(request).result::<Report>().lines;
    assert!(lines[0].contains("does not exist"), "{lines:?}");
}
