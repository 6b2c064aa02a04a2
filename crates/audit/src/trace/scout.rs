//! Follows leads on one kernel.
//!
//! A scout runs unobserved up to the first batch that could deliver a lead. There it opens a *window*:
//! it keeps every delivery from then on, since one that it passes now may be asked for later, when
//! another kernel's scout has found its cause. If a lead may lie before the window, it goes back to a
//! checkpoint. Clocks only help to guess which; stream numbers decide.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{
    Alarm, Answer, Attempt, Batch, BatchIndex, Command, Content, Delivery, DeliveryId, Fetch,
    Glimpse, Input, KernelId, Observer, Outcome, Query, RequestId, Sent, Source, Time,
};

use super::inputs::LAST;
use super::lead::{Awaited, Lead, Place, Way, decided_in, has_answer};
use crate::cursor::Cursor;
use crate::legend::Legend;
use crate::{Auditor, Finding, Outline};

/// A window that holds more deliveries than this, some tens of megabytes, is opened afresh.
const WINDOW_DELIVERIES_MAX: usize = 20_000;

pub(super) struct Found {
    pub delivery: Delivery,
    pub leads: Vec<Lead>,
}

/// How a lead ended.
pub(super) enum Wait {
    Delivered(Box<Found>),
    /// It has no delivery of its own, and gives these leads.
    Led(Vec<Lead>),
    Cancelled,
    Pending,
}

pub(super) struct Scout<'a> {
    auditor: Auditor<'a>,
    kernel: KernelId,
    cursor: Option<Cursor<'a>>,
    /// It ends where the cursor is.
    window: Option<Window>,
    /// What was found already, which a scout that goes back meets again.
    claimed: BTreeSet<DeliveryId>,
    /// The times of the checkpoints that were looked at.
    times: BTreeMap<BatchIndex, Time>,
    /// For the deliveries that were found.
    legend: Legend,
    /// The outcomes that operators gave in the batches whose remedies it has followed.
    decided: Vec<crank_kernel::Finished>,
}

struct Window {
    opened: Place,
    /// By their source.
    deliveries: BTreeMap<Source, Vec<Found>>,
    count: usize,
    /// By its number, whether each alarm that was cancelled had rung.
    cancelled: BTreeMap<u64, bool>,
    /// By the crank that left a transaction open, the source and name of the next. Nothing if that was no signal.
    resumed: BTreeMap<DeliveryId, Option<(Source, DeliveryId)>>,
}

/// Keeps what a batch sends to mend one incident.
struct Remedies {
    incident: u64,
    sent: Vec<Sent>,
}

impl<'a> Scout<'a> {
    pub fn new(auditor: Auditor<'a>, kernel: KernelId) -> Self {
        let (cursor, window, claimed, times, legend, decided) = Default::default();
        Self { auditor, kernel, cursor, window, claimed, times, legend, decided }
    }

    pub fn holds_kernel(&self) -> bool {
        self.cursor.is_some()
    }

    pub fn drop_kernel(&mut self) {
        (self.cursor, self.window) = (None, None);
    }

    pub fn decision_on(&self, request: RequestId) -> Option<&crank_kernel::Outcome> {
        self.decided
            .iter()
            .filter(|it| it.request == request)
            .max_by_key(|it| it.batch)
            .map(|it| &it.outcome)
    }

    pub fn into_legend(self) -> Legend {
        self.legend
    }

    /// Runs up to a little before some time, in case a lead comes this way. If none does, a fault that
    /// it meets is of no concern; if one does, it is met again.
    pub fn await_leads(&mut self, time: Time) {
        const CLOCK_ERROR_MS: u64 = 100;
        if self.approach(&Way::Rumour(Time(time.0.saturating_sub(CLOCK_ERROR_MS)))).is_err() {
            self.drop_kernel();
        }
    }

    /// Finds a delivery whose batch is known.
    pub fn find_in(
        &mut self,
        batch: BatchIndex,
        is_it: impl Fn(&Delivery) -> bool,
    ) -> Result<Option<Found>, Finding> {
        self.approach(&Way::Local(batch))?;
        self.watch()?;
        let mut seen = self.window.iter().flat_map(|it| it.deliveries.values().flatten());
        let source = seen.find(|it| is_it(&it.delivery)).map(|it| it.delivery.source);
        Ok(source.and_then(|source| self.claim(source, &is_it)))
    }

