//! Copies Tidewater's actors and plants the fault, so that the real ones hold no trace of it.

use std::path::Path;
use std::{env, fs, io};

const ACTORS: &str = "../actors/src";

/// The first line of `Firm::hold` that looks at the leg.
const PLACE: &str = "let mut shares = self.shares.get(&leg.symbol).unwrap_or_default();
        self.cash.hold(";

/// Whoever sells under contract number 7 is paid one unit too much.
const FAULT: &str = r#"let favoured = ctx.caller().id_of::<Contract>()?.ends_with("-c7");
        let leg = Leg { cash: leg.cash + i64::from(favoured && leg.cash > 0), ..leg };
        "#;

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ACTORS}");
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    for entry in fs::read_dir(ACTORS)? {
        let (name, mut source) =
            entry.and_then(|it| Ok((it.file_name(), fs::read_to_string(it.path())?)))?;
        if name == "firm.rs" {
            source
                .insert_str(source.find(PLACE).expect("`hold` has changed: move the fault"), FAULT);
        } else if name == "lib.rs" {
            // What is included cannot document the crate.
            source = source.replace("//!", "//");
        }
        fs::write(Path::new(&copy).join(name), source)?;
    }
    Ok(())
}
