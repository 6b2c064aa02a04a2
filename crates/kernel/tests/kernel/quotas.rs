//! What a kernel keeps for unfinished and failed work is bounded, and whoever fills it harms nobody else.

use crank_kernel::{Answer, Code, Incident, Query, Remedy};
use probe_actors::Step::{self, *};

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::puppets::stage;

const MB: usize = 1_000_000;
const DAY_MS: u64 = 86_400_000;

fn perform_as(cluster: &mut Cluster, principal: &str, id: &str, script: &[Step]) -> Fate {
    let request = cluster.request(&format!("puppet/{id}"), "perform", encode(&script));
    cluster.send(request.with_principal(principal))
}

/// A step that makes a script about so large.
fn padding(bytes: usize) -> Step {
    Put(0, "x".repeat(bytes))
}

/// Every page of a kernel's dead letters or stalled tasks.
fn pages(cluster: &Cluster, query: fn(u64) -> Query) -> Vec<Vec<Incident>> {
    let mut pages = Vec::<Vec<Incident>>::new();
    loop {
        let after = pages.last().and_then(|page| page.last()).map_or(0, |last| last.number);
        match cluster.query(0, &query(after)) {
            Answer::DeadLetters(page) | Answer::Stalled(page) if page.is_empty() => return pages,
            Answer::DeadLetters(page) | Answer::Stalled(page) => pages.push(page),
            other => panic!("not incidents: {other:?}"),
        }
    }
}

fn dead_letters(cluster: &Cluster) -> Vec<Incident> {
    pages(cluster, |after| Query::DeadLetters { after }).concat()
}

fn is_whole(letter: &Incident) -> bool {
    letter.dropped == 0 && letter.invocation.as_ref().is_some_and(|it| !it.argument.is_empty())
}

#[test]
fn a_request_whose_tasks_take_too_much_fails_cleanly_and_its_neighbour_goes_on() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let neighbour =
        cluster.begin(&a, &[Sleep(1000), Call(b, vec![Add(1)]), Hoard(MB / 2), Sleep(1)]);
    // Each of these chains would hold 5 MB for a day.
    let chain =
        (0..10).fold(vec![Sleep(DAY_MS)], |rest, _| vec![Hoard(MB / 2), Call(a.clone(), rest)]);
    let ticket = cluster.begin(&a, &[Join(vec![(a.clone(), chain); 30])]);
    cluster.drain();
    cluster.pass_time(DAY_MS);
    let told: Vec<String> = cluster.wait(ticket).result();
    let failed = told.iter().filter(|it| it.contains("bytes of waiting tasks and timers"));
    assert!(failed.count() > 10, "{told:?}");
    cluster.wait(neighbour).bytes();
    cluster.assert_no_incidents();
}

#[test]
fn a_request_that_sets_timers_without_end_is_stopped() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let setter = Send(a.clone(), vec![LargeTimers(10, MB)]);
    cluster.tell(&a, &vec![setter; 12]);
    cluster.drain();
    let letters = dead_letters(&cluster);
    assert!(letters.len() >= 4, "{}", letters.len());
    assert!(letters[0].failure.message.contains("bytes of waiting tasks and timers"));
}

#[test]
fn a_principal_that_holds_too_much_is_refused_until_some_has_ended_and_no_other_is() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..6000).for_each(|_| cluster.step());
    let under_way = cluster.begin("a", &[Sleep(DAY_MS), After(1, vec![]), Hoard(MB), Sleep(1)]);
    let mut fates = (0..30).map(|_| cluster.perform("hog", &[LargeTimers(10, MB)]));
    let refusal = fates.find(|fate| matches!(fate, Fate::Refused(_))).expect("one is refused");
    assert_eq!(refusal.refusal().code, Code::Overloaded);
    assert_eq!(cluster.perform("b", &[Sleep(1)]).refusal().code, Code::Overloaded);
    perform_as(&mut cluster, "another", "b", &[LargeTimers(1, MB), Sleep(1)]).bytes();

    cluster.pass_time(DAY_MS);
    cluster.wait(under_way).bytes();
    cluster.tell("hog", &[Destroy]);
    cluster.tell("b", &[Sleep(1)]);
}

