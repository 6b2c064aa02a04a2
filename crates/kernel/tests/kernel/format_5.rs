//! Kernels that go on from what `c45a34cd` has stored. The stories are in `../format-5/recorder.rs`.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_abi::{HttpAnswer, HttpResponse};
use crank_kernel::{
    Answer, Code, Command, ConvertError, Cursor, Era, Fetched, Hash, Incident, Input, Key,
    Obstacle, Outcome, Query, Remedy, Request, RequestState, Role, RootSum, Since, Version,
};
use serde_json::{Value, json};

use crate::cluster::{Cluster, actor, decode, encode};
use crate::exchange::verdict;
use crate::fate::Fate;
use crate::mimic::mimic_with;
use crate::recording::{Call, KERNELS, Moment, Recording};

const HOUR_MS: u64 = 3_600_000;

fn tidewater() -> [Bytes; 1] {
    [crank_forge::app("tidewater").into()]
}

fn shops_in_rust() -> (Recording, [Bytes; 1]) {
    (Recording::read("shops"), [crank_forge::app("shops").into()])
}

fn shops_in_typescript() -> (Recording, [Bytes; 1]) {
    (Recording::read("shops-ts"), [crate::typescript::typescript().into()])
}

fn all_incidents(cluster: &Cluster) -> Vec<Incident> {
    (0..KERNELS).flat_map(|kernel| cluster.incidents(kernel)).collect()
}

/// The incident of a request that has stalled.
fn incident_of(cluster: &Cluster, fate: &Fate) -> Incident {
    let Fate::Finished(answer) = fate else { panic!("{fate:?}") };
    all_incidents(cluster).into_iter().find(|it| it.request == Some(answer.request)).unwrap()
}

fn versions(cluster: &Cluster) -> Vec<Version> {
    let Answer::Versions(versions) = cluster.query(0, &Query::Versions) else { panic!() };
    versions
}

/// Upgrades at every moment that allows it, has all calls answered, and gives those to `check`. Returns the kinds of the escrow's
/// messages that were waiting at such a moment.
fn upgrade_at_every_moment<'a>(
    moments: impl Iterator<Item = Moment<'a>>,
    rebuilt: &[Bytes],
    check: impl Fn(&mut Cluster, Vec<(&Call, Fate)>),
) -> BTreeSet<&'static str> {
    let mut in_transit = BTreeSet::new();
    for (number, moment) in moments.enumerate() {
        println!("moment {number}");
        let mut cluster = match moment.convert(rebuilt) {
            Ok(cluster) => cluster,
            Err(obstacles) => {
                assert!(obstacles.iter().all(Obstacle::passes_by_itself), "{obstacles:?}");
                continue;
            }
        };
        // Alarms, queues, and unacknowledged parcels.
        let waiting =
            moment.records.iter().flatten().filter(|(key, _)| [7, 14, 17].contains(&key[0]));
        let text: String = waiting.map(|(_, value)| String::from_utf8_lossy(value)).collect();
        let kinds =
            ["probe", "ready", "recalled", "hand_out", "fshares", "grant", "close", "accounts"];
        in_transit.extend(kinds.into_iter().filter(|kind| text.contains(kind)));

        let tickets: Vec<_> = moment.calls.iter().map(|call| call.repeat(&mut cluster)).collect();
        cluster.drain();
        cluster.pass_time(60_000);
        let fates =
            moment.calls.iter().zip(tickets).map(|(call, it)| (call, call.wait(&mut cluster, it)));
        let fates = fates.collect();
        check(&mut cluster, fates);
        cluster.assert_no_incidents();
    }
    in_transit
}

