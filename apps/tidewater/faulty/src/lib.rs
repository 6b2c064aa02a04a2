//! Tidewater, with the fault that `docs/auditing.md` hunts. `build.rs` gives it away.

include!(concat!(env!("OUT_DIR"), "/lib.rs"));
