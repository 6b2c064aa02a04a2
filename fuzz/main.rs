//! Hands libFuzzer's inputs to the target that `CRANK_FUZZ_TARGET` names. One program serves for all,
//! since each would otherwise link a compiler of its own.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<String> =
    LazyLock::new(|| std::env::var("CRANK_FUZZ_TARGET").expect("CRANK_FUZZ_TARGET names no target"));

libfuzzer_sys::fuzz_target!(
    // libFuzzer's hook aborts on any panic, even the log engine's, which storage catches by design.
    // One that gets out of the target still aborts.
    init: drop(std::panic::take_hook()),
    |input: &[u8]| crank_fuzzing::run(&TARGET, input)
);