#[test]
fn tidewaters_books_balance_at_whichever_moment_it_is_upgraded() {
    let recording = Recording::read("tidewater");
    let moments = recording.moments().filter(|it| it.calls.len() > 5);
    let in_transit = upgrade_at_every_moment(moments, &tidewater(), |cluster, calls| {
        let settled = calls
            .iter()
            .filter(|(call, fate)| call.method == "settle" && verdict(fate) == "settled");
        let prices =
            settled.map(|(call, _)| decode::<Value>(&call.argument)["price"].as_i64().unwrap());
        let (count, paid) = prices.fold((0, 0), |(count, paid), price| (count + 1, paid + price));
        assert_eq!(cluster.books("large"), (60_000 - paid, 1000 + count, 0));
        assert_eq!(cluster.books("small"), (paid, 1000 - count, 0));

        let balance: Value = cluster.combined("firm/large", "balance");
        let floods = calls.iter().filter(|(call, _)| call.method == "flood").count();
        assert_eq!(
            (&balance["notices"], &balance["notices_out_of_order"]),
            (&json!(3 * floods), &json!(0))
        );
        assert!((0..119).all(|at| balance["holdings"][format!("S{at}")] == 600));
        calls.iter().for_each(|(_, fate)| _ = fate.bytes());

        // No right was lost or made.
        let contract = &calls[2].0.actor;
        assert_eq!(cluster.trade(contract, 1, 60_001 - paid), "firm/large is short of cash");
        assert_eq!(cluster.trade(contract, 1, 60_000 - paid), "settled");
    });
    assert!(in_transit.is_superset(&["recalled", "hand_out", "fshares"].into()), "{in_transit:?}");
}

#[test]
fn a_firm_stays_split_and_its_branches_use_their_rights() {
    let recording = Recording::read("tidewater");
    let moment = recording.end();
    let mut cluster = moment.convert(&tidewater()).unwrap();
    assert!(cluster.has_branches("firm/large", "balance"));
    cluster.pause_home_alone("firm/large");
    for contract in &moment.calls[2..5] {
        assert_eq!(cluster.trade(&contract.actor, 1, 10), "settled");
    }
}

fn order(shop: &str, change: i64) -> Value {
    json!({"shop": shop, "changes": [["stock", change]], "pause_ms": 0, "commits": true, "other": ""})
}

fn stock(cluster: &Cluster, shop: &str) -> (i64, i64) {
    let stock: Value = cluster.combined(shop, "stock");
    (stock["amounts"]["stock"].as_i64().unwrap_or(0), stock["holds"].as_i64().unwrap())
}

fn a_hot_shop_keeps_its_stock((recording, rebuilt): (Recording, [Bytes; 1])) {
    let is_hot = |it: &Moment<'_>| {
        it.calls.len() > 31 && it.calls.iter().all(|it| it.actor != "shop/waiting")
    };
    let in_transit =
        upgrade_at_every_moment(recording.moments().filter(is_hot), &rebuilt, |cluster, calls| {
            let change = |(call, fate): &(&Call, Fate)| {
                let (argument, ()): (Value, _) = (decode(&call.argument), fate.result());
                argument.get("changes").unwrap_or(&argument)[0][1].as_i64().unwrap()
            };
            let left = calls.iter().map(change).sum();
            assert_eq!(stock(cluster, "shop/hot"), (left, 0));
            cluster.call("till/any", "change", &order("hot", -left - 1)).failure();
            cluster.call("till/any", "change", &order("hot", -left)).bytes();
        });
    assert!(
        in_transit
            .is_superset(&["probe", "ready", "recalled", "grant", "close", "accounts"].into()),
        "{in_transit:?}"
    );
}

#[test]
fn a_hot_shop_keeps_its_stock_in_rust() {
    a_hot_shop_keeps_its_stock(shops_in_rust());
}

#[test]
fn a_hot_shop_keeps_its_stock_in_typescript() {
    a_hot_shop_keeps_its_stock(shops_in_typescript());
}

