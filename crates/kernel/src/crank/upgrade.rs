//! An upgrade among messages in flight.
//!
//! Kernels take a release at different moments. Old code's messages suit new code, since the deploy was
//! checked for that; but new code's need not suit old. So a kernel that takes a release *announces* it on
//! every stream before it runs the new code. Streams keep their order, so whoever gets a message from the new
//! code has taken the release already. This also finishes a deploy whose door has died midway. A kernel that
//! lacks the module holds those messages back, in the way described next, until it has been deployed again.
//!
//! A migration may fail on some value. To fail the delivery for that could strand a settlement between its
//! two commits. So the delivery is *held back*: it stays at the head of its lane, and its vat is paused until
//! the next release, which may mend the migration or roll it back. A client's request is simply refused.

use crank_abi::{Address, Caller, Envelope, Failure, FailureKind};

use crate::apps::Target;
use crate::checkpoint::chain::Link;
use crate::crank::Crank;
use crate::messages::message::{Message, Sender, Start};
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{Hash, Pause, Problem, Release};

impl State {
    /// Makes a module's next release. If it is active already, announces that again.
    pub fn activate(&mut self, module: Hash) -> Result<(), Problem> {
        let release = self.apps.next_release(module)?;
        if !self.follow(release)? {
            self.announce(release);
        }
        Ok(())
    }

    /// Takes a release that some kernel has made, and says whether it was news.
    pub fn follow(&mut self, release: Release) -> Result<bool, Problem> {
        self.eras.obstacle().map_or(Ok(()), Err)?;
        let is_news = self.apps.release(release, self.head.time)?;
        if is_news {
            self.announce(release);
            self.mail.resume_held_back();
        }
        Ok(is_news)
    }

    /// Takes a release that a peer has told of or, if it cannot yet, remembers it.
    pub fn hear_of_release(&mut self, app: String, release: Release) {
        if self.follow(release).is_err() {
            self.apps.add_pending(app, release);
        }
    }

    /// Takes the releases that it heard of while it was reconciling.
    pub fn follow_pending(&mut self) {
        for release in self.apps.ready_releases() {
            self.follow(release).expect("its module is here, and the kernel has reconciled");
        }
    }

    /// The code that a message from an actor or a timer runs.
    #[inline(always)]
    pub fn route(&self, start: &Start<'_>, fuel: &mut u64) -> Result<Target<'_>, Failure> {
        let (Envelope { to, method, .. }, caller) = (start.envelope, self.caller_to_check(start));
        let routed = self.apps.resolve_for(start.written_for, caller, to, method)?;
        if self.apps.is_active(routed.program)
            || !self.head.rules().is_ok_and(|it| it.routes_each_message)
        {
            return Ok(routed);
        }
        self.apps.reroute(routed, (start, caller), fuel)
    }

    /// Why a message cannot be delivered yet, if it may come from code that this kernel lacks.
    pub fn missing_code(&self, message: &Message, start: &Start<'_>) -> Option<Failure> {
        let (Sender::Vat(vat), Caller::Actor(caller)) = (message.lane.from, start.caller) else {
            return None;
        };
        let module = match self.apps.pending_for([caller, start.envelope.to]) {
            Some((app, release)) => format!("{} of `{app}`", release.module),
            // It may have been rolled back since.
            None if !self.apps.has_had(start.written_for) => format!("{}...", start.written_for),
            None => return None,
        };
        (self.mail.slots.owner(vat) != self.id).then(|| {
            let words =
                format!("other kernels run module {module}, which this one lacks; deploy it again");
            Failure::new(FailureKind::Migration, words)
        })
    }

    /// An app's only module needs no announcement, which keeps a new cluster's streams silent.
    fn announce(&mut self, release: Release) {
        let Some(app) = self.apps.contested_app(release.module) else { return };
        for peer in self.peers() {
            self.mail.streams.send(peer, Frame::Release(app.into(), release));
        }
    }
}

/// The failure, if it is a migration's.
pub(crate) fn unconverted<T>(end: &Result<T, Failure>) -> Option<&Failure> {
    end.as_ref().err().filter(|failure| failure.kind == FailureKind::Migration)
}

impl Crank<'_> {
    /// Takes back the run that has just ended, and leaves its message to be delivered again.
    #[cold]
    pub fn hold_back(&mut self, actor: Address<'_>, failure: &Failure) {
        self.roll_back();
        self.work.chain.add(Link::Failure, failure);
        self.observe(|trace| trace.failure = Some(failure.clone()));
        let (vat, time) = (self.state.apps.name_vat(self.vat, Some(actor)), self.state.head.time);
        let note = failure.message.clone();
        let pause = Pause { vat, time, principal: None, note, branches: 0, is_inherited: false };
        self.held_back = Some(Box::new(pause));
    }
}