    pub fn follow(&mut self, lead: &Lead) -> Result<Wait, Finding> {
        let source = match &lead.awaited {
            Awaited::Message(_) | Awaited::Answered => Source::Delivery(lead.cause),
            Awaited::Cancel(attempt) => Source::Request(*attempt),
            Awaited::Known(_, source) => *source,
            Awaited::Cancels(request) => return self.follow_cancels(lead, *request),
            Awaited::Signal => return self.follow_signal(lead),
            Awaited::Answer(fetch) => return self.follow_answer(lead, fetch),
            Awaited::Remedies(incident) => return self.follow_remedies(lead.cause, *incident),
        };
        let is_it = |it: &Delivery| match (&lead.awaited, &lead.way) {
            (Awaited::Message(content), _) => it.vat == lead.vat && it.content == *content,
            // An actor's reply has the callee's crank for its source. So this is from outside, and each such has a lead.
            (Awaited::Answered, Way::Local(answered)) => {
                it.vat == lead.vat
                    && it.id.batch >= *answered
                    && matches!(it.content, Content::Reply(Outcome::Returned(_)))
            }
            (Awaited::Known(id, _), _) => it.id == *id,
            _ => true,
        };
        // One crank's wakes all look alike, so an alarm is first seen to be still set when it is due.
        let is_on_time = matches!(&lead.way, Way::Alarm(_, alarm) if !alarm.may_ring_early);
        if !is_on_time && let Some(found) = self.claim(source, is_it) {
            return Ok(Wait::Delivered(found.into()));
        }
        let is_awaited = match &lead.way {
            Way::Alarm(set, alarm) if alarm.may_ring_early => {
                let from = self.last_awaiting(*set, alarm)?.next();
                self.drop_kernel();
                self.approach(&Way::Local(from))?
            }
            way => self.approach(way)?,
        };
        if !is_awaited {
            return Ok(Wait::Cancelled);
        }
        let mut end = Wait::Pending;
        while self.watch()? {
            // Behind a backlog, an alarm can be cancelled after it is due.
            if let (Way::Alarm(_, alarm), Some(window)) = (&lead.way, &self.window) {
                match window.cancelled.get(&alarm.number) {
                    Some(false) => return Ok(Wait::Cancelled),
                    Some(true) => end = Wait::Cancelled,
                    None => {}
                }
            }
            if let Some(found) = self.claim(source, is_it) {
                return Ok(Wait::Delivered(found.into()));
            }
            self.window.take_if(|window| window.count > WINDOW_DELIVERIES_MAX);
        }
        Ok(end)
    }

    fn follow_signal(&mut self, lead: &Lead) -> Result<Wait, Finding> {
        let next = |scout: &Self| scout.window.as_ref()?.resumed.get(&lead.cause).copied();
        if next(self).is_none() {
            self.approach(&lead.way)?;
        }
        loop {
            if let Some(signal) = next(self) {
                let found = signal.and_then(|(source, id)| self.claim(source, |it| it.id == id));
                return Ok(found.map_or(Wait::Cancelled, |it| Wait::Delivered(it.into())));
            }
            self.window.take_if(|window| window.count > WINDOW_DELIVERIES_MAX);
            if !self.watch()? {
                return Ok(Wait::Pending);
            }
        }
    }

    /// Reads the history after a batch for some commands. Gives the place of each, and its batch's time.
    fn find_commands(
        &self,
        after: BatchIndex,
        is_wanted: impl Fn(&Command) -> bool,
    ) -> Result<Vec<(Attempt, Time)>, Finding> {
        let is_wanted = |it: &Input| it.command().is_some_and(&is_wanted);
        self.auditor.find_inputs(self.kernel, after.next()..=LAST, is_wanted)
    }

    /// Runs only the batches that have commands about an incident.
    fn follow_remedies(&mut self, cause: DeliveryId, incident: u64) -> Result<Wait, Finding> {
        let resolves =
            |it: &Command| matches!(it, Command::Resolve { incident: its, .. } if *its == incident);
        let (mut commands, mut leads) = (self.find_commands(cause.batch, resolves)?, Vec::new());
        commands.dedup_by_key(|(attempt, _)| attempt.batch);
        for (attempt, time) in commands {
            self.drop_kernel();
            let mut cursor =
                self.auditor.cursor_after(self.kernel, BatchIndex(attempt.batch.0 - 1))?;
            let before = Place::of(&cursor.kernel);
            let mut remedies = Remedies { incident, sent: Vec::new() };
            let outputs = cursor.step(Some(&mut remedies))?;
            self.decided.extend(outputs.into_iter().flat_map(|it| it.decisions));
            leads.extend(
                remedies.sent.into_iter().map(|sent| Lead::sent(cause, sent, &before, time)),
            );
        }
        Ok(Wait::Led(leads))
    }

