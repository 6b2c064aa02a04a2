//! Answers clients' reads between two batches.

use bytes::Bytes;
use crank_abi::{Address, Caller, Cause, Envelope, MethodKind, branch_id};

use crate::actors::ActorName;
use crate::admission::keys::Owner;
use crate::api::rules::SPLIT_VIEW_FUEL;
use crate::apps::Target;
use crate::crank::admit::door::{check_sizes, finished};
use crate::crank::last_state::LastState;
use crate::crank::lens::Lens;
use crate::crank::parts::books::Books;
use crate::crank::parts::branches::{BranchRead, BranchResults, Branches, EVERYTHING, NOTHING};
use crate::crank::parts::totals::OWNED;
use crate::guest::check_size;
use crate::state::State;
use crate::{
    Answer, Code, FEED_GUARD, Fault, KeyDigest, NAME_BYTES_MAX, Problem, RequestId, RequestState,
    VALUE_BYTES_MAX,
};

impl State {
    /// Runs a view for a client.
    pub fn view(
        &self,
        principal: &str,
        envelope: Envelope<'_>,
        mut branches: Branches<'_>,
        fuel: &mut u64,
    ) -> Result<Answer, Fault> {
        let (caller, Envelope { to, method, argument }) = (Caller::Client(principal), envelope);
        let target = check_sizes(principal, argument)
            .and_then(|()| self.resolve_public(caller, to, method, MethodKind::View));
        let target = match target {
            Ok(target) => target,
            Err(problem) => return Ok(Answer::Refused(problem)),
        };
        match self.overlay(&ActorName::new(target.vat, to), &branches) {
            Ok(overlay) => branches.overlay = overlay,
            Err(halt) => {
                let failure = halt.into_failure()?;
                return Ok(branches
                    .into_wanted()
                    .map_or(Answer::View(Err(failure)), Answer::NeedsBranches));
            }
        }
        let answer = self.run_view(&target, caller, envelope, &branches, fuel)?;
        Ok(branches.into_wanted().map_or(answer, Answer::NeedsBranches))
    }

    /// Runs the guard of a destroyed actor for a client, in the state that its end holds.
    pub fn last_guard(
        &self,
        principal: &str,
        (to, last_state): (Address<'_>, &[u8]),
        fuel: &mut u64,
    ) -> Result<Answer, Fault> {
        let (caller, method) = (Caller::Client(principal), FEED_GUARD);
        let target = match self.resolve_public(caller, to, method, MethodKind::View) {
            Ok(target) => target,
            Err(problem) => return Ok(Answer::Refused(problem)),
        };
        let Some(overlay) = LastState::overlay(last_state) else {
            return Ok(Answer::Refused(Problem::new(
                Code::Unavailable,
                "its last state is damaged",
            )));
        };
        let mut branches = Branches::new(None);
        branches.overlay = overlay;
        self.run_view(
            &target,
            caller,
            Envelope { to, method, argument: EVERYTHING },
            &branches,
            fuel,
        )
    }

    /// Runs a view between two batches.
    pub fn run_view(
        &self,
        target: &Target<'_>,
        caller: Caller<'_>,
        Envelope { to, method, argument }: Envelope<'_>,
        branches: &Branches<'_>,
        fuel: &mut u64,
    ) -> Result<Answer, Fault> {
        let (mut entry, name) = (Vec::with_capacity(256), ActorName::new(target.vat, to));
        let cause = Cause::Start { caller, method, argument };
        let lens = Lens { state: self, program: target.program, actor: to, name: &name };
        let (spent, result) = lens.view(&mut entry, cause, None, Some(branches))?;
        *fuel += spent;
        Ok(Answer::View(result.map(Bytes::from)))
    }

    pub fn request_state(
        &self,
        request: RequestId,
        principal: &str,
    ) -> Result<RequestState, Fault> {
        let owner = Owner::of(principal);
        if let Some(decision) = self.logbook.decision_on(request).filter(|it| it.owner == owner) {
            return Ok(RequestState::Finished(decision.finished.clone()));
        }
        let known = self.keys.find(request.key, self.head.time)?;
        let known = known.filter(|known| known.owner == owner);
        Ok(match known.filter(|known| self.request_id(request.key, known.admitted) == request) {
            Some(known) => {
                finished(request, known).map_or(RequestState::Running, RequestState::Finished)
            }
            None => RequestState::Absent,
        })
    }

    /// The state of the request that a call would repeat, if it set out now with this key.
    pub fn key_state(&self, key: KeyDigest, principal: &str) -> Result<Answer, Fault> {
        let now = self.head.time;
        Ok(match self.keys.find(key, now)? {
            Some(known) if self.keys.outlasts_a_repeat(&known, now) => Answer::Request(
                self.request_state(self.request_id(key, known.admitted), principal)?,
            ),
            None if self.keys.are_young(now) => Answer::Request(RequestState::Absent),
            _ => {
                Answer::Refused(Problem::new(Code::KeyExpired, "this key may have been forgotten"))
            }
        })
    }

    /// Runs a view for a client with the results of the branches, after it has read the one on this kernel.
    pub fn combine(
        &self,
        principal: &str,
        envelope: Envelope<'_>,
        given: &BranchResults,
        fuel: &mut u64,
    ) -> Result<Answer, Fault> {
        let mut given = given.clone();
        if let Some(own) = given.results.get_mut(self.id.0 as usize).filter(|it| it.is_empty()) {
            let BranchRead { view, argument, .. } = &given.read;
            match self.view_branch(Envelope { method: view, argument, ..envelope }, fuel)? {
                Answer::Branch(result) => *own = result,
                failed => return Ok(failed),
            }
        }
        self.view(principal, envelope, Branches::new(Some(&given)), fuel)
    }
}

/// A branch keeps its amounts to half of this, but it also has the pages of a merge.
const RESULT_BYTES_MAX: usize = 2 * VALUE_BYTES_MAX;

impl State {
    /// Answers a view of an actor's branch on this kernel.
    pub fn view_branch(&self, home: Envelope<'_>, fuel: &mut u64) -> Result<Answer, Fault> {
        let id = branch_id(home.to.id, self.id.0);
        let branch = Address { id: &id, ..home.to };
        if home.method != OWNED {
            let problem = Problem::new(Code::UnknownMethod, "a branch has no such view");
            return Ok(Answer::Refused(problem));
        }
        let is_named = id.len().max(branch.actor_type.len()) <= NAME_BYTES_MAX;
        if home.argument == NOTHING || !is_named || !self.has_escrow(branch) {
            let problem = || Problem::new(Code::UnknownMethod, "that actor has no branches");
            return Ok(match [NOTHING, EVERYTHING].contains(&home.argument) {
                true => Answer::Branch(self.result_of_root(home.to).into()),
                false => Answer::Refused(problem()),
            });
        }
        let only = serde_cbor_2::from_slice::<&str>(home.argument).ok();
        let result = Books::open(self, branch, SPLIT_VIEW_FUEL).and_then(|mut books| {
            let part = books.owned(only);
            *fuel += SPLIT_VIEW_FUEL - books.fuel_left();
            let mut result =
                postcard::to_extend(&part?, Vec::new()).expect("a part always encodes");
            check_size("a branch's result", &result, RESULT_BYTES_MAX)?;
            self.add_outlook(&mut result, branch, only);
            Ok(result)
        });
        Ok(match result {
            Ok(result) => Answer::Branch(Bytes::from(result)),
            Err(halt) => Answer::View(Err(halt.into_failure()?)),
        })
    }
}
