//! What each thread keeps between runs: a few instances, and a stack to run them on.
//!
//! Guests get a stack of their own so that the depth limit can be generous, and can be the same
//! whatever thread calls. It is address space: only the part that a guest has reached is memory.
//!
//! Both are taken out for the length of a run. So a run that faults or panics never puts a spoiled
//! instance back, and a host may start another run from within an ask.

use std::cell::RefCell;
use std::sync::Arc;

use corosensei::stack::DefaultStack;

use crate::Fault;
use crate::instance::Instance;
use crate::module::Compiled;
use crate::rules::MAX_DEPTH_WEIGHT;

/// The native stack that a guest may use. Weights already overstate frames; this is slack on top.
pub const GUEST_STACK_BYTES: usize = 4 * MAX_DEPTH_WEIGHT as usize;
/// What is left below that for the host to answer an ask in.
const HOST_STACK_BYTES: usize = 8 << 20;
/// An instance reserves 8 GiB of addresses and several mappings, and a process can have only so many.
const MAX_INSTANCES: usize = 16;

#[derive(Default)]
struct Warm {
    /// The most recently used comes last.
    #[allow(clippy::vec_box, reason = "one is moved out and back for every run")]
    instances: Vec<Box<Instance>>,
    /// One for each run that has been under way at once.
    stacks: Vec<DefaultStack>,
}

thread_local! {
    static WARM: RefCell<Warm> = RefCell::default();
}

/// Does `work` with a pristine instance of the module, on the guests' stack.
pub fn with_instance<T>(
    module: &Arc<Compiled>,
    work: impl FnOnce(&mut Instance) -> Result<T, Fault>,
) -> Result<T, Fault> {
    let (instance, stack) = WARM.with_borrow_mut(|warm| {
        let position = warm.instances.iter().rposition(|warm| Arc::ptr_eq(&warm.module, module));
        (position.map(|position| warm.instances.remove(position)), warm.stacks.pop())
    });
    let mut instance = instance.map_or_else(|| Instance::new(module).map(Box::new), Ok)?;
    let mut stack = stack.map_or_else(new_stack, Ok)?;

    let outcome = corosensei::on_stack(&mut stack, || work(&mut instance))?;

    WARM.with_borrow_mut(|warm| {
        warm.stacks.push(stack);
        if !instance.has_grown() {
            if warm.instances.len() == MAX_INSTANCES {
                warm.instances.remove(0);
            }
            warm.instances.push(instance);
        }
    });
    Ok(outcome)
}

fn new_stack() -> Result<DefaultStack, Fault> {
    DefaultStack::new(GUEST_STACK_BYTES + HOST_STACK_BYTES)
        .map_err(|error| Fault(format!("no stack for guests: {error}")))
}
