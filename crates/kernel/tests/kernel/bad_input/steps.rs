//! Which effects an undo covers, ask by ask.

use super::*;

#[test]
fn an_undo_covers_the_writes_of_its_own_step_and_is_sent_only_if_nothing_else_is_left() {
    let undo = moves(&[say(&Ask::Emit { topic: "undone", data: b"" }), answer(b"")]);
    let undo = Envelope { to: Address { id: "m", ..VICTIM }, ..to_victim(&undo) };
    // `w` writes a row, `r` the root value, `t` sets a timer, `u` registers an undo, and `|` ends a step.
    // Brackets switch bookkeeping, and parentheses a waiver.
    for (script, is_clean) in [
        ("wur", true),
        ("uw|ru", true),
        ("u", true),
        ("wu|w", false),
        ("w|wu", false),
        ("uu|w", false),
        ("wut", false),
        ("[w]|wu|[r]", true),
        ("wu(t)", true),
        ("((w)t)", true),
        ("(w)w", false),
        ("w(u)", false),
        (")(w))w", false),
    ] {
        let (mut cluster, mut moves) = (mimics(), Vec::new());
        for (value, letter) in (0..).zip(script.chars()) {
            let value = &[value];
            moves.push(say(&match letter {
                'w' => Ask::Put { map: "rows", key: b"key", value: Some(value) },
                'r' => Ask::SetRoot(value),
                'u' => Ask::Undo(undo),
                't' => Ask::SetTimer { at_ms: u64::MAX, method: "act", argument: b"" },
                '|' => Ask::Step,
                '(' | ')' => Ask::Waive(letter == '('),
                _ => Ask::Bookkeeping(letter == '['),
            }));
        }
        moves.push(say(&Ask::Sleep { duration_ms: 1 }));
        moves.extend([Move::Exit(WAITING), Move::Stray]);
        println!("{script}");
        let fate = act(&mut cluster, &moves);
        _ = if is_clean { fate.failure() } else { fate.stall() };
        cluster.pass_time(1000);
        let sent = if is_clean { script.matches('u').count() } else { 0 };
        assert_eq!(cluster.topics().len(), sent, "{script}");
    }
}

#[test]
fn an_undo_that_is_not_its_own_actors_is_refused() {
    let (mut cluster, telltale) = (mimics(), telltale());
    let own = Envelope { to: Address { id: "m", ..VICTIM }, ..to_victim(&telltale) };
    let call = Ask::Call { message: to_victim(&telltale), timeout_ms: None };
    for asks in [
        vec![Ask::Undo(to_victim(&telltale))],
        vec![Ask::Undo(Envelope { method: "nothing", ..own })],
        vec![call, Ask::AttachUndo(own)],
    ] {
        let moves: Vec<_> = asks.iter().map(say).chain([answer(b"")]).collect();
        assert_fails(&mut cluster, FailureKind::Violation, &moves);
    }
}
