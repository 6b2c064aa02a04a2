//! Puts a kernel's folder in order, before its archive first touches it.
//!
//! Drafts (`name#1`) go, and names that were given but perhaps not synced become durable.
//!
//! A folder on a bad sector can be neither listed nor written, so it is renamed `NAME.unlistable-N`, and the
//! peers fill a new one. It may hold last copies, so it is never deleted, and each start tries to get them back.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::archive::retried_as;
use crate::checkpoint::{MANIFEST, landmark};
use crate::folder::{create_durably, sync};
use crate::segment::{self, Span};
use crate::space::is_full;
use crate::store::is_bad_sector;

const ASIDE: &str = ".unlistable-";
const LIST_TRIES: usize = 3;
const LIST_PAUSE: Duration = Duration::from_millis(200);

/// The names in a folder, each with whether it is a folder too, unless its inode is on a bad sector.
type Entries = Vec<(String, Option<bool>)>;

type Lister<'a> = &'a dyn Fn(&Path) -> io::Result<Entries>;

pub(crate) fn sweep(kernel: &Path) -> io::Result<()> {
    sweep_with(kernel, &list)
}

fn list(folder: &Path) -> io::Result<Entries> {
    let entry = |entry: fs::DirEntry| {
        let is_folder = match entry.metadata() {
            Err(error) if is_bad_sector(&error) => None,
            metadata => Some(metadata?.is_dir()),
        };
        Ok((entry.file_name().to_string_lossy().into_owned(), is_folder))
    };
    fs::read_dir(folder)?.map(|it| entry(it?)).collect()
}

fn sweep_with(kernel: &Path, list: Lister) -> io::Result<()> {
    if !tidy(kernel, list)? {
        set_aside(kernel)?;
        create_durably(kernel)?;
    }
    let (kernels, name) = (kernel.parent().unwrap_or(kernel), name_of(kernel));
    let mut earlier = asides(kernels, &name).take_while(|it| it.exists()).collect::<Vec<_>>();
    earlier.push(kernel.to_owned());
    for old in earlier {
        match salvage(&old, kernel, list) {
            Err(error) if is_bad_sector(&error) || is_full(&error) => {}
            other => other?,
        }
    }
    Ok(())
}

/// Says whether the folder could be listed. One bad inode is enough to fail a store's list.
fn tidy(folder: &Path, list: Lister) -> io::Result<bool> {
    let (entries, true) = list_patiently(folder, list)? else { return Ok(false) };
    for (name, is_folder) in entries {
        let path = folder.join(&name);
        if is_folder && !name.contains(ASIDE) && !tidy(&path, list)? {
            set_aside(&path)?;
        } else if !is_folder && name.contains('#') {
            fs::remove_file(path)?;
        }
    }
    sync(folder).map(|()| true)
}

/// What can be read of a folder, and whether that is all of it.
fn list_patiently(folder: &Path, list: Lister) -> io::Result<(Vec<(String, bool)>, bool)> {
    let mut readable = Vec::new();
    for _ in 0..LIST_TRIES {
        match list(folder) {
            Err(error) if is_bad_sector(&error) => {}
            entries => {
                let entries = entries?;
                readable =
                    entries.iter().filter_map(|(it, is)| Some((it.clone(), (*is)?))).collect();
                if readable.len() == entries.len() {
                    return Ok((readable, true));
                }
            }
        }
        std::thread::sleep(LIST_PAUSE);
    }
    Ok((readable, false))
}

/// It stays in its parent, since to move a folder elsewhere is to write to it.
fn set_aside(folder: &Path) -> io::Result<()> {
    let parent = folder.parent().ok_or(ErrorKind::InvalidInput)?;
    let free = asides(parent, &name_of(folder)).find(|it| !it.exists()).expect("it has no end");
    tracing::error!("the disk cannot list {}; moving it to {}", folder.display(), free.display());
    fs::rename(folder, free)?;
    sync(parent)
}

