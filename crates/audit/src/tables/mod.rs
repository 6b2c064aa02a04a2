//! History as Parquet, for questions that are best put in SQL.
//!
//! Each leg becomes one file of each table, so they are written side by side, and DuckDB reads a table
//! as `'DEST/deliveries/*.parquet'`. Values are JSON. `docs/operations/auditing.md` describes the columns.

pub(crate) mod file;
mod requests;
mod tries;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crank_abi::{home_id, parse_branch_id};
use crank_kernel::{
    BatchIndex, Content, Delivery, DeliveryId, Input, Invocation, KernelId, Outcome, Redo, Request,
    Time,
};
use serde::Serialize;

use self::file::{Cell, Table};
use self::requests::OpenRequests;
use self::tries::LastTries;
use crate::given_up::id_of;
use crate::legend::Legend;
use crate::sweep::Stint;
use crate::{AuditError, Auditor, DeliveryView, Json, MessageView, OutcomeView, Period};

/// Every table begins with these columns, which name the delivery and its actor.
const COMMON: &str = "
    optional binary delivery (STRING); required int64 kernel; required int64 batch;
    required int64 position; required int64 time (TIMESTAMP(MILLIS, true));
    optional binary actor_type (STRING); optional binary actor_id (STRING);
    optional int64 branch;";

const TABLES: [(&str, &str); 3] = [
    (
        "deliveries",
        "optional binary cause (STRING); optional binary request (STRING);
         required binary kind (STRING); optional binary caller (STRING);
         optional binary method (STRING); optional binary argument (JSON);
         optional binary reply (JSON); optional binary status (STRING);
         optional binary result (JSON); optional binary failure (STRING); required int64 fuel;
         optional binary idempotency_key (STRING); optional binary answered (STRING);",
    ),
    (
        "writes",
        "optional binary map (STRING); optional binary key (JSON);
         optional binary before (JSON); optional binary after (JSON);",
    ),
    (
        "events",
        "required int64 number; required binary topic (STRING); required binary data (JSON);
         optional binary recipients (JSON);",
    ),
];

/// The folder in which tables are written, so that no query meets half of one.
const UNFINISHED: &str = "unfinished";

/// How many rows each table has.
#[derive(Debug, Clone, Copy, Default, Serialize)]
#[allow(missing_docs, reason = "the tables' names")]
pub struct Tabulated {
    pub deliveries: u64,
    pub writes: u64,
    pub events: u64,
}

/// Which rows are written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    All,
    Events,
    /// Those of deliveries that no history has yet, and that thus have no id.
    LateEvents,
}

/// One leg's file of each table.
struct Files([Table; 3]);

