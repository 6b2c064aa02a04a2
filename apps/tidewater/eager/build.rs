//! Copies Tidewater's actors, and lowers the rate at which a firm splits.

use std::path::Path;
use std::{env, fs, io};

const ACTORS: &str = "../actors/src";
const USUAL: &str = "::actor(split,";
const EAGER: &str = "::actor(split_above = 16,";

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ACTORS}");
    let copy = env::var_os("OUT_DIR").expect("Cargo sets it");
    for entry in fs::read_dir(ACTORS)? {
        let entry = entry?;
        // What is included cannot document the crate.
        let source = fs::read_to_string(entry.path())?.replace("//!", "//");
        let is_firm = entry.file_name() == "firm.rs";
        assert!(!is_firm || source.contains(USUAL), "firm.rs no longer has `{USUAL}`");
        fs::write(Path::new(&copy).join(entry.file_name()), source.replace(USUAL, EAGER))?;
    }
    Ok(())
}
