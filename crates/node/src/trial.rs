//! Competing designs, which all nodes switch together by the wall clock. It is for one rehearsal.
#![allow(missing_docs)]

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

pub const NAMES: [&str; 8] =
    ["beat2", "nospare", "nostandby", "inline", "awake", "prio", "slice", "nozeros"];
pub const BEAT2: u32 = 1;
pub const NO_SPARE: u32 = 2;
pub const NO_STANDBY: u32 = 4;
pub const INLINE: u32 = 8;
pub const AWAKE: u32 = 16;
pub const PRIO: u32 = 32;
pub const SLICE: u32 = 64;
pub const NO_ZEROS: u32 = 128;

pub static SWITCHES: AtomicU32 = AtomicU32::new(0);

pub fn is_on(switch: u32) -> bool {
    SWITCHES.load(Relaxed) & switch != 0
}
