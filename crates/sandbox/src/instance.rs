//! One run on one instance, and the way back to pristine state.

use std::ptr::NonNull;
use std::sync::Arc;

use crank_abi::{DONE, EXPORT_MEMORY, EXPORT_RUN, Failure, FailureKind, WAITING};
use wasmtime::{Store, Trap, TypedFunc};

use crate::cards::{Cards, Reached};
use crate::image::{ImageReader, ImageWriter, LINE_BYTES, WORD_BYTES, image_bytes_max};
use crate::imports::{Ended, Link};
use crate::ledger::{self, CARD_BYTES, Verdict};
use crate::memories::Memories;
use crate::module::Compiled;
use crate::rules::{
    CARD_FUEL, GROWN_FUEL, MAX_FUEL, MAX_IMAGE_BYTES, PAGE_BYTES, PAGE_FUEL, TRAP_FUEL, bytes_fuel,
};
use crate::simd::Simd;
use crate::{End, Fault, Host, Image, Paused, Run, stack, warm};

/// A buffer that a large run has stretched beyond this is not kept.
const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// An instance of a module.
///
/// Invariant: between runs the ledger has no mark, and memory is pristine outside the parts that are `dirty`. An instance
/// whose run faults is dropped.
pub struct Instance {
    module: Arc<Compiled>,
    store: Store<Link>,
    crank_run: TypedFunc<u32, i32>,
    dirty: Cards,
    /// The size of memory when it was last measured.
    memory_bytes: usize,
}

impl Instance {
    #[cold]
    pub fn new(module: &Arc<Compiled>) -> Result<Box<Self>, Fault> {
        let mut store = Store::new(module.linked.module().engine(), Link::default());
        // The first instance seals an image of the memory, which Linux refuses while it holds one of those pages.
        let seal = || module.linked.module().initialize_copy_on_write_image();
        seal().or_else(|_| seal()).or_else(|_| seal()).map_err(Fault::shortage)?;
        let instance = module.linked.instantiate(&mut store).map_err(Fault::shortage)?;
        let mut memory = |name| instance.get_memory(&mut store, name).expect("we exported it");
        let (guest, ledger) = (memory(EXPORT_MEMORY), memory(ledger::EXPORT));
        Memories::attach(&mut store, guest, ledger);
        let mut instance = Box::new(Self {
            module: Arc::clone(module),
            crank_run: instance.get_typed_func(&mut store, EXPORT_RUN)?,
            store,
            dirty: Cards::default(),
            memory_bytes: 0,
        });
        instance.measure();
        instance.reset();
        Ok(instance)
    }

    pub fn is_of(&self, module: &Arc<Compiled>) -> bool {
        Arc::ptr_eq(&self.module, module)
    }

    /// Whether its module can still be asked to run.
    pub fn is_wanted(&self) -> bool {
        self.module.holders() > 0
    }

    pub fn module_hash(&self) -> &[u8; 32] {
        &self.module.hash
    }

    pub fn has_grown(&self) -> bool {
        self.pages_grown() > 0
    }

    pub fn pages_grown(&self) -> usize {
        (self.memory_bytes - self.module.pristine.memory_bytes) / PAGE_BYTES
    }

    /// Runs the guest once, from the state that it is in or from an image.
    ///
    /// The instance goes to the task if that waits, and otherwise back to this thread.
    pub fn run(
        mut self: Box<Self>,
        entry: &[u8],
        image: Option<&Image>,
        fuel: u64,
        host: &mut dyn Host,
    ) -> Result<Run<Paused>, Fault> {
        // An image pays for its growth whether or not an instance of that size was at hand.
        let (fuel, had_grown) = (fuel.min(MAX_FUEL), image.is_none() && self.has_grown());
        let restored = image.map_or(Ok(0), |image| self.restore(image))?;
        let mut ledger = self.store.data_mut().memories().ledger();
        ledger.open(fuel as i32, self.memory_bytes);
        ledger.open_misses(if host.counts_misses() { fuel as i64 } else { i64::MAX });
        let returned = stack::on_guest_stack(|| self.call(entry, host))?;

        if self.store.data_mut().memories().ledger().has_grown() {
            self.measure();
        }
        let mut ledger = self.store.data_mut().memories().ledger();
        let fuel_left = ledger.least_fuel();
        let trapped = returned.as_ref().is_err_and(|error| error.is::<Trap>());
        if trapped {
            // Some processors write the first part of a store that runs off the end of memory.
            ledger.mark(self.memory_bytes.saturating_sub(WORD_BYTES)..self.memory_bytes);
        }
        let cards = Simd::run(
            #[inline(always)]
            |simd| ledger.sweep(simd, self.memory_bytes, &mut self.dirty),
        );

        // The work around the guest's own is charged for, but cannot fail the run.
        let around = restored
            + cards * CARD_FUEL
            + (self.memory_bytes / PAGE_BYTES) as u64 * PAGE_FUEL
            + if trapped { TRAP_FUEL } else { 0 }
            + if self.has_grown() && !had_grown { GROWN_FUEL } else { 0 };
        let fuel_used = (fuel as i64).abs_diff(fuel_left).saturating_add(around).min(fuel);
        let end = match returned {
            Ok(WAITING) if fuel_left >= 0 => return Ok(Run { fuel_used, end: self.pause() }),
            Ok(DONE) if fuel_left >= 0 => End::Done,
            _ => self.judge(returned, fuel_left)?,
        };
        warm::give_back(self);
        Ok(Run { fuel_used, end })
    }

