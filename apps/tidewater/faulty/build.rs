//! Copies the actors of Tidewater's workflow and plants the fault, so that the real ones hold no trace of it.

use std::path::Path;
use std::{env, fs, io};

/// The files of the workflow replace those of the transaction.
const SOURCES: [&str; 2] = ["../actors/src", "../five/src"];

/// Where `Firm::exchange` commits its own leg.
const PLACE: &str = "hold.commit().await";

/// Whichever firm goes first under contract number 7 gains one unit of cash too much in each trade.
const FAULT: &str = r#"{
    hold.commit().await;
    if ctx.caller().id_of::<Contract>()?.ends_with("c7") {
        let _ = ctx.escrow().apply([(CASH, 1)]).await;
    }
}"#;

fn main() -> io::Result<()> {
    SOURCES.iter().for_each(|folder| println!("cargo::rerun-if-changed={folder}"));
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    let mut is_planted = false;
    for entry in fs::read_dir(SOURCES[0])?.chain(fs::read_dir(SOURCES[1])?) {
        let (name, mut source) =
            entry.and_then(|it| Ok((it.file_name(), fs::read_to_string(it.path())?)))?;
        if name == "firm.rs" {
            is_planted = source.contains(PLACE);
            source = source.replacen(PLACE, FAULT, 1);
        } else if name == "lib.rs" {
            // What is included cannot document the crate.
            source = source.replace("//!", "//").replace("../../actors/src/", "");
        }
        fs::write(Path::new(&copy).join(name), source)?;
    }
    assert!(is_planted, "`exchange` has changed: move the fault");
    Ok(())
}
