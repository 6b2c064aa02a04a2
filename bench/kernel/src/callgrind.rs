//! Tells Valgrind's callgrind what to count. Outside Valgrind these requests do nothing.
//!
//! Run with `--instr-atstart=no --collect-atstart=no`, it counts just what the kernels do for the timed settlements.

const RUNNING_ON_VALGRIND: u64 = 0x1001;
const TOGGLE_COLLECT: u64 = 0x4354_0002;
const START_INSTRUMENTATION: u64 = 0x4354_0004;
const STOP_INSTRUMENTATION: u64 = 0x4354_0005;

pub fn is_running() -> bool {
    request(RUNNING_ON_VALGRIND) != 0
}

/// Ends the set-up, of which nothing is counted.
pub fn start() {
    request(START_INSTRUMENTATION);
}

/// Lets the final checks run at Valgrind's full speed.
pub fn stop() {
    request(STOP_INSTRUMENTATION);
}

pub fn count<T>(work: impl FnOnce() -> T) -> T {
    request(TOGGLE_COLLECT);
    let result = work();
    request(TOGGLE_COLLECT);
    result
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "Valgrind knows a request by these very instructions")]
fn request(code: u64) -> u64 {
    let (arguments, mut answer) = ([code, 0, 0, 0, 0, 0], 0);
    // SAFETY: the rotations add up to two whole turns, so only the flags change. Valgrind reads the six words.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") arguments.as_ptr(),
            inout("rdx") answer,
        );
    }
    answer
}

#[cfg(not(target_arch = "x86_64"))]
fn request(_: u64) -> u64 {
    0
}
