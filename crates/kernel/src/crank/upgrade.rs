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
//! In a pool's vat the message is set aside instead, so that the other actors go on.

use crank_abi::{Address, Caller, Envelope, Failure, FailureKind};

use crate::api::id::InVat;
use crate::apps::Target;
use crate::checkpoint::chain::Link;
use crate::crank::Crank;
use crate::messages::message::{Body, Message, Sender, Start, Waiter};
use crate::messages::txn::Call;
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::tasks::task::open_start;
use crate::{ActorId, Fault, Hash, KernelId, Pause, Problem, Release};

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
        let is_news = self.apps.release(release, self.head.time)?;
        if is_news {
            self.log_release(self.id, release);
            self.announce(release);
            self.mail.resume_held_back();
        }
        Ok(is_news)
    }

    /// Takes a release that a peer has told of or, if it cannot yet, remembers it.
    pub fn hear_of_release(&mut self, peer: KernelId, app: String, release: Release) {
        self.log_release(peer, release);
        // A redo gives each kernel its releases when it first took them.
        if !self.restores.is_redoing && self.follow(release).is_err() {
            self.apps.add_pending(app, release);
        }
    }

    fn log_release(&mut self, kernel: KernelId, release: Release) {
        if self.handler_log.is_some() {
            let entry = (kernel, release, self.moment());
            self.handler_log.iter_mut().for_each(|log| log.entries.releases.push(entry));
        }
    }

    /// The code that a message from an actor or a timer runs.
    #[inline(always)]
    pub fn route(&self, start: &Start<'_>, fuel: &mut u64) -> Result<Target<'_>, Failure> {
        let (Envelope { to, method, .. }, caller) = (start.envelope, self.caller_to_check(start));
        let routed = self.apps.resolve_for(start.written_for, caller, to, method)?;
        if self.apps.is_active(routed.program) {
            return Ok(routed);
        }
        self.apps.reroute(routed, (start, caller), fuel)
    }

    /// The same for a call within a transaction.
    #[inline(always)]
    pub fn route_nested(&self, call: &Call<'_>, fuel: &mut u64) -> Result<Target<'_>, Failure> {
        let &Call { caller, envelope, written_for, .. } = call;
        let routed =
            self.apps.resolve_for(written_for, Some(caller), envelope.to, envelope.method)?;
        if self.apps.is_active(routed.program) {
            return Ok(routed);
        }
        let start = &Start::nested(caller, envelope, written_for);
        self.apps.reroute(routed, (start, Some(caller)), fuel)
    }

    /// Why a message cannot be delivered yet, if it may come from code that this kernel lacks.
    pub fn missing_code(&self, message: &Message, start: &Start<'_>) -> Option<Failure> {
        let (Sender::Vat(vat), Caller::Actor(caller)) = (message.lane.from, start.caller) else {
            return None;
        };
        (self.mail.slots.owner(vat) != self.id).then(|| self.lacks_code(caller, start))?
    }

    /// The same for one that is known to come from another kernel.
    pub fn lacks_code(&self, caller: Address<'_>, start: &Start<'_>) -> Option<Failure> {
        let module = match self.apps.pending_for([caller, start.envelope.to]) {
            Some((app, release)) => format!("{} of `{app}`", release.module),
            // It may have been rolled back since.
            None if !self.apps.has_had(start.written_for) => format!("{}...", start.written_for),
            None => return None,
        };
        let words =
            format!("other kernels run module {module}, which this one lacks; deploy it again");
        Some(Failure::new(FailureKind::Migration, words))
    }

    /// Sets a message aside that has been held back. If it says that it has not, the whole vat must be paused.
    #[cold]
    pub fn set_aside(&mut self, message: &Message, reason: &Pause) -> Result<bool, Fault> {
        let (vat, actor) = (message.lane.to, self.actor_for(message)?);
        let rule = actor.as_ref().and_then(|it| self.apps.vat_rule(&it.actor_type));
        let is_pooled = rule.zip(actor.as_ref()).is_some_and(|(rule, it)| rule.is_pooled(&it.id));
        let lacks_code = matches!(&message.open()?.body, Body::Start(it) if self.missing_code(message, it).is_some());
        Ok((is_pooled || self.mail.reason_aside(vat).is_some())
            && matches!(message.lane.from, Sender::Vat(_) | Sender::Clock)
            && !lacks_code
            && self.mail.set_aside(message, actor, Some(reason)))
    }

    /// The actor whose code a message would run.
    fn actor_for(&self, message: &Message) -> Result<Option<ActorId>, Fault> {
        let name = |it: Address<'_>| ActorId::new(it.actor_type, it.id);
        let task = match message.open()?.body {
            Body::Start(start) => return Ok(Some(name(start.envelope.to))),
            Body::Reply(Waiter::Task(task, _), _) | Body::Wake(task, _) => task,
            _ => return Ok(None),
        };
        let task = self.tasks.get(&InVat(task, message.lane.to));
        task.map(|it| Ok(name(open_start(&it.start)?.envelope.to))).transpose()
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
    /// Holds a message back if it must come after one that has been set aside, and says so.
    #[inline]
    pub fn follows_one_aside(&mut self, message: &Message) -> Result<bool, Fault> {
        if let Some(reason) = self.state.mail.reason_aside(self.vat)
            && self.state.mail.must_follow(message.lane, self.state.actor_for(message)?)
        {
            self.held_back = Some(Box::new(reason.clone()));
        }
        Ok(self.held_back.is_some()
            || self.state.mail.has_aside(message.lane) && self.follows_kept_reply(message)?)
    }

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
