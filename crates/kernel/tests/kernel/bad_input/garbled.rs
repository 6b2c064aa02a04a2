//! Asks whose bytes are changed at random.

use super::*;

#[test]
fn garbled_asks_never_harm_the_host() {
    let mut cluster = mimics();
    let telltale = telltale();
    let others = [
        Ask::Range { map: "rows", from: b"z", until: Some(b"a"), reverse: true, limit: u32::MAX },
        Ask::Range { map: "rows", from: b"", until: None, reverse: false, limit: 0 },
        Ask::Call { message: to_victim(&telltale), timeout_ms: Some(u64::MAX) },
        Ask::Call { message: to_victim(&telltale), timeout_ms: Some(0) },
        Ask::Sleep { duration_ms: u64::MAX },
        Ask::SetTimer { at_ms: u64::MAX, method: "nothing", argument: b"" },
        Ask::CancelTimer(crank_abi::TimerId(u64::MAX)),
        Ask::Undo(to_victim(&telltale)),
        Ask::Forward(to_victim(&telltale)),
        Ask::Fail(Failure::new(FailureKind::Stalled, "a lie")),
        Ask::Return(b""),
        Ask::AttachUndo(to_victim(&telltale)),
        Ask::NoReturn,
        Ask::Step,
        Ask::Waive(true),
        Ask::Waive(false),
        Ask::Escrow(EscrowAsk::Change(crank_abi::ChangeKind::Hold, b"")),
        Ask::Escrow(EscrowAsk::Resume(crank_abi::CallId(0))),
        Ask::Escrow(EscrowAsk::Merge),
        Ask::Undo(Envelope { to: Address { id: "m", ..VICTIM }, ..to_victim(&telltale) }),
        Ask::Destroy,
        Ask::Random,
        Ask::Undone("undone"),
        Ask::Bookkeeping(true),
        Ask::Bookkeeping(false),
        Ask::Locate(VICTIM),
        Ask::Escrow(EscrowAsk::Standing),
        Ask::Escrow(EscrowAsk::Total("cash")),
        Ask::Escrow(EscrowAsk::Totals(0)),
    ];
    let mut repertoire = effects();
    repertoire.extend(others.iter().map(say).chain([Move::Exit(WAITING), Move::Exit(WAITING)]));
    for _ in 0..3000 {
        let random = &mut cluster.random;
        let garbled = |_| {
            let mut next = repertoire[random.random_range(0..repertoire.len())].clone();
            if let Move::Say(bytes) = &mut next
                && random.random_bool(0.1)
            {
                let position = random.random_range(0..bytes.len().min(20));
                bytes[position] = random.random_range(0..20);
            }
            next
        };
        let script: Vec<_> = (0..6).map(garbled).chain([answer(b"")]).collect();
        let request = cluster.request("mimic/m", "act", moves(&script));
        cluster.submit(request);
        cluster.step();
    }
    cluster.pass_time(60_000);
    assert_eq!(act(&mut cluster, &[answer(b"still here")]).bytes()[..], *b"still here");
}
