//! What the host said about the crank that is running.
//!
//! The host repeats the scene at every crank, so a waiting task keeps none of it but its caller.

use std::cell::RefCell;

use crank_abi::Scene;

use crate::Caller;

pub struct Crank {
    pub id: String,
    pub now_ms: u64,
    /// The root value as it now stands, with this crank's writes.
    pub root: Option<Vec<u8>>,
    pub caller: Option<Caller>,
}

thread_local! {
    // The guest has one thread, so this is a plain static, and costs nothing to set up.
    static CRANK: RefCell<Crank> =
        const { RefCell::new(Crank { id: String::new(), now_ms: 0, root: None, caller: None }) };
}

pub fn begin(scene: &Scene<'_>, caller: Option<crank_abi::Caller<'_>>) {
    with(|crank| {
        crank.id = scene.actor.id.to_owned();
        crank.now_ms = scene.now_ms;
        crank.root = scene.root.map(<[u8]>::to_vec);
        if let Some(caller) = caller {
            crank.caller = Some(caller.into());
        }
    });
}

pub fn end() {
    with(|crank| (crank.id, crank.now_ms, crank.root) = (String::new(), 0, None));
}

pub fn with<R>(look: impl FnOnce(&mut Crank) -> R) -> R {
    CRANK.with_borrow_mut(look)
}
