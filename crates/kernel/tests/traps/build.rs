//! Copies the actors of Tidewater's workflow and puts traps in them, so that the real ones need none.

#![allow(clippy::disallowed_methods, reason = "a build script is no part of the kernel")]

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{env, fs, io};

/// The files of the workflow replace those of the transaction.
const SOURCES: [&str; 2] =
    ["../../../../apps/tidewater/actors/src", "../../../../apps/tidewater/five/src"];

/// A file, some of its text, and what replaces that. Each trap is at the end of its delivery, if it can be.
const EDITS: [(&str, &str, &str); 8] = [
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
    ("lib.rs", "../../actors/src/", ""),
    // What is included cannot document the crate.
    ("lib.rs", "//!", "//"),
];

fn main() -> io::Result<()> {
    let copy = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let mut files = BTreeMap::new();
    for folder in SOURCES {
        println!("cargo::rerun-if-changed={folder}");
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            files.insert(entry.file_name(), fs::read_to_string(entry.path())?);
        }
    }
    for (name, mut source) in files {
        for (file, text, replacement) in EDITS.into_iter().filter(|edit| name == edit.0) {
            assert!(source.contains(text), "{file} no longer has `{text}`: move the trap");
            source = source.replace(text, replacement);
        }
        fs::write(copy.join(name), source)?;
    }
    Ok(())
}
