//! The history that a generation's shared store takes over from the earlier ones', with no copy.
//!
//! A recovery changes nothing before its cut. So the new store names the batches that it has from each earlier one, and
//! [reads through](with_inherited) to those.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{PieceId, landmark};
use crate::segment::{self, Segment, Span};
use crate::{ObjectStore, SharedStore, Store, StoreError, envelope, shared, spare};

const GENERATION: &str = "generation-";
const FILE: &str = "inheritance.json";

/// The generations whose files a store has, the latest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance(Vec<Ancestor>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    generation: u32,
    /// Its store's id, if it ever had one.
    id: Option<String>,
    /// For each kernel, the last batch that every generation since has passed on.
    through: Vec<BatchIndex>,
}

/// A generation's store, with the files that it inherits. It writes only its own.
struct Heir {
    own: Arc<dyn Store>,
    /// The first generation's, in which all others lie.
    first: Arc<dyn Store>,
    inheritance: OnceLock<Inheritance>,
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
    Inheritance::default().added_to(own, place)
}

/// Nothing if this is the first generation's place itself.
fn first_store(place: &str) -> Result<Option<Arc<dyn Store>>, StoreError> {
    let parts = place.trim_end_matches('/').rsplit_once('/');
    let is_later =
        |name: &str| name.strip_prefix(GENERATION).is_some_and(|it| it.parse::<u32>().is_ok());
    let first = parts.filter(|(_, name)| is_later(name));
    first.map(|(first, _)| ObjectStore::on_demand(format!("{first}/"))).transpose()
}

impl Inheritance {
    /// That of the next generation, which keeps each kernel's history up to a batch. This one is a generation's with such a store.
    pub fn passed_on(
        mut self,
        (generation, id): (u32, Option<&str>),
        through: Vec<BatchIndex>,
    ) -> Self {
        for (own, last) in self.0.iter_mut().flat_map(|it| it.through.iter_mut().zip(&through)) {
            *own = *last.min(own);
        }
        self.0.insert(0, Ancestor { generation, id: id.map(str::to_owned), through });
        self
    }

    /// Like [`with_inherited`], for one who has the map. Only if this is empty is the store asked what it inherits.
    pub fn added_to(&self, own: Arc<dyn Store>, place: &str) -> Result<Arc<dyn Store>, StoreError> {
        let inheritance = if self.0.is_empty() { OnceLock::new() } else { self.clone().into() };
        Ok(match first_store(place)? {
            Some(first) => Arc::new(Heir { own, first, inheritance }),
            None => own,
        })
    }

    /// The name and content of its file, unless it needs none.
    pub fn file(&self) -> Option<(String, Bytes)> {
        (!self.0.is_empty()).then(|| (FILE.into(), envelope::wrap_json(self)))
    }

    /// Notes it at its generation's place, before that is [claimed](SharedStore::claim). Fails while the store that it inherits
    /// from is not there, since an empty mount point must not become the cluster's store.
    pub fn write(&self, place: &str) -> Result<(), StoreError> {
        let Some((first, (name, file))) = first_store(place)?.zip(self.file()) else {
            return Ok(());
        };
        if let Some((ancestor, id)) = self.0.iter().find_map(|it| Some((it, it.id.as_ref()?))) {
            shared::check_id(&*first, &ancestor.path(shared::ID), id)?;
        }
        ObjectStore::create(place)?.put_new(&name, file).map(drop)
    }
}

impl Ancestor {
    /// A file's name within the first generation's store.
    fn path(&self, name: &str) -> String {
        match self.generation {
            0 => name.to_owned(),
            number => format!("{GENERATION}{number}/{name}"),
        }
    }

    fn passes_on(&self, path: &str) -> bool {
        let Some((kernel, name)) = in_kernel(path) else { return false };
        let through = self.through.get(kernel.0 as usize).copied().unwrap_or_default();
        let batch = Span::parse(name).map(|it| it.last).or_else(|| landmark::parse(name));
        // A piece is named by its hash, so it is the same in any history.
        batch.or(PieceId::parse(name).map(|_| BatchIndex(1))).is_some_and(|it| it <= through)
    }
}

/// The kernel in whose folder a path lies, and the rest of it.
fn in_kernel(path: &str) -> Option<(KernelId, &str)> {
    let (kernel, name) = path.strip_prefix("kernels/")?.split_once('/')?;
    Some((KernelId(kernel.parse().ok()?), name))
}

