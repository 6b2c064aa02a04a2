//! The transactions that a saga comes to: each step that it has taken and, if it has failed, one that takes all of them back.

use std::collections::BTreeMap;

use crank_abi::{Failure, FailureKind};
use oracle_actors::{Notes, TOO_LATE};
use serde_json::Value;

use crate::model::Ending;
use crate::refusals::Attempt;
use crate::search::{Transaction, Work};
use crate::{Request, Span, Violation};

const UNDO_FAILED: &str = "; then an undo call failed: ";

/// Whether a request has stalled for the one reason that a saga may: others had spent what its undo needed.
pub fn is_refused_undo(failure: &Failure) -> bool {
    refusal_in(failure).is_some()
}

/// That refusal, as a program would have noted it. An undo at one purse does not name that.
fn refusal_in(failure: &Failure) -> Option<String> {
    let why =
        failure.message.split_once(UNDO_FAILED)?.1.strip_suffix("there is too little cash")?;
    let purse = why.split_once("purse/").and_then(|it| it.1.split_once(':'));
    Some(purse.map_or("short".into(), |(purse, _)| format!("short:{purse}")))
}

/// A saga that has ended.
pub(crate) struct Saga<'r> {
    request: &'r Request,
    span: Span,
    /// Those of all its steps, unless it was cancelled.
    notes: Option<String>,
    /// How its undo has ended, if it has failed.
    undo: Option<Ending>,
}

impl<'r> Saga<'r> {
    pub fn new(
        request: &'r Request,
        span: Span,
        result: Result<Value, Failure>,
    ) -> Result<Self, Violation> {
        let (fails, made) = (request.program.fails(), Ending::Returned(String::new()));
        let (notes, undo) = match &result {
            Ok(Value::String(notes)) if !fails => (Some(notes.clone()), None),
            Err(why) if why.kind == FailureKind::Cancelled && !is_refused_undo(why) => {
                (None, Some(made))
            }
            Err(why) if fails && let Some(notes) = Notes::in_failure(&why.message) => {
                let refused = |it| Ending::Failed(format!("{}-undo={it}", request.path));
                (Some(notes.into()), Some(refusal_in(why).map_or(made, refused)))
            }
            _ => {
                let detail = format!("the saga {} has ended with {result:?}", request.path);
                return Err(Violation { rule: "a failure has no cause in the program", detail });
            }
        };
        Ok(Self { request, span, notes, undo })
    }

    /// Takes the notes that its steps have published out of `handled`.
    pub fn add_to(
        self,
        handled: &mut BTreeMap<String, (Ending, Span)>,
        transactions: &mut Vec<Transaction>,
        attempts: &mut Vec<Attempt>,
    ) -> Result<(), Violation> {
        let (Request { path: saga, actor, program, .. }, first) = (self.request, attempts.len());
        let (undo, mut heard) = (format!("{saga}-undo"), Vec::new());
        for group in program.groups(saga) {
            let (after, mut is_last) = (heard.clone(), false);
            for job in group {
                let (path, published) = (job.path.clone(), handled.remove(&job.path));
                let span = published.as_ref().map_or(self.span, |(_, it)| Span {
                    began: self.span.began,
                    ended: it.ended.min(self.span.ended),
                    ..*it
                });
                attempts.push(Attempt::new(actor, &job, span));
                let ending = self.ending_of(&path, published.map(|it| it.0))?;
                // A cancel has come before its end was heard of. Whoever has made it may have undone it alone.
                let (has_heard, own_undo) = (ending.is_some(), format!("{path}-undo"));
                let undo = if has_heard { undo.clone() } else { own_undo.clone() };
                let work = Work::Undoable { actor: actor.clone(), job, undo, has_heard };
                let ending = ending.unwrap_or(Ending::Returned(String::new()));
                heard.extend(has_heard.then_some(transactions.len()));
                transactions.push(Transaction { path, work, ending, span, after: after.clone() });
                if !has_heard {
                    transactions.extend(self.undo_at(own_undo, &after));
                    is_last = true;
                }
            }
            if is_last {
                break;
            }
        }
        if self.undo.is_some() {
            attempts.push(Attempt::undo_of(&attempts[first..], undo.clone(), self.span));
        }
        transactions.extend(self.undo_at(undo, &heard));
        Ok(())
    }

    fn undo_at(&self, path: String, after: &[usize]) -> Option<Transaction> {
        let (ending, span, after) = (self.undo.clone()?, self.span, after.to_vec());
        Some(Transaction { path, work: Work::Undo, ending, span, after })
    }

    /// The crank that fails takes its event with it, so the last step may be known from the answer alone.
    fn ending_of(
        &self,
        step: &str,
        published: Option<Ending>,
    ) -> Result<Option<Ending>, Violation> {
        let Some(notes) = &self.notes else { return Ok(published) };
        let words = Vec::from_iter(notes.split(' '));
        // That note has no path, and precedes the one of its call.
        let named = |nth: usize| words.get(nth + usize::from(words[nth] == TOO_LATE));
        let is_own =
            |nth: &usize| named(*nth).is_some_and(|it| it.starts_with(&format!("{step}.")));
        let own = (0..words.len()).filter(is_own).map(|nth| words[nth]);
        let told = Ending::Returned(Vec::from_iter(own).join(" "));
        if published.as_ref().is_some_and(|it| *it != told) {
            let detail = format!("{step} has {told}, and has published {published:?}");
            return Err(Violation { rule: "a workflow was told an untrue outcome", detail });
        }
        Ok(Some(told))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::model::Model;
    use crate::search::Search;
    use crate::{Kind, Population, refusals};

    /// A saga pays 1 from `p` to `q`, and fails so. Each purse had 1, and `p` is then read.
    fn judge(failure: Failure, left: u8) -> Result<(), &'static str> {
        let purses = [("p".into(), 1), ("q".into(), 1)].into();
        let model = Model::new(&Population { cells: vec!["c".into()], purses });
        let program = "try transfer leg p q 1 fail".parse().unwrap();
        let request = Request { path: "r".into(), kind: Kind::Saga, actor: "c".into(), program };
        let at = |began, ended| Span { began, decided: ended, crank: 0, ended };
        let (work, ending) = (Work::Amount("p".into()), Ending::Returned(left.to_string()));
        let read = Transaction { path: "read".into(), work, ending, span: at(9, 9), after: vec![] };
        let (mut transactions, mut attempts, events) = (vec![read], Vec::new(), BTreeSet::new());
        let saga = Saga::new(&request, at(0, 5), Err(failure)).map_err(|it| it.rule)?;
        saga.add_to(&mut BTreeMap::new(), &mut transactions, &mut attempts).unwrap();
        let order = Search::new(&transactions, &events, false).find_order(&model);
        order.and_then(|it| refusals::check(&model, &it, attempts)).map_err(|it| it.rule)
    }

    #[test]
    fn a_saga_that_fails_or_is_cancelled_leaves_nothing_and_stalls_only_for_want_of_funds() {
        let failed =
            |words: &str| Failure::new(FailureKind::Error, format!("<<r.0.0=done>>{words}"));
        for failure in [failed(""), Failure::new(FailureKind::Cancelled, "")] {
            assert_eq!(judge(failure.clone(), 1), Ok(()));
            assert_eq!(judge(failure, 0), Err("no serial order explains the history"));
        }
        let stalled = failed(&format!("{UNDO_FAILED}purse/q: there is too little cash"));
        assert_eq!(judge(stalled, 0), Err("a refusal is untrue"));
    }
}