impl Auditor<'_> {
    /// Writes the tables of one kernel, or of all, into a folder that has none yet.
    pub fn tabulate(&self, only: Option<KernelId>, folder: &Path) -> Result<Tabulated, AuditError> {
        let periods = self.kernels(only).into_iter().map(|kernel| (kernel, Period::default()));
        // Files of an earlier, shorter history would repeat some rows.
        if let Some(table) = TABLES.iter().map(|it| folder.join(it.0)).find(|it| it.exists()) {
            return Err(unwritable(&table, std::io::Error::from(ErrorKind::AlreadyExists)));
        }
        let draft = folder.join(UNFINISHED);
        let remove_draft = || TABLES.map(|it| _ = fs::remove_dir_all(draft.join(it.0)));
        remove_draft();
        let rows = self.tabulate_periods(periods, Scope::All, &draft).and_then(|rows| {
            let publish = |(name, _): &(&str, _)| fs::rename(draft.join(name), folder.join(name));
            TABLES.iter().try_for_each(publish).map_err(|it| unwritable(folder, it))?;
            Ok(rows)
        });
        remove_draft();
        _ = fs::remove_dir(draft);
        rows
    }

    /// Writes the events up to a cut, and those of commits that the cut takes in though their batches come after it.
    pub(crate) fn tabulate_events(
        &self,
        cut: &[BatchIndex],
        late_commits: Vec<Delivery>,
        folder: &Path,
    ) -> Result<(), AuditError> {
        let periods = cut.iter().map(|&it| Period { until: Some(it), ..Period::default() });
        self.tabulate_periods((0..).map(KernelId).zip(periods), Scope::Events, folder)?;
        let mut files = Files::create(folder, "late")?;
        let mut add = |it| files.add(it, None, &Legend::default(), Scope::LateEvents);
        late_commits.into_iter().try_for_each(&mut add).map_err(|it| unwritable(folder, it))?;
        files.close(folder).map(drop)
    }

    fn tabulate_periods(
        &self,
        periods: impl Iterator<Item = (KernelId, Period)>,
        scope: Scope,
        folder: &Path,
    ) -> Result<Tabulated, AuditError> {
        let mut legs = Vec::new();
        for (kernel, period) in periods {
            legs.extend(self.legs(kernel, period)?);
        }
        for (name, _) in TABLES {
            let table = folder.join(name);
            fs::create_dir_all(folder)
                .and_then(|()| fs::create_dir(&table))
                .map_err(|error| unwritable(&table, error))?;
        }
        let mut all = Tabulated::default();
        for rows in self.sweep(&legs, |stint| self.tabulate_legs(stint, scope, folder)) {
            let [deliveries, writes, events] = rows?;
            all.deliveries += deliveries;
            all.writes += writes;
            all.events += events;
        }
        Ok(all)
    }

    fn tabulate_legs(
        &self,
        stint: &mut Stint<'_>,
        scope: Scope,
        folder: &Path,
    ) -> Result<[u64; 3], AuditError> {
        let mut cursor = self.cursor(stint.start.kernel, stint.start.from)?;
        let (mut legend, mut rows, mut seen) = (Legend::of(&cursor.kernel), [0; 3], Vec::new());
        let mut requests = OpenRequests::new(*self, cursor.id);
        let mut tries = LastTries::default();
        for leg in stint {
            let mut files =
                Files::create(folder, &format!("{:04}-{:016}", leg.kernel.0, leg.from.next().0))?;
            while cursor.batch() < leg.until {
                let index = cursor.batch().next();
                let batch = cursor.peek()?;
                batch.into_iter().for_each(|batch| requests.add(index, batch));
                let inputs = batch.iter().flat_map(|it| &it.inputs);
                let unrun = Vec::from_iter(inputs.filter_map(|input| match input {
                    Input::Redo(redo) => Some((Redo::clone(redo), redo.outcome.clone()?)),
                    _ => None,
                }));
                let outputs = cursor.step(Some(&mut |delivery| seen.push(delivery)))?;
                let notices = outputs.map(|it| it.notices).unwrap_or_default();
                requests.note_saved(&notices);
                tries.follow(self, (cursor.id, index), cursor.kernel.is_redoing())?;
                let positions = seen.len() as u64..;
                for mut delivery in seen.drain(..) {
                    tries.disown(&mut delivery);
                    legend.learn(&delivery, &cursor.kernel);
                    let id =
                        delivery.admitted.or(delivery.finished).filter(|_| scope == Scope::All);
                    let request = id.map(|it| requests.get(it)).transpose()?.flatten();
                    let answer = request.as_ref().and_then(|it| name_answer(&mut delivery, it));
                    for row in [delivery].into_iter().chain(answer) {
                        let is_its = row.admitted.or(row.finished).is_some();
                        let key =
                            request.as_ref().filter(|_| is_its).map(|it| it.key().to_string());
                        let added = files.add(row, key.as_deref(), &legend, scope);
                        added.map_err(|error| unwritable(folder, error))?;
                    }
                }
                // A redo's request is refused if its key has passed to another.
                let is_saved = |(redo, _): &(Redo, _)| requests.is_saved(id_of(cursor.id, redo));
                let unrun = unrun.into_iter().filter(|it| scope == Scope::All && is_saved(it));
                for (position, (redo, outcome)) in positions.zip(unrun) {
                    let place = DeliveryId { kernel: cursor.id, batch: index, position };
                    let added =
                        files.add_unrun((place, cursor.kernel.pressure().time), &redo, &outcome);
                    added.map_err(|error| unwritable(folder, error))?;
                }
                requests.forget_answered(&notices);
            }
            rows.iter_mut().zip(files.close(folder)?).for_each(|(rows, more)| *rows += more);
        }
        Ok(rows)
    }
}