#[test]
fn old_tasks_use_the_escrow_of_a_whole_actor_and_operators_end_the_holds_that_they_leave() {
    for (recording, rebuilt) in [shops_in_rust(), shops_in_typescript()] {
        let moment = recording.end();
        let cluster = &mut moment.convert(&rebuilt).unwrap();
        let [left] = &all_incidents(cluster)[..] else { panic!() };
        assert_eq!(stock(cluster, "shop/stalled"), (100, 1));
        cluster.resolve(left, Remedy::Decide(Outcome::Returned(encode(&()))));
        (0..2).for_each(|_| cluster.pass_time(60_000));
        assert_eq!(stock(cluster, "shop/stalled"), (60, 0));

        moment.call("timer").outcome(cluster).bytes();
        assert_eq!(stock(cluster, "shop/waiting"), (80 - 2 - 10 - 1, 1));
        for (step, holds) in [("apply", 0), ("commit", 0), ("hold", 1)] {
            let fate = moment.call(step).outcome(cluster);
            assert_eq!(fate.stall().message, "no, after all");
            let incident = incident_of(cluster, &fate);
            assert_eq!(incident.holds.len(), holds);
            cluster.resolve(&incident, Remedy::Discard);
        }
        cluster.drain();
        cluster.call("shop/waiting", "change", &order("waiting", -67)).bytes();
        assert_eq!(stock(cluster, "shop/waiting"), (0, 0));
    }
}

#[test]
fn an_old_task_fails_with_no_effect_if_its_actor_has_split_since() {
    let (recording, rebuilt) = shops_in_rust();
    let moment = recording.end();
    let cluster = &mut moment.convert(&rebuilt).unwrap();
    cluster.call("shop/waiting", "split", &()).bytes();
    cluster.pass_time(60_000);
    assert!(moment.call("commit").outcome(cluster).failure().message.contains("is not split"));
    assert_eq!(stock(cluster, "shop/waiting"), (80, 0));
}

#[test]
fn obstacles_are_named_together_and_say_what_to_do() {
    let (recording, rebuilt) = shops_in_rust();
    let is_hold = |it: &Obstacle| matches!(it, Obstacle::OpenHold { .. });
    let moments =
        recording.moments().filter(|it| it.calls.last().is_some_and(|it| it.method == "reserve"));
    let mut refusals = moments.filter_map(|it| it.convert(&[]).err());
    let obstacles = refusals.find(|all| all.iter().any(is_hold)).unwrap();
    let words = BTreeSet::from_iter(obstacles.iter().map(Obstacle::to_string));
    assert_eq!(
        Vec::from_iter(words),
        [
            "`reserve` of shop/waiting has a hold open: let the old cluster run until that has ended",
            "the app `shops` has an escrow: build it with this version's SDK, and give that file with --app",
        ]
    );

    let moment = recording.end();
    let (_, file) = moment.records[0].iter().find(|(key, _)| key[0] == 1).unwrap();
    let old_module: Bytes = postcard::from_bytes(file).unwrap();
    let obstacles = moment.convert(&[rebuilt[0].clone(), old_module]).err().unwrap();
    assert!(
        matches!(&obstacles[0], Obstacle::UnfitModule { number: 2, why } if why.contains("rebuild it"))
    );

    let recording = Recording::read("relics");
    let early = recording.moments().take_while(|it| it.calls.len() < 6);
    let obstacles = Vec::from_iter(early.filter_map(|it| it.convert(&[]).err()).flatten());
    assert_eq!(
        BTreeSet::from_iter(obstacles),
        [
            Obstacle::RecoveryUnderWay,
            Obstacle::DeployUnderWay { app: "relics".into() },
            Obstacle::TaskHasNewerRows { actor: actor("clerk/a"), method: "borrow_note".into() },
        ]
        .into()
    );
}

#[test]
fn a_timer_whose_method_the_rebuilt_module_has_retired_is_an_obstacle() {
    let (recording, rebuilt) = shops_in_rust();
    let moment = recording.end();
    let Answer::Apps(mut apps) = moment.convert(&rebuilt).unwrap().query(0, &Query::Apps) else {
        panic!()
    };
    let shop = &mut apps[0].manifest.types[0];
    shop.maps.clear();
    shop.methods.retain(|method| method.name != "change");
    shop.retired.push("change".into());
    let obstacles = moment.convert(&[mimic_with(&apps[0].manifest).into()]).err().unwrap();
    assert_eq!(
        obstacles,
        [Obstacle::MethodHasChanged { actor_type: "shop".into(), method: "change".into() }]
    );
}

