//! The files of a new project. They are in `templates/`, with `APP_NAME` where the name goes.

use std::path::Path;

use crank_forge::lay;
use include_dir::{Dir, include_dir};

use crate::{Error, Language};

static RUST: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/templates/rust");
static TYPESCRIPT: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/templates/typescript");

/// The versions that the SDK is tested with. Cargo drops the rest at the first build.
const RUST_LOCK: &[u8] = include_bytes!("../../../Cargo.lock");

pub fn write(folder: &Path, name: &str, language: Language) -> Result<(), Error> {
    let template = match language {
        Language::Rust => {
            lay::file(&folder.join("Cargo.lock"), RUST_LOCK)?;
            &RUST
        }
        Language::TypeScript => &TYPESCRIPT,
    };
    for file in lay::files(template) {
        // The suffix keeps Cargo and Git from taking a template's files for this repository's own.
        let path = file.path().to_string_lossy();
        let text = String::from_utf8_lossy(file.contents()).replace("APP_NAME", name);
        lay::file(&folder.join(path.trim_end_matches(".template")), text.as_bytes())?;
    }
    Ok(())
}
