//! What a test can do to one seed's cluster.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::protocol::{Errand, Event, Failure, Heard, Said, Target};
use crate::simulator::Simulator;
use crate::{Request, Response};

/// A simulated cluster with the app deployed. Its time stands still except while the test waits.
///
/// A path is `type/id/name`, as in a URL. An argument is whatever serializes as the method's does: its own
/// type, a [`json!`](crate::json), or `()` for none.
pub struct Cluster<'a> {
    simulator: &'a mut Simulator,
    principal: String,
    server: Box<dyn FnMut(Request) -> Response>,
    chance: u64,
    started: u64,
    /// What has ended while the test waited for something else.
    ended: BTreeMap<u64, Result<Value, Failure>>,
}

/// A call that is under way. Give it to [`Cluster::wait`] if its answer matters.
#[derive(Debug)]
pub struct Pending(u64);

/// # Calls
impl<'a> Cluster<'a> {
    pub(crate) fn new(simulator: &'a mut Simulator, seed: u64) -> Self {
        let server = Box::new(|Request { url, .. }| panic!("the app calls {url}: `serve` it"));
        let (principal, started, ended) = Default::default();
        Self { simulator, principal, server, chance: seed, started, ended }
    }

    /// Calls a method, and waits for its answer.
    #[track_caller]
    pub fn call(&mut self, path: &str, argument: impl Serialize) -> Result<Value, Failure> {
        let call = self.send(path, argument);
        self.wait(call)
    }

    /// Starts a call, which takes effect exactly once. Calls that are under way together race, as those of
    /// separate clients do.
    pub fn send(&mut self, path: &str, argument: impl Serialize) -> Pending {
        self.start(Errand::Call(self.target(path, argument)))
    }

    /// Waits for a call's answer.
    #[track_caller]
    pub fn wait(&mut self, Pending(wanted): Pending) -> Result<Value, Failure> {
        loop {
            if let Some(result) = self.ended.remove(&wanted) {
                return result;
            }
            match self.listen() {
                Heard::Ended(number, result) => self.ended.insert(number, result),
                Heard::Broken(reason) => panic!("{reason}"),
                other => panic!("the simulator says {other:?}"),
            };
        }
    }

    /// Cancels a call, and says whether it has ended as cancelled. If not, it was too late.
    #[track_caller]
    pub fn cancel(&mut self, call: &Pending) -> bool {
        let cancel = self.start(Errand::Cancel(call.0));
        self.wait(cancel) == Ok(true.into())
    }

    /// Reads a view, while any calls go on.
    ///
    /// # Panics
    /// If it fails, or its result is no `T`. Any result is a [`Value`].
    #[track_caller]
    pub fn read<T: DeserializeOwned>(&mut self, path: &str, argument: impl Serialize) -> T {
        let read = self.start(Errand::Read(self.target(path, argument)));
        match self.wait(read).map(serde_json::from_value) {
            Ok(Ok(result)) => result,
            Ok(Err(mismatch)) => panic!("{path} gives something else: {mismatch}"),
            Err(failure) => panic!("{path} fails: {failure}"),
        }
    }

    /// Makes the calls and reads that follow as this principal, whom actors see in `ctx.caller()`.
    pub fn sign_in(&mut self, principal: &str) {
        principal.clone_into(&mut self.principal);
    }

    /// Plays every server that actors call with `ctx.fetch`. It is asked once for each call, however often that
    /// is sent, like a server that honours idempotency keys.
    pub fn serve(&mut self, server: impl FnMut(Request) -> Response + 'static) {
        self.server = Box::new(server);
    }

    /// Lets time pass until something ends, and serves meanwhile.
    fn listen(&mut self) -> Heard {
        let (mut heard, mut panic) = (self.simulator.ask(&Said::Wait), None);
        while let Heard::Fetch(request) = heard {
            // The simulator cannot be left in the middle of a step, so a panic has to wait.
            let served = catch_unwind(AssertUnwindSafe(|| (self.server)(request)));
            let response = served.map_err(|thrown| panic.get_or_insert(thrown));
            heard = self.simulator.ask(&Said::Respond(response.unwrap_or(Response::Unreachable)));
        }
        panic.map_or(heard, |thrown| resume_unwind(thrown))
    }

    fn target(&self, path: &str, argument: impl Serialize) -> Target {
        let argument = serde_json::to_value(argument).expect("an argument can be written as JSON");
        Target { path: path.to_owned(), argument, principal: self.principal.clone() }
    }

    fn start(&mut self, errand: Errand) -> Pending {
        self.started += 1;
        self.simulator.tell(&Said::Start(self.started, errand));
        Pending(self.started)
    }
}

/// # Apps and events
impl Cluster<'_> {
    /// Installs or upgrades an app, while any calls go on. The path leads from the project to a project's folder, in either
    /// language, or to a `.wasm` file. `"."` is the project itself. To roll back, deploy the version before.
    #[track_caller]
    pub fn deploy(&mut self, path: &str) -> Result<(), Failure> {
        let deploy = self.start(Errand::Deploy(path.to_owned()));
        self.wait(deploy).map(drop)
    }

    /// All that actors have emitted so far, oldest first.
    #[track_caller]
    pub fn events(&mut self) -> Vec<Event> {
        self.list_events(None)
    }

    /// Those of them that are in the feed of the actor `type/id`.
    #[track_caller]
    pub fn feed(&mut self, actor: &str) -> Vec<Event> {
        self.list_events(Some(actor.to_owned()))
    }

    #[track_caller]
    fn list_events(&mut self, feed: Option<String>) -> Vec<Event> {
        let listing = self.start(Errand::Events(feed));
        let events = self.wait(listing).expect("listing cannot fail");
        serde_json::from_value(events).expect("they are events")
    }
}

/// # Time
impl Cluster<'_> {
    /// Lets simulated time pass, faults and all.
    #[track_caller]
    pub fn sleep(&mut self, time: Duration) {
        let sleep = self.start(Errand::Sleep(time.as_millis() as u64));
        self.wait(sleep).expect("a sleep cannot fail");
    }

    /// Waits for every call's answer, ends the faults, and waits for every message to be delivered. That takes
    /// a few simulated seconds, and does not wait for timers that are due later. The next call brings the
    /// faults back.
    #[track_caller]
    pub fn settle(&mut self) {
        let settle = self.start(Errand::Settle);
        self.wait(settle).expect("settling cannot fail");
    }
}

/// # Chance
///
/// A seed repeats its run only if the test draws from nothing else.
impl Cluster<'_> {
    /// Any number in the range.
    pub fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        // SplitMix64, which is sound even for neighbouring seeds.
        self.chance = self.chance.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.chance ^ (self.chance >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        let choices = u128::from(range.end() - range.start()) + 1;
        range.start() + ((u128::from(mixed ^ (mixed >> 31)) * choices) >> 64) as u64
    }

    /// One of the items, of which there must be some.
    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.between(0..=items.len() as u64 - 1) as usize].clone()
    }
}
