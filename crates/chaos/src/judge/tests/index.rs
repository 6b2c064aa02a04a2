//! Lies of look-ups and feeds.

use super::*;

impl Record {
    /// The buyer's feed, and look-ups that are all true.
    pub(super) fn add_index(&mut self) {
        let heard = |(trade, key, batch): (u32, u32, u64)| Heard {
            cursor: batch.to_string(),
            request: Some(receipt(key, batch).request),
            kernel: 0,
            batch,
            id: ROUND.address(CONTRACT).1,
            data: ROUND.settlement(0, trade),
        };
        let followed = [(0, 1, 2), (2, 3, 3), (3, 7, 8)].map(heard).to_vec();
        self.0.push(Entry::Feed { round: ROUND, firm: 0, reread: followed.clone(), followed });
        self.look_up(102, 1, refused(404));
        self.look_up(102, 1, Reply::Saved(receipt(1, 2)));
        self.look_up(500, 1, settled(1, 2));
        self.look_up(500, 1, refused(503));
        self.look_up(500, 2, refused(404));
    }

    fn look_up(&mut self, ms: i64, key: u32, reply: Reply) {
        let request = Request { key: Some(key), ..self.attempt(100).request };
        self.0.push(Entry::LookUp(Attempt {
            request,
            node: 1,
            sent: at(ms),
            ended: at(ms + 1),
            reply,
        }));
    }
}

#[test]
fn a_look_up_may_neither_deny_nor_change_nor_invent_an_answer() {
    let running = Reply::Saved(receipt(1, 2));
    for (key, lie) in [(1, refused(404)), (1, running), (1, settled(1, 3)), (2, settled(2, 3))] {
        breaks(&[LookUps], |it| it.look_up(500, key, lie));
    }
}

#[test]
fn a_feed_may_have_no_gap_no_repeat_and_no_second_order() {
    let doctor = |readings: usize, lie: fn(&mut Vec<Heard>)| {
        breaks(&[Feeds], |record| {
            record.add_index();
            for entry in &mut record.0 {
                if let Entry::Feed { followed, reread, .. } = entry {
                    [followed, reread].into_iter().take(readings).for_each(lie);
                }
            }
        });
    };
    doctor(2, |events| drop(events.remove(1)));
    doctor(2, |events| events.push(events[0].clone()));
    doctor(2, |events| events[0].batch += 1);
    doctor(2, |events| events[1].data["price"] = 1.into());
    doctor(1, |events| events.swap(0, 1));
}
