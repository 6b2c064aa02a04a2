//! Where clients come in, and the only place where anything is turned away.
//!
//! A request is checked twice: here as it arrives, so that what cannot succeed never takes room in a
//! lane, and again at its first crank, which is what admits it. Its key always comes first, so a
//! repeat gets its first answer whatever has happened to the backlog or the app since.

use crank_abi::{Address, Caller, Envelope, MethodKind};
use xxhash_rust::xxh3::xxh3_64;

use crate::admission::keys::{Claim, Known};
use crate::api::origin::{Account, Origin};
use crate::apps::Target;
use crate::crank::parts::branches::refuse_branch;
use crate::crank::work::Work;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Lane, Letter, Manner, Message, Sender, Start};
use crate::outside::restores::Withholding;
use crate::state::State;
use crate::{
    Attempt, BatchIndex, Code, Fault, Finished, KeyDigest, NAME_BYTES_MAX, Notice, Problem,
    Request, RequestId, Source, Time, VALUE_BYTES_MAX,
};

impl State {
    /// Queues a request for its first crank, or answers it at once.
    pub fn take_request(
        &mut self,
        attempt: Attempt,
        request: &Request,
        claim: Claim,
        work: &mut Work,
    ) -> Result<(), Fault> {
        if let Some(problem) = self.refusal_to_read(claim) {
            work.notices.push(Notice::Refused(attempt, problem));
            return Ok(());
        }
        if self.check_key(attempt, claim, &mut work.notices)?
            && let Err(problem) = self.queue_request((attempt, None), claim, request, work)
        {
            work.notices.push(Notice::Refused(attempt, problem));
        }
        Ok(())
    }

    fn refusal_to_read(&self, claim: Claim) -> Option<Problem> {
        let is_refused = self.keys.has_read_enough_for(claim, self.head.time);
        let detail = "this principal repeats too many old keys at once; try again";
        is_refused.then(|| Problem::new(Code::Overloaded, detail))
    }

    /// A request that is redone names where it first came in, and the seed there.
    pub(super) fn queue_request(
        &mut self,
        (attempt, first): (Attempt, Option<(Attempt, u64)>),
        claim: Claim,
        request: &Request,
        work: &mut Work,
    ) -> Result<(), Problem> {
        let (principal, envelope) = (request.principal(), request.envelope());
        let Envelope { to, method, argument } = envelope;
        check_size("an idempotency key", request.text_key_bytes().unwrap_or(0), NAME_BYTES_MAX)?;
        check_sizes(principal, argument)?;
        let caller = Caller::Client(principal);
        let vat = self.resolve_public(caller, to, method, MethodKind::Update)?.vat;
        if first.is_none()
            && let Some(what) = self.mail.overload(vat).or(self.mail.own_overload())
        {
            return Err(self.mail.turn_away(vat, what));
        }
        if first.is_none()
            && self.keys.charges().are_too_many(claim.owner, self.mail.quotas().result_bytes)
        {
            let detail =
                "this principal's keys take too much room; try again once some have expired";
            return Err(Problem::new(Code::Overloaded, detail));
        }
        let manner = Manner::Request(attempt, claim, self.keys.clock(self.head.time));
        let (place, seed) = first.unwrap_or((attempt, work.seed));
        let lineage = Lineage::of_request(claim, seed, place);
        let client = xxh3_64(principal.as_bytes());
        let trail = self.mail.backpressure.trail(self.id, request);
        // An older UUIDv7 may have been sent to the cluster that was lost, and gives the same lineage.
        let is_old = claim.made.is_some_and(|made| self.may_predate_restore(made));
        let mark = if is_old { 0 } else { self.restores.mark };
        let mark = if first.is_some() || self.may_have_lost_key(claim) {
            !self.restores.mark
        } else {
            mark
        };
        let account = Account::new(client, envelope, claim.digest);
        let origin = Origin { trail, mark, ..account.into() };
        let body = Body::Start(Start { lineage, origin, ..Start::new(caller, envelope, manner) });
        let lane = Lane { to: vat, from: Sender::Client(client) };
        self.mail.arrive(Message::new(
            lane,
            &Letter { source: Source::Request(attempt), body },
            &mut work.scratch,
        ));
        Ok(())
    }

    /// Where a repeat could pay twice, this allows for a client's clock that is fast.
    fn may_predate_restore(&self, made: Time) -> bool {
        let restored = self.restores.restored_by;
        match self.restores.withholding {
            Withholding::Off => made < restored,
            _ => !self.keys.is_too_far_ahead(made, restored),
        }
    }

