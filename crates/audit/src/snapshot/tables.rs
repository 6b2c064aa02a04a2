//! The state at a snapshot, as Parquet. `docs/operations/closing.md` describes the columns.
//!
//! Each kernel becomes one file of each table. What takes several kernels to know goes into one more: the balances of
//! split actors, and the messages that were between two kernels.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crank_abi::{home_id, parse_branch_id};
use crank_kernel::{
    ActorId, BatchIndex, Bearing, Delivery, Holdings, InFlight, InFlightKind, Kernel, KernelId,
    Source, StreamPosition, Time,
};
use parquet::file::serialized_reader::SerializedFileReader;
use serde::Serialize;

use super::SnapshotCut;
use crate::legend::Legend;
use crate::sweep::in_turns;
use crate::tables::file::{Cell, Table};
use crate::tables::{json, unwritable};
use crate::{AuditError, Auditor, Finding, Json};

const ACTOR: &str = "optional binary actor_type (STRING); optional binary actor_id (STRING);";
const TABLES: [(&str, &str); 4] = [
    ("balances", "required binary asset (STRING); required int64 amount;"),
    ("actors", "required int64 kernel; optional binary state (JSON);"),
    (
        "rows",
        "required binary map (STRING); required binary key (JSON); required binary value (JSON);",
    ),
    (
        "in_flight",
        "required int64 kernel; required binary kind (STRING); optional binary method (STRING);
         optional binary argument (JSON); optional binary request (STRING);
         optional binary cause (STRING); optional int64 time (TIMESTAMP(MILLIS, true));
         required int64 open_trade;",
    ),
];
const ACROSS_KERNELS: &str = "across";
/// How many timers and tasks are named.
const NAMED_MAX: usize = 10;

/// How many rows each table has.
#[derive(Debug, Clone, Default, Serialize)]
#[allow(missing_docs, reason = "the tables' names")]
pub struct SnapshotRows {
    pub balances: u64,
    pub actors: u64,
    pub rows: u64,
    pub in_flight: u64,
    /// Those of `in_flight` that belong to open trades.
    pub open_trades: u64,
    /// Those that are other messages between actors.
    pub undelivered: u64,
    /// Those that are other timers and tasks. Any of them may owe an amount to a field.
    pub unchecked: u64,
    /// Some of these, in words.
    pub some_unchecked: Vec<String>,
    /// The parts of transactions that are in the tables, though the history ends before their commits.
    pub late_commits: u64,
}

/// What has been written of a cut.
pub(super) struct State {
    rows: SnapshotRows,
    /// The latest of the kernels'.
    time: Time,
    /// The parts of transactions that had committed, and that their own kernels had yet to hear of.
    pub late_commits: Vec<Delivery>,
}

/// What one kernel leaves for the last files.
#[derive(Default)]
struct Remainder {
    /// Split actors and branches.
    parts: Vec<(ActorId, Holdings)>,
    sent: Vec<InFlight>,
    streams: Vec<StreamPosition>,
    time: Time,
    late_commits: Vec<Delivery>,
}

/// One file of each table.
struct Files {
    tables: [Table; 4],
    /// The others may be left short.
    is_wanted: [bool; 4],
    folder: PathBuf,
    /// All but the tables' lengths.
    rows: SnapshotRows,
}