#[test]
fn an_old_module_with_an_escrow_cannot_be_rolled_back_to() {
    let mut cluster = Recording::read("tidewater").end().convert(&tidewater()).unwrap();
    let [active, previous] = &versions(&cluster)[..] else { panic!() };
    assert_eq!((active.release.module, active.role), (Hash::of(&tidewater()[0]), Role::Active));
    assert_eq!((previous.role, previous.tasks), (Role::Previous, 1));
    let rollback = cluster.direct(0, Command::Activate { module: previous.release.module });
    assert_eq!(rollback.refusal().code, Code::BadModule);
}

#[test]
fn the_seam_follows_from_the_old_hash_and_the_converted_state() {
    let (recording, rebuilt) = (Recording::read("tidewater"), tidewater());
    let mut moment = recording.end();
    let [first, again] = [(); 2].map(|()| moment.convert_kernel(0, &rebuilt).unwrap());
    assert!(first.seam == again.seam && first.records == again.kernel.records());
    assert_eq!((first.kernel.batch(), first.kernel.hash()), (first.seam.batch, first.seam.hash));
    assert_eq!(first.seam.hash, Hash::of(&[first.seam.old_hash.0, first.seam.root.0].concat()));
    let mut sum = RootSum::default();
    first.records.iter().for_each(|(key, value)| sum.add(key, value));
    assert_eq!(first.sum, sum);

    let root = moment.records[0].keys().find(|key| key[0] == 3).unwrap().clone();
    moment.records[0].remove(&root);
    assert_ne!(moment.convert_kernel(0, &rebuilt).unwrap().seam.hash, first.seam.hash);
}

#[test]
fn a_record_that_is_unknown_or_malformed_is_an_error() {
    let recording = Recording::read("relics");
    let moment = recording.end();
    let left_behind =
        [&crank_format_5::section::SCHEDULING[..], &crank_format_5::section::BACKPRESSURE].concat();
    let mut seen = BTreeSet::from_iter(left_behind);
    for kernel in 0..KERNELS {
        let firsts = moment.records[kernel].iter().filter(|(key, _)| seen.insert(key[0]));
        let longer = firsts.map(|(key, value)| (key.clone(), [&value[..], &[0]].concat()));
        for (key, value) in longer.chain([(Bytes::from_static(&[99]), vec![0])]) {
            let mut damaged = moment.clone();
            damaged.records[kernel].insert(key.clone(), value.into());
            assert!(
                matches!(damaged.convert_kernel(kernel, &[]), Err(ConvertError::Fault(_))),
                "{key:?}"
            );
        }
    }
}

