//! What each thread keeps between runs: a few instances, and a buffer for images.
//!
//! Each is taken out for the length of a run. So a run that faults or panics never puts a spoiled
//! instance back, and a host may start another run from within an ask.

use std::cell::RefCell;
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

/// Every thread's. Another thread locks a shelf only when it makes an instance, so a run hardly ever waits.
static SHELVES: Mutex<Vec<Weak<Mutex<Shelf>>>> = Mutex::new(Vec::new());

thread_local! {
    static SHELF: Arc<Mutex<Shelf>> = {
        let shelf = Arc::default();
        lock(&SHELVES).push(Arc::downgrade(&shelf));
        shelf
    };
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A pristine instance of the module.
pub fn take(module: &Arc<Compiled>) -> Result<Box<Instance>, Fault> {
    let warm = SHELF.with(|shelf| {
        let warm = &mut lock(shelf).pristine;
        warm.pop_if(|last| last.is_of(module))
            .or_else(|| Some(warm.remove(warm.iter().rposition(|it| it.is_of(module))?)))
    });
    warm.map_or_else(|| make(module), Ok)
}

/// An instance keeps its module in memory, so those of forgotten modules make way for a new one, also on threads that are idle.
#[cold]
fn make(module: &Arc<Compiled>) -> Result<Box<Instance>, Fault> {
    let mut unwanted = Vec::new();
    lock(&SHELVES).retain(|shelf| {
        let Some(shelf) = shelf.upgrade() else { return false };
        let Shelf { pristine, grown } = &mut *lock(&shelf);
        unwanted.extend(pristine.extract_if(.., |it| !it.is_wanted()));
        unwanted.extend(grown.take_if(|it| !it.is_wanted()));
        true
    });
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
        && let Some(mut instance) = SHELF.with(|shelf| lock(shelf).grown.take_if(fits))
    {
        instance.reset();
        return Ok(instance);
    }
    take(module)
}

/// Keeps the instance of a task that goes on waiting without it.
pub fn give_back_paused(instance: Box<Instance>) {
    if (1..=MAX_KEPT_GROWTH).contains(&instance.pages_grown()) {
        _ = SHELF.try_with(|shelf| lock(shelf).grown.replace(instance));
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
    // A thread that is ending keeps nothing.
    _ = SHELF.try_with(|shelf| {
        let warm = &mut lock(shelf).pristine;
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