impl Auditor<'_> {
    /// Writes a snapshot's tables into a folder, over any that an earlier try has left.
    pub fn tabulate_snapshot(
        &self,
        snapshot: &SnapshotCut,
        folder: &Path,
    ) -> Result<SnapshotRows, AuditError> {
        self.tabulate_signed(snapshot, &[], folder)
    }

    fn tabulate_signed(
        &self,
        snapshot: &SnapshotCut,
        signed: &[crate::Signed],
        folder: &Path,
    ) -> Result<SnapshotRows, AuditError> {
        let kernels = (snapshot.batch(KernelId(0)), &|id| self.kernel_at(snapshot, id));
        let State { rows, time, .. } =
            self.tabulate_state(kernels, &TABLES.map(|it| it.0), folder)?;
        self.check_time(snapshot, time, signed)?;
        if snapshot.close && rows.open_trades > 0 {
            let words = format!("snapshot {} is called a close, but trades were open", snapshot.id);
            return Err(AuditError::Absent(words));
        }
        Ok(rows)
    }

    /// Fills the wanted tables from the kernels of a consistent cut, the first of which is at the given batch.
    pub(super) fn tabulate_state(
        &self,
        (first_batch, kernel_at): (
            BatchIndex,
            &(impl Fn(KernelId) -> Result<Kernel, AuditError> + Sync),
        ),
        wanted: &[&str],
        folder: &Path,
    ) -> Result<State, AuditError> {
        let (kernels, first) = (self.kernels(None), KernelId(0));
        let checkpoint = self.history.outline(first)?.checkpoint_by(first_batch);
        let write = |id: KernelId, kernel: Kernel, late_commits| {
            let mut files = Files::create(folder, &format!("{:04}", id.0), wanted)?;
            let remainder = Remainder { late_commits, ..files.add_kernel(id, &kernel)? };
            Ok::<_, AuditError>((files.close()?, remainder))
        };
        // A kernel with parts of others' transactions is written once it is known which of those had committed.
        // Unless all kernels fit in memory, it is read again for that.
        let seats = self.seats(first, checkpoint);
        let all_fit = self.kernels_that_fit(first, checkpoint) >= kernels.len();
        let kept = Vec::from_iter(kernels.iter().map(|_| Mutex::new(None)));
        let place = |id: KernelId| kept[id.0 as usize].lock().expect("nothing panics under it");
        let first_pass = in_turns(&kernels, seats, |&id| {
            let kernel = kernel_at(id)?;
            let decisions = kernel.decisions();
            if kernel.awaits_decisions() {
                *place(id) = all_fit.then_some(kernel);
                return Ok((decisions, None));
            }
            Ok::<_, AuditError>((decisions, Some(write(id, kernel, Vec::new())?)))
        });
        let (decisions, early): (Vec<_>, Vec<_>) =
            first_pass.into_iter().collect::<Result<_, _>>()?;
        let left = kernels.iter().zip(&early).filter(|it| it.1.is_none()).map(|it| *it.0);
        let late = in_turns(&Vec::from_iter(left), seats, |&id| {
            let kept = place(id).take();
            let (kernel, mut commits) = (kept.map_or_else(|| kernel_at(id), Ok)?, Vec::new());
            let batch = kernel.batch();
            let kernel = kernel.with_decisions(&decisions, &mut |it| commits.push(it));
            write(id, kernel.map_err(|fault| Finding::in_file(id, batch, "", fault))?, commits)
        });
        let mut late = late.into_iter();
        let written = early.into_iter().filter_map(|it| it.map(Ok).or_else(|| late.next()));
        let (counts, mut remainders): (Vec<_>, Vec<Remainder>) =
            written.collect::<Result<_, _>>()?;
        let time = remainders.iter().map(|it| it.time).max().unwrap_or_default();
        let late_commits =
            Vec::from_iter(remainders.iter_mut().flat_map(|it| it.late_commits.drain(..)));
        let mut files = Files::create(folder, ACROSS_KERNELS, wanted)?;
        files.rows.late_commits =
            late_commits.iter().filter(|it| !it.resumed.is_empty()).count() as u64;
        files.add_remainders(remainders)?;
        let rows = counts.into_iter().fold(files.close()?, SnapshotRows::plus);
        Ok(State { rows, time, late_commits })
    }

    /// Works a snapshot's tables out again in `scratch`, and returns the files in `folder` that do not have the same rows.
    /// `signed` has every kernel's end, in order, if the signatures have been checked.
    pub fn check_snapshot(
        &self,
        snapshot: &SnapshotCut,
        signed: &[crate::Signed],
        folder: &Path,
        scratch: &Path,
    ) -> Result<Vec<PathBuf>, AuditError> {
        self.tabulate_signed(snapshot, signed, scratch)?;
        Ok(differing_files(folder, scratch))
    }
}

