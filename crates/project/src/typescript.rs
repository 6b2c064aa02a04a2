//! A project in TypeScript: a folder whose `package.json` has a `crankworks` member.

use std::path::Path;

use crate::Error;
use crate::manifest::read_manifest;

pub fn is_in(folder: &Path) -> Result<bool, Error> {
    let path = folder.join("package.json");
    let Some(text) = read_manifest(&path)? else { return Ok(false) };
    match serde_json::from_str::<serde_json::Value>(&text) {
        Ok(package) => Ok(package.get("crankworks").is_some()),
        Err(why) => Err(Error::BadManifest { path, reason: why.to_string() }),
    }
}