impl Files {
    fn create(folder: &Path, file: &str) -> Result<Self, AuditError> {
        let [deliveries, writes, events] = TABLES.map(|(name, columns)| {
            let path = folder.join(name).join(format!("{file}.parquet"));
            let schema = format!("message {name} {{ {COMMON} {columns} }}");
            Table::create(&path, &schema).map_err(|error| unwritable(&path, error))
        });
        Ok(Self([deliveries?, writes?, events?]))
    }

    fn close(self, folder: &Path) -> Result<[u64; 3], AuditError> {
        let [deliveries, writes, events] =
            self.0.map(|table| table.close().map_err(|error| unwritable(folder, error)));
        Ok([deliveries?, writes?, events?])
    }

    fn add(
        &mut self,
        delivery: Delivery,
        key: Option<&str>,
        legend: &Legend,
        scope: Scope,
    ) -> parquet::errors::Result<()> {
        if scope != Scope::All && delivery.events.is_empty() {
            return Ok(());
        }
        let [deliveries, writes, events] = &mut self.0;
        let actor = delivery.handler.as_ref().map(|handler| handler.actor.clone());
        let answered = delivery.finished.map(|request| request.to_string());
        let emitters = Vec::from_iter(delivery.events.iter().map(|it| it.actor.clone()));
        let it = DeliveryView::of(delivery, legend);
        let id = it.id.to_string();
        let actor = actor.as_ref().map(|actor| (&*actor.actor_type, &*actor.id));
        let when: [Cell<'_>; _] = [
            (scope != Scope::LateEvents).then_some(&*id).into(),
            u64::from(it.kernel.0).into(),
            it.batch.0.into(),
            it.id.position.into(),
            it.time_ms.0.into(),
        ];
        for ((number, event), emitter) in (0_u64..).zip(&it.events).zip(&emitters) {
            let recipients = (!event.recipients.is_empty()).then(|| Json::plain(&event.recipients));
            let (topic, data) = (event.topic.as_str().into(), json(Some(&event.data)));
            let own = [number.into(), topic, data, json(recipients.as_ref())];
            let emitter = whose(Some((&emitter.actor_type, &emitter.id)));
            events.add(when.iter().chain(&emitter).chain(&own))?;
        }
        if scope != Scope::All {
            return Ok(());
        }

        let (kind, reply) = match &it.message {
            MessageView::Start(_) => ("start", None),
            MessageView::Reply(outcome) => ("reply", Some(Json::plain(outcome))),
            MessageView::Wake => ("wake", None),
            MessageView::Cancel { .. } => ("cancel", None),
            MessageView::Transaction { .. } => ("transaction", None),
            MessageView::Fetch(_) => unreachable!("an answer is delivered as a reply"),
        };
        // A forwarded request is answered by a reply that runs no handler.
        let outcome = match (&it.outcome, &it.message) {
            (None, MessageView::Reply(outcome)) if answered.is_some() => Some(outcome),
            (outcome, _) => outcome.as_ref(),
        };
        let failure = it.failure.as_ref().map(|it| &*it.message);
        let [status, result, failure] = ending(outcome, failure);
        let own = [
            it.cause.as_deref().into(),
            it.request.as_deref().into(),
            kind.into(),
            it.caller.as_deref().into(),
            it.handler.as_ref().map(|handler| &*handler.method).into(),
            json(it.handler.as_ref().map(|handler| &handler.argument)),
            json(reply.as_ref()),
            status,
            result,
            failure,
            it.fuel.into(),
            key.into(),
            answered.as_deref().into(),
        ];
        deliveries.add(when.iter().chain(&whose(actor)).chain(&own))?;

        let root = it.state.is_change().then_some((actor, None, None, &it.state));
        let rows = it.writes.iter().map(|row| {
            let other = row.actor.as_deref().and_then(|it| it.split_once('/'));
            (other.or(actor), row.map.as_deref(), row.key.as_ref(), &row.value)
        });
        for (actor, map, key, value) in root.into_iter().chain(rows) {
            let (before, after) = (json(value.before.as_ref()), json(value.after.as_ref()));
            writes.add(when.iter().chain(&whose(actor)).chain(&[
                map.into(),
                json(key),
                before,
                after,
            ]))?;
        }
        Ok(())
    }