fn differing_files(folder: &Path, scratch: &Path) -> Vec<PathBuf> {
    let mut differing = Vec::new();
    for (table, _) in TABLES {
        let entries = [folder, scratch].map(|it| fs::read_dir(it.join(table)));
        let entries = entries.into_iter().flatten().flatten().flatten();
        let mut names = Vec::from_iter(entries.map(|it| Path::new(table).join(it.file_name())));
        names.sort();
        names.dedup();
        names.retain(|name| have_same_rows(&folder.join(name), &scratch.join(name)).is_none());
        differing.extend(
            names
                .into_iter()
                .filter(|it| it.to_string_lossy().to_lowercase().ends_with(".parquet")),
        );
    }
    differing
}

/// Their bytes may differ, if another release has written one of them.
fn have_same_rows(one: &Path, other: &Path) -> Option<()> {
    let rows = |path| Some(SerializedFileReader::new(File::open(path).ok()?).ok()?.into_iter());
    rows(one)?.map(Result::ok).eq(rows(other)?.map(Result::ok)).then_some(())
}

impl SnapshotRows {
    fn plus(self, other: Self) -> Self {
        let some_unchecked = self.some_unchecked.into_iter().chain(other.some_unchecked);
        Self {
            balances: self.balances + other.balances,
            actors: self.actors + other.actors,
            rows: self.rows + other.rows,
            in_flight: self.in_flight + other.in_flight,
            open_trades: self.open_trades + other.open_trades,
            undelivered: self.undelivered + other.undelivered,
            unchecked: self.unchecked + other.unchecked,
            some_unchecked: some_unchecked.take(NAMED_MAX).collect(),
            late_commits: self.late_commits + other.late_commits,
        }
    }

    fn count(&mut self, InFlight { kind, invocation, bearing, .. }: &InFlight) {
        match (bearing, kind, invocation) {
            (Bearing::OpenTrade, ..) => self.open_trades += 1,
            (Bearing::Undelivered, ..) => self.undelivered += 1,
            (_, InFlightKind::Timer | InFlightKind::Task, Some(call)) => {
                self.unchecked += 1;
                if self.some_unchecked.len() < NAMED_MAX {
                    let (kind, actor, method) = (kind.name(), &call.actor, &call.method);
                    self.some_unchecked.push(format!("{kind} {actor} {method}"));
                }
            }
            _ => {}
        }
    }
}

impl Files {
    const BALANCES: usize = 0;
    const ACTORS: usize = 1;
    const ROWS: usize = 2;
    const IN_FLIGHT: usize = 3;

    fn create(folder: &Path, name: &str, wanted: &[&str]) -> Result<Self, AuditError> {
        let [balances, actors, rows, in_flight] = TABLES.map(|(table, columns)| {
            let (folder, schema) =
                (folder.join(table), format!("message {table} {{ {ACTOR} {columns} }}"));
            fs::create_dir_all(&folder).map_err(|error| unwritable(&folder, error))?;
            let path = folder.join(format!("{name}.parquet"));
            Table::create(&path, &schema).map_err(|error| unwritable(&path, error))
        });
        Ok(Self {
            tables: [balances?, actors?, rows?, in_flight?],
            is_wanted: TABLES.map(|(table, _)| wanted.contains(&table)),
            folder: folder.into(),
            rows: SnapshotRows::default(),
        })
    }

    fn add_kernel(&mut self, id: KernelId, kernel: &Kernel) -> Result<Remainder, AuditError> {
        let fault = |fault| Finding::in_file(id, kernel.batch(), "", fault);
        let legend = Legend::of(kernel);
        let mut remainder = Remainder {
            streams: kernel.streams(),
            time: kernel.pressure().time,
            ..Remainder::default()
        };
        let [wants_balances, wants_actors, wants_rows, wants_in_flight] = self.is_wanted;
        for actor in kernel.actor_ids() {
            let is_branch = home_id(&actor.id) != actor.id;
            if !is_branch && (wants_actors || wants_rows) {
                let state = kernel.app_state(&actor).map_err(fault)?;
                let root = state.root.as_deref().map(Json::of);
                self.add(
                    Self::ACTORS,
                    Some(&actor),
                    &[u64::from(id.0).into(), json(root.as_ref())],
                )?;
                for (map, key, value) in &state.rows {
                    let (key, value) = (legend.key(&actor.actor_type, map, key), Json::of(value));
                    let cells = [map.as_str().into(), json(Some(&key)), json(Some(&value))];
                    self.add(Self::ROWS, Some(&actor), &cells)?;
                }
            }
            match wants_balances
                .then(|| kernel.holdings(&actor))
                .transpose()
                .map_err(fault)?
                .flatten()
            {
                Some(part) if is_branch || part.branches() > 0 => {
                    remainder.parts.push((actor, part))
                }
                Some(whole) => self.add_balances(&actor, &whole, &BTreeMap::new())?,
                None => {}
            }
        }
        let mut added = Ok(());
        let add = |work: InFlight| match work.sent {
            Some(_) => remainder.sent.push(work),
            None if added.is_ok() => added = self.add_in_flight(id, &work),
            None => {}
        };
        if wants_in_flight {
            kernel.visit_in_flight(add).map_err(fault)?;
        }
        added.map(|()| remainder)
    }

