//! Which writes tell the kernel that an undo follows its change, in a crank that a library ends.

use super::*;

#[test]
fn bookkeeping_does_not_pass_for_the_change_that_an_undo_is_for() {
    let undo = moves(&[say(&Ask::Emit { topic: "undone", data: b"" }), answer(b"")]);
    let undo = Envelope { to: Address { id: "m", ..VICTIM }, ..to_victim(&undo) };
    // `w` writes a row, `r` the root value, `u` registers an undo, and brackets switch bookkeeping.
    for (script, is_clean, undos) in [
        ("wuwu", true, 2),
        ("wuru", true, 2),
        ("wuur", false, 0),
        ("ruu", false, 0),
        ("uru", false, 0),
        ("ur", false, 0),
        ("wuw", false, 0),
        ("[w]wu[w]wu[r]", true, 2),
        ("[w]u[r]", true, 0),
        ("wu[w]u", false, 0),
        ("wuu[r]", false, 0),
    ] {
        let (mut cluster, mut moves) = (mimics(), Vec::new());
        for (value, letter) in (0..).zip(script.chars()) {
            let value = &[value];
            moves.push(say(&match letter {
                'w' => Ask::Put { map: "rows", key: b"key", value: Some(value) },
                'r' => Ask::SetRoot(value),
                'u' => Ask::Undo(undo),
                _ => Ask::Bookkeeping(letter == '['),
            }));
        }
        moves.extend([say(&Ask::Interlude), say(&Ask::Sleep { duration_ms: 1 })]);
        moves.extend([Move::Exit(WAITING), Move::Stray]);
        println!("{script}");
        let fate = act(&mut cluster, &moves);
        _ = if is_clean { fate.failure() } else { fate.stall() };
        cluster.pass_time(1000);
        assert_eq!(cluster.topics().len(), undos, "{script}");
    }
}
