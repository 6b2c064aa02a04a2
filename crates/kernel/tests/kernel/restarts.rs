//! Transfers that all fall due together start again a few at a time, and each gets its right answer.

use crate::cluster::{Cluster, Ticket};
use crate::network::Weather::Calm;

const COUNT: usize = 6_000;
const KERNELS: u32 = 4;
const HOUR_MS: u64 = 3_600_000;

/// So many transfers from kernel 0 that wait for one payer until an hour from now.
fn waiting() -> (Cluster, String, Vec<Ticket>) {
    let mut cluster = Cluster::new(KERNELS, &["mill"], Calm, 0);
    let [deal, payer, payee] = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "firm", "f"));
    for firm in [&payer, &payee] {
        cluster.call(&format!("firm/{firm}"), "fund", &("other", 1)).bytes();
    }
    let (terms, mut tickets) = ((&payer, &payee, cluster.time.0 + HOUR_MS), Vec::new());
    while tickets.len() < COUNT {
        tickets.extend((0..100).map(|_| cluster.start(&format!("firm/{deal}"), "settle", &terms)));
        cluster.drain();
    }
    assert!(tickets.iter().all(|it| cluster.fate(*it).is_open()));
    (cluster, format!("firm/{payer}"), tickets)
}

/// Runs until all have ended, and gives the most that the payee was asked for and had not heard the end of.
fn most_at_once(cluster: &mut Cluster, tickets: &[Ticket], pause_ms: u64) -> usize {
    let calls =
        |cluster: &Cluster| cluster.streams(0).iter().find(|it| it.peer.0 == 2).unwrap().sent;
    let (before, mut most) = (calls(cluster), 0);
    loop {
        let ended = tickets.iter().filter(|it| !cluster.fate(**it).is_open()).count();
        if ended == tickets.len() {
            return most;
        }
        // Each sends it one call, and one commit.
        most = most.max(((calls(cluster) - before) as usize).saturating_sub(2 * ended));
        cluster.time.0 += pause_ms;
        cluster.run_for_ms(KERNELS.into());
    }
}

#[test]
fn at_a_common_deadline_few_try_at_once_and_all_hear_that_the_payer_was_short() {
    let (mut cluster, _, tickets) = waiting();
    cluster.time.0 += HOUR_MS;
    cluster.fuel = Some(u64::MAX / 2);
    let most = most_at_once(&mut cluster, &tickets, 0);
    assert!(most <= COUNT / 4, "{most} at once");
    assert!(tickets.iter().all(|it| cluster.fate(*it).result::<String>().contains("Short")));
}

#[test]
fn a_party_that_answers_is_not_late_however_long_its_queue_is() {
    let (mut cluster, _, tickets) = waiting();
    cluster.time.0 += HOUR_MS;
    cluster.fuel = Some(2_000_000);
    cluster.run_until(|it| tickets.iter().any(|ticket| !it.fate(*ticket).is_open()));
    most_at_once(&mut cluster, &tickets, 300);
    let is_short = |it: &&Ticket| cluster.fate(**it).result::<String>().contains("Short");
    assert_eq!(tickets.iter().filter(is_short).count(), COUNT);
}

#[test]
fn one_deposit_wakes_few_at_once_and_pays_all() {
    let (mut cluster, payer, tickets) = waiting();
    cluster.fuel = Some(u64::MAX / 2);
    cluster.start(&payer, "fund", &("cash", COUNT));
    let most = most_at_once(&mut cluster, &tickets, 0);
    assert!(most <= COUNT / 4, "{most} at once");
    assert!(tickets.iter().all(|it| cluster.fate(*it).result::<Option<String>>().is_none()));
}
