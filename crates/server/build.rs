//! Embeds the console, if it has been built. Nothing here needs Node.js.

use std::path::{Path, PathBuf};
use std::{env, fs};

const BUILT: &str = "../../console/dist";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={BUILT}");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    for name in ["index.html", "console.js", "console.css"] {
        fs::write(out.join(name), fs::read(Path::new(BUILT).join(name)).unwrap_or_default())?;
    }
    Ok(())
}
