//! Copies Tidewater's actors and puts traps in them, so that the real ones need none.

#![allow(clippy::disallowed_methods, reason = "a build script is no part of the kernel")]

use std::path::Path;
use std::{env, fs, io};

const ACTORS: &str = "../../../../apps/tidewater/actors/src";

/// A file, some of its text, and what replaces that. Each trap is at the end of its delivery, if it can be.
const EDITS: [(&str, &str, &str); 7] = [
    (
        "contract.rs",
        "exchange.await",
        "(crate::trap(trade.price.into(), 0), exchange.await, crate::trap(trade.price.into(), 5)).1",
    ),
    ("firm.rs", "let decide = ", "let cash = leg.cash; crate::trap(cash, 1); let decide = "),
    (
        "firm.rs",
        "ctx.escrow().apply(leg.changes()).await",
        "(ctx.escrow().apply(leg.changes()).await, crate::trap(leg.cash, 2)).0",
    ),
    ("firm.rs", "decide.await", "(decide.await, crate::trap(cash, 3)).0"),
    ("firm.rs", "Ok(answer)", "crate::trap(cash, 4); Ok(answer)"),
    ("lib.rs", "Contract, Drill);", "Contract, Drill, Stock, Booth);"),
    // What is included cannot document the crate.
    ("lib.rs", "//!", "//"),
];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ACTORS}");
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    for entry in fs::read_dir(ACTORS)? {
        let (name, mut source) =
            entry.and_then(|it| Ok((it.file_name(), fs::read_to_string(it.path())?)))?;
        for (file, text, replacement) in EDITS.into_iter().filter(|edit| name == edit.0) {
            assert!(source.contains(text), "{file} no longer has `{text}`: move the trap");
            source = source.replace(text, replacement);
        }
        fs::write(Path::new(&copy).join(name), source)?;
    }
    Ok(())
}