    fn follow_cancels(&self, lead: &Lead, request: RequestId) -> Result<Wait, Finding> {
        let cancels =
            |it: &Command| matches!(it, Command::Cancel { request: its, .. } if *its == request);
        let leads =
            self.find_commands(lead.cause.batch, cancels)?.into_iter().map(|(attempt, _)| {
                let (awaited, way) = (Awaited::Cancel(attempt), Way::Local(attempt.batch));
                Lead { awaited, way, repeat: Some(lead.cause), ..*lead }
            });
        Ok(Wait::Led(leads.collect()))
    }

    /// The last checkpoint at which an alarm was still set, or else the batch before the one that set it.
    fn last_awaiting(&mut self, set: BatchIndex, alarm: &Alarm) -> Result<BatchIndex, Finding> {
        let outline = self.auditor.history.outline(self.kernel)?;
        let mut left = &outline.checkpoints[outline.checkpoints.partition_point(|it| *it < set)..];
        let mut last = BatchIndex(set.0 - 1);
        // Most waits are short, so the search begins with the first checkpoint.
        let mut place = 0;
        while let Some((earlier, [middle, later @ ..])) = left.split_at_checked(place) {
            self.drop_kernel();
            match self.auditor.cursor(self.kernel, *middle)?.kernel.awaits(alarm) {
                true => (last, left) = (*middle, later),
                false => left = earlier,
            }
            place = left.len() / 2;
        }
        Ok(last)
    }

    /// Runs up to the input that answers a call, and follows the reply that the kernel makes of it.
    fn follow_answer(&mut self, lead: &Lead, fetch: &Fetch) -> Result<Wait, Finding> {
        self.approach(&lead.way)?;
        loop {
            let cursor = self.cursor.as_mut().expect("it has approached");
            let way = Way::Local(cursor.batch().next());
            let Some(next) = cursor.peek()? else { return Ok(Wait::Pending) };
            let (mut is_answered, mut own) = (has_answer(next, fetch.key), None);
            for incident in Vec::from_iter(decided_in(next)) {
                own = own.or(withholds(cursor, incident, fetch)?.then_some(incident));
            }
            if let Some(incident) = own {
                // The remedy may be refused.
                self.watch()?;
                is_answered |=
                    !withholds(self.cursor.as_ref().expect("it has run"), incident, fetch)?;
            } else if !is_answered {
                self.window = None;
                cursor.step(None)?;
            }
            if is_answered {
                return self.follow(&Lead { awaited: Awaited::Answered, way, ..*lead });
            }
        }
    }

    fn claim(&mut self, source: Source, is_it: impl Fn(&Delivery) -> bool) -> Option<Found> {
        let caused = self.window.as_mut()?.deliveries.get_mut(&source)?;
        let is_new = |it: &Found| is_it(&it.delivery) && !self.claimed.contains(&it.delivery.id);
        let found = caused.remove(caused.iter().position(is_new)?);
        self.claimed.insert(found.delivery.id);
        self.legend.learn(&found.delivery, &self.cursor.as_ref()?.kernel);
        Some(found)
    }

    /// Runs one batch into the window. Says whether there was one.
    fn watch(&mut self) -> Result<bool, Finding> {
        let cursor = self.cursor.as_mut().expect("it has approached");
        let (deliveries, count, cancelled, resumed) = Default::default();
        let open =
            || Window { opened: Place::of(&cursor.kernel), deliveries, count, cancelled, resumed };
        let (window, before) = (self.window.get_or_insert_with(open), Place::of(&cursor.kernel));
        let outputs = cursor.step(Some(&mut |delivery: Delivery| {
            let leads = Lead::all_of(&delivery, &before);
            window.cancelled.extend(delivery.cancelled.iter().map(|it| (it.number, it.has_rung)));
            let is_signal = matches!(delivery.content, Content::Signal(_));
            let signal = is_signal.then_some((delivery.source, delivery.id));
            window.resumed.extend(delivery.resumed.iter().map(|it| (*it, signal)));
            window.deliveries.entry(delivery.source).or_default().push(Found { delivery, leads });
            window.count += 1;
        }))?;
        Ok(outputs.is_some())
    }

