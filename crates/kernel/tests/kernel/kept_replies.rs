//! A reply that a cancel keeps back stays ahead of its sender's later messages.

use bank_actors::Op::*;
use bank_actors::Target;
use crank_kernel::{Code, KernelId};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::Calm;

const LONG_MS: u64 = 1_000_000;

#[test]
fn a_later_message_waits_for_the_cancel_and_is_then_delivered_once() {
    for is_too_late in [true, false] {
        let mut cluster = Cluster::new(3, &["bank"], Calm, 0);
        let ids = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
        let [sender, receiver, _] = ids.each_ref().map(|id| format!("ledger/{id}"));
        let to = |nth: usize| Target { id: ids[nth].clone(), is_nearest: false };
        let call = |nth, ops| Call(to(nth), 9 * LONG_MS, ops);
        // The sender's field counts its replies, and the receiver's row those that it has heard.
        let round = [call(0, vec![Field(1, true)]), Row(1, true)];
        let busy = call(1, round.into_iter().cycle().take(200).collect());
        let away = call(2, vec![Field(1, !is_too_late), Sleep(LONG_MS)]);
        let request = cluster.start(&sender, "run", &[Join(vec![vec![busy], vec![away]])]);
        (0..30).for_each(|_| cluster.step());
        cluster.network.cut_off = Some(KernelId(2));
        let cancel = cluster.begin_cancel(request);
        (0..500).for_each(|_| cluster.step());
        cluster.call(&sender, "run", &[Send(to(1), vec![Field(1, false)])]).bytes();
        (0..100).for_each(|_| cluster.step());

        let books = |it: &Cluster, name| it.combined::<([i64; 3], u64)>(name, "books").0;
        let replies = books(&cluster, &sender)[0];
        assert_eq!(books(&cluster, &receiver), [0, replies - 1, 0]);
        cluster.network.cut_off = None;
        cluster.run_until(|it| books(it, &receiver)[0] > 0);
        if is_too_late {
            assert!(books(&cluster, &receiver)[1] >= replies);
            assert_eq!(cluster.wait(cancel).refusal().code, Code::TooLate);
        } else {
            assert_eq!(cluster.wait(cancel), Fate::Done);
        }
        cluster.drain();
        assert_eq!(books(&cluster, &receiver), [1, 100 * i64::from(is_too_late), 0]);
        cluster.assert_replays(7);
    }
}
