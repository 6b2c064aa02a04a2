//! An actor's state as of any batch, and pages of the deliveries that led to it.

use std::collections::BTreeMap;

use crank_audit::{Json, Page, Paging, Period};
use crank_kernel::{BatchIndex, Delivery, DeliveryId, KernelId, Settings, Time};

use crate::cluster::actor;
use crate::network::Weather;
use crate::record::{Record, logs, tangle};

fn changes(delivery: &Delivery, name: &str) -> bool {
    delivery.handler.as_ref().is_some_and(|it| it.actor == actor(name))
        && !delivery.writes.is_empty()
}

/// Turns every page, in either direction.
fn read(latest: bool, limit: usize, page: impl Fn(Paging) -> Page) -> Vec<DeliveryId> {
    let (mut period, mut pages) = (Period::default(), Vec::new());
    loop {
        let Page { after, until, end, deliveries, .. } =
            page(Paging { period, until_time: None, limit, latest });
        let ids: Vec<_> = deliveries.iter().map(|it| it.id).collect();
        let edge = if latest { ids.first() } else { ids.last() }.map(|it| it.batch);
        assert!(
            ids.iter().filter(|it| Some(it.batch) != edge).count() < limit,
            "too many: {ids:?}"
        );
        let is_last = if latest { after == BatchIndex(0) } else { until == end };
        assert!(is_last || ids.len() >= limit);
        pages.insert(if latest { 0 } else { pages.len() }, ids);
        match (is_last, latest) {
            (true, _) => return pages.concat(),
            (false, true) => period.until = Some(after),
            (false, false) => period.after = until,
        }
    }
}

#[test]
fn pages_hold_every_delivery_once_in_either_direction() {
    let record = Record::of(&tangle(&Settings::new(3), Weather::Stormy, 4));
    let ids = |keep: &dyn Fn(&Delivery) -> bool| -> Vec<_> {
        record.deliveries.iter().filter(|it| keep(it)).map(|it| it.id).collect()
    };
    let (changed, ran) = (ids(&|it| changes(it, "puppet/p1")), ids(&|it| it.id.kernel.0 == 2));
    assert!(changed.len() > 10 && ran.len() > 50, "{} and {}", changed.len(), ran.len());
    for (latest, limit, jobs) in [(false, 3, 1), (true, 3, 4), (false, 40, 4), (true, 40, 1)] {
        let auditor = record.auditor(jobs);
        assert_eq!(
            read(latest, limit, |it| auditor.changes(&actor("puppet/p1"), it).unwrap()),
            changed
        );
        assert_eq!(read(latest, limit, |it| auditor.deliveries(KernelId(2), it).unwrap()), ran);
    }
}

#[test]
fn a_time_is_found_though_a_new_leaders_first_batches_have_none() {
    let mut logs = logs(&tangle(&Settings::new(1), Weather::Calm, 4));
    let without_time = |place: usize| place.is_multiple_of(7) || (40..70).contains(&(place % 100));
    for (_, batch) in logs[0].iter_mut().enumerate().filter(|it| it.0 > 9 && without_time(it.0)) {
        batch.time = Time(0);
    }
    let record = Record::run(&logs, Settings::new(1));
    for time in logs[0].iter().step_by(13).map(|it| it.time).filter(|it| it.0 > 0) {
        let paging =
            Paging { period: Period::default(), until_time: Some(time), limit: 1, latest: true };
        let last = logs[0].iter().take_while(|it| it.time <= time).count() as u64;
        assert_eq!(record.auditor(1).deliveries(KernelId(0), paging).unwrap().until.0, last);
    }
}

#[test]
fn the_state_at_a_batch_is_what_the_writes_until_then_add_up_to() {
    let record = Record::of(&tangle(&Settings::new(3), Weather::Stormy, 5));
    let (auditor, mut most_rows) = (record.auditor(1), 0);
    for batch in (0..250).step_by(7).map(BatchIndex) {
        let so_far = record.deliveries.iter().filter(|it| it.id.batch <= batch);
        let writes = so_far.filter(|it| changes(it, "puppet/p2")).flat_map(|it| &it.writes);
        let last: BTreeMap<_, _> = writes.map(|write| (&write.row, &write.after)).collect();
        let expected: Vec<_> =
            last.into_values().flatten().map(|it| Json::of(it).to_string()).collect();

        let snapshot = auditor.state(&actor("puppet/p2"), Some(batch), 100).unwrap().home;
        let values = snapshot.state.iter().chain(snapshot.rows.iter().map(|row| &row.value));
        assert_eq!(values.map(Json::to_string).collect::<Vec<_>>(), expected, "at batch {batch}");
        most_rows = most_rows.max(snapshot.rows.len());
    }
    assert!(most_rows > 0);
    assert!(auditor.state(&actor("puppet/p2"), Some(BatchIndex(9999)), 1).is_err());
    assert!(auditor.state(&actor("nobody/p2"), None, 1).is_err());
}