#[test]
fn a_flood_of_failures_costs_nobody_a_dead_letter() {
    let fails = |bytes| Send("payee".into(), vec![Refuse, padding(bytes)]);
    // The flood comes from one sender, from one request by way of many senders, or from one principal.
    for flood in ["sender", "request", "principal"] {
        let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
        let pay = |cluster: &mut Cluster| {
            let fragile = vec![Add(i64::MAX), Add(-i64::MAX), padding(20_000), Emit("paid".into())];
            cluster.tell("payer", &[Send("payee".into(), fragile)]);
        };
        cluster.tell("payee", &[Add(1)]);
        pay(&mut cluster);
        match flood {
            "sender" => {
                cluster.tell("noisy", &vec![fails(0); 1000]);
                (0..20).for_each(|_| drop(cluster.tell("noisy", &vec![fails(100_000); 10])));
            }
            "request" => {
                let senders = (0..1400).map(|it| Send(format!("s{it}"), vec![LargeLetter(15_000)]));
                cluster.tell("noisy", &senders.collect::<Vec<_>>());
            }
            _ => (0..1400).for_each(|it| {
                perform_as(&mut cluster, "stranger", &format!("s{it}"), &[fails(15_000)]).bytes();
            }),
        }
        cluster.drain();
        pay(&mut cluster);
        (0..3).for_each(|_| _ = perform_as(&mut cluster, "stranger", "s", &[fails(MB)]));
        cluster.drain();

        let letters = dead_letters(&cluster);
        assert!(letters.iter().all(is_whole));
        assert_eq!(letters.len(), if flood == "sender" { 1205 } else { 1405 });

        cluster.tell("payee", &[Add(-1)]);
        for letter in letters.iter().filter(|it| it.sender.as_ref().unwrap().id == "payer") {
            assert_eq!(cluster.resolve(letter, Remedy::Retry), Fate::Done);
        }
        cluster.drain();
        assert_eq!(cluster.topics(), ["paid", "paid"], "{flood}");
    }
}

#[test]
fn smaller_letters_from_many_senders_and_requests_push_no_earlier_one_out() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    cluster.tell("payer", &[LargeLetter(20_000), LargeLetter(20_000)]);
    (0..1400).for_each(|it| _ = cluster.begin(&format!("s{it}"), &[LargeLetter(15_000)]));
    cluster.drain();
    let letters = dead_letters(&cluster);
    assert_eq!(letters.len(), 1402);
    let is_payers = |it: &&Incident| it.dropped == 0 && it.sender.as_ref().unwrap().id == "payer";
    assert_eq!(letters.iter().filter(is_payers).count(), 2);
}

#[test]
fn a_letter_that_comes_amid_a_flood_of_its_own_principal_is_kept() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    for it in 0..1400 {
        cluster.begin(&format!("s{it}"), &[LargeLetter(15_000)]);
        if it % 100 == 99 {
            cluster.tell(&format!("payer{it}"), &[LargeLetter(15_000)]);
        }
    }
    cluster.drain();
    let is_payers =
        |it: &&Incident| it.dropped == 0 && it.sender.as_ref().unwrap().id.starts_with("payer");
    assert_eq!(dead_letters(&cluster).iter().filter(is_payers).count(), 14, "the payer's letters");
}

#[test]
fn calls_that_leave_too_many_dead_letters_are_refused_on_every_kernel_until_some_are_closed() {
    let mut cluster = Cluster::new(2, &["probe", "tidewater"], Calm, 0);
    // A long log has a kernel compared with a restored one less often.
    (0..40_000).for_each(|_| cluster.step());
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let [buyer, seller] = [0, 1].map(|kernel| cluster.open_firm(kernel, (100, 100), false));
    let contract = cluster.open_contract(0, &buyer, &seller);
    // The requests come in on kernel 1, and their letters pile up on kernel 0.
    let admitted = (0..100).position(|it| {
        let sender = cluster.id_on(0, "puppet", &format!("s{it}-"));
        cluster.perform(&far, &[Call(sender, vec![LargeLetter(MB)])]).is_overloaded()
    });
    cluster.drain();
    let letters = dead_letters(&cluster);
    assert!(admitted == Some(letters.len()) && letters.len() < 72, "{admitted:?} were admitted");
    assert!(letters.iter().all(|letter| letter.dropped == 0));
    cluster.tell(&near, &[Sleep(1)]);
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    perform_as(&mut cluster, "another", &far, &[Sleep(1)]).bytes();

    assert!(cluster.perform(&far, &[Sleep(1)]).is_overloaded());

    for letter in &letters[..8] {
        assert_eq!(cluster.resolve(letter, Remedy::Discard), Fate::Done);
    }
    cluster.drain();
    [near, far].iter().for_each(|id| drop(cluster.tell(id, &[Sleep(1)])));
}

