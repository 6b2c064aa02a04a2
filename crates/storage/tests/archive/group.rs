//! Three archives, each with a stand-in for its replica, on a network and disks that the test controls.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Kernel, KernelId};
use crank_node::NodeId;
use crank_node::archive::{Checkpoint, Order, Recorded, Report};
use crank_storage::{
    Archive, ArchiveConfig, MemoryStore, Signer, Store, StoreError, Tuning, UNREADABLE,
};

use crate::script::{SANDBOX, SPAN, script, settings};

pub const KERNEL: KernelId = KernelId(0);

pub static SCRIPT: LazyLock<Vec<Recorded>> = LazyLock::new(|| script(KERNEL, settings(1), 400, 20));

#[derive(Default)]
pub struct Disk {
    pub memory: MemoryStore,
    pub faults: Mutex<Faults>,
}

#[derive(Default)]
pub struct Faults {
    /// A folder that is on a bad sector.
    pub unlistable: Option<&'static str>,
    /// After so many more changes, the process is dead and every operation fails.
    pub dies_after: Option<usize>,
    /// After so many more puts, there is no room.
    pub fills_after: Option<usize>,
    /// There is no room for a put while it has so many files.
    pub capacity: Option<usize>,
    pub puts: usize,
    pub bytes_put: usize,
    /// The contents that lie on bad sectors, under whatever name.
    pub unreadable: Vec<Bytes>,
    /// The next read of this file panics.
    pub panics_at: Option<String>,
}

impl Disk {
    fn change(&self, is_put: bool) -> Result<(), StoreError> {
        let faults = &mut *self.faults.lock().unwrap();
        if let Some(left) = &mut faults.dies_after {
            *left = left.checked_sub(1).ok_or(StoreError::Failed("dead".into()))?;
        }
        if let (Some(left), true) = (&mut faults.fills_after, is_put) {
            *left = left.checked_sub(1).ok_or(StoreError::Full)?;
        }
        if is_put && faults.capacity.is_some_and(|most| self.memory.files().len() >= most) {
            return Err(StoreError::Full);
        }
        faults.puts += usize::from(is_put);
        Ok(())
    }

    /// A file cannot be read until the faults are reset.
    pub fn jam(&self, name: &str) {
        self.faults.lock().unwrap().unreadable.push(self.memory.files()[name].clone());
    }

    pub fn heal(&self) {
        *self.faults.lock().unwrap() = Faults::default();
    }

    pub fn flip(&self, name: &str) {
        let mut bytes = self.memory.files()[name].to_vec();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 4;
        self.memory.put(name, bytes.into()).unwrap();
    }
}

impl Store for Disk {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.change(true)?;
        self.faults.lock().unwrap().bytes_put += bytes.len();
        self.memory.put(name, bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let panics = self.faults.lock().unwrap().panics_at.take_if(|it| it == name).is_some();
        assert!(!panics, "a test has asked for this");
        let unreadable = &self.faults.lock().unwrap().unreadable;
        let is_jammed = |file: &Bytes| unreadable.iter().any(|it| it.as_ptr() == file.as_ptr());
        Ok(self.memory.get(name)?.map(|file| if is_jammed(&file) { UNREADABLE } else { file }))
    }

    /// Like a hard link, it reads nothing.
    fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        Ok(self.memory.get(from)?.map(|file| self.put(to, file)).transpose()?.is_some())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        match self.faults.lock().unwrap().unlistable == Some(folder) {
            true => Err(StoreError::Unlistable(folder.into())),
            false => self.memory.list(folder),
        }
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.change(false)?;
        self.memory.delete(name)
    }
}

pub struct Member {
    pub config: ArchiveConfig,
    /// None while it is down.
    pub archive: Option<Archive>,
    pub disk: Arc<Disk>,
    pub kernel: Option<Box<Kernel>>,
    pub sealed: Option<Checkpoint>,
    pub kept: u64,
    pub history: u64,
    pub is_checking: bool,
    pub preserved: Option<u64>,
    pub lacking: Option<u64>,
    pub remarks: BTreeSet<&'static str>,
}

pub struct Group {
    pub members: Vec<Member>,
    /// From, to, what.
    pub network: VecDeque<(usize, usize, Bytes)>,
    /// Whether the network loses, repeats and reorders.
    pub lossy: bool,
    /// With a shared store, archives also sign, keep landmarks and prune.
    shared: Option<Arc<dyn Store>>,
    random: fastrand::Rng,
}

impl Group {
    /// All are up, and loaded with nothing.
    pub fn new(size: usize) -> Self {
        let member = |_| {
            let tuning = Tuning { scrub_bytes_per_tick: 1 << 30, ..Tuning::tiny() };
            let (settings, sandbox) = (settings(1), SANDBOX.clone());
            Member {
                config: ArchiveConfig { kernel: KERNEL, settings, sandbox, tuning },
                archive: None,
                disk: Arc::default(),
                kernel: None,
                sealed: None,
                kept: 0,
                history: 0,
                is_checking: false,
                preserved: None,
                lacking: None,
                remarks: BTreeSet::new(),
            }
        };
        let members = (0..size as u64).map(member).collect();
        let random = fastrand::Rng::with_seed(1);
        let mut group =
            Self { members, network: VecDeque::new(), lossy: false, shared: None, random };
        (0..size).for_each(|who| group.restart(who, 0));
        group
    }

    pub fn sharing(size: usize, shared: Arc<dyn Store>) -> Self {
        let mut group = Self { shared: Some(shared), ..Self::new(size) };
        for who in 0..size {
            let tuning = &mut group.members[who].config.tuning;
            (tuning.landmark_every, tuning.local_batches) = (1, 2 * SPAN);
            group.restart(who, 0);
        }
        group
    }