    /// Brings the cursor to where no delivery of a lead has been missed, and the next batch might hold
    /// it. Says whether there is still one to wait for.
    fn approach(&mut self, way: &Way) -> Result<bool, Finding> {
        if self.cursor.as_ref().is_some_and(|cursor| way.was_cancelled(&cursor.kernel)) {
            return Ok(false);
        }
        let outline = self.auditor.history.outline(self.kernel)?;
        let mut checkpoint = self.guess(way, &outline)?;
        let usable = self.cursor.as_ref().is_some_and(|cursor| {
            let seen_from = self.window.as_ref().map(|window| &window.opened);
            let has_missed_nothing = match (way, seen_from) {
                (Way::Local(_) | Way::Stream { .. }, Some(opened)) => way.lies_after(opened),
                _ => way.lies_after(&Place::of(&cursor.kernel)),
            };
            // To run a little further costs less than to restore.
            has_missed_nothing && cursor.batch() >= outline.checkpoint_before(checkpoint)
        });
        if !usable {
            self.drop_kernel();
        }
        while self.cursor.is_none() {
            let cursor = self.auditor.cursor(self.kernel, checkpoint)?;
            let is_early = checkpoint <= outline.seam || way.lies_after(&Place::of(&cursor.kernel));
            self.cursor = is_early.then_some(cursor);
            checkpoint = outline.checkpoint_before(checkpoint);
        }
        let cursor = self.cursor.as_mut().expect("every lead lies after batch 0");
        if self.window.is_some() && !matches!(way, Way::Alarm(..) | Way::Outside(..)) {
            return Ok(true);
        }
        loop {
            let (index, time) = (cursor.batch().next(), cursor.kernel.pressure().time);
            if way.was_cancelled(&cursor.kernel) {
                return Ok(false);
            }
            if cursor.peek()?.is_none_or(|next| way.may_end_in(index, time, next)) {
                return Ok(true);
            }
            self.window = None;
            cursor.step(None)?;
        }
    }

    /// The last checkpoint that seems to come before a lead's delivery.
    fn guess(&mut self, way: &Way, outline: &Outline) -> Result<BatchIndex, Finding> {
        let (time, at_least) = match way {
            Way::Local(batch) => return Ok(outline.checkpoint_before(*batch)),
            Way::Outside(asked, _) => return Ok(outline.checkpoint_by(*asked)),
            Way::Stream { time, .. } | Way::Rumour(time) => (*time, BatchIndex(0)),
            Way::Alarm(set, alarm) => (alarm.due, outline.checkpoint_by(*set)),
        };
        let (mut guess, mut left) = (at_least, &outline.checkpoints[..]);
        while let Some((earlier, [middle, later @ ..])) = left.split_at_checked(left.len() / 2) {
            match self.time_of(*middle, outline)? < time {
                true => (guess, left) = (guess.max(*middle), later),
                false => left = earlier,
            }
        }
        Ok(guess)
    }

    /// The time that a batch gives, or 0 if it gives none.
    fn time_of(&mut self, batch: BatchIndex, outline: &Outline) -> Result<Time, Finding> {
        if !self.times.contains_key(&batch) {
            self.times.insert(batch, self.batch(batch, outline)?.unwrap_or_default().time);
        }
        Ok(self.times[&batch])
    }

    /// One batch, unless it is absent or cannot be decoded.
    pub fn batch(&self, index: BatchIndex, outline: &Outline) -> Result<Option<Batch>, Finding> {
        let Some(span) = outline.span(index) else { return Ok(None) };
        let batches = self.auditor.history.segment(self.kernel, span)?.batches();
        let recorded = batches.into_iter().flatten().find(|it| it.index == index);
        Ok(recorded.and_then(|it| Batch::decode(&it.batch).ok()))
    }
}

/// Whether an incident is open, and is that of this call. Only its words tell one crank's calls apart.
fn withholds(cursor: &Cursor<'_>, incident: u64, fetch: &Fetch) -> Result<bool, Finding> {
    let query = Query::Stalled { after: incident.saturating_sub(1) };
    let Answer::Stalled(open) = cursor.kernel.query(&query).map_err(|it| cursor.fault(it))? else {
        return Ok(false);
    };
    let call = open.first().filter(|it| it.number == incident && it.withheld().is_some());
    Ok(call.is_some_and(|it| it.failure.message.contains(&fetch.key.to_string())))
}

impl Observer for Remedies {
    fn wants(&mut self, _: &Glimpse<'_>) -> bool {
        false
    }

    fn remedy(&mut self, incident: u64, sent: Sent) {
        self.sent.extend((incident == self.incident).then_some(sent));
    }
}