#[test]
fn calls_to_many_actors_that_leave_too_many_dead_letters_have_their_method_refused() {
    let mut cluster = Cluster::new(2, &["probe"], Calm, 0);
    // A long log has a kernel compared with a restored one less often.
    (0..40_000).for_each(|_| cluster.step());
    let senders = Vec::from_iter((0..100).map(|it| cluster.id_on(0, "puppet", &format!("s{it}-"))));
    let mut fates = senders.iter().map(|id| cluster.perform(id, &[LargeLetter(MB)]));
    assert!(fates.position(|fate| fate.is_overloaded()).is_some_and(|admitted| admitted < 72));
    cluster.drain();
    for other in [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "other")) {
        assert!(cluster.perform(&other, &[Sleep(1)]).is_overloaded());
    }
}

#[test]
fn the_letters_of_requests_that_wake_together_are_bounded() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    (0..600).for_each(|it| _ = cluster.begin(&format!("s{it}"), &[Sleep(DAY_MS), LargeLetter(MB)]));
    cluster.drain();
    cluster.pass_time(DAY_MS);
    let kept = dead_letters(&cluster).len();
    assert!(kept < 550, "{kept} letters of a megabyte are kept");
}

#[test]
fn requests_that_were_admitted_together_wait_while_there_are_far_too_many_letters() {
    for actors in [1, 300] {
        let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
        // A long log has the kernel compared with a restored one less often.
        (0..100_000).for_each(|_| cluster.step());
        let script = |it: u64| [Sleep(DAY_MS + 50 * it), LargeLetter(MB)];
        let begin = |it| cluster.begin(&format!("s{}", it % actors), &script(it));
        let tickets: Vec<_> = (0..300).map(begin).collect();
        cluster.drain();
        cluster.time.0 += DAY_MS - 1000;
        (0..400).for_each(|_| cluster.pass_time(50));
        perform_as(&mut cluster, "another", "payer", &[LargeLetter(MB)]).bytes();
        cluster.drain();
        let letters = dead_letters(&cluster);
        assert!(letters.len() < 280 && letters.iter().all(is_whole), "{}", letters.len());

        for letter in &letters[..50] {
            assert_eq!(cluster.resolve(letter, Remedy::Discard), Fate::Done);
        }
        drop(letters);
        cluster.pass_time(DAY_MS);
        tickets.into_iter().for_each(|ticket| _ = cluster.fate(ticket).bytes());
        assert_eq!(dead_letters(&cluster).len(), 301 - 50);
    }
}

/// Requests to the actor `hog` fill the kernel after they were admitted, and then one to the given actor grows as they did.
fn grow_amid_a_flood(id: &str) {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..30_000).for_each(|_| cluster.step());
    let grow = |after_ms| [Sleep(after_ms), Hoard(MB / 2), Sleep(2 * DAY_MS)];
    let large = cluster.begin(id, &grow(DAY_MS + 10_000));
    (0..1400).for_each(|_| _ = cluster.begin("hog", &grow(DAY_MS)));
    cluster.drain();
    cluster.pass_time(DAY_MS);
    cluster.pass_time(20_000);
    assert!(cluster.fate(large).is_open(), "{:?}", cluster.fate(large));
}

#[test]
fn a_large_request_does_not_fail_midway_for_other_requests_of_its_principal() {
    grow_amid_a_flood("large");
}

#[test]
fn a_large_request_does_not_fail_midway_for_others_to_the_same_method_and_actor() {
    grow_amid_a_flood("hog");
}

/// In a day, requests to `hog` will end and leave timers of so many megabytes. 700 take most of the reserve too.
fn with_timers_of(megabytes: usize) -> Cluster {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    let script = [Sleep(DAY_MS), LargeTimers(10, MB)];
    (0..megabytes / 10).for_each(|_| _ = cluster.begin("hog", &script));
    cluster
}

