//! The store to which all nodes of a cluster carry their history: a bucket, or a folder that they share.
//!
//! ```text
//! archive.json                    its format, whose it is, and the kernels' settings
//! store-id                        what tells it from any other place, such as its empty mount point
//! kernels/7/store-id, begun-7     the same for a kernel's folder, and the sign that it was given one
//! whereabouts.json                where its nodes run
//! succession.json                 whether a restore or a recovery has taken its place
//! inheritance.json                what it has from the stores of earlier generations
//! snapshots/ID.json               where every kernel stood at a snapshot
//! spares/                         a second copy of the small files that a restore reads
//! kernels/7/history/FIRST-LAST    segments, each written once
//! kernels/7/checkpoints/BATCH     landmarks,
//! kernels/7/pieces/HASH           and their records
//! kernels/7/tail, tails/N         the batches since the last segment
//! kernels/7/beside/               a second history of the kernel, if the files above hold another
//! current, kernels/7/current      when any kernel last uploaded, and how far this one has kept up
//! ```
//!
//! A path or a URL may lead elsewhere at any moment. So the cluster agrees once on the store's id, and every
//! operation reads that id before it begins and after it ends. A node that has not heard the id yet writes to the
//! place that it was given, but relies on nothing there.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crank_kernel::{Hash, KernelId, Settings, Time};
use serde::{Deserialize, Serialize};

use crate::checkpoint::landmark;
use crate::tail::Tail;
use crate::{Inventory, Moment, Store, StoreError, envelope, mark, reader, second_history, spare};

const OWNER: &str = "archive.json";
pub(crate) const ID: &str = "store-id";

/// A cluster's shared store.
#[derive(Clone)]
pub struct SharedStore {
    store: Arc<dyn Store>,
    owner: Owner,
    /// The id that the cluster has agreed on, once this node knows it.
    id: Arc<OnceLock<String>>,
    /// For how long a read of the right id holds good.
    id_life: Duration,
    /// When the last such read began.
    id_read_at: Arc<Mutex<Option<Instant>>>,
    /// It lies in this generation's folder of the place that an operator names.
    generation: u32,
}

/// One kernel's folder. Every call fails unless it has reached the cluster's store.
struct KernelFolder {
    shared: SharedStore,
    /// With its final `/`.
    prefix: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    cluster: String,
    settings: Settings,
}

/// The owner is nested so that builds of the first format, which look for no number, cannot read it either.
#[derive(Serialize, Deserialize)]
struct OwnerFile {
    format: u16,
    owner: Owner,
}

impl SharedStore {
    /// The name of the file that says whose it is.
    pub const OWNER: &str = OWNER;

    /// The name of the file that holds its id.
    pub const ID: &str = ID;

    /// The store that a cluster is to write. Nothing is asked of it yet, for it may be out of reach.
    pub fn new(store: Arc<dyn Store>, cluster: String, settings: Settings) -> Self {
        let (id, id_life, id_read_at, generation) = Default::default();
        Self { store, owner: Owner { cluster, settings }, id, id_life, id_read_at, generation }
    }

    /// The same, for a place that cannot change from one moment to the next. Nothing is pruned on that trust.
    pub fn trusting_id_for(self, id_life: Duration) -> Self {
        Self { id_life, ..self }
    }

    /// The same, with errors that name this generation's folder.
    pub fn of_generation(self, generation: u32) -> Self {
        Self { generation, ..self }
    }

    /// The store that some cluster has written.
    pub fn open(store: Arc<dyn Store>) -> Result<Self, StoreError> {
        let absent =
            || StoreError::Failed(format!("there is no {OWNER}: no cluster archives here"));
        let Owner { cluster, settings } = Owner::of(&*store)?.ok_or_else(absent)?;
        Ok(Self::new(store, cluster, settings))
    }

    /// The cluster that archives in a store, in whatever format.
    pub fn cluster_in(store: &dyn Store) -> Result<Option<String>, StoreError> {
        #[derive(Deserialize)]
        struct Named {
            cluster: String,
        }
        #[derive(Deserialize)]
        struct File {
            owner: Named,
        }
        let damaged = |damage| StoreError::Failed(format!("{OWNER} is damaged: {damage}"));
        let file = spare::read(store, OWNER)?.map(|it| envelope::unwrap_json::<File>(&it));
        Ok(file.transpose().map_err(damaged)?.map(|it| it.owner.cluster))
    }

    /// Whether some cluster archives in a store.
    pub fn is_in(store: &dyn Store) -> Result<bool, StoreError> {
        Ok(store.get(OWNER)?.is_some())
    }

