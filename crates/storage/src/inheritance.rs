//! The history that a generation takes over from the one before it, with no copy.
//!
//! A recovery changes nothing before its cut, so it writes only a checkpoint and what follows. Older files stay where they are:
//!
//! - A generation's shared store names the batches that it has from the earlier one's, and [reads through](with_inherited) to that.
//! - Without a store, each node [gives its old files second names](link_history), and the others fetch them as ever.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{MANIFEST, Manifest, PieceId, landmark};
use crate::folder::KERNELS;
use crate::segment::{self, Segment, Span};
use crate::{ObjectStore, SharedStore, Store, StoreError, Summary, envelope};

const GENERATION: &str = "generation-";

/// For each kernel, the last batch that a generation's store has from the one before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance(pub Vec<BatchIndex>);

/// A generation's store, with the files that it inherits. It writes only its own.
struct Heir {
    own: Arc<dyn Store>,
    /// The first generation's, in which all others lie.
    first: Arc<dyn Store>,
    number: u32,
    ancestors: OnceLock<Vec<Ancestor>>,
}

/// An earlier generation.
struct Ancestor {
    /// What its files' names begin with.
    prefix: String,
    /// As far as every generation since has passed it on.
    passed_on: Inheritance,
}

/// Where a generation archives, given the place of the first.
pub fn store_of(first: &str, number: u32) -> String {
    match number {
        0 => first.to_owned(),
        _ => format!("{}/{GENERATION}{number}", first.trim_end_matches('/')),
    }
}

/// The store at a place, with all that its generation inherits.
pub fn with_inherited(own: Arc<dyn Store>, place: &str) -> Result<Arc<dyn Store>, StoreError> {
    let parts = place.trim_end_matches('/').rsplit_once('/');
    let parse =
        |(first, last): (_, &str)| Some((first, last.strip_prefix(GENERATION)?.parse().ok()?));
    let Some((first, number)) = parts.and_then(parse) else { return Ok(own) };
    let first = ObjectStore::on_demand(format!("{first}/"))?;
    Ok(Arc::new(Heir { own, first, number, ancestors: OnceLock::new() }))
}

/// Gives a replica the segments and landmarks that its node had set aside, up to the batch with which a summary ends. It takes none
/// unless they are of that history. Both folders are named within the data folder.
pub fn link_history(
    data: &dyn Store,
    aside: &str,
    (kernel, end): (KernelId, &Summary),
) -> Result<(), StoreError> {
    let (from, to) = (format!("{aside}/{KERNELS}/{kernel}/"), format!("{KERNELS}/{kernel}/"));
    let get = |name: &str| data.get(&format!("{from}{name}")).map(Option::unwrap_or_default);
    let list = |folder: &str| {
        let paths = data.list(&format!("{from}{folder}"))?;
        Ok::<_, StoreError>(Vec::from_iter(paths.iter().map(|it| it[from.len()..].to_owned())))
    };
    let Ok(kept) = Manifest::decode(kernel, &get(MANIFEST)?) else { return Ok(()) };
    let all = Vec::from_iter(list(segment::FOLDER)?.iter().filter_map(|it| Span::parse(it)));
    let (_, mut spans) = crate::reader::joining(all, kept.checkpoint.batch);
    spans.retain(|it| it.last <= end.batch);
    let Some(&last) = spans.last() else { return Ok(()) };
    // A gap after them is filled from a peer, which shows whether they join.
    if last.last == end.batch
        && Segment::decode_as(kernel, last, &get(&last.name())?)
            .is_ok_and(|it| it.digest() != end.digest)
    {
        return Ok(());
    }
    let mut landmarks = list(landmark::FOLDER)?;
    landmarks.retain(|it| landmark::parse(it).is_some_and(|it| it <= last.last));
    let names = spans.iter().map(|it| it.name()).chain(list(landmark::PIECES)?).chain(landmarks);
    names
        .into_iter()
        .try_for_each(|it| data.copy(&format!("{from}{it}"), &format!("{to}{it}")).map(drop))
}

impl Inheritance {
    const FILE: &str = "inheritance.json";

    /// Notes it in a generation's store. That must come before the store is [claimed](SharedStore::claim).
    pub fn write(&self, store: &dyn Store) -> Result<(), StoreError> {
        store.put_new(Self::FILE, envelope::wrap_json(self)).map(drop)
    }

    fn read(store: &dyn Store, prefix: &str) -> Result<Option<Self>, StoreError> {
        let name = format!("{prefix}{}", Self::FILE);
        let damaged = |damage| StoreError::Failed(format!("{name} is damaged: {damage}"));
        store.get(&name)?.map(|it| envelope::unwrap_json(&it).map_err(damaged)).transpose()
    }