    fn add_remainders(&mut self, remainders: Vec<Remainder>) -> Result<(), AuditError> {
        for (from, remainder) in (0..).map(KernelId).zip(&remainders) {
            let streams_of = |to: KernelId| &remainders[to.0 as usize].streams[..];
            let mut between = remainder.sent.iter().filter(|it| !it.has_arrived(from, streams_of));
            between.try_for_each(|work| self.add_in_flight(from, work))?;
        }
        let (mut homes, mut branches) = (Vec::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (actor, part) in remainders.into_iter().flat_map(|remainder| remainder.parts) {
            match parse_branch_id(&actor.id) {
                Some((home, number)) => {
                    let home = ActorId::new(&actor.actor_type, home);
                    branches.entry(home).or_default().insert(number, part);
                }
                None => homes.push((actor, part)),
            }
        }
        homes.into_iter().try_for_each(|(actor, home)| {
            self.add_balances(&actor, &home, &branches.remove(&actor).unwrap_or_default())
        })
    }

    fn add_balances(
        &mut self,
        actor: &ActorId,
        home: &Holdings,
        branches: &BTreeMap<u32, Holdings>,
    ) -> Result<(), AuditError> {
        let words = || format!("{actor} was recovering from lost batches; take another snapshot");
        let amounts = home.total(branches).ok_or_else(|| AuditError::Absent(words()))?;
        amounts.into_iter().try_for_each(|(asset, amount)| {
            self.add(Self::BALANCES, Some(actor), &[asset.as_str().into(), amount.into()])
        })
    }

    fn add_in_flight(&mut self, kernel: KernelId, work: &InFlight) -> Result<(), AuditError> {
        let call = work.invocation.as_ref();
        let argument = call.map(|call| Json::of(&call.argument));
        let request = work.request.map(|request| request.to_string());
        let cause =
            if let Source::Delivery(id) = work.source { Some(id.to_string()) } else { None };
        let cells = [
            u64::from(kernel.0).into(),
            work.kind.name().into(),
            call.map(|call| &*call.method).into(),
            json(argument.as_ref()),
            request.as_deref().into(),
            cause.as_deref().into(),
            Cell::OptionalNumber(work.time.map(|time| time.0)),
            u64::from(work.bearing == Bearing::OpenTrade).into(),
        ];
        self.rows.count(work);
        self.add(Self::IN_FLIGHT, call.map(|call| &call.actor), &cells)
    }

    fn add(
        &mut self,
        table: usize,
        actor: Option<&ActorId>,
        own: &[Cell<'_>],
    ) -> Result<(), AuditError> {
        let actor =
            [actor.map(|it| &*it.actor_type).into(), actor.map(|it| home_id(&it.id)).into()];
        self.tables[table].add(actor.iter().chain(own)).map_err(|it| unwritable(&self.folder, it))
    }

    fn close(self) -> Result<SnapshotRows, AuditError> {
        let [balances, actors, rows, in_flight] =
            self.tables.map(|table| table.close().map_err(|it| unwritable(&self.folder, it)));
        let (balances, actors, rows, in_flight) = (balances?, actors?, rows?, in_flight?);
        Ok(SnapshotRows { balances, actors, rows, in_flight, ..self.rows })
    }
}
