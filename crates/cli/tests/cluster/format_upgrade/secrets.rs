//! Modules from before secrets were a kind of value.

use std::fs;

use super::{OLD, old_setup, upgrade};
use crate::stage::crank;

#[test]
fn a_rehearsal_names_the_modules_that_have_a_secret_in_their_text() {
    let mut old = old_setup("tidewater", 1, 1).start().unwrap();
    let text = b"Bearer {{secret:pay}}";
    let section = [&[0, text.len() as u8 + 2, 1, b'a'][..], text].concat();
    let module = old.folder().join("probe.wasm");
    fs::write(&module, [fs::read(OLD.app("probe")).unwrap(), section].concat()).unwrap();
    crank(&old, &["deploy", module.to_str().unwrap()]);
    old.close().unwrap();
    let new = old.folder().with_extension("new");
    let output = upgrade(&old, old.folder(), &new).arg("--check").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let named = Vec::from_iter(said.lines().filter(|it| it.contains("names a secret")));
    assert!(
        output.status.success() && matches!(named[..], [it] if it.contains("`probe`")),
        "{said}"
    );
}
