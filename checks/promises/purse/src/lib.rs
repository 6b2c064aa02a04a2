//! A purse has an escrow, and follows any plan of transfers, holds, waits and calls.
//!
//! Its answer has a note for each step that it took. So the answers say what every purse must own in the end.
//! `pouch/` is its twin in TypeScript.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use crankworks::{Answer, Context, Leg, Map, PartyRefusal, Result, bail, join_all};

const MARKS_PER_PAGE: usize = 200;

#[crankworks::state]
struct Purse {
    /// How often each tag was marked, less how often that was undone.
    marks: Map<String, i32>,
    /// How many marks were made with no undo.
    kept: u32,
}

#[crankworks::data]
struct Plan {
    steps: Vec<Step>,
    /// Those of the handlers that forwarded to this one.
    notes: Notes,
}

/// Each kind uses only some of the members.
#[crankworks::data]
struct Step {
    kind: String,
    tag: String,
    to: String,
    asset: String,
    amount: u32,
    /// The length of a sleep, or the longest wait.
    ms: Option<u32>,
    legs: Vec<(String, String, String, u32)>,
    steps: Vec<Step>,
}

/// By tag: whether the step got what it wanted, and when it began and ended.
/// A transfer that was refused as late has a second note, under `"<tag> late"`.
type Notes = BTreeMap<String, (bool, u64, u64)>;

#[crankworks::data]
struct Owned {
    amounts: BTreeMap<String, u64>,
    holds: u64,
}

#[crankworks::actor(split, split_above = 16, moved_by(Purse))]
impl Purse {
    #[public]
    fn open(ctx: Context<Self>, amounts: BTreeMap<String, u64>) -> Result<Self> {
        ctx.escrow().deposit(amounts)?;
        Ok(Self { marks: Map::new(), kept: 0 })
    }

    #[public]
    #[overlapping]
    async fn follow(ctx: Context<Self>, plan: Plan) -> Result<Answer<Notes>> {
        let Plan { mut steps, mut notes } = plan;
        let last = steps.pop_if(|step| step.kind == "forward");
        notes.extend(in_turn(ctx, steps).await?);
        Ok(match last {
            Some(Step { to, steps, .. }) => {
                ctx.actor::<Purse>(&to).follow(Plan { steps, notes }).forward()
            }
            None => Answer::Value(notes),
        })
    }

    #[internal(Purse)]
    #[overlapping]
    async fn credit(ctx: Context<Self>, change: (String, u32)) -> Result<()> {
        Ok(ctx.escrow().apply_undoable([(change.0, change.1.into())]).await?)
    }

    #[internal(Purse)]
    fn unmark(&mut self, tag: String) {
        self.count(&tag, -1);
    }

    #[view]
    fn owned(&self, ctx: Context<Self>) -> Owned {
        let totals = ctx.escrow().totals();
        Owned { amounts: totals.amounts, holds: totals.holds }
    }

    /// A page of marks, from this tag on.
    #[view]
    fn tallies(&self, from: String) -> Vec<(String, i32)> {
        self.marks.range(from..).take(MARKS_PER_PAGE).collect()
    }

    fn count(&mut self, tag: &String, change: i32) {
        let before = self.marks.get(tag).unwrap_or(0);
        self.marks.insert(tag, &(before + change));
    }
}

fn in_turn(ctx: Context<Purse>, steps: Vec<Step>) -> Pin<Box<dyn Future<Output = Result<Notes>>>> {
    Box::pin(async move {
        let mut notes = Notes::new();
        for step in steps {
            let (tag, began_ms) = (step.tag.clone(), ctx.now_ms());
            let has_succeeded = take(ctx, step, &mut notes).await?;
            notes.insert(tag, (has_succeeded, began_ms, ctx.now_ms()));
        }
        Ok(notes)
    })
}

async fn take(ctx: Context<Purse>, step: Step, notes: &mut Notes) -> Result<bool> {
    let Step { kind, tag, to, asset, amount, ms, legs, steps } = step;
    let time = Duration::from_millis(ms.unwrap_or(0).into());
    let deadline_ms = ms.map(|ms| ctx.now_ms() + u64::from(ms));
    let (escrow, debit) = (ctx.escrow(), [(asset.clone(), -i64::from(amount))]);
    match &*kind {
        "in turn" => notes.extend(in_turn(ctx, steps).await?),
        "at once" => {
            let arms = steps.into_iter().map(|step| in_turn(ctx, vec![step]));
            for arm in join_all(arms).await {
                notes.extend(arm?);
            }
        }
        "call" | "call nearest" | "try" => {
            let plan = Plan { steps, notes: Notes::new() };
            let call = if kind == "call nearest" {
                ctx.nearest::<Purse>(&to).follow(plan)
            } else {
                ctx.actor::<Purse>(&to).follow(plan)
            };
            match if ms.is_some() { call.timeout(time).await } else { call.await } {
                Err(_) if kind == "try" => return Ok(false),
                answer => notes.extend(answer?),
            }
        }
        "sleep" => ctx.sleep(time).await,
        "fail" => bail!("it failed, as it was asked to"),
        "crash" => panic!("it failed, as it was asked to"),
        "no return" => ctx.point_of_no_return(),
        "mark" => ctx.with(|purse| {
            purse.count(&tag, 1);
            ctx.undo_by(ctx.me().unmark(tag));
        })?,
        "keep" => ctx.with(|purse| {
            purse.count(&tag, 1);
            purse.kept += 1;
        })?,
        "await mark" => return ctx.wait_until(time, |purse| purse.marks.get(&to).is_some()).await,
        "await kept" => return ctx.wait_until(time, |purse| purse.kept >= amount).await,
        "split" => escrow.split()?,
        "merge" => escrow.merge().await?,
        "transfer" => {
            let transfer = ctx.transfer(legs.iter().map(|(from, to, asset, amount)| {
                Leg::new::<Purse>(from, to, asset, (*amount).into())
            }));
            let outcome = match deadline_ms {
                Some(deadline_ms) => transfer.until(deadline_ms).await,
                None => transfer.await,
            };
            if outcome.as_ref().is_err_and(|why| why.refusal == Some(PartyRefusal::Late)) {
                notes.insert(format!("{tag} late"), (true, 0, 0));
            }
            return Ok(outcome.is_ok());
        }
        "pay" => {
            let debited = match deadline_ms {
                Some(deadline_ms) => escrow.until(deadline_ms).apply_undoable(debit).await,
                None => escrow.apply_undoable(debit).await,
            };
            let Ok(()) = debited else { return Ok(false) };
            notes.extend(in_turn(ctx, steps).await?);
            ctx.nearest::<Purse>(&to).credit((asset, amount)).await?;
        }
        "hold" => {
            let held = match deadline_ms {
                Some(deadline_ms) => escrow.until(deadline_ms).hold(debit).await,
                None => escrow.hold(debit).await,
            };
            let Ok(hold) = held else { return Ok(false) };
            let meanwhile = in_turn(ctx, steps).await;
            if meanwhile.is_err() {
                hold.release().await;
                // A failure in the same crank would take the release back.
                ctx.yield_now().await;
                return meanwhile.map(|_| false);
            }
            notes.extend(meanwhile?);
            ctx.nearest::<Purse>(&to).credit((asset, amount)).await?;
            hold.commit_undoable().await;
        }
        _ => bail!("there is no step `{kind}`"),
    }
    Ok(true)
}

crankworks::app!("purse": Purse);
