//! Modules that may not be loaded are told why.

use crank_sandbox::LoadError;
use crank_sandbox::rules::MAX_MODULE_BYTES;

use crate::guest::{Echo, SANDBOXES};

const MEMORY: &str = r#"(memory (export "memory") 1)"#;
const RUN: &str = r#"(func (export "crank_run") (param i32) (result i32) (i32.const 0))"#;

#[track_caller]
fn assert_bytes_refused(wasm: &[u8], words: &[&str]) {
    match SANDBOXES[0].load(wasm) {
        Err(LoadError::Refused(why)) => {
            assert!(words.iter().all(|word| why.contains(word)), "{why}");
        }
        other => panic!("expected {words:?}, got {other:?}"),
    }
}

#[track_caller]
fn assert_refused(items: &str, words: &[&str]) {
    assert_bytes_refused(&wat::parse_str(format!("(module {items})")).unwrap(), words);
}

#[test]
fn a_malformed_module() {
    let good = wat::parse_str(format!("(module {MEMORY} {RUN})")).unwrap();
    for wasm in [b"".as_slice(), b"#!/bin/sh", b"\0asm\x0d\0\x01\0", &good[..good.len() - 1]] {
        assert_bytes_refused(wasm, &["not valid WebAssembly"]);
    }
    assert_refused(&format!("{MEMORY} {RUN} (func (i32.add))"), &["not valid WebAssembly"]);
}

#[test]
fn a_damaged_module_is_refused_or_runs_but_is_never_a_fault() {
    let good = wat::parse_str(format!(
        r#"(module (import "crank" "take" (func $take (param i32))) {MEMORY}
             (global $__stack_pointer (mut i32) (i32.const 64)) (data (i32.const 64) "data")
             (table 2 funcref) (elem (i32.const 1) $take)
             (func (export "crank_run") (param i32) (result i32)
               (call_indirect (param i32) (global.get 0) (i32.const 1))
               (memory.copy (i32.const 0) (i32.const 9) (i32.const 5)) (i32.const 1)))"#
    ))
    .unwrap();
    let (mut loaded, mut refused) = (0, 0);
    for position in 0..good.len() {
        for flip in [0x01, 0x02, 0x04, 0x40, 0x80] {
            let mut wasm = good.clone();
            wasm[position] ^= flip;
            match SANDBOXES[0].load(&wasm) {
                Ok(module) => {
                    module.run(b"entry", None, 10_000, &mut Echo::default()).unwrap();
                    loaded += 1;
                }
                Err(LoadError::Refused(_)) => refused += 1,
                Err(LoadError::Fault(fault)) => panic!("byte {position} ^ {flip}: {fault}"),
            }
        }
    }
    assert!(loaded > 50 && refused > 50, "{loaded} loaded, {refused} refused");
}

