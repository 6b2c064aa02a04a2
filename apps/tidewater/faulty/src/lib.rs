//! Tidewater, with the fault that `docs/operations/auditing.md` hunts. `build.rs` gives it away.

include!(concat!(env!("OUT_DIR"), "/lib.rs"));