    fn includes(&self, path: &str) -> bool {
        let Some((kernel, name)) = in_kernel(path) else { return false };
        let through = self.0.get(kernel).copied().unwrap_or_default();
        let batch = Span::parse(name).map(|it| it.last).or_else(|| landmark::parse(name));
        // A piece is named by its hash, so it is the same in any history.
        batch.or(PieceId::parse(name).map(|_| BatchIndex(1))).is_some_and(|it| it <= through)
    }
}

/// The kernel in whose folder a path lies, and the rest of it.
fn in_kernel(path: &str) -> Option<(usize, &str)> {
    let (kernel, name) = path.strip_prefix(KERNELS)?.strip_prefix('/')?.split_once('/')?;
    Some((kernel.parse().ok()?, name))
}

impl Heir {
    /// The latest comes first. A store that is not claimed yet has none.
    fn ancestors(&self) -> Result<&[Ancestor], StoreError> {
        if self.ancestors.get().is_none() && SharedStore::is_in(&*self.own)? {
            let (mut all, mut next) = (Vec::<Ancestor>::new(), Inheritance::read(&*self.own, "")?);
            for number in (0..self.number).rev() {
                let Some(mut passed_on) = next else { break };
                let later = all.last().into_iter().flat_map(|it| &it.passed_on.0);
                passed_on.0.iter_mut().zip(later).for_each(|(own, later)| *own = *later.min(own));
                let prefix =
                    if number == 0 { String::new() } else { format!("{GENERATION}{number}/") };
                next = Inheritance::read(&*self.first, &prefix)?;
                all.push(Ancestor { prefix, passed_on });
            }
            _ = self.ancestors.set(all);
        }
        Ok(self.ancestors.get().map_or(&[], Vec::as_slice))
    }

    /// Adds the inherited files of a folder to its own. `list` is given the prefix of a generation's names.
    fn with_ancestors(
        &self,
        (folder, mut names): (&str, Vec<String>),
        list: impl Fn(&str) -> Result<Vec<String>, StoreError>,
    ) -> Result<Vec<String>, StoreError> {
        if in_kernel(folder).is_some_and(|it| [segment::FOLDER, landmark::FOLDER].contains(&it.1)) {
            for Ancestor { prefix, passed_on } in self.ancestors()? {
                let theirs = list(prefix)?.into_iter().map(|it| it[prefix.len()..].to_owned());
                names.extend(theirs.filter(|it| passed_on.includes(it)));
            }
            names.sort();
            names.dedup();
        }
        Ok(names)
    }
}

impl Store for Heir {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.own.put(name, bytes)
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.own.put_new(name, bytes)
    }

    fn replace_if(
        &self,
        name: &str,
        bytes: Bytes,
        is_outdated: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.own.replace_if(name, bytes, is_outdated)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let own = self.own.get(name)?;
        if own.is_some() || in_kernel(name).is_none() {
            return Ok(own);
        }
        let holders = self.ancestors()?.iter().filter(|it| it.passed_on.includes(name));
        let mut reads = holders.map(|it| self.first.get(&format!("{}{name}", it.prefix)));
        reads.find_map(Result::transpose).transpose()
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let list = |prefix: &str| self.first.list(&format!("{prefix}{folder}"));
        self.with_ancestors((folder, self.own.list(folder)?), list)
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        let list = |prefix: &str| {
            self.first.list_after(&format!("{prefix}{folder}"), &format!("{prefix}{after}"))
        };
        self.with_ancestors((folder, self.own.list_after(folder, after)?), list)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.own.delete(name)
    }
}

#[test]
fn a_generation_reads_what_each_before_it_has_passed_on_and_nothing_that_was_given_up() {
    let folder = tempfile::tempdir().unwrap();
    let name = |batch| {
        let span = Span { first: BatchIndex(batch), last: BatchIndex(batch) };
        format!("kernels/0/{}", span.name())
    };
    let open = |number: u32, through, batches: &[u64]| {
        let place = store_of(folder.path().to_str().unwrap(), number);
        let store = with_inherited(Arc::new(ObjectStore::create(&place).unwrap()), &place).unwrap();
        Inheritance(vec![BatchIndex(through)]).write(&*store).unwrap();
        store.put(SharedStore::OWNER, Bytes::new()).unwrap();
        batches.iter().for_each(|&it| store.put(&name(it), number.to_string().into()).unwrap());
        store
    };
    open(0, 0, &[1, 2, 3, 4]);
    open(1, 2, &[3, 5]);
    let third = open(2, 4, &[6]);
    assert_eq!(third.list("kernels/0/history").unwrap(), [1, 2, 3, 6].map(name));
    assert_eq!(third.list_after("kernels/0/history", &name(1)).unwrap(), [2, 3, 6].map(name));
    let writers = (1..=6).map(|it| third.get(&name(it)).unwrap().map_or('-', |it| it[0].into()));
    assert_eq!(String::from_iter(writers), "001--2");
}