    /// Makes the place the store of a cluster that has none yet, and returns its id. Nodes may get different
    /// answers, if they do not reach the same place, so they must agree on one before they [`expect`](Self::expect) it.
    pub fn claim(&self) -> Result<String, StoreError> {
        self.name_owner()?;
        let mut id = Hash::default();
        getrandom::fill(&mut id.0).map_err(|error| StoreError::Failed(error.to_string()))?;
        self.store.put_new(ID, format!("{id}\n").into())?;
        read_id(&*self.store, ID)?.ok_or(StoreError::Failed(format!("its {ID} is gone")))
    }

    /// Makes the place the successor of the cluster's store, which had this id.
    pub fn adopt(&self, id: &str) -> Result<(), StoreError> {
        self.name_owner()?;
        self.store.put_new(ID, format!("{id}\n").into())?;
        self.expect(id);
        self.check()
    }

    /// From now on, takes only the store with this id for the cluster's. A second call changes nothing.
    pub fn expect(&self, id: &str) {
        self.id.get_or_init(|| id.into());
    }

    /// The id that it expects.
    pub fn id(&self) -> Option<&str> {
        self.id.get().map(String::as_str)
    }

    /// Fails unless history may be written here: this is the store that the cluster has agreed on or, until this
    /// node knows of one, a place that is claimed in the cluster's name.
    pub fn confirm(&self) -> Result<(), StoreError> {
        self.check()?;
        self.name_owner()
    }

    /// Says again whose it is, if that file is lost or damaged, and tells whether it was. One that is intact stays,
    /// whoever it names, and so does any file at a place that is not known by its id.
    pub fn mend_owner(&self) -> Result<bool, StoreError> {
        let is_damaged =
            |file: Bytes| envelope::check_format(&file).is_ok() && !spare::is_intact(&file);
        let is_due = self.id().is_some() && self.root().get(OWNER)?.is_none_or(is_damaged);
        if is_due {
            self.root().put(OWNER, self.owner.encode())?;
        }
        Ok(is_due)
    }

    /// Fails unless a kernel's folder is the one in which its history was begun. It may lie on a mount of its own.
    pub(crate) fn confirm_folder(&self, kernel: KernelId) -> Result<(), StoreError> {
        let Some(id) = self.id() else { return Ok(()) };
        let (root, name) = (self.root(), format!("kernels/{kernel}/{ID}"));
        let begun = format!("begun-{kernel}");
        if root.get(&begun)?.is_none() {
            root.put_new(&name, format!("{id}\n").into())?;
            root.put_new(&begun, format!("{name}\n").into())?;
        }
        check_id(&root, &name, id)
    }

    /// Says whose it is, unless it is another's. Two histories in one store would ruin both.
    fn name_owner(&self) -> Result<(), StoreError> {
        if !Self::is_in(&*self.store)? {
            self.store.put_new(OWNER, self.owner.encode())?;
        }
        self.check_owner()
    }

    fn check_owner(&self) -> Result<(), StoreError> {
        Err(StoreError::Failed(match Owner::of(&*self.store)? {
            Some(owner) if owner == self.owner => return Ok(()),
            Some(Owner { cluster, .. }) => {
                format!("it belongs to another cluster, {cluster}; choose another")
            }
            None => format!("there is no {OWNER}"),
        }))
    }

    /// Fails unless the place is the cluster's store at this moment.
    fn check(&self) -> Result<(), StoreError> {
        let Some(id) = self.id() else { return self.check_owner() };
        let (read_at, now) = (|| self.id_read_at.lock().expect("it is only set"), Instant::now());
        if read_at().is_some_and(|at| now - at < self.id_life) {
            return Ok(());
        }
        let name_folder = |error| match (error, self.generation) {
            (StoreError::Failed(why), number @ 1..) => StoreError::Failed(format!(
                "{why} (since a recovery, its id {id} is in {}/{ID})",
                crate::store_of("STORE", number)
            )),
            (error, _) => error,
        };
        check_id(&*self.store, ID, id).map(|()| *read_at() = Some(now)).map_err(name_folder)
    }

    /// Its cluster's name.
    pub fn cluster(&self) -> &str {
        &self.owner.cluster
    }

    /// What its kernels were born with.
    pub fn settings(&self) -> &Settings {
        &self.owner.settings
    }

    /// One kernel's folder.
    pub fn kernel(&self, kernel: KernelId) -> Arc<dyn Store> {
        Arc::new(KernelFolder { shared: self.clone(), prefix: format!("kernels/{kernel}/") })
    }