impl Heir {
    /// A store that is not claimed yet has none. If the file is damaged, the old history is a gap, and the rest can be read.
    fn ancestors(&self) -> Result<&[Ancestor], StoreError> {
        if self.inheritance.get().is_none() && SharedStore::is_in(&*self.own)? {
            let read =
                spare::read(&*self.own, FILE)?.and_then(|it| envelope::unwrap_json(&it).ok());
            _ = self.inheritance.set(read.unwrap_or_default());
        }
        Ok(self.inheritance.get().map_or(&[], |it| &it.0))
    }

    /// Adds the inherited files of a folder to its own.
    fn with_ancestors(
        &self,
        (folder, mut names): (&str, Vec<String>),
        list: impl Fn(&Ancestor) -> Result<Vec<String>, StoreError>,
    ) -> Result<Vec<String>, StoreError> {
        if in_kernel(folder).is_some_and(|it| [segment::FOLDER, landmark::FOLDER].contains(&it.1)) {
            for ancestor in self.ancestors()? {
                let start = ancestor.path("").len();
                let theirs = list(ancestor)?.into_iter().map(|it| it[start..].to_owned());
                names.extend(theirs.filter(|it| ancestor.passes_on(it)));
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

    /// A damaged segment is not inherited, so that a node which has it sends it again.
    fn get(&self, path: &str) -> Result<Option<Bytes>, StoreError> {
        let own = self.own.get(path)?;
        let (None, Some((kernel, name))) = (&own, in_kernel(path)) else { return Ok(own) };
        let is_sound = |file: &Bytes| {
            Span::parse(name).is_none_or(|span| Segment::decode_as(kernel, span, file).is_ok())
        };
        for ancestor in self.ancestors()?.iter().filter(|it| it.passes_on(path)) {
            if let Some(file) = self.first.get(&ancestor.path(path))?.filter(is_sound) {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.with_ancestors((folder, self.own.list(folder)?), |it| {
            self.first.list(&it.path(folder))
        })
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        let list = |it: &Ancestor| self.first.list_after(&it.path(folder), &it.path(after));
        self.with_ancestors((folder, self.own.list_after(folder, after)?), list)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.own.delete(name)
    }
}

#[test]
fn a_generation_reads_what_each_before_it_has_passed_on_and_nothing_that_was_given_up() {
    let folder = tempfile::tempdir().unwrap();
    let place = |number| store_of(folder.path().to_str().unwrap(), number);
    let name = |batch| format!("kernels/0/{}", landmark::name(BatchIndex(batch)));
    let open = |number: u32, batches: &[u64]| {
        let own = Arc::new(ObjectStore::create(place(number)).unwrap());
        let store = with_inherited(own, &place(number)).unwrap();
        store.put(SharedStore::OWNER, Bytes::new()).unwrap();
        batches.iter().for_each(|&it| store.put(&name(it), number.to_string().into()).unwrap());
        store
    };
    let second = Inheritance::default().passed_on((0, Some("id")), vec![BatchIndex(2)]);
    assert!(second.write(&place(1)).is_err(), "it inherits from an empty place");
    open(0, &[1, 2, 3, 4]).put(shared::ID, "id".into()).unwrap();
    open(1, &[3, 5]);
    let known = second.passed_on((1, None), vec![BatchIndex(4)]);
    known.write(&place(2)).unwrap();
    let (third, landmarks) = (open(2, &[6]), "kernels/0/checkpoints");
    assert_eq!(third.list(landmarks).unwrap(), [1, 2, 3, 6].map(name));
    assert_eq!(third.list_after(landmarks, &name(1)).unwrap(), [2, 3, 6].map(name));
    let writers = (1..=6).map(|it| third.get(&name(it)).unwrap().map_or('-', |it| it[0].into()));
    assert_eq!(String::from_iter(writers), "001--2");

    third.put(FILE, "rot".into()).unwrap();
    assert_eq!(open(2, &[]).list(landmarks).unwrap(), [name(6)]);
    let of_node = known.added_to(open(2, &[]), &place(2)).unwrap();
    assert_eq!(of_node.list(landmarks).unwrap(), [1, 2, 3, 6].map(name));
}
