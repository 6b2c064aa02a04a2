//! Guests written by hand, which no SDK keeps to the rules.

use bytes::Bytes;
use crank_abi::{Access, ActorType, Ask, Manifest, Method, MethodKind, Vats};

/// An app with one actor type of the same name, the method `act` and the view `look`.
pub fn manifest(name: &str) -> Manifest {
    let method = |name: &str, kind| Method {
        name: name.into(),
        docs: String::new(),
        kind,
        access: Access::Public,
        grants: Vec::new(),
        argument_schema: "true".into(),
        result_schema: "true".into(),
    };
    let actor_type = ActorType {
        name: name.into(),
        docs: String::new(),
        vats: Vats::OneEach,
        beside: None,
        escrow: None,
        moved_by: Vec::new(),
        state_schema: "true".into(),
        methods: vec![method("act", MethodKind::Update), method("look", MethodKind::View)],
        maps: Vec::new(),
        migrations: Vec::new(),
        retired: Vec::new(),
    };
    Manifest { name: name.into(), version: "1".into(), types: vec![actor_type] }
}

pub fn postcard(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).unwrap()
}

/// A module that describes itself with `manifest`, and otherwise runs `body` with `$length` set to
/// the entry's length. `$answer` returns up to 127 bytes from address 2. Bytes from 1024 to 4096 are taken.
pub fn module(manifest: &[u8], items: &str, body: &str) -> Vec<u8> {
    described_as(&[manifest, &crank_abi::VERSION_MARK].concat(), items, body)
}

/// The same, for a description that need not end in this build's version.
pub fn described_as(description: &[u8], items: &str, body: &str) -> Vec<u8> {
    let description = postcard(&Ask::Return(description));
    let escaped: String = description.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let (length, return_tag) = (description.len(), description[0]);
    wat::parse_str(format!(
        r#"(module
             (import "crank" "ask" (func $ask (param i32 i32) (result i32)))
             (import "crank" "take" (func $take (param i32)))
             {items}
             (memory (export "memory") 600) (data (i32.const 1024) "{escaped}")
             (func $answer (param $length i32)
               (i32.store8 (i32.const 0) (i32.const {return_tag}))
               (i32.store8 (i32.const 1) (local.get $length))
               (drop (call $ask (i32.const 0) (i32.add (local.get $length) (i32.const 2)))))
             (func (export "crank_run") (param $length i32) (result i32)
               (if (i32.eq (local.get $length) (i32.const 1))
                 (then (drop (call $ask (i32.const 1024) (i32.const {length}))) (return (i32.const 0))))
               {body} (i32.const 0)))"#
    ))
    .unwrap()
}

/// One thing for a mimic to do.
#[derive(Debug, Clone)]
pub enum Move {
    /// Put these bytes to the host as an ask.
    Say(Vec<u8>),
    /// Put these bytes, and with them so many more of whatever follows in memory.
    Ramble(Vec<u8>, u32),
    /// Return the host's last answer to the caller.
    Repeat,
    /// Return this from `crank_run`. If it is resumed, the mimic goes on from here.
    Exit(i32),
    /// Read outside memory.
    Stray,
}

pub fn say(ask: &Ask<'_>) -> Move {
    Move::Say(postcard(ask))
}

/// The argument that has a mimic make these moves and be done.
///
/// Each move is a kind, a number, and a length with its bytes. The whole length comes last, since
/// only one byte of the entry follows the argument.
pub fn moves(moves: &[Move]) -> Bytes {
    let mut script = Vec::new();
    for next in moves.iter().chain([&Move::Exit(crank_abi::DONE)]) {
        let (kind, number, bytes): (u32, u32, &[u8]) = match next {
            Move::Say(bytes) => (0, 0, bytes),
            Move::Ramble(bytes, more) => (0, *more, bytes),
            Move::Repeat => (1, 0, &[]),
            Move::Exit(status) => (2, status.cast_unsigned(), &[]),
            Move::Stray => (3, 0, &[]),
        };
        script.extend([kind, number, bytes.len() as u32].map(u32::to_le_bytes).as_flattened());
        script.extend(bytes);
    }
    script.extend((script.len() as u32 + 4).to_le_bytes());
    script.into()
}

/// The app `mimic`, which makes the moves in its argument.
pub fn mimic() -> Vec<u8> {
    mimic_with(&manifest("mimic"))
}

/// The same, with another manifest.
pub fn mimic_with(manifest: &Manifest) -> Vec<u8> {
    module(
        &postcard(manifest),
        "(global $at (mut i32) (i32.const 0)) (global $next (mut i32) (i32.const 0))
         (global $answered (mut i32) (i32.const 0))",
        "(if (i32.eqz (global.get $next)) (then
           (call $take (i32.const 4096))
           (global.set $next (i32.sub (i32.add (i32.const 4095) (local.get $length))
                                      (i32.load offset=4091 (local.get $length))))))
         (loop $moves
           (global.set $at (global.get $next))
           (global.set $next (i32.add (i32.add (global.get $at) (i32.const 12))
                                      (i32.load offset=8 (global.get $at))))
           (block $stray (block $exit (block $repeat (block $say
             (br_table $say $repeat $exit $stray (i32.load (global.get $at))))
             (global.set $answered (call $ask
               (i32.add (global.get $at) (i32.const 12))
               (i32.add (i32.load offset=4 (global.get $at)) (i32.load offset=8 (global.get $at)))))
             (br $moves))
             (call $take (i32.const 2)) (call $answer (global.get $answered)) (br $moves))
             (return (i32.load offset=4 (global.get $at))))
           (drop (i32.load (i32.const -4))))",
    )
}
