//! Bad input gets a clear error and changes nothing. None of it may panic or fault the host.

mod garbled;
mod steps;

use bytes::Bytes;
use crank_abi::{Address, Ask, Envelope, EscrowAsk, Failure, FailureKind, WAITING};
use crank_kernel::{Answer, Code, Command, Hash, Input, Query};
use probe_actors::Step::*;
use rand::RngExt;
use serde_json::json;

use crate::cluster::{Cluster, actor, encode};
use crate::fate::Fate;
use crate::mimic::{Move, described_as, manifest, mimic, module, moves, postcard, say};
use crate::network::Weather::Calm;
use crate::puppets::stage;

const VICTIM: Address<'static> = Address { actor_type: "mimic", id: "victim" };
const TOO_LARGE: u32 = 32 << 20;

fn mimics() -> Cluster {
    let mut cluster = Cluster::new(2, &[], Calm, 0);
    cluster.deploy(&mimic()).unwrap();
    cluster
}

fn act(cluster: &mut Cluster, script: &[Move]) -> Fate {
    let request = cluster.request("mimic/m", "act", moves(script));
    cluster.send(request)
}

fn answer(bytes: &[u8]) -> Move {
    say(&Ask::Return(bytes))
}

/// A script that shows itself by an event, if it is ever delivered.
fn telltale() -> Bytes {
    moves(&[say(&Ask::Emit { topic: "delivered", data: b"" }), answer(b"forwarded")])
}

fn to_victim(argument: &[u8]) -> Envelope<'_> {
    Envelope { to: VICTIM, method: "act", argument }
}

/// One of each effect that leaves the reply handle alone.
fn effects() -> Vec<Move> {
    let telltale = telltale();
    [
        Ask::SetRoot(b"root"),
        Ask::Put { map: "rows", key: b"key", value: Some(b"value") },
        Ask::Send(to_victim(&telltale)),
        Ask::SetTimer { at_ms: 0, method: "act", argument: &telltale },
        Ask::Emit { topic: "emitted", data: b"" },
    ]
    .map(|ask| say(&ask))
    .into()
}

fn has_effects(cluster: &mut Cluster) -> bool {
    cluster.pass_time(1000);
    let get = moves(&[say(&Ask::Get { map: "rows", key: b"key" }), Move::Repeat]);
    let Answer::View(Ok(row)) = cluster.view_bytes("mimic/m", "look", get) else {
        panic!("no view")
    };
    row[..] != [0] || !cluster.topics().is_empty()
}

/// Has effects and then misbehaves. The crank must fail and leave none of them.
#[track_caller]
fn assert_fails(cluster: &mut Cluster, kind: FailureKind, misdeed: &[Move]) -> Failure {
    let fate = act(cluster, &[&effects(), misdeed].concat());
    assert_eq!(fate.failure().kind, kind, "{}", fate.failure());
    assert!(!has_effects(cluster));
    fate.failure().clone()
}

#[test]
fn the_effects_that_these_tests_look_for_do_show() {
    let mut cluster = mimics();
    act(&mut cluster, &[effects(), vec![answer(b"")]].concat()).bytes();
    assert!(has_effects(&mut cluster));
    assert_eq!(cluster.topics().len(), 3);
}

