//! Finds the modules that name a secret in a header's text. Nodes no longer fill those in, and do not send such a call.

use crank_abi::SECRET_OPENING;
use crank_kernel::{Fault, Kernel};
use memchr::memmem;

/// Those that a kernel keeps, each in words.
pub fn modules_with_old_secrets(kernel: &Kernel) -> Result<Vec<String>, Fault> {
    let mut found = Vec::new();
    for version in kernel.versions() {
        let hash = version.release.module;
        let file = kernel.module(hash)?.unwrap_or_default();
        if memmem::find(&file, SECRET_OPENING.as_bytes()).is_some() {
            found.push(format!("`{}` {}, module {hash}", version.app, version.version));
        }
    }
    Ok(found)
}