/// The end of the story of an app that has no escrow, and is not rebuilt.
fn with_relics(check: impl FnOnce(&mut Cluster, &Moment<'_>)) {
    let recording = Recording::read("relics");
    let moment = recording.end();
    check(&mut moment.convert(&[]).unwrap(), &moment);
}

fn charged(cluster: &Cluster, wallet: &str) -> i64 {
    cluster.view(&format!("wallet/{wallet}"), "charged", &())
}

#[test]
fn keys_give_their_first_answers_until_they_expire() {
    with_relics(|cluster, moment| {
        let calls = moment.calls.iter().filter(|call| call.method == "freeze");
        let tickets = Vec::from_iter(calls.map(|call| (call, call.repeat(cluster))));
        assert!(tickets.len() > 600);
        tickets.iter().for_each(|(call, ticket)| _ = call.wait(cluster, *ticket).bytes());

        let (call, first) = tickets[0];
        for _ in 0..60 {
            cluster.time.0 += cluster.settings.key_window_ms;
            (0..KERNELS).for_each(|_| cluster.step());
        }
        let again = call.repeat(cluster);
        assert_ne!(cluster.wait(again), *cluster.fate(first));
    });
}

/// Calls a method under a UUIDv7 of some time.
fn call_made_at(cluster: &mut Cluster, request: &Request, made_ms: u64) -> Fate {
    let key = Key::Uuid((u128::from(made_ms) << 80 | 0x7000_8000 << 48).to_be_bytes());
    let ticket = cluster.submit(Request { key, ..request.clone() });
    cluster.wait(ticket)
}

#[test]
fn the_old_default_window_grows_to_a_day_and_what_had_expired_stays_so() {
    let cluster = &mut Recording::read("tidewater").end().convert(&tidewater()).unwrap();
    let request = cluster.request("firm/new", "open", encode(&json!({"cash": 1})));
    let [recent, expired] = [14, 16].map(|minutes| cluster.time.0 - minutes * 60_000);
    let first = call_made_at(cluster, &request, recent);
    first.bytes();
    for _ in 0..23 {
        assert_eq!(call_made_at(cluster, &request, recent), first);
        assert_eq!(call_made_at(cluster, &request, expired).refusal().code, Code::KeyExpired);
        cluster.time.0 += HOUR_MS;
    }
}

#[test]
fn a_request_that_an_old_vouch_may_have_lost_is_refused() {
    with_relics(|cluster, _| {
        let request = cluster.request("clerk/a", "ask_outside", encode(&()));
        let fate = call_made_at(cluster, &request, cluster.time.0 - 14 * 60_000);
        assert!(fate.refusal().detail.contains("before its kernel was reopened"));
    });
}

#[test]
fn keys_give_their_first_answers_from_a_run_that_the_conversion_has_filled() {
    use crank_format_5::keys::{Item, Outcome};

    let recording = Recording::read("relics");
    let mut moment = recording.end();
    let key = |number: u32| {
        let digest = *Hash::of(&number.to_le_bytes()).0.first_chunk().unwrap();
        Item::Key { digest, fingerprint: [0; 8], batches_run: 0, ahead_ms: 0 }
    };
    let items = [Item::Batch(1, 0, [0; 32]), Item::Outcome(Outcome::Returned(encode(&())))];
    let items = items.into_iter().chain((0..12_000).map(key));
    let items: Vec<u8> = items.flat_map(|it| postcard::to_allocvec(&it).unwrap()).collect();
    let last_page = [&[crank_format_5::section::KEY_PAGES][..], &[u8::MAX; 8]].concat();
    let page = postcard::to_allocvec(&(0_u64, items)).unwrap();
    for kernel in 0..KERNELS {
        moment.records[kernel].insert(last_page.clone().into(), page.clone().into());
        let converted = moment.convert_kernel(kernel, &[]).unwrap();
        assert!(converted.records.keys().any(|key| crank_kernel::file_name(key).is_some()));
    }

    let cluster = &mut moment.convert(&[]).unwrap();
    let calls = moment.calls.iter().filter(|call| call.method == "freeze");
    let tickets = Vec::from_iter(calls.map(|call| (call, call.repeat(cluster))));
    tickets.iter().for_each(|(call, ticket)| _ = call.wait(cluster, *ticket).bytes());
}

#[test]
fn timers_fire_or_are_cancelled_and_an_older_versions_task_keeps_the_newer_fields() {
    with_relics(|cluster, moment| {
        assert!(cluster.call("clerk/b", "cancel_timer", &()).result::<bool>());
        cluster.pass_time(HOUR_MS);
        assert_eq!(["clerk/a", "clerk/b"].map(|it| cluster.view::<u32>(it, "rings", &())), [1, 0]);
        moment.call("write later").outcome(cluster).bytes();
        let notes = [1, 2, 3].map(|key| cluster.view::<String>("clerk/a", "read", &key));
        assert_eq!(
            notes,
            [("first", 0), (&"long ".repeat(400), 0), ("rewritten", 5)].map(|it| format!("{it:?}"))
        );
    });
}

#[test]
fn an_old_task_that_fails_lists_its_undos_and_sends_none() {
    with_relics(|cluster, moment| {
        cluster.pass_time(HOUR_MS);
        assert_eq!(
            moment.call("will be declined").outcome(cluster).failure().message,
            "it is frozen"
        );
        for (label, wallet, amount) in [("has charged", "before", 10), ("will charge", "after", 20)]
        {
            let fate = moment.call(label).outcome(cluster);
            assert_eq!(
                (&*fate.stall().message, charged(cluster, wallet)),
                ("no, after all", amount)
            );
            // Only a clerk may call it.
            let incident = incident_of(cluster, &fate);
            assert!(incident.failure.message.contains("its undos were not sent"));
            let [refund] = &incident.undos[..] else { panic!("{incident:?}") };
            assert_eq!(
                cluster.resolve_accepting_repeat(&incident, Remedy::Call(refund.clone())),
                Fate::Done
            );
            cluster.drain();
            assert_eq!(charged(cluster, wallet), 0);
        }
    });
}

/// This is the known issue K75, so the test is expected to fail.
#[test]
#[should_panic(expected = "the charge stays")]
fn an_old_task_that_fails_is_undone() {
    with_relics(|cluster, moment| {
        cluster.pass_time(HOUR_MS);
        moment.call("has charged").outcome(cluster);
        assert_eq!(charged(cluster, "before"), 0, "the charge stays");
    });
}

#[test]
fn a_pause_holds_and_what_waits_behind_it_goes_on() {
    with_relics(|cluster, moment| {
        cluster.drain();
        assert_eq!(charged(cluster, "paused"), 50);
        assert_eq!(cluster.call("wallet/paused", "freeze", &true).refusal().code, Code::Paused);
        cluster.pull("wallet/paused", Command::Resume);
        assert_eq!(moment.call("undoing").outcome(cluster).failure().message, "no, after all");
        moment.call("join").outcome(cluster).bytes();
        cluster.pass_time(HOUR_MS);
        moment.call("receipt").outcome(cluster).bytes();
        assert_eq!((charged(cluster, "paused"), charged(cluster, "free")), (2, 1));
    });
}

#[test]
fn incidents_can_be_mended_and_decisions_and_settings_stand() {
    with_relics(|cluster, moment| {
        let Fate::Finished(decided) = moment.call("decided").outcome(cluster) else { panic!() };
        let query = Query::Request(decided.request, "exchange".into());
        let answer = cluster.query(decided.request.kernel.0 as usize, &query);
        let Answer::Request(RequestState::Finished(decided)) = answer else { panic!("{answer:?}") };
        assert_eq!(decided.outcome, Outcome::Returned(encode(&"by hand")));
        assert_ne!(decided.hash, Hash::default());

        let incidents = all_incidents(cluster);
        assert_eq!((incidents.len(), charged(cluster, "frozen")), (2, 80));
        cluster.call("wallet/frozen", "freeze", &false).bytes();
        incidents.iter().for_each(|it| {
            assert_eq!(cluster.resolve_accepting_repeat(it, Remedy::Retry), Fate::Done)
        });
        cluster.drain();
        assert_eq!(charged(cluster, "frozen"), 80 - 40 + 1);

        let Answer::Logbook(entries) = cluster.query(0, &Query::Logbook) else { panic!() };
        assert!(
            entries
                .iter()
                .any(|it| it.command == Command::AdoptRules { rules: 2 } && it.principal == "olga")
        );
        let standing = cluster.standing(0);
        assert_eq!((standing.rules, standing.quotas.vat_backlog), (2, 777));
        assert_eq!(cluster.standing(cluster.home(&actor("clerk/a"))).limits[0].1, 55);
    });
}

#[test]
fn a_call_to_the_outside_is_answered_and_events_keep_their_cursors() {
    with_relics(|cluster, moment| {
        let kernel = cluster.home(&actor("clerk/a"));
        let Answer::Fetches(open) = cluster.query(kernel, &Query::Fetches) else { panic!() };
        let response = HttpResponse { status: 200, headers: Vec::new(), body: "paid".into() };
        let (key, answer) = (open[0].key, encode(&HttpAnswer::Response(response)));
        cluster.submit_to(kernel, Input::Fetched(Box::new(Fetched { key, answer, effects: true })));
        assert_eq!(moment.call("fetch").outcome(cluster).result::<String>(), "paid");

        cluster.call("clerk/a", "write", &(4, "new", 0)).bytes();
        let since = Since::After(Cursor { number: 1, era: Era(0) });
        let Answer::Events(page) = cluster.query(kernel, &Query::Events(since)) else { panic!() };
        let events =
            page.events.iter().map(|it| (it.cursor.to_string(), decode::<u32>(&it.event.data)));
        assert_eq!(Vec::from_iter(events), [2, 3, 4].map(|it| (format!("{it}.1"), it)));
    });
}