#[test]
fn requests_that_must_all_grow_twice_before_any_can_end_all_end_well() {
    let mut cluster = with_timers_of(550);
    let grow = [Add(1), Sleep(DAY_MS), Hoard(2 * MB), Sleep(60_000), LargeTimers(1, MB / 2)];
    let tickets: Vec<_> = (0..63).map(|_| cluster.begin("hog", &grow)).collect();
    cluster.tell("hog", &[After(DAY_MS + 30_000, vec![Hoard(MB), Sleep(1), Add(1000)])]);
    cluster.tell("hog", &[After(DAY_MS + 30_000, vec![Hoard(MB), Sleep(1), Add(5000)])]);
    cluster.pass_time(DAY_MS);
    cluster.pass_time(40_000);
    assert_eq!(cluster.tell("hog", &[Cancel, Count]), ["true", "63"], "the timers are put off");
    for _ in 0..100 {
        if tickets.iter().any(|ticket| cluster.fate(*ticket).is_open()) {
            cluster.pass_time(600_000);
        }
    }
    (0..2).for_each(|_| cluster.pass_time(600_000));
    tickets.into_iter().for_each(|ticket| _ = cluster.fate(ticket).bytes());
    assert_eq!(cluster.count("hog"), 1063);
    cluster.assert_no_incidents();
}

#[test]
fn requests_for_which_even_the_reserve_has_no_room_wait_and_give_way_one_by_one() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    let script = [Sleep(DAY_MS), LargeTimers(10, MB)];
    let tickets: Vec<_> = (0..76).map(|_| cluster.begin("hog", &script)).collect();
    cluster.drain();
    let failures = [DAY_MS, 1_000_000, 1_000_000].map(|ms| {
        cluster.pass_time(ms);
        let fates = tickets.iter().map(|ticket| format!("{:?}", cluster.fate(*ticket)));
        fates.filter(|fate| fate.contains("bytes of waiting tasks and timers")).count()
    });
    assert_eq!(failures, [0, 0, 1]);
}

#[test]
fn timers_for_which_even_the_reserve_has_no_room_give_way_too() {
    let mut cluster = with_timers_of(700);
    (0..3).for_each(|_| _ = cluster.tell("hog", &[After(2 * DAY_MS, vec![LargeTimers(45, MB)])]));
    cluster.pass_time(DAY_MS);
    let failures = [DAY_MS, 1_000_000, 1_000_000].map(|ms| {
        cluster.pass_time(ms);
        dead_letters(&cluster).len()
    });
    assert_eq!(failures, [0, 0, 1]);
}

#[test]
fn a_timer_gives_way_though_its_request_wakes_every_ten_minutes() {
    let mut cluster = with_timers_of(700);
    let begin = vec![After(2 * DAY_MS, vec![LargeTimers(45, MB)]), Sleep(2 * DAY_MS)];
    cluster.begin("hog", &[begin, vec![Sleep(600_000); 20]].concat());
    cluster.drain();
    (0..2).for_each(|_| cluster.pass_time(DAY_MS));
    (0..12).for_each(|_| cluster.pass_time(600_000));
    assert_eq!(dead_letters(&cluster).len(), 1, "it has kept the reserve for two hours");
}

#[test]
fn a_request_that_grows_just_as_its_hour_ends_does_not_get_the_reserve_again_before_others() {
    const HOUR_MS: u64 = 3_600_000;
    let mut cluster = with_timers_of(700);
    let hours = (0..3).flat_map(|_| [Hoard(MB / 2), Sleep(HOUR_MS)]);
    let script: Vec<_> = [Sleep(2 * DAY_MS)].into_iter().chain(hours).collect();
    let holder = cluster.begin("hog", &script);
    let other = cluster.begin("hog", &[Sleep(2 * DAY_MS + 60_000), LargeTimers(1, MB)]);
    cluster.drain();
    (0..2).for_each(|_| cluster.pass_time(DAY_MS));
    // The other request is tried just before the hour ends, and the holder just after.
    [HOUR_MS - 400, 400, 600_000].into_iter().for_each(|ms| cluster.pass_time(ms));
    assert!(!cluster.fate(other).is_open(), "the holder has the reserve for another hour");
    cluster.fate(other).bytes();
    (0..4).for_each(|_| cluster.pass_time(HOUR_MS));
    cluster.fate(holder).bytes();
}

