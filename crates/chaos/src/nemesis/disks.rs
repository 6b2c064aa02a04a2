//! What can happen to a data folder while its node is not looking.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use fastrand::Rng;

const BLOCK_BYTES: usize = 4_096;

/// Makes one folder an exact copy of another.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    let _ = fs::remove_dir_all(to);
    ensure!(Command::new("cp").arg("-Rp").args([from, to]).status()?.success(), "cannot copy");
    Ok(())
}

/// Damages a few files of the log and the archives, and a few more of the index. The top level is spared: it says whose
/// folder this is, and a node rightly will not start without that.
pub fn damage(folder: &Path, dice: &mut Rng) -> Result<()> {
    let index = folder.join("index");
    if index.is_dir() {
        damage_some(&index, |_| true, &mut Rng::with_seed(!dice.get_seed()))?;
    }
    damage_some(folder, |top| top.is_dir() && top != index, dice)
}

/// Flips a bit, zeroes a block, cuts short or deletes, in a few files.
fn damage_some(folder: &Path, is_exposed: impl Fn(&Path) -> bool, dice: &mut Rng) -> Result<()> {
    for _ in 0..dice.u8(1..=4) {
        let Some(file) = any_file(folder, &is_exposed, dice)? else { continue };
        let mut bytes = fs::read(&file)?;
        // Files are made ahead of need, and damage to room that is not in use would test nothing.
        let Some(last_used) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
        let at = dice.usize(..=last_used);
        let harm = dice.choice(["flip", "flip", "zero", "truncate", "delete"]).unwrap_or_default();
        eprintln!("          {harm} {} at {at} of {last_used}", file.display());
        match harm {
            "flip" => bytes[at] ^= 1 << dice.u8(..8),
            "zero" => bytes[at..].iter_mut().take(BLOCK_BYTES).for_each(|byte| *byte = 0),
            "truncate" => bytes.truncate(at),
            _ => {
                fs::remove_file(&file)?;
                continue;
            }
        }
        fs::write(&file, bytes)?;
    }
    Ok(())
}

/// Walks down at random, so that a lone file is hit about as often as a folder of thousands.
fn any_file(
    folder: &Path,
    is_exposed: impl Fn(&Path) -> bool,
    dice: &mut Rng,
) -> Result<Option<PathBuf>> {
    let mut path = folder.to_owned();
    while path.is_dir() {
        let entries = fs::read_dir(&path)?.flatten().map(|entry| entry.path());
        let mut entries: Vec<_> = entries.filter(|it| path != folder || is_exposed(it)).collect();
        entries.sort();
        let Some(next) = dice.choice(entries) else { return Ok(None) };
        path = next;
    }
    Ok(Some(path))
}