    /// Takes note of any growth.
    #[cold]
    fn measure(&mut self) {
        self.memory_bytes = Memories::measure(&mut self.store);
        self.dirty.cover(self.memory_bytes);
    }

    /// Applies an image to pristine memory. Returns the price of that, and of writing the image again.
    fn restore(&mut self, image: &Image) -> Result<u64, Fault> {
        let (mut reader, pages_grown) = ImageReader::new(image, &self.module.hash)?;
        if pages_grown != self.pages_grown() {
            assert!(!self.has_grown(), "an image gets an instance of its own size, or a new one");
            let guest = self.store.data_mut().memories().handle;
            guest.grow(&mut self.store, pages_grown as u64).map_err(Fault::shortage)?;
            self.measure();
        }
        let (memory, mut ledger) = self.store.data_mut().memories().both();
        let mut cards = 0;
        reader.patch(ledger.globals(self.module.pristine.globals.len()), |_| {})?;
        Simd::run(
            #[inline(always)]
            |_| reader.patch(memory, |line| cards += u64::from(self.dirty.insert(line))),
        )?;
        Ok(cards * CARD_FUEL + bytes_fuel(2 * image.0.len() + pages_grown * PAGE_BYTES))
    }

    fn call(&mut self, entry: &[u8], host: &mut dyn Host) -> wasmtime::Result<i32> {
        let length = u32::try_from(entry.len())?;
        let link = self.store.data_mut();
        link.pending.clear();
        link.pending.extend_from_slice(entry);
        #[allow(unsafe_code, reason = "a store's data cannot hold a borrow")]
        // SAFETY: only the lifetime changes. The pointer is removed below, before the borrow ends;
        // if the host panics instead, this instance is dropped without running again.
        let host = unsafe {
            std::mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(NonNull::from(host))
        };
        link.host = Some(host);
        let returned = self.crank_run.call(&mut self.store, length);
        self.store.data_mut().host = None;
        returned
    }

    /// Says how a run has failed, in our own words: the engine's may change.
    #[cold]
    fn judge(
        &mut self,
        returned: wasmtime::Result<i32>,
        fuel_left: i64,
    ) -> Result<End<Paused>, Fault> {
        let end = match returned {
            Ok(status) => failed(
                FailureKind::Violation,
                format!("`{EXPORT_RUN}` returned {status}, which is neither DONE nor WAITING"),
            ),
            Err(error) => match error.downcast::<Ended>() {
                Ok(Ended::Stopped) => End::Stopped,
                Ok(Ended::Violation(message)) => failed(FailureKind::Violation, message),
                Err(error) => failed(FailureKind::Trap, self.describe_trap(error)?),
            },
        };
        if fuel_left < 0 {
            let message = "the actor ran out of fuel; spread the work over several messages";
            return Ok(failed(FailureKind::OutOfFuel, message));
        }
        Ok(end)
    }

    fn describe_trap(&mut self, error: wasmtime::Error) -> Result<String, Fault> {
        let ledger = self.store.data_mut().memories().ledger();
        let what = match error.downcast_ref::<Trap>() {
            _ if ledger.says(Verdict::HostOutOfMemory) => {
                return Err(Fault::Shortage("no memory is left for a guest".into()));
            }
            _ if ledger.says(Verdict::OverMemoryLimit) => {
                let limit_kib = self.module.pristine.memory_bytes_max >> 10;
                return Ok(format!("the actor ran out of memory: it may have {limit_kib} KiB"));
            }
            Some(Trap::UnreachableCodeReached) if ledger.is_too_deep() => "recursed too deeply",
            Some(Trap::UnreachableCodeReached) => "aborted: it reached `unreachable`",
            Some(Trap::MemoryOutOfBounds) => "accessed memory out of bounds, or overran its stack",
            Some(Trap::IntegerDivisionByZero) => "divided by zero",
            Some(Trap::IntegerOverflow | Trap::BadConversionToInteger) => {
                "computed a number that does not fit its integer type"
            }
            Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => {
                "called through a bad function pointer"
            }
            // Among these is an overflow of the native stack, whose depth no two machines agree on.
            _ => return Err(error.into()),
        };
        Ok(format!("the actor {what}"))
    }