    pub fn stop(&mut self, who: usize) {
        (self.members[who].archive, self.members[who].kernel) = (None, None);
    }

    pub fn wipe(&mut self, who: usize) {
        self.stop(who);
        self.members[who].disk = Arc::default();
    }

    pub fn is_up(&self, who: usize) -> bool {
        self.members[who].archive.is_some()
    }

    pub fn restart(&mut self, who: usize, at_least: u64) {
        self.boot(who);
        self.introduce(who);
        self.order(who, Order::Load { at_least: BatchIndex(at_least) });
    }

    pub fn boot(&mut self, who: usize) {
        self.stop(who);
        let member = &mut self.members[who];
        member.disk.faults.lock().unwrap().dies_after = None;
        member.is_checking = false;
        let archive = Archive::new(member.config.clone(), member.disk.clone());
        let signer = Signer::new(NodeId(who as u64), &[who as u8; 32]);
        member.archive = Some(match self.shared.clone() {
            Some(shared) => archive.sharing(shared).signing(signer),
            None => archive,
        });
    }

    pub fn introduce(&mut self, who: usize) {
        let peers = (0..self.members.len()).filter(|&peer| peer != who);
        let members = peers.map(|peer| NodeId(peer as u64)).collect();
        self.order(who, Order::Peers { members, former: Vec::new(), is_member: true });
    }

    pub fn order(&mut self, who: usize, order: Order) {
        let member = &mut self.members[who];
        let Some(Ok(handled)) = member.archive.as_mut().map(|archive| archive.handle(order)) else {
            return self.stop(who);
        };
        member.remarks.extend(handled.remarks.iter().map(|remark| remark.name()));
        for report in handled.reports {
            match report {
                Report::Erased => member.kernel = None,
                Report::Loaded { kernel, checkpoint } => {
                    member.kept = checkpoint.batch.0;
                    assert_eq!(kernel.batch(), checkpoint.batch);
                    member.kernel = Some(kernel);
                    let is_whole = member.history >= member.kept;
                    assert!(
                        is_whole
                            || member.lacking.is_some()
                            || member.remarks.contains("history_lost")
                    );
                }
                Report::Sealed(checkpoint) => member.sealed = Some(checkpoint),
                Report::Beyond(_) => _ = member.remarks.insert("beyond"),
                Report::Stored(_) | Report::Stranded | Report::Fetching => {}
                Report::Checking(through) => member.is_checking = through.is_some(),
                Report::Preserved(batch) => member.preserved = Some(batch.0),
                Report::Kept(batch) => member.kept = batch.0,
                Report::History(batch) => member.history = batch.0,
                Report::Lacking(batch) => member.lacking = batch.map(|batch| batch.0),
                Report::Broken(_) | Report::Halted(_) | Report::Panicked(_) => member.kernel = None,
                Report::Send(to, bytes) => self.network.push_back((who, to.0 as usize, bytes)),
            }
        }
    }

    /// Runs the script up to a batch, comparing every hash, and seals each checkpoint.
    pub fn seal_until(&mut self, who: usize, until: u64) {
        while let Some(kernel) = &mut self.members[who].kernel
            && kernel.batch().0 < until
        {
            let batches = SCRIPT[kernel.batch().0 as usize..][..SPAN as usize].to_vec();
            for recorded in &batches {
                let outputs = kernel.run(&Batch::decode(&recorded.batch).unwrap()).unwrap();
                assert_eq!(outputs.hash, recorded.hash);
            }
            let delta = kernel.checkpoint();
            self.order(who, Order::Seal { delta, batches });
        }
    }

    /// The same, and keeps each.
    pub fn keep_until(&mut self, who: usize, until: u64) {
        while let Some(kernel) = &self.members[who].kernel
            && kernel.batch().0 < until
        {
            let next = kernel.batch().0 + SPAN;
            self.seal_until(who, next);
            self.order(who, Order::Keep(BatchIndex(next)));
        }
    }

    /// Delivers at most so many messages.
    pub fn deliver(&mut self, count: usize) {
        for _ in 0..count {
            let reach = if self.lossy { self.network.len().min(6) } else { 1 };
            let Some(message) = self.network.remove(self.random.usize(..reach.max(1))) else {
                return;
            };
            let (from, to, bytes) = message.clone();
            match self.random.u8(..20) {
                0 if self.lossy => continue,
                1 if self.lossy => self.network.push_back(message),
                _ => {}
            }
            self.order(to, Order::Peer(NodeId(from as u64), bytes));
        }
    }

    /// Lets time pass until something holds, and returns how many ticks that took.
    pub fn until(&mut self, done: impl Fn(&Self) -> bool) -> usize {
        for ticks in 0..2000 {
            self.deliver(usize::MAX);
            if done(self) {
                return ticks;
            }
            (0..self.members.len()).for_each(|who| self.order(who, Order::Tick));
        }
        panic!("it never came to pass");
    }

    pub fn files(&self, who: usize, folder: &str) -> Vec<String> {
        self.members[who].disk.list(folder).unwrap()
    }

    pub fn same_files(&self, a: usize, b: usize) -> bool {
        *self.members[a].disk.memory.files() == *self.members[b].disk.memory.files()
    }

    pub fn remarked(&self, who: usize, name: &str) -> bool {
        assert!(crank_storage::Remark::NAMES.contains(&name));
        self.members[who].remarks.contains(name)
    }
}