    /// The latest batch of a kernel that it holds. It cannot tell if it holds two histories of that kernel, or its end is damaged.
    pub fn reach(&self, kernel: KernelId) -> Result<Option<Moment>, StoreError> {
        let store = self.kernel(kernel);
        if !store.list(crate::uploader::BESIDE)?.is_empty() {
            return Ok(None);
        }
        let tail = Tail::read(&*store, kernel)?.into_segment(kernel);
        let last =
            reader::spans(&*store)?.last().map(|span| store.get(&span.name())).transpose()?;
        let last = last.flatten().map(|file| crate::segment::Segment::decode(kernel, &file));
        let last = match last.transpose() {
            Err(_) if tail.is_none() => return Ok(None),
            last => last.ok().flatten(),
        };
        let ends = tail.iter().chain(&last).filter_map(|it| it.summary(it.span().last).ok());
        Ok(Some(ends.map(|end| end.moment()).max().unwrap_or_default()))
    }

    /// Its top folder.
    pub fn root(&self) -> impl Store + use<> {
        KernelFolder { shared: self.clone(), prefix: String::new() }
    }

    /// All that it can give to an export. It fails if it holds two histories of the kernel, until one is moved away.
    pub fn inventory(&self, kernel: KernelId) -> Result<Inventory, StoreError> {
        let store = self.kernel(kernel);
        // The tail comes first: it is only written once the segments before it are.
        let tail = Tail::read(&*store, kernel)?;
        let (spans, mut landmarks) = (reader::spans(&*store)?, landmark::list(&*store)?);
        let (mut has_lost_tail, mut tail) = (tail.has_lost_part(), tail.into_segment(kernel));
        if let Some(further) = second_history::if_further(&*store, kernel, &spans, tail.as_ref())? {
            // Later ones may be left of the history that was moved away.
            landmarks.retain(|&batch| spans.last().is_some_and(|span| batch <= span.last));
            (has_lost_tail, tail) = (false, Some(further));
        }
        Ok(Inventory {
            has_lost_tail,
            tail: tail.map(|tail| tail.encode()),
            ..Inventory::of_copy(self.settings().clone(), spans, landmarks)
        })
    }

    /// When it last had all of a kernel's history, if a node has said.
    pub fn current_at(&self, kernel: KernelId) -> Result<Option<Time>, StoreError> {
        mark::read(&*self.kernel(kernel))
    }

    /// The same store at a place where it lay before it was moved.
    pub fn at(&self, store: Arc<dyn Store>) -> Self {
        Self { store, id_read_at: Arc::default(), ..self.clone() }
    }
}

fn read_id(store: &dyn Store, name: &str) -> Result<Option<String>, StoreError> {
    Ok(store.get(name)?.map(|file| String::from_utf8_lossy(&file).trim().into()))
}

pub(crate) fn check_id(store: &dyn Store, name: &str, id: &str) -> Result<(), StoreError> {
    if read_id(store, name)?.as_deref() == Some(id) {
        return Ok(());
    }
    Err(StoreError::Failed(format!(
        "it is not this cluster's store, whose file {name} says {id}; is a mount missing?"
    )))
}

impl Owner {
    fn of(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        let Some(file) = spare::read(store, OWNER)? else { return Ok(None) };
        envelope::check_format(&file)
            .map_err(|other| StoreError::Failed(format!("the shared store {other}")))?;
        let OwnerFile { owner, .. } = envelope::unwrap_json(&file)
            .map_err(|damage| StoreError::Failed(format!("{OWNER} is damaged: {damage}")))?;
        Ok(Some(owner))
    }

    fn encode(&self) -> Bytes {
        envelope::wrap_json(&OwnerFile { format: envelope::VERSION, owner: self.clone() })
    }
}

impl KernelFolder {
    /// The first check keeps writes out of a wrong place. The second voids what was done if the store left meanwhile.
    fn checked<T>(
        &self,
        operation: impl FnOnce(&dyn Store) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.shared.check()?;
        let result = operation(&*self.shared.store)?;
        self.shared.check().map(|()| result)
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn names(&self, paths: &[String]) -> Vec<String> {
        paths.iter().filter_map(|path| path.strip_prefix(&self.prefix)).map(Into::into).collect()
    }
}

impl Store for KernelFolder {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.checked(|store| store.put(&self.path(name), bytes))
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.checked(|store| store.put_new(&self.path(name), bytes))
    }

    fn replace_if(
        &self,
        name: &str,
        bytes: Bytes,
        is_outdated: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.checked(|store| store.replace_if(&self.path(name), bytes, is_outdated))
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.checked(|store| store.get(&self.path(name)))
    }

    fn get_each(&self, names: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.checked(|store| names.iter().map(|name| store.get(&self.path(name))).collect())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        Ok(self.names(&self.checked(|store| store.list(&self.path(folder)))?))
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        let (folder, after) = (self.path(folder), self.path(after));
        Ok(self.names(&self.checked(|store| store.list_after(&folder, &after))?))
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.checked(|store| store.delete(&self.path(name)))
    }
}