    fn pause(mut self: Box<Self>) -> End<Paused> {
        self.wipe_dead_stack();
        if self.memory_fits_an_image() || self.image_bytes_max() <= MAX_IMAGE_BYTES {
            return End::Waiting(Paused::live(self));
        }
        let image = Paused::live(self).into_image();
        if image.0.len() > MAX_IMAGE_BYTES {
            let message = format!(
                "the task holds {} bytes while it waits, and may hold {MAX_IMAGE_BYTES}; \
                 keep large values in the actor's maps",
                image.0.len()
            );
            return failed(FailureKind::Violation, message);
        }
        End::Waiting(image.into())
    }

    /// Below the stack pointer lie the leavings of calls that have returned. A guest that lies
    /// about this only loses its own bytes, on every machine alike.
    fn wipe_dead_stack(&mut self) {
        let pristine = &self.module.pristine;
        let Some(position) = pristine.stack_pointer else { return };
        let (memory, mut ledger) = self.store.data_mut().memories().both();
        let word = |globals: &[u8]| u64::from_le_bytes(globals.as_chunks().0[position]);
        let live_from =
            word(ledger.globals(pristine.globals.len())).min(word(&pristine.globals)) as usize;
        // The stack comes before all data, so it starts as zeros.
        for part in self.dirty.parts().take_while(|part| part.start < live_from) {
            memory[part.start..part.end.min(live_from)].fill(0);
        }
        self.dirty.remove_below(live_from);
    }

    fn memory_fits_an_image(&self) -> bool {
        image_bytes_max(self.memory_bytes + self.module.pristine.globals.len()) <= MAX_IMAGE_BYTES
    }

    pub fn image_bytes_max(&self) -> usize {
        image_bytes_max(
            Simd::run(
                #[inline(always)]
                |_| self.dirty.bytes_max(),
            ) + self.module.pristine.globals.len(),
        )
    }

    /// The image of the task that waits on this instance.
    pub fn image(&mut self) -> Image {
        let (pristine, bytes_max) = (&self.module.pristine, self.image_bytes_max());
        let pages_grown = (self.memory_bytes - pristine.memory_bytes) / PAGE_BYTES;
        let (memory, mut ledger) = self.store.data_mut().memories().both();
        let globals = &*ledger.globals(pristine.globals.len());
        warm::with_buffer(bytes_max, |buffer| {
            Simd::run(
                #[inline(always)]
                |simd| {
                    let mut writer = ImageWriter::new(buffer, pages_grown);
                    writer.patch(
                        simd,
                        (globals, &pristine.globals),
                        std::iter::once(0..globals.len()),
                    );
                    writer.patch(simd, (memory, &pristine.memory), self.dirty.parts());
                    writer.finish(&self.module.hash)
                },
            )
        })
    }

    /// Makes memory and the globals pristine, but for the size of memory.
    pub fn reset(&mut self) {
        let (link, pristine) = (self.store.data_mut(), &self.module.pristine);
        let (memory, mut ledger) = link.memories().both();
        let (globals, _) = ledger.globals(pristine.globals.len()).as_chunks_mut::<LINE_BYTES>();
        match (&mut *globals, pristine.globals.as_chunks().0) {
            ([only], [first]) => *only = *first,
            (_, first) => globals.copy_from_slice(first),
        }
        let (cards, pristine_cards) =
            (memory.as_chunks_mut::<CARD_BYTES>().0, pristine.memory.as_chunks::<CARD_BYTES>().0);
        let first_with_data = pristine.data_start / CARD_BYTES;
        Simd::run(
            #[inline(always)]
            |_| {
                self.dirty.drain(
                    #[inline(always)]
                    |card, reached| {
                        let first = pristine_cards.get(card).filter(|_| card >= first_with_data);
                        match reached {
                            Reached::Whole => {
                                restore::<{ CARD_BYTES / 2 }, 2>(&mut cards[card], first)
                            }
                            Reached::FirstLine => restore::<LINE_BYTES, 1>(&mut cards[card], first),
                        }
                    },
                )
            },
        );
        if link.pending.capacity() > KEPT_BUFFER_BYTES {
            link.pending = Vec::new();
        }
    }
}

/// Gives the first pieces of a card the bytes that they began with, or zeros. For a larger piece the compiler would make a call.
#[inline(always)]
fn restore<const BYTES: usize, const PIECES: usize>(
    card: &mut [u8; CARD_BYTES],
    first: Option<&[u8; CARD_BYTES]>,
) {
    let pieces = &mut card.as_chunks_mut::<BYTES>().0[..PIECES];
    match first {
        Some(first) => {
            pieces.iter_mut().zip(first.as_chunks().0).for_each(|(it, first)| *it = *first)
        }
        None => pieces.iter_mut().for_each(|it| *it = [0; BYTES]),
    }
}

fn failed(kind: FailureKind, message: impl Into<String>) -> End<Paused> {
    End::Failed(Failure::new(kind, message))
}
