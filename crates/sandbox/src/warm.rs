//! What each thread keeps between runs: a few instances, and a buffer for images.
//!
//! Each is taken out for the length of a run. So a run that faults or panics never puts a spoiled
//! instance back, and a host may start another run from within an ask.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::Fault;
use crate::instance::Instance;
use crate::module::Compiled;

/// An instance reserves 8 GiB of addresses and several mappings, and a process can have only so many.
const MAX_INSTANCES: usize = 32;
/// A buffer that one large image has needed is not kept.
const MAX_BUFFER_BYTES: usize = 2 << 20;
/// An instance that has grown by more pages than this is never kept.
const MAX_KEPT_GROWTH: usize = 128;

/// One thread's instances.
#[derive(Default)]
struct Shelf {
    /// The most recently used comes last.
    #[allow(clippy::vec_box, reason = "one is moved out and back for every run")]
    pristine: Vec<Box<Instance>>,
    /// The last instance that a task with grown memory has waited on, as that left it.
    grown: Option<Box<Instance>>,
}

/// Every thread's. Another thread locks a shelf only when it makes an instance.
static SHELVES: Mutex<Vec<Weak<Mutex<Shelf>>>> = Mutex::new(Vec::new());

thread_local! {
    static SHELF: Arc<Mutex<Shelf>> = {
        let shelf = Arc::default();
        lock(&SHELVES).push(Arc::downgrade(&shelf));
        shelf
    };
    /// What was on that shelf, while this thread has a [`Lease`].
    static LEASED: RefCell<Option<Shelf>> = const { RefCell::new(None) };
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// While it lives, this thread's runs take no lock. Even one that is free waits for all the stores before it, such as those of a reset.
///
/// No other thread can drop this one's instances meanwhile, so it must not be kept by a thread that is idle.
pub struct Lease {
    is_outermost: bool,
    on_this_thread: PhantomData<*const ()>,
}

impl Lease {
    /// Takes this thread's instances off their shelf, unless it has done so.
    pub fn take() -> Self {
        let is_outermost = LEASED.with_borrow(Option::is_none);
        if is_outermost {
            LEASED.set(Some(SHELF.with(|shelf| mem::take(&mut *lock(shelf)))));
        }
        Self { is_outermost, on_this_thread: PhantomData }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.is_outermost
            && let Some(leased) = LEASED.take()
        {
            SHELF.with(|shelf| *lock(shelf) = leased);
        }
    }
}

impl Shelf {
    /// Moves out the instances of forgotten modules.
    #[allow(clippy::vec_box, reason = "they are only dropped")]
    fn weed(&mut self, unwanted: &mut Vec<Box<Instance>>) {
        unwanted.extend(self.pristine.extract_if(.., |it| !it.is_wanted()));
        unwanted.extend(self.grown.take_if(|it| !it.is_wanted()));
    }
}

/// Does `work` with this thread's instances. A thread that is ending has none.
#[inline(always)]
fn with_shelf<T>(work: impl FnOnce(&mut Shelf) -> T) -> Option<T> {
    let with = |leased: &RefCell<Option<Shelf>>| match &mut *leased.borrow_mut() {
        Some(shelf) => Some(work(shelf)),
        None => SHELF.try_with(|shelf| work(&mut lock(shelf))).ok(),
    };
    LEASED.try_with(with).ok()?
}

/// A pristine instance of the module.
pub fn take(module: &Arc<Compiled>) -> Result<Box<Instance>, Fault> {
    let warm = with_shelf(|Shelf { pristine: warm, .. }| {
        warm.pop_if(|last| last.is_of(module))
            .or_else(|| Some(warm.remove(warm.iter().rposition(|it| it.is_of(module))?)))
    });
    warm.flatten().map_or_else(|| make(module), Ok)
}

/// An instance keeps its module in memory, so those of forgotten modules make way for a new one, also on threads that are idle.
#[cold]
fn make(module: &Arc<Compiled>) -> Result<Box<Instance>, Fault> {
    let mut unwanted = Vec::new();
    with_shelf(|own| own.weed(&mut unwanted));
    lock(&SHELVES)
        .retain(|shelf| shelf.upgrade().map(|it| lock(&it).weed(&mut unwanted)).is_some());
    drop(unwanted);
    Instance::new(module)
}

#[inline(always)]
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The same, or one that has grown by just so many pages. A large task that waits often then pays for its memory only once.
pub fn take_for(module: &Arc<Compiled>, pages_grown: usize) -> Result<Box<Instance>, Fault> {
    let fits = |it: &mut Box<Instance>| it.is_of(module) && it.pages_grown() == pages_grown;
    if pages_grown > 0
        && let Some(Some(mut instance)) = with_shelf(|shelf| shelf.grown.take_if(fits))
    {
        instance.reset();
        return Ok(instance);
    }
    take(module)
}

/// Keeps the instance of a task that goes on waiting without it.
pub fn give_back_paused(instance: Box<Instance>) {
    if (1..=MAX_KEPT_GROWTH).contains(&instance.pages_grown()) {
        with_shelf(|shelf| shelf.grown.replace(instance));
    } else {
        give_back(instance);
    }
}

/// Makes an instance pristine again, and keeps it for this thread. One that has grown is dropped.
pub fn give_back(mut instance: Box<Instance>) {
    if instance.has_grown() {
        return;
    }
    instance.reset();
    with_shelf(|Shelf { pristine: warm, .. }| {
        if warm.len() == MAX_INSTANCES {
            warm.remove(0);
        }
        warm.push(instance);
    });
}

/// Does `work` with a buffer of at least so many bytes, whose contents are left over from earlier work.
#[inline]
pub fn with_buffer<T>(bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = BUFFER.take();
    if buffer.len() < bytes {
        buffer = vec![0; bytes.next_power_of_two()];
    }
    let outcome = work(&mut buffer);
    if buffer.len() <= MAX_BUFFER_BYTES {
        BUFFER.set(buffer);
    }
    outcome
}