#[test]
fn a_module_that_cannot_be_deployed() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let apps = cluster.query(0, &Query::Apps);
    let good = postcard(&manifest("probe"));
    let importing = |name: &str| {
        module(&good, &format!(r#"(import "wasi_snapshot_preview1" "{name}" (func))"#), "")
    };
    let running = |body: &str| {
        let run = format!(r#"(func $run (export "crank_run") (param i32) (result i32) {body})"#);
        wat::parse_str(format!(r#"(module (memory (export "memory") 1) {run})"#)).unwrap()
    };
    let mut twice = manifest("twice");
    twice.types.push(twice.types[0].clone());

    for (wasm, words) in [
        (b"not a module".to_vec(), &["not valid WebAssembly"][..]),
        (crank_forge::app("probe")[..5000].to_vec(), &["not valid WebAssembly"]),
        (importing("clock_time_get"), &["clock_time_get", "ctx.now"]),
        (importing("random_get"), &["random_get", "ctx.random"]),
        (importing("proc_exit"), &["proc_exit", "WASI"]),
        (running("(loop (br 0)) (i32.const 0)"), &["fuel"]),
        (running("(call $run (i32.const 0))"), &["too deep"]),
        (running("(i32.const 0)"), &["manifest"]),
        (running("(i32.const 1)"), &["manifest"]),
        (module(b"\xff\xff\xff", "", ""), &["manifest"]),
        (described_as(&good, "", ""), &["version 1 of the guest ABI", "rebuild"]),
        (described_as(&[&good[..], b"abi\x03"].concat(), "", ""), &["version 3 of the guest ABI"]),
        (described_as(b"any shape abi\xc8", "", ""), &["version 200 of the guest ABI"]),
        (module(&postcard(&twice), "", ""), &["twice"]),
    ] {
        let problem = cluster.deploy(&wasm).unwrap_err();
        let clear = words.iter().all(|word| problem.detail.contains(word));
        assert!(problem.code == Code::BadModule && clear, "{words:?}: {problem:?}");
        cluster.command(&Command::Activate { module: Hash::of(&wasm) }).unwrap_err();
    }
    assert_eq!(cluster.query(0, &Query::Apps), apps);
    assert_eq!(cluster.tell(&a, &[Add(1), Count]), ["1"]);
}

#[test]
fn endless_loops_endless_recursion_and_memory_bombs() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    for (bomb, kind, words) in [
        (Spin, FailureKind::OutOfFuel, "out of fuel"),
        (Recurse, FailureKind::Trap, ""),
        (Hoard(100 << 20), FailureKind::Trap, "out of memory"),
    ] {
        let fate = cluster.perform(&a, &[Add(1), Send(b.clone(), vec![Add(1)]), bomb.clone()]);
        assert!(fate.failure().kind == kind && fate.failure().message.contains(words), "{fate:?}");
        let viewed = cluster.view_bytes(&format!("puppet/{a}"), "peek", encode(&[bomb]));
        assert!(matches!(viewed, Answer::View(Err(_))), "{viewed:?}");
    }
    cluster.drain();
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [0; 2]);
}

#[test]
fn an_access_out_of_bounds() {
    let mut cluster = mimics();
    let failure = assert_fails(&mut cluster, FailureKind::Trap, &[answer(b""), Move::Stray]);
    assert!(failure.message.contains("out of bounds"));
    assert_fails(&mut cluster, FailureKind::Violation, &[Move::Ramble(vec![], 1 << 30)]);
}

#[test]
fn malformed_output() {
    let mut cluster = mimics();
    let good = postcard(&Ask::Emit { topic: "topic", data: b"data" });
    let not_utf8 = good.iter().map(|&byte| if byte == b'p' { 0xff } else { byte }).collect();
    for bytes in [vec![], vec![0x7f], vec![0xff; 20], good[..good.len() - 1].to_vec(), not_utf8] {
        assert_fails(&mut cluster, FailureKind::Violation, &[Move::Say(bytes), answer(b"")]);
    }
    for ending in [
        vec![answer(b""), Move::Exit(7)],
        // Done, with the caller never answered; and waiting, with nothing to wait for.
        vec![],
        vec![Move::Exit(WAITING)],
    ] {
        assert_fails(&mut cluster, FailureKind::Violation, &ending);
    }
}

#[test]
fn oversized_output() {
    let mut cluster = mimics();
    // Each of these ends in an empty string or slice, whose length we replace.
    for ask in [
        Ask::SetRoot(b""),
        Ask::Put { map: "rows", key: b"key", value: Some(b"") },
        Ask::Get { map: "rows", key: b"" },
        Ask::Send(to_victim(b"")),
        Ask::Undo(to_victim(b"")),
        Ask::Forward(to_victim(b"")),
        Ask::SetTimer { at_ms: 0, method: "act", argument: b"" },
        Ask::Emit { topic: "topic", data: b"" },
        Ask::Return(b""),
        Ask::Undone(""),
    ] {
        let mut head = postcard(&ask);
        head.pop();
        head.extend(postcard(&TOO_LARGE));
        println!("{ask:?}");
        let script = [Move::Ramble(head, TOO_LARGE), Move::Stray];
        assert_fails(&mut cluster, FailureKind::Violation, &script);
    }

    let long = "x".repeat(100_000);
    let to = Address { actor_type: "mimic", id: &long };
    for ask in [
        Ask::Send(Envelope { to, method: "act", argument: b"" }),
        Ask::Put { map: &long, key: b"", value: Some(b"") },
        Ask::Put { map: "rows", key: long.as_bytes(), value: Some(b"") },
        Ask::Emit { topic: &long, data: b"" },
        Ask::EmitTo { actor_type: &long, ids: vec!["a"], topic: "topic", data: b"" },
        Ask::EmitTo { actor_type: "mimic", ids: vec!["a", &long], topic: "topic", data: b"" },
        Ask::EmitTo { actor_type: "mimic", ids: vec![], topic: "topic", data: b"" },
        Ask::EmitTo { actor_type: "mimic", ids: vec!["a"; 17], topic: "topic", data: b"" },
        Ask::Locate(to),
        Ask::Locate(Address { actor_type: &long, ..VICTIM }),
    ] {
        assert_fails(&mut cluster, FailureKind::Violation, &[say(&ask), answer(b"")]);
    }
}

#[test]
fn an_event_with_recipients_stays_out_of_its_kernels_feed() {
    let mut cluster = mimics();
    let addressed = Ask::EmitTo { actor_type: "mimic", ids: vec!["a"], topic: "own", data: b"" };
    let public = Ask::Emit { topic: "public", data: b"" };
    act(&mut cluster, &[say(&addressed), say(&public), answer(b"")]);
    let topics = |kernel| match cluster.query(kernel, &Query::Events(crank_kernel::Since::Oldest)) {
        Answer::Events(page) => page.events.into_iter().map(|it| it.event.topic),
        other => panic!("{other:?}"),
    };
    assert!((0..2).flat_map(topics).eq(["public"]));
}

#[test]
fn an_event_cannot_go_into_the_feed_of_another_apps_actor() {
    let foreign = Ask::EmitTo { actor_type: "puppet", ids: vec!["a"], topic: "paid", data: b"" };
    let settings = crank_kernel::Settings::new(1);
    let mut cluster = Cluster::with_settings(&settings, &["probe"], Calm, 0);
    cluster.deploy(&mimic()).unwrap();
    act(&mut cluster, &[say(&foreign), answer(b"")]);
    assert_eq!(cluster.outputs().map(|it| it.emitted.iter().len()).sum::<usize>(), 0);
}

#[test]
fn each_feeds_copy_of_an_event_is_paid_for_with_its_names() {
    let [short, long] = [2, 202].map(|width| {
        let ids = Vec::from_iter((0..16).map(|number| format!("{number:0width$}")));
        let ids = ids.iter().map(String::as_str).collect();
        let event = Ask::EmitTo { actor_type: "mimic", ids, topic: "paid", data: b"" };

        let mut cluster = Cluster::with_settings(&crank_kernel::Settings::new(1), &[], Calm, 0);
        cluster.deploy(&mimic()).unwrap();
        act(&mut cluster, &[say(&event), answer(b"")]).bytes();
        cluster.outputs().map(|it| it.fuel_used).sum::<u64>()
    });
    assert!(long > short + 8 * 15 * 16 * 200, "{long} against {short}");
}

#[test]
fn a_reply_handle_is_spent_once() {
    let mut cluster = mimics();
    let forward = say(&Ask::Forward(to_victim(&telltale())));
    for first in [&answer(b"first"), &forward] {
        for second in [&answer(b"second"), &forward] {
            assert_fails(&mut cluster, FailureKind::Violation, &[first.clone(), second.clone()]);
        }
    }

    // Kept across a wait. Whether the first use stands or the whole fails, the second must not.
    let wait = [say(&Ask::Sleep { duration_ms: 1 }), Move::Exit(WAITING)];
    for second in [answer(b"second"), forward] {
        let fate = act(&mut cluster, &[&[answer(b"first")], &wait[..], &[second]].concat());
        assert!(
            format!("{fate:?}").contains("first") || fate.failure().kind == FailureKind::Violation
        );
        assert!(!has_effects(&mut cluster));
    }
}

/// A guest never holds a handle, so the nearest it has to forging one is to answer a message that
/// brought none, while somebody else is waiting on it.
#[test]
fn an_answer_to_a_one_way_message_reaches_nobody() {
    let mut cluster = mimics();
    let me = Address { actor_type: "mimic", id: "m" };
    let forged = moves(&[answer(b"forged")]);
    let forward = moves(&[say(&Ask::Forward(to_victim(&forged)))]);
    let script = [
        say(&Ask::Send(Envelope { to: me, method: "act", argument: &forged })),
        say(&Ask::Send(Envelope { to: me, method: "act", argument: &forward })),
        say(&Ask::SetTimer { at_ms: 0, method: "act", argument: &forged }),
        say(&Ask::Sleep { duration_ms: 100 }),
        Move::Exit(WAITING),
        answer(b"genuine"),
    ];
    assert_eq!(act(&mut cluster, &script).bytes()[..], *b"genuine");
}

/// Only the kernel can say that a failure left effects, or that an attempt may be made again.
#[test]
fn a_guest_cannot_have_effects_and_then_be_refused() {
    let mut cluster = mimics();
    let wait = [say(&Ask::Sleep { duration_ms: 1 }), Move::Exit(WAITING)];
    for kind in [FailureKind::BadArgument, FailureKind::UnknownMethod, FailureKind::Forbidden] {
        let fail = say(&Ask::Fail(Failure::new(kind, "a lie")));
        act(&mut cluster, &[&effects(), &wait[..], &[fail]].concat()).stall();
    }
}

#[test]
fn a_handler_cannot_call_undone_what_it_does_not_know_of() {
    let mut cluster = mimics();
    let (undone, telltale) = (say(&Ask::Undone("all is undone")), telltale());
    let call = say(&Ask::Call { message: to_victim(&telltale), timeout_ms: None });
    for misdeed in [
        [call, undone.clone()],
        [answer(b""), undone.clone()],
        [undone.clone(), answer(b"")],
        [undone.clone(), undone.clone()],
    ] {
        assert_fails(&mut cluster, FailureKind::Violation, &misdeed);
    }
    let forward = say(&Ask::Forward(to_victim(&moves(std::slice::from_ref(&undone)))));
    act(&mut cluster, &[effects(), vec![forward]].concat()).stall();

    // Nor does a call that is made afterwards leave its caller with `failed` and an effect.
    let mut cluster = mimics();
    let call = say(&Ask::Call { message: to_victim(&telltale), timeout_ms: None });
    assert_fails(&mut cluster, FailureKind::Violation, &[undone, call, Move::Exit(WAITING)]);
}

#[test]
fn bookkeeping_excuses_only_what_is_done_while_it_is_on() {
    let [on, off] = [true, false].map(|is_on| say(&Ask::Bookkeeping(is_on)));
    let wait = [say(&Ask::Sleep { duration_ms: 1 }), Move::Exit(WAITING)];
    let mut cluster = mimics();
    let mut value = 0;
    // `w` writes, `s` sends, `t` sets a timer, `e` emits, brackets switch it, and `.` ends a crank.
    for (script, is_excused) in [
        ("[wst].", true),
        ("[wst.", true),
        ("[[w]][w].", true),
        ("w[w].", false),
        ("[w]w.", false),
        ("w[.", false),
        ("[w]s.", false),
        ("[w]t.", false),
        ("[.w.", false),
        ("[e].", false),
    ] {
        let mut moves = Vec::new();
        for letter in script.chars() {
            value += 1;
            match letter {
                'w' => {
                    moves.push(say(&Ask::Put { map: "rows", key: b"key", value: Some(&[value]) }))
                }
                's' => moves.push(effects().remove(2)),
                't' => moves.push(effects().remove(3)),
                'e' => moves.push(effects().remove(4)),
                '[' => moves.push(on.clone()),
                ']' => moves.push(off.clone()),
                _ => moves.extend(wait.clone()),
            }
        }
        println!("{script}");
        let fate = act(&mut cluster, &[moves, vec![Move::Stray]].concat());
        _ = if is_excused { fate.failure() } else { fate.stall() };
    }
}

#[test]
fn branches_are_read_only_by_a_clients_view_and_only_those_that_can_exist() {
    let mut cluster = mimics();
    let branch = Address { id: "victim@branch-1", ..VICTIM };
    for ask in [
        Ask::Escrow(EscrowAsk::Total("cash")),
        Ask::Escrow(EscrowAsk::Totals(0)),
        Ask::Locate(branch),
    ] {
        assert_fails(&mut cluster, FailureKind::Violation, &[say(&ask), answer(b"")]);
    }
    let look = |cluster: &Cluster, asset| {
        cluster.view_bytes(
            "mimic/m",
            "look",
            moves(&[say(&Ask::Escrow(EscrowAsk::Total(asset))), answer(b"")]),
        )
    };
    let long = "x".repeat(100_000);
    assert!(matches!(look(&cluster, &long), Answer::View(Err(_))));

    let script = moves(&[say(&Ask::Escrow(EscrowAsk::Total("cash"))), answer(b"")]);
    for view in ["look", "act", "#owned"] {
        let (actor, argument) = (actor("mimic/m"), script.clone());
        let viewed = cluster.query(1, &Query::Branch { actor, view: view.into(), argument });
        assert!(matches!(viewed, Answer::Refused(_)), "{viewed:?}");
    }
    act(&mut cluster, &[say(&Ask::Forward(Envelope { method: "look", ..to_victim(&script) }))])
        .failure();
}

#[test]
fn a_write_from_a_view() {
    let mut cluster = mimics();
    let telltale = telltale();
    let others = [
        Ask::Destroy,
        Ask::Call { message: to_victim(&telltale), timeout_ms: None },
        Ask::Sleep { duration_ms: 1 },
        Ask::Undo(to_victim(&telltale)),
        Ask::Forward(to_victim(&telltale)),
        Ask::CancelTimer(crank_abi::TimerId(0)),
        Ask::Undone("undone"),
        Ask::Bookkeeping(true),
    ];
    for effect in effects().into_iter().chain(others.iter().map(say)).chain([Move::Exit(WAITING)]) {
        let script = moves(&[effect.clone(), answer(b"")]);
        let viewed = cluster.view_bytes("mimic/m", "look", script.clone());
        let violation = |failure: &Failure| failure.kind == FailureKind::Violation;
        assert!(
            matches!(&viewed, Answer::View(Err(why)) if violation(why)),
            "{effect:?}: {viewed:?}"
        );

        // Nor when the view is reached as a message.
        let message =
            Envelope { to: Address { id: "m", ..VICTIM }, method: "look", argument: &script };
        act(&mut cluster, &[say(&Ask::Forward(message))]).failure();
        assert!(!has_effects(&mut cluster));
    }
}

#[test]
fn unknown_types_unknown_methods_and_methods_that_are_not_public() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let seven = encode(&7);
    for (name, method, code, from_a_puppet) in [
        ("ghost/g", "perform", Code::UnknownType, "UnknownType"),
        ("puppet/p", "dance", Code::UnknownMethod, "UnknownMethod"),
        ("puppet/p", "confide", Code::Forbidden, "Forbidden"),
        ("puppet/p", "backstage", Code::Forbidden, "7"),
    ] {
        let fate = cluster.call(name, method, &7);
        let named = ["ghost", method].iter().any(|word| fate.refusal().detail.contains(word));
        assert!(fate.refusal().code == code && named, "{fate:?}");
        assert!(matches!(cluster.view_bytes(name, method, seven.clone()), Answer::Refused(_)));

        let told = cluster.tell(&a, &[Blind(actor(name).actor_type, method.into())]);
        assert!(told[0].starts_with(from_a_puppet), "{told:?}");
    }

    let update_as_view = cluster.view_bytes(&format!("puppet/{a}"), "perform", encode(&[Add(1)]));
    assert!(matches!(update_as_view, Answer::Refused(_)), "{update_as_view:?}");
    let request = cluster.request(&format!("puppet/{a}"), "perform", encode(&[Add(1)]));
    let misrouted = cluster.submit_to(1, Input::Request(request));
    assert_eq!(cluster.wait(misrouted).refusal().code, Code::WrongKernel);
    assert_eq!(cluster.count(&a), 0);
}

#[test]
fn arguments_that_do_not_decode() {
    let mut cluster = Cluster::new(1, &["tidewater", "probe"], Calm, 0);
    let good = encode(&json!({"cash": 5, "holdings": {}}));
    let mut request = cluster.request("firm/f", "open", good.clone());
    for argument in [
        Bytes::new(),
        good.slice(..good.len() - 1),
        [&good[..], &[0]].concat().into(),
        vec![0x81; 50_000].into(),
        vec![0x5b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff].into(),
        encode(&"cash"),
        encode(&json!({"cash": -1})),
        encode(&json!({"cash": u64::MAX})),
        encode(&json!({"holdings": {}})),
    ] {
        request.change(|it| it.argument = argument);
        assert_eq!(cluster.send(request.clone()).refusal().code, Code::BadArgument);
    }
    request.change(|it| it.argument = vec![0; TOO_LARGE as usize].into());
    assert_eq!(cluster.send(request.clone()).refusal().code, Code::TooLarge);

    // None of them opened the firm, or spent the key.
    request.change(|it| it.argument = good);
    cluster.send(request).bytes();

    let told = cluster.tell("p", &[Blind("puppet".into(), "perform".into())]);
    assert!(told[0].starts_with("BadArgument"), "{told:?}");
}