    /// Adds the row of a request to which a recovery has given its outcome without a delivery. It comes after its batch's others.
    fn add_unrun(
        &mut self,
        (place, time): (DeliveryId, Time),
        redo: &Redo,
        outcome: &Outcome,
    ) -> parquet::errors::Result<()> {
        let (Redo { request, .. }, outcome, none) = (redo, outcome.into(), Cell::Text(None));
        let (id, key) = (id_of(place.kernel, redo).to_string(), request.key().to_string());
        let (actor, argument) = (request.address(), Json::of(request.argument()));
        let when =
            [u64::from(place.kernel.0), place.batch.0, place.position, time.0].map(Cell::from);
        let call =
            [&id, "start", request.principal(), request.method(), argument.text()].map(Cell::from);
        let cells: [&[Cell<'_>]; _] = [
            &[none],
            &when,
            &whose(Some((actor.actor_type, actor.id))),
            &[none],
            &call,
            &[none],
            &ending(Some(&outcome), None),
            &[Cell::Number(0), (&*key).into(), (&*id).into()],
        ];
        self.0[0].add(cells.into_iter().flatten())
    }
}

/// The columns `status`, `result` and `failure`. A crank may fail and have no outcome yet.
fn ending<'a>(outcome: Option<&'a OutcomeView>, failure: Option<&'a str>) -> [Cell<'a>; 3] {
    let (status, result, failure) = match outcome {
        Some(OutcomeView::Returned { result }) => (Some("returned"), Some(result), None),
        Some(OutcomeView::Failed { failure }) => (Some("failed"), None, Some(&*failure.message)),
        Some(OutcomeView::Stalled { failure }) => (Some("stalled"), None, Some(&*failure.message)),
        None => (None, None, failure),
    };
    [status.into(), json(result), failure.into()]
}

/// Sees to it that the row which answers a request names that request's actor, method and argument.
///
/// A forwarded request is answered by a reply that runs no handler. If its last callee is in the same vat there is no such crank, and this
/// gives a row in its place.
fn name_answer(delivery: &mut Delivery, request: &Request) -> Option<Delivery> {
    let (handler, _) = (Invocation::from(request.envelope()), delivery.finished?);
    if *delivery.handler.get_or_insert_with(|| handler.clone()) == handler {
        return None;
    }
    let mut answer = delivery.clone();
    (answer.content, answer.handler) = (Content::Reply(answer.outcome.clone()?), Some(handler));
    (answer.writes, answer.events, answer.caller, answer.fuel) = Default::default();
    delivery.finished = None;
    Some(answer)
}

/// The columns that name an actor, from its type and id.
fn whose<'a>(actor: Option<(&'a str, &'a str)>) -> [Cell<'a>; 3] {
    let (actor_type, id) = actor.unzip();
    let branch = id.and_then(parse_branch_id).map(|(_, kernel)| kernel.into());
    [actor_type.into(), id.map(home_id).into(), Cell::OptionalNumber(branch)]
}

pub(crate) fn json(value: Option<&Json>) -> Cell<'_> {
    value.map(Json::text).into()
}

pub(crate) fn unwritable(path: &Path, error: impl ToString) -> AuditError {
    AuditError::Unwritable(path.display().to_string(), error.to_string())
}
