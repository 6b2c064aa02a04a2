//! A project in TypeScript: a folder whose `package.json` has a `crankworks` member.

use std::fs;
use std::path::Path;

use crate::Error;

pub fn is_in(folder: &Path) -> Result<bool, Error> {
    let path = folder.join("package.json");
    let Ok(text) = fs::read(&path) else { return Ok(false) };
    match serde_json::from_slice::<serde_json::Value>(&text) {
        Ok(package) => Ok(package.get("crankworks").is_some()),
        Err(why) => Err(Error::BadManifest { path, reason: why.to_string() }),
    }
}
