//! What the fuzzers run. `cargo xtask fuzz` drives these under libFuzzer; the tests here run them on
//! a few fixed inputs, and on every input in `findings/`, each of which once broke something.
//!
//! Random bytes would get no further than the first checksum. So an input is read as a list of choices:
//! a target makes something real, bends it as those choices say, and may then mend its checksums.
//! No target may panic, and each checks something more, which its module names.

mod bend;
mod files;
mod frames;
mod kernels;
mod log;
mod market;
mod modules;
mod peers;
mod transfers;

use arbitrary::Unstructured;

/// Runs one input. It errs only when the choices run out, which is no finding.
pub type Target = fn(&mut Unstructured<'_>) -> arbitrary::Result<()>;

/// Every target, by name.
pub const TARGETS: [(&str, Target); 10] = [
    ("frames", frames::decode),
    ("peers", peers::talk),
    ("log", log::open),
    ("archive", files::load),
    ("export", files::replay),
    ("batches", kernels::run),
    ("transfers", transfers::run),
    ("records", kernels::restore),
    ("modules", modules::run_generated),
    ("module-bytes", modules::load_bent),
];

/// Runs the named target on one input.
///
/// # Panics
/// On a finding, or if there is no such target.
pub fn run(name: &str, input: &[u8]) {
    let (_, target) = TARGETS.iter().find(|(known, _)| *known == name).expect("no such target");
    let _ = target(&mut Unstructured::new(input));
}