#[test]
fn any_other_import_is_named_with_what_to_use_instead() {
    for (module, name, advice) in [
        ("wasi_snapshot_preview1", "clock_time_get", "ctx.now()"),
        ("wasi_snapshot_preview1", "random_get", "ctx.random()"),
        ("wasi_snapshot_preview1", "fd_write", "ctx.log()"),
        ("wasi_snapshot_preview1", "path_open", "no files"),
        ("wasi_snapshot_preview1", "environ_get", "wasm32-unknown-unknown"),
        ("__wbindgen_placeholder__", "__wbg_getRandomValues_3d90", "ctx.random()"),
        ("__wbindgen_placeholder__", "__wbindgen_describe", "wasm-bindgen"),
        ("env", "now", "ctx.now()"),
        ("env", "ask", "only `crank.ask` and `crank.take`"),
        ("crank", "launch", "only `crank.ask` and `crank.take`"),
    ] {
        let items = format!(r#"(import "{module}" "{name}" (func)) {MEMORY} {RUN}"#);
        assert_refused(&items, &[&format!("`{module}.{name}`"), advice]);
    }
    for item in ["(memory 1)", "(table 1 funcref)", "(global i32)"] {
        assert_refused(&format!(r#"(import "crank" "ask" {item}) {RUN}"#), &["`crank.ask`"]);
    }
    let mistyped = format!(r#"(import "crank" "take" (func (param i64))) {MEMORY} {RUN}"#);
    assert_refused(&mistyped, &["`crank.take`", "(i32)"]);
}

#[test]
fn missing_or_mistyped_exports() {
    assert_refused(MEMORY, &["crank_run"]);
    assert_refused(&format!(r#"{MEMORY} (func (export "crank_run"))"#), &["(i32) -> i32"]);
    assert_refused(&format!("(memory 1) {RUN}"), &["its memory"]);
}

#[test]
fn every_other_way_to_keep_state_or_take_a_chance() {
    let zeros = "(i32.const 0) (i32.const 0) (i32.const 0)";
    for (items, words) in [
        ("(func (table.set (i32.const 0) (ref.null func)))", "table.set"),
        ("(func (drop (table.grow (ref.null func) (i32.const 1))))", "table.grow"),
        ("(func (table.fill (i32.const 0) (ref.null func) (i32.const 1)))", "changing tables"),
        (&format!("(func (table.copy {zeros}))"), "table.copy"),
        (&format!("(elem $e func 0) (func (table.init $e {zeros}))"), "table.init"),
        ("(elem $e (i32.const 0) func 0) (func (elem.drop $e))", "elem.drop"),
        (r#"(data $d (i32.const 0) "x") (func (data.drop $d))"#, "data.drop"),
        (r#"(data "x")"#, "passive segments"),
        ("(global (mut funcref) (ref.null func))", "references"),
        ("(func (drop (i32.atomic.rmw.add (i32.const 0) (i32.const 1))))", "atomics"),
        ("(func (v128.store (i32.const 0) (v128.const i64x2 1 1)))", "SIMD"),
        (
            "(func (drop (f32x4.relaxed_min (v128.const i64x2 1 1) (v128.const i64x2 1 1))))",
            "relaxed",
        ),
        ("(func $again (return_call $again))", "tail calls"),
        ("(memory 1)", "more than one memory"),
        ("(func $first) (start $first)", "start function"),
    ] {
        assert_refused(&format!("{MEMORY} {RUN} (table 1 funcref) {items}"), &[words]);
    }
}

#[test]
fn the_ledger_and_the_added_locals_cannot_be_named() {
    for body in [
        "(i64.store 1 (i32.const 0) (i64.const 1000000))",
        "(memory.fill 1 (i32.const 0) (i32.const 0) (i32.const 8))",
        "(memory.copy 1 0 (i32.const 0) (i32.const 0) (i32.const 8))",
        "(local.set 0 (i64.const 1000000))",
        "(br 1)",
    ] {
        assert_refused(&format!("{MEMORY} {RUN} (func {body})"), &["not valid"]);
    }
}

#[test]
fn segments_that_do_not_fit() {
    for address in [65535, -1] {
        let data = format!(r#"{MEMORY} {RUN} (data (i32.const {address}) "ab")"#);
        assert_refused(&data, &["does not fit its memory"]);
    }
    let elements = format!("{MEMORY} {RUN} (table 1 funcref) (elem (i32.const 1) 0)");
    assert_refused(&elements, &["do not fit its table"]);
}

#[test]
fn bombs() {
    assert_bytes_refused(&vec![0; MAX_MODULE_BYTES + 1], &["too large"]);
    assert_refused(&format!(r#"(memory (export "memory") 1025) {RUN}"#), &["pages of memory"]);
    let tangle = |locals: usize, branches: usize| {
        let (locals, branches) =
            ("i32 ".repeat(locals), "(br_if 0 (local.get 0))".repeat(branches));
        format!("(func (local {locals}) {branches})")
    };
    for (items, words) in [
        ("(table 9000000 funcref)".into(), "table elements"),
        ("(func)".repeat(20_001), "functions"),
        ("(global (mut i32) (i32.const 0))".repeat(257), "mutable globals"),
        (format!("(func {})", "nop ".repeat(270_000)), "bytes in one function"),
        (format!("(func {} {})", "loop ".repeat(101), "end ".repeat(101)), "loops within"),
        (tangle(1000, 1000), "values) in one function"),
        (
            format!("(func {})", "(call_indirect (i32.const 0))".repeat(5000))
                + "(table 1 funcref)",
            "values) in one function",
        ),
        (tangle(900, 1000).repeat(20), "values),"),
    ] {
        assert_refused(&format!("{MEMORY} {RUN} {items}"), &["too large", words]);
    }
}
