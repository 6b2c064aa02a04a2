//! Work that meets a full queue only after its request's first run is refused too, and other work is not.

use crank_kernel::{Command, KernelId, Settings};

use crate::cluster::{Cluster, Ticket, cramped};
use crate::fate::Fate;
use crate::network::Weather::Calm;

const OFFERED: usize = 3_000;

fn count(cluster: &Cluster, tickets: &[Ticket], is_so: impl Fn(&Fate) -> bool) -> usize {
    tickets.iter().filter(|it| is_so(cluster.fate(**it))).count()
}

/// Makes a request in each millisecond, to one of many clerks on kernel 0.
fn offer(
    cluster: &mut Cluster,
    mut ask: impl FnMut(&mut Cluster, &str, usize) -> Ticket,
) -> Vec<Ticket> {
    let offer = |nth| {
        let clerk = cluster.id_on(0, "account", &format!("clerk{nth}-"));
        let ticket = ask(cluster, &clerk, nth);
        cluster.step();
        ticket
    };
    (0..OFFERED).map(offer).collect()
}

/// A request like the others, but for two idle accounts, ends well.
fn assert_others_are_served(cluster: &mut Cluster) {
    let [clerk, first, second] = [0, 1, 0].map(|it| cluster.id_on(it, "account", "idle"));
    let ticket = cluster.ask(&clerk, "post_each", &[first, second]);
    cluster.wait(ticket).bytes();
}

#[test]
fn the_queue_at_a_second_lock_is_bounded() {
    let mut cluster = Cluster::new(4, &["mill"], Calm, 0);
    let pair = cluster.accounts([2, 3]);
    let tickets = offer(&mut cluster, |it, clerk, _| it.ask(clerk, "post_each", &pair));
    let open = count(&cluster, &tickets, Fate::is_open);
    assert!(open < 300, "{open} wait");
    assert_others_are_served(&mut cluster);
    cluster.drain();
    let made = count(&cluster, &tickets, |it| !it.is_overloaded());
    assert!(made > 150, "only {made} were made");
    assert_eq!(pair.each_ref().map(|it| cluster.posts(it)), [made as u64; 2]);
    cluster.assert_replays(500);
}

#[test]
fn requests_whose_second_call_is_to_a_dead_kernel_do_not_pile_up() {
    let mut settings = Settings::new(3);
    settings.quotas.window_messages = 400;
    let mut cluster = Cluster::with_settings(&settings, &["mill"], Calm, 0);
    cluster.network.cut_off = Some(KernelId(2));
    let tickets = offer(&mut cluster, |it, clerk, nth| {
        let pair = [1, 2].map(|kernel| it.id_on(kernel, "account", &format!("a{nth}-")));
        it.ask(clerk, "post_each", &pair)
    });
    let open = count(&cluster, &tickets, Fate::is_open);
    assert!(open < 700, "{open} wait");
    assert_others_are_served(&mut cluster);
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(count(&cluster, &tickets, Fate::is_open), 0);
    cluster.assert_replays(500);
}

#[test]
fn requests_are_refused_whose_messages_wait_for_busy_actors() {
    let mut cluster = Cluster::new(4, &["mill"], Calm, 0);
    let pair = cluster.accounts([2, 3]);
    let tickets = offer(&mut cluster, |it, clerk, nth| {
        it.ask(clerk, "order", &(format!("pool{}", nth % 500), &pair, 1))
    });
    let ended = cluster.time.0;
    cluster.drain();
    assert!(cluster.time.0 - ended < 4_000, "{} ms of work waited", cluster.time.0 - ended);
    let accepted = count(&cluster, &tickets, |it| !it.is_overloaded()) as u64;
    assert_eq!(cluster.posts(&pair[1]), accepted);
}

#[test]
fn a_trial_because_of_a_pause_ends_once_no_more_requests_meet_that() {
    let mut cluster = Cluster::with_settings(&cramped(3), &["mill"], Calm, 0);
    let [desk, broker, firm, frozen] = cluster.accounts([0, 1, 2, 2]);
    cluster.pull(&format!("account/{frozen}"), Command::Pause);
    let is_saved_at_once = |cluster: &mut Cluster, last: &str| {
        let ticket = cluster.ask(&desk, "post_chain", &[&broker, last]);
        cluster.run_until(|it| *it.fate(ticket) != Fate::Unheard);
        let is_saved = matches!(cluster.fate(ticket), Fate::Saved(_));
        cluster.drain();
        is_saved
    };
    let saved = (0..120).filter(|_| is_saved_at_once(&mut cluster, &frozen)).count();
    assert!((40..70).contains(&saved), "{saved} wait");
    cluster.pass_time(3_000);
    assert!(is_saved_at_once(&mut cluster, &firm));
}
