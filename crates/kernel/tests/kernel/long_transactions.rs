//! A transaction with many calls or much fuel goes on where it has stopped, and lets others have turns.

use crank_kernel::{CRANK_FUEL, Candidate, Command, Delivery, Kernel, KernelId, Time, Trial};
use serde_json::{Value, json};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather::{self, Calm, Stormy};

/// Accounts on kernels 0, 1 and 2, and a clerk on kernel 0.
struct Office {
    cluster: Cluster,
    clerk: String,
    accounts: [String; 3],
}

impl Office {
    fn new(weather: Weather) -> Self {
        let cluster = Cluster::new(3, &["mill"], weather, 0);
        let clerk = format!("clerk/{}", cluster.id_on(0, "clerk", "c"));
        Self { accounts: cluster.accounts([0, 1, 2]), clerk, cluster }
    }

    /// So many accounts, on all kernels in turn.
    fn holders(&self, count: usize) -> Vec<String> {
        Vec::from_iter(
            (0..count).map(|nth| self.cluster.id_on(nth % 3, "account", &format!("h{nth}-"))),
        )
    }

    /// The ways to make so many calls in turn: each an actor, its method and an argument.
    fn shapes(&self, count: usize) -> Vec<(String, &'static str, Value)> {
        let (Self { clerk, accounts: [near, far, third], .. }, holders) =
            (self, self.holders(count));
        let account = format!("account/{near}");
        vec![
            (account.clone(), "post_each", json!(vec![far; count])),
            (account.clone(), "audit", json!([far, vec![near; count]])),
            (account.clone(), "audit", json!([far, holders])),
            (account.clone(), "pay_all", json!([holders, near])),
            (account, "pay_all", json!([holders, third])),
            (clerk.clone(), "book_each", json!(holders)),
            (clerk.clone(), "book_and_pass_on", json!(holders)),
            (clerk.clone(), "book_in_workflow", json!(holders)),
        ]
    }

    fn books(&mut self) -> (u32, Vec<u32>) {
        self.cluster.drain();
        self.cluster.view(&self.clerk, "books", &())
    }

    fn most_fuel_of_a_batch(&self) -> u64 {
        self.cluster.outputs().map(|it| it.fuel_used).max().unwrap()
    }
}

#[test]
fn calls_in_turn_cost_in_proportion_to_their_number() {
    for shape in 0..Office::new(Calm).shapes(0).len() {
        let [few, many] = [90, 900].map(|count| {
            let mut office = Office::new(Calm);
            let (actor, method, argument) = office.shapes(count).remove(shape);
            let before = office.cluster.outputs().map(|it| it.fuel_used).sum::<u64>();
            office.cluster.call(&actor, method, &argument).bytes();
            office.cluster.outputs().map(|it| it.fuel_used).sum::<u64>() - before
        });
        assert!(many < 12 * few, "{shape}: ten times the calls take {} times the fuel", many / few);
    }
}

#[test]
fn a_transaction_with_much_fuel_leaves_other_actors_their_turns() {
    let Office { accounts: [near, far, third], .. } = Office::new(Calm);
    let shapes = [
        ("compute", json!(8)),
        ("pass_on", json!([[&far], 8])),
        ("spin_all", json!(vec![&far; 8])),
        ("spin_all", json!([&near, &near, &near, &near, &near, &near, &far, &third])),
    ];
    for (method, argument) in shapes {
        let mut office = Office::new(Calm);
        let others = [0, 1].map(|kernel| office.cluster.id_on(kernel, "account", "other"));
        let (ticket, mut rounds) = (office.cluster.ask(&near, method, &argument), 0);
        while office.cluster.fate(ticket).is_open() {
            assert!(others.iter().all(|it| office.cluster.serves_within(it, 10)));
            rounds += 1;
        }
        office.cluster.fate(ticket).bytes();
        let most = office.most_fuel_of_a_batch();
        assert!(most <= 2 * CRANK_FUEL && rounds > 4, "{method}: others wait for {most} fuel");
    }
}

