//! A later Tidewater, for the simulator and the chaos run to upgrade to, and roll back from.
//!
//! It trades as the first does, so every check of the books holds across an upgrade. But all of the app's
//! own state has another shape: the contract, the firm's root value and the rows of its notices. Code that met
//! a value in the wrong shape would panic, or count a notice as out of order.

use crankworks::{Migration, OldWrites, Result};

include!(concat!(env!("OUT_DIR"), "/lib.rs"));

#[crankworks::data]
struct OldFirm {
    notices: u64,
    notices_out_of_order: u64,
}

#[crankworks::data]
struct NewFirm {
    received: u64,
    notices_out_of_order: u64,
}

struct CountReceived;

impl Migration for CountReceived {
    type Before = OldFirm;
    type After = NewFirm;

    fn up(old: OldFirm) -> Result<NewFirm> {
        Ok(NewFirm { received: old.notices, notices_out_of_order: old.notices_out_of_order })
    }

    fn down(new: NewFirm) -> Result<OldFirm> {
        Ok(OldFirm { notices: new.received, notices_out_of_order: new.notices_out_of_order })
    }
}

impl OldWrites for CountReceived {}

/// The number of a drill's next notice is stored with its bits inverted.
struct NextNotice;

impl Migration for NextNotice {
    const MAP: Option<&str> = Some("next_notice");
    type Before = u64;
    type After = u64;

    fn up(old: u64) -> Result<u64> {
        Ok(!old)
    }

    fn down(new: u64) -> Result<u64> {
        Ok(!new)
    }
}

impl OldWrites for NextNotice {}

#[crankworks::data]
struct OldContract {
    terms: Terms,
    count: u64,
    qty: Amount,
    pending: Amount,
}

#[crankworks::data]
struct NewContract {
    terms: Terms,
    trades: u64,
    qty: Amount,
    pending: Amount,
}

struct CountTrades;

impl Migration for CountTrades {
    type Before = OldContract;
    type After = NewContract;

    fn up(old: OldContract) -> Result<NewContract> {
        Ok(NewContract { terms: old.terms, trades: old.count, qty: old.qty, pending: old.pending })
    }

    fn down(new: NewContract) -> Result<OldContract> {
        Ok(OldContract { terms: new.terms, count: new.trades, qty: new.qty, pending: new.pending })
    }
}

impl OldWrites for CountTrades {}
