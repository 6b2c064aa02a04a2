//! The manual links to source files and the journal, which a package does not hold.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::shell::{command, read, root};

/// Turns each link that leads somewhere only in the repository into words that say so.
pub fn unlink_what_is_left_out(share: &Path) -> Result<()> {
    let pages = read(command("find", &[".", "-name", "*.md"]).current_dir(share))?;
    for page in pages.lines().map(Path::new) {
        let folder = page.parent().expect("it begins with a dot");
        let in_repository = |file: &str| {
            let found = root().join(folder).join(file).canonicalize().ok()?;
            let name = found.strip_prefix(root().canonicalize().ok()?).ok()?;
            (!share.join(name).exists()).then(|| name.display().to_string())
        };
        let text = fs::read_to_string(share.join(page))?;
        fs::write(share.join(page), unlink(&text, in_repository))?;
    }
    Ok(())
}

fn unlink(mut rest: &str, in_repository: impl Fn(&str) -> Option<String>) -> String {
    let mut text = String::new();
    while let Some((before, after)) = rest.split_once("](") {
        let (target, beyond) = after.split_once(')').unwrap_or_default();
        let file = target.split('#').next().filter(|file| !file.is_empty());
        match (before.rsplit_once('['), file.and_then(&in_repository)) {
            (Some((start, label)), Some(name)) => {
                text += &format!("{start}{label} (`{name}` in the source)");
                rest = beyond;
            }
            _ => {
                text.extend([before, "]("]);
                rest = after;
            }
        }
    }
    text + rest
}

#[test]
fn only_links_to_what_is_left_out_become_words() {
    let page = "[a](a.md), [the `b`](../b.md#part) and [c](#c) f[0](";
    let unlinked = unlink(page, |file| file.strip_prefix("../").map(str::to_owned));
    assert_eq!(unlinked, "[a](a.md), the `b` (`b.md` in the source) and [c](#c) f[0](");
}
