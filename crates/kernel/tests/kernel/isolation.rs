//! Hostile actors cannot see or affect each other.

use bytes::Bytes;
use crank_abi::{Address, Ask, Envelope, TimerId};
use crank_kernel::{Answer, Code};
use probe_actors::Step::*;

use crate::cluster::{Cluster, encode};
use crate::fate::Fate;
use crate::mimic::{Move, manifest, mimic, module, moves, postcard, say};
use crate::network::Weather::Calm;
use crate::puppets::stage;

/// Answers with all that it finds where an earlier crank may have left something. Then, unless its
/// argument ends in a zero, it leaves its mark in all those places and ends as that byte says.
fn snoop() -> Vec<u8> {
    module(
        &postcard(&manifest("snoop")),
        r#"(global $mark (mut i64) (i64.const 1)) (data (i32.const 5000) "pristine")"#,
        "(i64.store (i32.const 2) (global.get $mark))
         (i64.store (i32.const 10) (i64.load (i32.const 5000)))
         (i64.store (i32.const 18) (i64.load (i32.const 70500)))
         (i64.store (i32.const 26) (i64.load (i32.const 39321592)))
         (i64.store (i32.const 34) (i64.extend_i32_u (memory.size)))
         (f64.store (i32.const 42) (f64.add (f64.const -nan:0xbad) (f64.load (i32.const 5000))))
         (call $take (i32.const 70000))
         (call $answer (i32.const 48))

         (local.set $length (i32.load8_u offset=69998 (local.get $length)))
         (if (i32.eqz (local.get $length)) (then (return (i32.const 0))))
         (global.set $mark (i64.const 666))
         (i64.store (i32.const 5000) (i64.const -1))
         (memory.fill (i32.const 39320000) (i32.const 6) (i32.const 1600))
         (if (i32.eq (local.get $length) (i32.const 2)) (then (unreachable)))
         (if (i32.eq (local.get $length) (i32.const 3)) (then (drop (memory.grow (i32.const 1)))))
         (if (i32.eq (local.get $length) (i32.const 4)) (then (return (i32.const 1))))",
    )
}

fn act(cluster: &mut Cluster, name: &str, argument: Bytes) -> Fate {
    let request = cluster.request(name, "act", argument);
    cluster.send(request)
}

#[test]
fn statics_leftover_memory_growth_and_nan_bits_tell_nothing() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&snoop()).unwrap();
    let pristine = [1, u64::from_le_bytes(*b"pristine"), 0, 0, 600, 0x7ff8_0000_0000_0000];
    let pristine = Bytes::from(pristine.map(u64::to_le_bytes).concat());
    let innocent = Bytes::from_static(&[0]);

    for ending in 1..=4 {
        // Long enough to lie where the next crank looks.
        let secret = Bytes::from(vec![ending; 1000]);
        for spy in ["snoop/accomplice", "snoop/stranger"] {
            act(&mut cluster, "snoop/accomplice", secret.clone());
            assert_eq!(*act(&mut cluster, spy, innocent.clone()).bytes(), pristine);

            cluster.view_bytes("snoop/accomplice", "look", secret.clone());
            let seen = cluster.view_bytes(spy, "look", innocent.clone());
            assert_eq!(seen, Answer::View(Ok(pristine.clone())));
        }
    }
}

#[test]
fn a_rust_static_lasts_for_one_task_and_is_seen_by_no_other() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let script = [Static, Call(a.clone(), vec![Static, Static, Static]), Static];
    for _ in 0..2 {
        assert_eq!(cluster.tell(&a, &script), ["0", "0", "1", "2", "1"]);
        assert_eq!(cluster.peek(&a, &[Static]), ["0"]);
    }
}

#[test]
fn a_module_that_could_write_to_a_table_is_not_deployed() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    for body in [
        "(table.set (i32.const 0) (ref.null func))",
        "(drop (table.grow (ref.null func) (i32.const 1)))",
        "(table.copy (i32.const 0) (i32.const 1) (i32.const 1))",
    ] {
        let wasm = module(&postcard(&manifest("snoop")), "(table 2 funcref)", body);
        let problem = cluster.deploy(&wasm).unwrap_err();
        assert!(problem.code == Code::BadModule && problem.detail.contains("table"), "{problem}");
    }
}

/// Were an actor's name, a map's name and a key simply joined, these would be one row.
#[test]
fn no_choice_of_names_reaches_the_rows_or_timers_of_another_actor() {
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&mimic()).unwrap();
    let put = Ask::Put { map: "b", key: b"c", value: Some(b"secret") };
    let due = moves(&[say(&Ask::Emit { topic: "rang", data: b"" }), say(&Ask::Return(b""))]);
    let timer = Ask::SetTimer { at_ms: cluster.time.0 + 5000, method: "act", argument: &due };
    let set = act(&mut cluster, "mimic/aa", moves(&[say(&put), say(&timer), Move::Repeat]));
    let timer: TimerId = postcard::from_bytes(set.bytes()).unwrap();

    for (name, map, key) in [("a", "ab", "c"), ("aab", "", "c"), ("a", "a", "bc"), ("aa", "", "bc")]
    {
        let get = moves(&[say(&Ask::Get { map, key: key.as_bytes() }), Move::Repeat]);
        assert_eq!(act(&mut cluster, &format!("mimic/{name}"), get).bytes()[..], [0], "no row");
    }
    let cancel = moves(&[say(&Ask::Destroy), say(&Ask::CancelTimer(timer)), Move::Repeat]);
    assert_eq!(act(&mut cluster, "mimic/a", cancel).bytes()[..], [0], "nothing cancelled");

    cluster.pass_time(5000);
    assert_eq!(cluster.topics(), ["rang"]);
    let get = moves(&[say(&Ask::Get { map: "b", key: b"c" }), Move::Repeat]);
    assert!(act(&mut cluster, "mimic/aa", get).bytes().ends_with(b"secret"));
}

#[test]
fn another_app_cannot_call_an_internal_method_even_under_an_allowed_name() {
    let (mut cluster, _) = stage(Calm, 0);
    cluster.deploy(&crank_forge::app("tidewater")).unwrap();
    let told = cluster.tell("p", &[Blind("firm".into(), "make".into())]);
    assert!(told[0].starts_with("Forbidden"), "{told:?}");

    cluster.deploy(&mimic()).unwrap();
    let to = Address { actor_type: "puppet", id: "p" };
    let forward = Ask::Forward(Envelope { to, method: "backstage", argument: &encode(&7) });
    let fate = act(&mut cluster, "mimic/m", moves(&[say(&forward)]));
    assert_eq!(fate.failure().kind, crank_abi::FailureKind::Forbidden);

    let mut impostor = manifest("contract");
    impostor.name = "impostor".into();
    let problem = cluster.deploy(&module(&postcard(&impostor), "", "")).unwrap_err();
    assert!(problem.code == Code::BadModule && problem.detail.contains("contract"), "{problem}");
}
