//! What the host said about the crank that is running.
//!
//! It is borrowed from the entry's bytes, since most cranks look at little of it and then end. The
//! host repeats the scene at every crank, so a waiting task keeps none of it but its caller.

use std::borrow::Cow;
use std::cell::RefCell;
use std::mem::ManuallyDrop;

use crank_abi::Scene;

use crate::Caller;

pub struct Crank {
    pub actor_type: &'static str,
    pub id: &'static str,
    pub now_ms: u64,
    /// The root value as it now stands, with this crank's writes.
    pub root: Option<Cow<'static, [u8]>>,
    /// The caller, in a handler's first crank.
    stamped: Option<crank_abi::Caller<'static>>,
    /// The caller, in its later ones.
    kept: Option<Caller>,
}

const BETWEEN_CRANKS: Crank =
    Crank { actor_type: "", id: "", now_ms: 0, root: None, stamped: None, kept: None };

thread_local! {
    // The guest has one thread, so with nothing to drop this is a plain static, and free to set up.
    static CRANK: RefCell<ManuallyDrop<Crank>> =
        const { RefCell::new(ManuallyDrop::new(BETWEEN_CRANKS)) };
}

impl Crank {
    /// The caller exactly as the kernel named it, in a handler's first crank.
    pub fn stamped_caller(&self) -> Option<crank_abi::Caller<'static>> {
        self.stamped
    }

    /// Whether the caller is the running actor.
    #[inline(always)]
    pub fn is_called_by_itself(&self) -> bool {
        let own = (self.actor_type, self.id);
        match (self.stamped, &self.kept) {
            (Some(crank_abi::Caller::Actor(from)), _) => (from.actor_type, from.id) == own,
            (None, Some(Caller::Actor { actor_type, id })) => (&**actor_type, &**id) == own,
            _ => false,
        }
    }

    pub fn caller(&self) -> Caller {
        let caller = self.stamped.map(Caller::from).or_else(|| self.kept.clone());
        caller.expect("every handler was started by someone")
    }
}

pub fn begin(scene: &Scene<'static>, caller: Option<crank_abi::Caller<'static>>) {
    with(|crank| {
        crank.actor_type = scene.actor.actor_type;
        crank.id = scene.actor.id;
        crank.now_ms = scene.now_ms;
        crank.root = scene.root.map(Cow::Borrowed);
        crank.stamped = caller;
    });
}

/// Lets go of every reference into the entry.
pub fn end() {
    crate::undo::end_crank();
    with(|crank| {
        let kept = crank.kept.take().or_else(|| crank.stamped.map(Caller::from));
        *crank = Crank { kept, ..BETWEEN_CRANKS };
    });
}

#[inline(always)]
pub fn with<R>(look: impl FnOnce(&mut Crank) -> R) -> R {
    CRANK.with(|crank| look(&mut crank.borrow_mut()))
}