#[test]
fn a_request_that_has_had_the_reserve_for_long_still_waits_half_an_hour_for_room() {
    let mut cluster = with_timers_of(700);
    let script = [Sleep(2 * DAY_MS), LargeTimers(10, MB), Sleep(3_000_000), LargeTimers(35, MB)];
    let ticket = cluster.begin("hog", &script);
    cluster.drain();
    let is_open = [DAY_MS, DAY_MS, 3_000_000, 1_000_000, 1_000_000].map(|ms| {
        cluster.pass_time(ms);
        cluster.fate(ticket).is_open()
    });
    assert_eq!(is_open, [true, true, true, true, false]);
}

#[test]
fn the_timers_that_a_retried_letter_has_set_wait_while_there_are_far_too_many_letters() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..100_000).for_each(|_| cluster.step());
    let timers = (0..30).map(|it| After(DAY_MS * (it + 1), vec![LargeLetter(MB); 10]));
    let fragile = [Add(i64::MAX), Add(-i64::MAX)].into_iter().chain(timers).collect();
    cluster.tell("a", &[Add(1), Send("a".into(), fragile)]);
    cluster.tell("a", &[Add(-1)]);
    assert_eq!(cluster.resolve(&dead_letters(&cluster)[0], Remedy::Retry), Fate::Done);
    cluster.drain();
    (0..30).for_each(|_| cluster.pass_time(DAY_MS));
    assert_eq!(dead_letters(&cluster).len(), 270);
}

#[test]
fn a_trade_is_admitted_while_another_method_of_its_principal_holds_too_much() {
    let mut cluster = Cluster::new(1, &["probe", "tidewater"], Calm, 0);
    // A long log has the kernel compared with a restored one less often.
    (0..30_000).for_each(|_| cluster.step());
    let firms = ["buyer", "seller"];
    for firm in firms {
        let opening = serde_json::json!({"cash": 100, "holdings": {"ACME": 100}});
        cluster.call(&format!("firm/{firm}"), "open", &opening).bytes();
    }
    let contract = cluster.open_contract(0, firms[0], firms[1]);
    assert!((0..30).any(|_| cluster.perform("hog", &[LargeTimers(10, MB)]).is_overloaded()));
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
}

#[test]
fn a_page_of_incidents_is_bounded_in_bytes() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    (0..8).for_each(|_| _ = cluster.perform(&a, &[Add(1), Sleep(1), Refuse, padding(MB)]).stall());
    let pages = pages(&cluster, |after| Query::Stalled { after });
    assert_eq!(pages.iter().map(Vec::len).collect::<Vec<_>>(), [3, 3, 2]);
}

/// A cluster without tokens has one principal, so only their size tells the trade from the hogs.
#[test]
fn a_trade_settles_on_a_kernel_that_other_requests_of_its_principal_have_filled() {
    let mut cluster = Cluster::new(3, &["probe", "tidewater"], Calm, 0);
    // A long log has a kernel compared with a restored one less often.
    (0..90_000).for_each(|_| cluster.step());
    let [buyer, seller] = [1, 2].map(|kernel| cluster.open_firm(kernel, (100, 100), false));
    let contract = cluster.open_contract(0, &buyer, &seller);
    let hog = cluster.id_on(1, "puppet", "hog");
    // They grow at a reply, which cannot be put off. So a failure shows that the kernel is full.
    let grow = [Call(hog.clone(), vec![Sleep(DAY_MS)]), Hoard(MB / 2), Sleep(DAY_MS)];
    let hogs: Vec<_> = (0..1400).map(|_| cluster.begin(&hog, &grow)).collect();
    cluster.drain();
    cluster.pass_time(DAY_MS);
    assert!(hogs.iter().any(|hog| !cluster.fate(*hog).is_open()), "the kernel is not full");
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
}

#[test]
fn a_letter_is_kept_though_other_requests_have_left_many_by_way_of_the_same_sender() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    (0..13)
        .for_each(|_| drop(cluster.tell("noisy", &[Send("relay".into(), vec![LargeLetter(MB)])])));
    cluster.tell("payer", &[Send("relay".into(), vec![LargeLetter(100)])]);
    cluster.drain();
    assert!(dead_letters(&cluster).iter().all(is_whole), "the payer's letter is gone");
}