fn asides(parent: &Path, name: &str) -> impl Iterator<Item = PathBuf> {
    (1_u64..).map(move |number| parent.join(format!("{name}{ASIDE}{number}")))
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// Moves back the files of a kernel's folders that were set aside, as far as those can be listed now. `old` is
/// the kernel's folder itself, or one that it has replaced.
fn salvage(old: &Path, kernel: &Path, list: Lister) -> io::Result<()> {
    let has_gone_on = kernel.join(MANIFEST).exists();
    for (name, is_folder) in list_patiently(old, list)?.0 {
        let was = name.split_once(ASIDE).map(|(was, _)| was).or((old != kernel).then_some(&*name));
        match was {
            // A landmark only saves time, and may be of a past that has been given up since.
            None | Some(landmark::FOLDER | landmark::PIECES) => {}
            // Once the archive has a checkpoint again, it has gone on without the files that speak for all of it.
            Some(_) if !is_folder && has_gone_on => {}
            Some(_) if !is_folder => restore(&old.join(&name), &kernel.join(&name))?,
            Some(was) => {
                let (files, _) = list_patiently(&old.join(&name), list)?;
                for (file, _) in files.iter().filter(|(file, _)| !file.contains('#')) {
                    let place = format!("{was}/{file}");
                    // The archive takes a segment back only if it joins the history.
                    let span = Span::parse(&place).filter(|_| was == segment::FOLDER);
                    restore(
                        &old.join(&name).join(file),
                        &kernel.join(span.map_or(place, retried_as)),
                    )?;
                }
            }
        }
    }
    Ok(())
}

/// Moves a file, unless its place is taken.
fn restore(from: &Path, to: &Path) -> io::Result<()> {
    let folder = to.parent().ok_or(ErrorKind::InvalidInput)?;
    create_durably(folder)?;
    match fs::hard_link(from, to) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        linked => linked.and_then(|()| sync(folder)).and_then(|()| fs::remove_file(from)),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const SEGMENT: &str = "0000000000000001-0000000000000004";

    #[test]
    fn a_folder_on_a_bad_sector_is_replaced_and_its_files_come_back_if_the_error_passes() {
        for bad in ["", "history", "pieces"] {
            let root = tempfile::tempdir().unwrap();
            let (kernel, segment) = (root.path().join("7"), format!("history/{SEGMENT}"));
            for name in ["checkpoint", "pieces/a", &segment] {
                create_durably(kernel.join(name).parent().unwrap()).unwrap();
                fs::write(kernel.join(name), name).unwrap();
            }
            let inode = |path: &Path| fs::metadata(path).map(|it| it.ino()).ok();
            let bad_inode = inode(&kernel.join(bad));
            let failing = |folder: &Path| match inode(folder) == bad_inode {
                true => Err(rustix::io::Errno::IO.into()),
                false => list(folder),
            };
            for _ in 0..2 {
                sweep_with(&kernel, &failing).unwrap();
                assert_ne!(inode(&kernel.join(bad)), bad_inode);
            }

            sweep(&kernel).unwrap();
            let retried = format!("given-up/{SEGMENT}-unreadable");
            let read = |name: &str| fs::read_to_string(kernel.join(name)).unwrap();
            assert_eq!(read(if bad == "pieces" { &segment } else { &retried }), segment);
            assert_eq!([read("pieces/a"), read("checkpoint")], ["pieces/a", "checkpoint"]);
        }
    }

    #[test]
    fn one_bad_inode_costs_no_other_file() {
        for bad in ["evidence", "history/0000000000000005-0000000000000008", "pieces/b"] {
            let root = tempfile::tempdir().unwrap();
            let (kernel, segment) = (root.path().join("7"), format!("history/{SEGMENT}"));
            for name in ["checkpoint", "pieces/a", &segment, bad] {
                create_durably(kernel.join(name).parent().unwrap()).unwrap();
                fs::write(kernel.join(name), name).unwrap();
            }
            let failing = |folder: &Path| {
                let entry = |(name, it): (String, Option<bool>)| {
                    let it = it.filter(|_| name != name_of(Path::new(bad)));
                    (name, it)
                };
                Ok(list(folder)?.into_iter().map(entry).collect())
            };
            sweep_with(&kernel, &failing).unwrap();
            let retried = format!("given-up/{SEGMENT}-unreadable");
            let has = |name: &str| kernel.join(name).exists();
            assert!(has("checkpoint") && has("pieces/a") && (has(&segment) || has(&retried)));
            assert!(!has(bad));
        }
    }
}
