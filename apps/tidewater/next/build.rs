//! Copies Tidewater's actors, and changes how they store their books. `src/lib.rs` has the migrations.

use std::path::Path;
use std::{env, fs, io};

const ACTORS: &str = "../actors/src";

/// In a file, the first of some text gives way to another.
const CHANGES: [(&str, &str, &str); 6] = [
    ("contract.rs", "count: u64,", "#[serde(rename = \"trades\")] count: u64,"),
    ("contract.rs", "::actor(", "::actor(migrations(crate::CountTrades), "),
    ("firm.rs", "notices: u64,", "#[serde(rename = \"received\")] notices: u64,"),
    ("firm.rs", "::actor(", "::actor(migrations(crate::CountReceived, crate::NextNotice), "),
    ("firm.rs", "get(&drill).unwrap_or(0)", "get(&drill).map_or(0, |stored| !stored)"),
    ("firm.rs", "&(notice.number + 1)", "&!(notice.number + 1)"),
];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ACTORS}");
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    for entry in fs::read_dir(ACTORS)? {
        let entry = entry?;
        // What is included cannot document the crate.
        let mut source = fs::read_to_string(entry.path())?.replace("//!", "//");
        for (file, old, new) in CHANGES.into_iter().filter(|(file, ..)| entry.file_name() == *file)
        {
            assert!(source.contains(old), "{file} no longer has `{old}`");
            source = source.replacen(old, new, 1);
        }
        fs::write(Path::new(&copy).join(entry.file_name()), source)?;
    }
    Ok(())
}