    /// Returns whether a key is unspent and may be used. If not, the attempt has had its notice.
    pub fn check_key(
        &mut self,
        attempt: Attempt,
        claim: Claim,
        notices: &mut Vec<Notice>,
    ) -> Result<bool, Fault> {
        match self.look_up_key(claim)? {
            Ok(None) => return Ok(true),
            Ok(Some(known)) if !self.keys.take_room_to_repeat(&known, self.head.time) => {
                let detail =
                    "this key was used, but too many large results are being repeated; try again";
                notices.push(Notice::Refused(attempt, Problem::new(Code::Overloaded, detail)));
            }
            Ok(Some(known)) => {
                let request = self.request_id(claim.digest, known.admitted);
                notices.push(Notice::Saved(attempt, request));
                notices.extend(finished(request, known).map(Notice::Finished));
            }
            Err(problem) => {
                if problem.code == Code::KeyConflict {
                    self.keys.count_read(claim.owner);
                }
                notices.push(Notice::Refused(attempt, problem));
            }
        }
        Ok(false)
    }

    /// The earlier use of a key that this one repeats, if there was one, or why the key cannot be used.
    pub fn look_up_key(&self, claim: Claim) -> Result<Result<Option<Known>, Problem>, Fault> {
        let now = self.head.time;
        let (code, detail) = match (
            self.keys.find_made_at(claim.digest, claim.made, now)?,
            claim.made,
        ) {
            (Some(known), _) if known.fingerprint == claim.fingerprint => {
                return Ok(Ok(Some(known)));
            }
            (Some(_), _) => (
                Code::KeyConflict,
                "this key was used with another method or argument; use a new key for a new request",
            ),
            (None, Some(made)) if self.keys.is_past_window(made, now) => (
                Code::KeyExpired,
                "this UUIDv7 key is older than the window, so it may have been used and forgotten; \
                 read the actor's state before sending the request again under a new key",
            ),
            (None, Some(made)) if made < self.restores.keys_lost_until => (
                Code::KeyExpired,
                "this UUIDv7 key was made before its kernel was reopened, so it may have been used \
                 in batches that are lost; read the state of all that the request touches before \
                 sending it again under a new key",
            ),
            // It would have to be kept until its own time, and till then would pass for one made after any reopening.
            (None, Some(made)) if self.keys.is_too_far_ahead(made, now) => (
                Code::KeyExpired,
                "this UUIDv7 key is dated too far ahead; check the client's clock",
            ),
            (None, _) => return Ok(Ok(None)),
        };
        Ok(Err(Problem::new(code, detail)))
    }

    /// Finds a method or view of this kernel that a client may use.
    pub fn resolve_public(
        &self,
        client: Caller<'_>,
        actor: Address<'_>,
        name: &str,
        kind: MethodKind,
    ) -> Result<Target<'_>, Problem> {
        let target = self.apps.resolve(Some(client), actor, name).map_err(Problem::unresolved)?;
        if let Some(detail) = refuse_branch(actor) {
            return Err(Problem::new(Code::Forbidden, detail));
        }
        if target.kind.is_view() != kind.is_view() {
            let advice = match target.kind.is_view() {
                false => "a method: call it instead of reading it",
                true => "a view: read it instead of calling it",
            };
            let detail = format!("`{}.{name}` is {advice}", actor.actor_type);
            return Err(Problem::new(Code::UnknownMethod, detail));
        }
        match self.mail.slots.owner(target.vat) {
            owner if owner == self.id => Ok(target),
            owner => {
                let detail = format!("{}/{} lives on kernel {owner}", actor.actor_type, actor.id);
                Err(Problem::new(Code::WrongKernel, detail))
            }
        }
    }

    pub fn request_id(&self, key: KeyDigest, admitted: BatchIndex) -> RequestId {
        RequestId { kernel: self.id, batch: admitted, key }
    }
}

pub(crate) fn finished(request: RequestId, known: Known) -> Option<Finished> {
    known.ended.map(|(batch, hash, outcome)| Finished { request, batch, hash, outcome })
}

pub(crate) fn check_sizes(principal: &str, argument: &[u8]) -> Result<(), Problem> {
    check_size("a principal", principal.len(), NAME_BYTES_MAX)?;
    check_size("an argument", argument.len(), VALUE_BYTES_MAX)
}

fn check_size(what: &str, size: usize, limit: usize) -> Result<(), Problem> {
    if size > limit {
        return Err(Problem::new(Code::TooLarge, format!("{what} may have at most {limit} bytes")));
    }
    Ok(())
}
