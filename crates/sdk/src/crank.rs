//! What the host said about the crank that is running.
//!
//! It is borrowed from the entry's bytes, since most cranks look at little of it and then end. The
//! host repeats the scene at every crank, so a waiting task keeps none of it but its caller.

use std::borrow::Cow;
use std::cell::RefCell;
use std::mem::{self, ManuallyDrop};

use crank_abi::{Address, Scene};

use crate::told::Told;
use crate::{Caller, bytes, kept_state};

pub struct Crank {
    pub actor_type: &'static str,
    pub id: &'static str,
    pub now_ms: u64,
    /// The root value as it now stands, with this crank's writes.
    root: Option<Cow<'static, [u8]>>,
    /// The caller as the host encoded it: in the entry during a handler's first crank, and then a copy.
    caller: Cow<'static, [u8]>,
}

const BETWEEN_CRANKS: Crank =
    Crank { actor_type: "", id: "", now_ms: 0, root: None, caller: Cow::Borrowed(&[]) };

thread_local! {
    // The guest has one thread, so with nothing to drop this is a plain static, and free to set up.
    static CRANK: RefCell<ManuallyDrop<Crank>> =
        const { RefCell::new(ManuallyDrop::new(BETWEEN_CRANKS)) };
}

impl Crank {
    #[inline(always)]
    pub fn root(&self) -> Option<&[u8]> {
        self.root.as_deref()
    }

    #[inline(always)]
    pub fn set_root(&mut self, root: Option<Vec<u8>>) {
        self.root = root.map(Cow::Owned);
        kept_state::forget();
    }

    #[inline(always)]
    pub fn is_running(&self, actor: Address<'_>) -> bool {
        (actor.actor_type.len(), actor.id.len()) == (self.actor_type.len(), self.id.len())
            && (actor.actor_type, actor.id) == (self.actor_type, self.id)
    }

    #[inline]
    pub fn caller(&self) -> Caller {
        self.stamped_caller().into()
    }

    #[inline(always)]
    fn stamped_caller(&self) -> crank_abi::Caller<'_> {
        assert!(!self.caller.is_empty(), "every handler was started by someone");
        Told(&self.caller).caller()
    }
}

/// Between cranks nothing is owned but the caller of a waiting task, which a later crank does not replace.
#[inline(always)]
pub fn begin(scene: &Scene<'static>, caller: Option<&'static [u8]>) {
    with(|crank| {
        crank.actor_type = scene.actor.actor_type;
        crank.id = scene.actor.id;
        crank.now_ms = scene.now_ms;
        mem::forget(mem::replace(&mut crank.root, scene.root.map(Cow::Borrowed)));
        if let Some(caller) = caller {
            mem::forget(mem::replace(&mut crank.caller, caller.into()));
        }
    });
}

/// Lets go of every reference into the entry.
pub fn end() {
    crate::undo::end_crank();
    with(|crank| {
        let caller = match mem::take(&mut crank.caller) {
            Cow::Borrowed(stamped) => bytes::to_vec(stamped),
            Cow::Owned(kept) => kept,
        };
        *crank = Crank { caller: caller.into(), ..BETWEEN_CRANKS };
    });
}

#[inline(always)]
pub fn with<R>(look: impl FnOnce(&mut Crank) -> R) -> R {
    CRANK.with(|crank| look(&mut crank.borrow_mut()))
}
