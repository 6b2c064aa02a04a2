//! Copies Tidewater's actors and plants the fault, so that the real ones hold no trace of it.

use std::path::Path;
use std::{env, fs, io};

const ACTORS: &str = "../actors/src";

/// Where `Firm::make` makes its leg.
const PLACE: &str = "ctx.escrow().apply(leg.changes())";

/// The buyer under contract number 7 gains one unit of cash too much in each trade.
const FAULT: &str = r#"
    let is_seventh = ctx.caller().id_of::<Contract>().is_ok_and(|id| id.ends_with("c7"));
    let leg = Leg { cash: leg.cash + i64::from(is_seventh && leg.shares > 0), ..leg };
    ctx.escrow().apply(leg.changes())"#;

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ACTORS}");
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    for entry in fs::read_dir(ACTORS)? {
        let (name, mut source) =
            entry.and_then(|it| Ok((it.file_name(), fs::read_to_string(it.path())?)))?;
        if name == "firm.rs" {
            assert!(source.contains(PLACE), "`make` has changed: move the fault");
            source = source.replacen(PLACE, FAULT, 1);
        } else if name == "lib.rs" {
            // What is included cannot document the crate.
            source = source.replace("//!", "//");
        }
        fs::write(Path::new(&copy).join(name), source)?;
    }
    Ok(())
}
