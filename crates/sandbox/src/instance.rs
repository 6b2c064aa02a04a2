//! One run on one instance, from pristine state back to pristine state.

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use crank_abi::{DONE, EXPORT_MEMORY, EXPORT_RUN, Failure, FailureKind, WAITING};
use wasmtime::{Store, Trap, TypedFunc};

use crate::image::{ImageReader, ImageWriter, LINE_BYTES, WORD_BYTES};
use crate::imports::{Ended, Link};
use crate::ledger::{self, Verdict};
use crate::memories::Memories;
use crate::module::Compiled;
use crate::rules::{
    CARD_FUEL, GROWN_FUEL, MAX_FUEL, MAX_IMAGE_BYTES, PAGE_BYTES, PAGE_FUEL, TRAP_FUEL, bytes_fuel,
};
use crate::{End, Fault, Host, Image, Run};

/// A buffer that one large run has stretched is cut back to this.
const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// An instance of a module.
///
/// Invariant: between runs its memory is pristine and no card is marked, unless it has grown or a
/// run has faulted. Then it must not run again.
pub struct Instance {
    pub module: Arc<Compiled>,
    store: Store<Link>,
    crank_run: TypedFunc<u32, i32>,
    /// The parts of memory that the last run may have changed.
    dirty: Vec<Range<usize>>,
    image_buffer: Vec<u8>,
    /// The size of memory when the last run ended.
    memory_bytes: usize,
}

impl Instance {
    pub fn new(module: &Arc<Compiled>) -> Result<Self, Fault> {
        let mut store = Store::new(module.linked.module().engine(), Link::default());
        let instance = module.linked.instantiate(&mut store)?;
        let mut memory = |name| instance.get_memory(&mut store, name).expect("we exported it");
        let (guest, ledger) = (memory(EXPORT_MEMORY), memory(ledger::EXPORT));
        Memories::attach(&mut store, guest, ledger);
        Ok(Self {
            module: Arc::clone(module),
            crank_run: instance.get_typed_func(&mut store, EXPORT_RUN)?,
            store,
            dirty: Vec::new(),
            image_buffer: Vec::new(),
            memory_bytes: module.pristine.memory_bytes,
        })
    }

    pub fn has_grown(&self) -> bool {
        self.memory_bytes != self.module.pristine.memory_bytes
    }

    pub fn run(
        &mut self,
        entry: &[u8],
        task: Option<&Image>,
        fuel: u64,
        host: &mut dyn Host,
    ) -> Result<Run, Fault> {
        let fuel = fuel.min(MAX_FUEL);
        let given = fuel as i32;
        self.store.data_mut().memories().ledger().open(given, &self.module.pristine.globals);
        if let Some(image) = task {
            self.resume(image)?;
        }
        let (memory, mut ledger) = self.store.data_mut().memories().both();
        ledger.open_loads(given, memory.len());
        let returned = self.call(entry, host);

        self.memory_bytes = Memories::measure(&mut self.store);
        let mut ledger = self.store.data_mut().memories().ledger();
        let fuel_left = ledger.least_fuel();
        let trapped = returned.as_ref().is_err_and(|error| error.is::<Trap>());
        if trapped {
            // Some processors write the first part of a store that runs off the end of memory.
            ledger.mark(self.memory_bytes.saturating_sub(WORD_BYTES)..self.memory_bytes);
        }
        let cards = ledger.sweep(self.memory_bytes, &mut self.dirty);
        let end = self.judge(returned, fuel_left)?;
        self.reset();

        // What follows the guest's last instruction is charged for, but cannot fail the run.
        let afterwards = cards * CARD_FUEL
            + (self.memory_bytes / PAGE_BYTES) as u64 * PAGE_FUEL
            + if trapped { TRAP_FUEL } else { 0 }
            + if self.has_grown() { GROWN_FUEL } else { 0 }
            + if let End::Waiting(image) = &end { bytes_fuel(image.0.len()) } else { 0 };
        let fuel_used = i64::from(given).abs_diff(fuel_left).saturating_add(afterwards).min(fuel);
        Ok(Run { fuel_used, end })
    }

