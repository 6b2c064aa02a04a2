//! Corrections to QuickJS, for wrong results that no release of it has mended.
//!
//! They are made in the engine and not in the script, so that they also hold for packages and for `new Function`. npm has only
//! the compiled engine, so each replaces one instruction of that file. `journal/engine-patches.md` says how to find the places
//! in another release, and `tests/typescript/engine.rs` has a case for each.

use wasm_encoder::Instruction::{
    self, Block, Br, Call, Drop, End, I32Add, I32And, I32Const, I32Eq, I32Eqz, I32Load, I32LtS,
    I32LtU, I32Or, I32Store, I32Sub, I32Xor, If, LocalGet, LocalSet,
};
use wasm_encoder::{BlockType, MemArg};

use crate::Error;

/// The BLAKE3 hash of the only file in which the numbers below mean what they say.
const ENGINE_HASH: &str = "789196667d8d56906af7fd16bb26210a825b00ace478f42e7283c6f6028af365";

/// A string has this tag. A rope, which is a long string that is still in pieces, has the next.
const STRING_TAG: i32 = -7;
const ROPE_TAG: i32 = -6;

/// Fails unless the patches were written for this file.
pub fn check_fit(quickjs: &[u8]) -> Result<(), Error> {
    if blake3::hash(quickjs).to_hex().as_str() == ENGINE_HASH {
        return Ok(());
    }
    Err(Error::Unexpected("this is not the QuickJS that the patches fit".into()))
}

/// What takes the place of the instruction at this offset in the file, if anything does.
pub fn replacement(offset: usize) -> Option<Vec<Instruction<'static>>> {
    match offset {
        0x1_2435 => Some(equate_ropes_with_strings()),
        0x1_27ee => Some(order_ropes_as_strings()),
        0x2_1ec3 => Some(order_negative_numbers()),
        0x3_37dd => Some(close_variables_on_entry()),
        0x5_29da => Some(close_variables_on_continue()),
        0x5_226e => Some(close_variables_on_catch()),
        0x5_a117 => Some(convert_key_before_value()),
        0x5_bfad | 0x5_bff6 => Some(refuse_month_or_day_zero()),
        _ => None,
    }
}

/// `js_eq_slow` compares two values by their contents if their tags are equal. It must also if both are strings of either kind.
fn equate_ropes_with_strings() -> Vec<Instruction<'static>> {
    let (left_tag, is_right_a_string) = (LocalGet(1), LocalGet(13));
    let is_left_a_string = [left_tag, I32Const(STRING_TAG), I32Sub, I32Const(2), I32LtU];
    [&[I32Eq][..], &is_left_a_string, &[is_right_a_string, I32And, I32Or]].concat()
}

/// `js_relational_slow` reads a string exactly to compare it with a `bigint`, but rounds a rope to a `number`. Before the block
/// that decides this, a rope's tag becomes a string's. The function that then reads the digits takes both kinds.
fn order_ropes_as_strings() -> Vec<Instruction<'static>> {
    let (left_tag, right_tag) = (1, 6);
    let retag =
        |tag| [LocalGet(tag), LocalGet(tag), I32Const(ROPE_TAG), I32Eq, I32Sub, LocalSet(tag)];
    [&retag(left_tag)[..], &retag(right_tag), &[Block(BlockType::Empty)]].concat()
}

/// Of a `bigint` and a float with the same sign, `js_bigint_float64_cmp` takes the one with the smaller exponent for the less.
/// If both are negative, it is the greater.
fn order_negative_numbers() -> Vec<Instruction<'static>> {
    let is_negative = LocalGet(3);
    vec![I32LtS, is_negative, I32Xor]
}

/// Closures share a block's variables with the frame until the block is left, but an exception leaves it without parting them.
/// So `push_scope` also emits `leave_scope` before each `enter_scope`, which parts whatever an earlier pass has left shared.
fn close_variables_on_entry() -> Vec<Instruction<'static>> {
    let (emit_op, emit_u16) = (Call(710), Call(711));
    let (enter_scope, leave_scope, scope) = (I32Const(185), I32Const(186), LocalGet(4));
    // The function that is being compiled is on the stack before and after.
    let function = [LocalGet(0), load(0)];
    let bytecode = [&function[..], &[I32Const(240), I32Add]].concat();
    [&[leave_scope, emit_op][..], &bytecode, &[scope, emit_u16], &function, &[enter_scope]].concat()
}

/// A `continue` leaves all scopes inside the one that its loop has noted. For a `for (let ..; ..; ..)`,
/// `js_parse_statement_or_decl` notes the scope of those variables. It must note the one around the loop, as for `for (.. of ..)`.
fn close_variables_on_continue() -> Vec<Instruction<'static>> {
    let scope_around_the_loop = LocalGet(10);
    vec![Drop, scope_around_the_loop]
}

/// An exception jumps to a label that is already inside the scope of the `catch`'s variable, and so past its entry. That scope is
/// therefore also closed after the label.
fn close_variables_on_catch() -> Vec<Instruction<'static>> {
    let (emit_label, close_scopes, parser) = (Call(714), Call(1107), LocalGet(0));
    let scope = [parser.clone(), load(96), load(124)];
    let any_outer_scope = [&scope[..], &[I32Const(1), I32Sub]].concat();
    [&[emit_label, parser][..], &scope, &any_outer_scope, &[close_scopes]].concat()
}

/// In `{ [key]: value }`, `js_parse_object_literal` leaves the key as it is until the value has been evaluated, which may change it.
fn convert_key_before_value() -> Vec<Instruction<'static>> {
    let (emit_op, to_propkey, parser) = (Call(710), I32Const(113), LocalGet(0));
    let is_computed = [LocalGet(6), load(140), I32Eqz, If(BlockType::Empty)];
    let function = [LocalGet(2), load(0)];
    [&is_computed[..], &function, &[to_propkey, emit_op, End, parser]].concat()
}

/// `js_Date_parse` takes an ISO date whose month or day is 00 for one of another format, and makes something of that. It must give
/// it an hour that is out of range, as it does for a faulty time, and go on to the check.
fn refuse_month_or_day_zero() -> Vec<Instruction<'static>> {
    let set_hour = I32Store(MemArg { offset: 220, align: 2, memory_index: 0 });
    vec![If(BlockType::Empty), LocalGet(4), I32Const(100), set_hour, Br(3), End]
}

fn load(offset: u64) -> Instruction<'static> {
    I32Load(MemArg { offset, align: 2, memory_index: 0 })
}
