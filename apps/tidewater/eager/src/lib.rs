//! Tidewater with one change: a firm splits above 16 changes a second, which the simulator's bursts reach.

include!(concat!(env!("OUT_DIR"), "/lib.rs"));