    fn resume(&mut self, image: &Image) -> Result<(), Fault> {
        let (mut reader, pages_grown) = ImageReader::new(image, &self.module.hash)?;
        if pages_grown > 0 {
            let guest = self.store.data_mut().memories().handle;
            guest.grow(&mut self.store, pages_grown as u64)?;
            Memories::measure(&mut self.store);
        }
        let (memory, mut ledger) = self.store.data_mut().memories().both();
        ledger.spend(bytes_fuel(image.0.len() + pages_grown * PAGE_BYTES));
        reader.patch(ledger.globals(self.module.pristine.globals.len()), |_| {})?;
        reader.patch(memory, |line| ledger.mark_card_of(line))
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

    /// Says how the run ended, in our own words: the engine's may change.
    fn judge(&mut self, returned: wasmtime::Result<i32>, fuel_left: i64) -> Result<End, Fault> {
        let end = match returned {
            Ok(DONE) => End::Done,
            Ok(WAITING) if fuel_left >= 0 => self.suspend(),
            Ok(status) => failed(
                FailureKind::Violation,
                format!("`{EXPORT_RUN}` returned {status}, which is neither DONE nor WAITING"),
            ),
            Err(error) => match error.downcast::<Ended>() {
                Ok(Ended(end)) => end,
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
                return Err(Fault("this machine has no memory left for a guest".into()));
            }
            _ if ledger.says(Verdict::OverMemoryLimit) => {
                let limit_kib = self.module.pristine.memory.len() >> 10;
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

    fn suspend(&mut self) -> End {
        let pristine = &self.module.pristine;
        let pages_grown = (self.memory_bytes - pristine.memory_bytes) / PAGE_BYTES;
        let mut writer = ImageWriter::new(&mut self.image_buffer, pages_grown);

        let (memory, mut ledger) = self.store.data_mut().memories().both();
        let globals = &*ledger.globals(pristine.globals.len());
        writer.patch(globals, &pristine.globals, std::iter::once(0..globals.len()));

        // Below the stack pointer lie the leavings of calls that have returned. A guest that lies
        // about this only loses its own bytes, on every machine alike.
        let live_from = pristine.stack_pointer.map_or(0, |position| {
            let word = |globals: &[u8]| u64::from_le_bytes(globals.as_chunks().0[position]);
            word(globals).min(word(&pristine.globals)) as usize
        });
        // Images are made of whole lines, so the line where the stack ends has its dead part wiped.
        let dead = live_from / LINE_BYTES * LINE_BYTES..live_from;
        memory[dead.clone()].copy_from_slice(&pristine.memory[dead.clone()]);
        let live = self.dirty.iter().map(|part| part.start.max(dead.start)..part.end);
        writer.patch(memory, &pristine.memory, live);

        let image = writer.finish(&self.module.hash);
        if image.0.len() > MAX_IMAGE_BYTES {
            let message = format!(
                "the task holds {} bytes while it waits, and may hold {MAX_IMAGE_BYTES}; \
                 keep large values in the actor's maps",
                image.0.len()
            );
            return failed(FailureKind::Violation, message);
        }
        End::Waiting(image)
    }

    fn reset(&mut self) {
        if self.has_grown() {
            return;
        }
        let link = self.store.data_mut();
        let (memory, _) = link.memories().both();
        for part in &self.dirty {
            memory[part.clone()].copy_from_slice(&self.module.pristine.memory[part.clone()]);
        }
        for buffer in [&mut link.pending, &mut self.image_buffer] {
            buffer.clear();
            buffer.shrink_to(KEPT_BUFFER_BYTES);
        }
    }
}

fn failed(kind: FailureKind, message: impl Into<String>) -> End {
    End::Failed(Failure::new(kind, message))
}