#[test]
fn it_goes_on_alike_after_any_restart_and_whoever_watches() {
    let mut office = Office::new(Stormy);
    for (actor, method, argument) in office.shapes(60) {
        office.cluster.call(&actor, method, &argument).bytes();
    }
    office.cluster.call(&office.clerk, "book_with_notices", &office.holders(60)).bytes();
    office.cluster.call("account/a", "compute", &4).bytes();
    let other = format!("clerk/{}", office.cluster.id_on(0, "clerk", "other"));
    let [near, far] = [0, 1].map(|kernel| office.cluster.id_on(kernel, "account", "noticed"));
    for count in [9, 10, 20] {
        office
            .cluster
            .call(&other, "book_with_notices", &[vec![&far; count], vec![&near]].concat())
            .bytes();
    }
    assert_eq!(office.books(), (240, Vec::from_iter(0..240)));
    let posts = office.accounts.each_ref().map(|it| office.cluster.posts(it));
    assert_eq!(posts, [120, 60, 60]);
    assert!(office.holders(60).iter().all(|it| office.cluster.posts(it) == 8));
    assert_eq!(office.cluster.events().count(), 60 + 42);
    office.cluster.assert_replays(1);

    let candidate = Candidate::load(&SANDBOX, &crank_forge::app("mill")).unwrap();
    for (id, member) in (0..).zip(&office.cluster.members) {
        let new = || Kernel::new(KernelId(id), office.cluster.settings.clone(), SANDBOX.clone());
        let (mut tried, mut logged) = (new(), new());
        tried.try_out(candidate.clone());
        logged.handler_log();
        let mut observer =
            |it: Delivery| assert!(matches!(it.trial, None | Some(Trial::Same)), "{it:?}");
        for (batch, outputs) in &member.log {
            assert_eq!(tried.run_observed(batch, &mut observer).unwrap(), *outputs);
            assert_eq!(logged.run(batch).unwrap(), *outputs);
        }
    }
}

#[test]
fn a_handler_log_has_all_of_it_even_if_it_begins_half_way() {
    let effects_of = |first_logged: usize| {
        let mut office = Office::new(Calm);
        let argument = (office.holders(90), office.accounts[2].clone());
        let ticket = office.cluster.ask(&office.accounts[0], "pay_all", &argument);
        (0..first_logged).for_each(|_| office.cluster.step());
        assert!(office.cluster.fate(ticket).is_open());
        office.cluster.members.iter_mut().for_each(|it| _ = it.kernel.handler_log());
        office.cluster.drain();
        let logs = office.cluster.members.iter_mut().map(|it| it.kernel.handler_log().take());
        Vec::from_iter(logs.flat_map(|it| it.effects))
    };
    assert_eq!(effects_of(0).len(), 1 + 2 * 90);
    assert_eq!(effects_of(0), effects_of(250));
}

#[test]
fn a_failure_takes_back_what_earlier_cranks_have_done() {
    let mut office = Office::new(Stormy);
    let holders = office.holders(60);
    office.cluster.call(&office.clerk, "book_around_a_failure", &holders).bytes();
    assert_eq!(office.books(), (120, Vec::from_iter(0..120)));
    office.cluster.call(&office.clerk, "book_and_fail", &holders).failure();
    assert_eq!(office.books().0, 120);
    assert!(holders.iter().all(|it| office.cluster.posts(it) == 2));
    assert_eq!(office.cluster.events().count(), 0);
}

#[test]
fn fields_that_it_reads_only_at_its_end_have_not_changed_meanwhile() {
    let mut office = Office::new(Calm);
    let [near, far, _] = &office.accounts;
    let ticket = office.cluster.ask(near, "post_after", &vec![far; 80]);
    let mut posts = 1;
    while office.cluster.fate(ticket).is_open() {
        office.cluster.ask(near, "post", &());
        office.cluster.run_for_ms(20);
        posts += 1;
    }
    office.cluster.drain();
    assert_eq!(office.cluster.posts(near), posts);
}

#[test]
fn one_that_reads_the_time_ends_with_one_that_is_no_earlier_than_its_last_lock() {
    let mut office = Office::new(Calm);
    let (holders, began) = (office.holders(60), office.cluster.time);
    let time = Time(office.cluster.call(&office.clerk, "book_the_time", &holders).result());
    assert!(time.0 > began.0 + 100);
    assert_eq!(office.books(), (60, Vec::from_iter(0..60)));
}

#[test]
fn it_does_not_commit_at_an_actor_that_was_paused_after_its_call() {
    let mut office = Office::new(Calm);
    let [near, far, _] = &office.accounts;
    let early = office.cluster.id_on(0, "account", "early");
    let callees = [vec![&early], vec![far; 80]].concat();
    let ticket = office.cluster.ask(near, "post_each", &callees);
    office.cluster.run_for_ms(150);
    office.cluster.pull(&format!("account/{early}"), Command::Pause);
    office.cluster.run_for_ms(1000);
    assert!(office.cluster.fate(ticket).is_open() && office.cluster.serves_within(far, 30));
    office.cluster.pull(&format!("account/{early}"), Command::Resume);
    office.cluster.wait(ticket).bytes();
    office.cluster.drain();
    assert_eq!([&early, far].map(|it| office.cluster.posts(it)), [1, 81]);
}

#[test]
fn a_cancel_between_two_of_its_turns_leaves_nothing() {
    let mut office = Office::new(Calm);
    let near = &office.accounts[0];
    let ticket = office.cluster.ask(near, "spin_all", &vec![near; 30]);
    office.cluster.run_for_ms(30);
    office.cluster.begin_cancel(ticket);
    assert_eq!(office.cluster.wait(ticket).failure().kind, crank_abi::FailureKind::Cancelled);
    assert!(office.cluster.serves_within(near, 10));
}
