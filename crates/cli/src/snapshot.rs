//! `crank snapshot` and `crank snapshots`.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use crank_audit::{Export, ObjectStore, Signed, SnapshotCut, SnapshotRows};
use crank_client::{Method, Snapshot};
use crank_kernel::KernelId;
use crank_storage::{Store, envelope, format7};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::audit::{Against, Earlier, Machine};
use crate::export::{Nodes, create_privately, location};
use crate::files::write_whole;
use crate::lists::date;
use crate::old_program::OldFlag;
use crate::progress::showing_progress;
use crate::remote::Remote;
use crate::report::{CheckFailed, Report};
use crate::sql::{Assertions, Breach};

/// Written last, so a folder that has it is whole.
const DESCRIPTION: &str = "snapshot.json";
/// The same, until then.
const UNFINISHED: &str = "snapshot.unfinished";

#[derive(clap::Args)]
pub struct Options {
    /// A new or empty folder, for the tables and the signed history that leads to them
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// Keep new requests waiting until no trade is open, for 300 ms at most, so that the books balance
    #[arg(long, conflicts_with_all = ["id", "check"])]
    close: bool,
    /// Close although the changes since the last close are not known to add up, as when the difference was paid in or out
    #[arg(long, requires = "close")]
    accept_difference: bool,
    /// Close although messages between actors remain, as in a flood, because they carry no amounts
    #[arg(long, requires = "close")]
    accept_messages: bool,
    /// Exit with 1 if a query in this file gives any row. The tables are those of `crank sql`
    #[arg(long, value_name = "FILE")]
    assert: Vec<PathBuf>,
    /// Take none, but write out one that was taken earlier
    #[arg(long, value_parser = id, conflicts_with = "check")]
    id: Option<String>,
    /// Take none, but check offline that the tables in DEST follow from the history
    #[arg(long)]
    check: bool,
    /// Add to the export in this folder or at this s3:// URL, instead of copying all history into DEST
    #[arg(long, value_name = "PLACE", value_parser = location)]
    history: Option<String>,
    #[command(flatten)]
    against: Against,
    #[command(flatten)]
    old: OldFlag,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    remote: Remote,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let folder = self.destination.display().to_string();
        let place = self.history.clone().map_or_else(|| location(&folder), Ok)?;
        self.machine.yield_if_asked()?;
        let assertions = Assertions::read(&self.assert)?;
        if self.check {
            return self.check(&place, &assertions, report);
        }
        let runtime = Runtime::new()?;
        self.prepare().with_context(|| format!("cannot write to {folder}"))?;
        let Self { close, accept_difference, accept_messages, .. } = self;
        let order = json!({
            "close": close, "accept_difference": accept_difference, "accept_messages": accept_messages,
        });
        let order = order.to_string();
        let snapshot = runtime.block_on(async {
            match &self.id {
                Some(id) => find(&self.remote, id).await,
                None => self.remote.insist(Method::POST, "/v1/snapshots", &order).await,
            }
        })?;
        let SnapshotCut { id, time_ms, close, .. } = &snapshot;
        let unwritten =
            || format!("snapshot {id} is taken, but not written; run this again with --id {id}");
        let (rows, export) = self.write(&snapshot, &place, &runtime).with_context(unwritten)?;
        let SnapshotRows { balances, actors, rows: map_rows, in_flight, .. } = rows;
        let verdict = verdict(*close, &rows);
        let words = format!(
            "{} {id}: wrote {balances} balances, {actors} actors, {map_rows} rows and {in_flight} \
             in flight to {folder}\n{verdict}",
            if *close { "close" } else { "snapshot" }
        );
        let is_whole = export.is_whole();
        // With no escrow, a close has no sum by which to tell a reminder from half of a trade.
        let is_in_doubt = self.close && !accept_difference && balances == 0 && rows.unchecked > 0;
        let unchecked = || format!("snapshot {id} is written, but nothing is asserted");
        let breaches =
            assertions.check(&self.machine, || Ok(export), &snapshot).with_context(unchecked)?;
        let json = json!({
            "ok": is_whole && !is_in_doubt && breaches.is_empty(), "id": id, "time_ms": time_ms, "close": close,
            "tables": rows, "breaches": breaches,
        });
        report.result(&json, words);
        require_none(&breaches)?;
        if !is_whole {
            bail!(CheckFailed(format!(
                "the tables are written, but the history lacks batches; `crank replay {place}` names them"
            )));
        }
        if is_in_doubt {
            bail!(CheckFailed(format!(
                "the tables are written, but they are not known to add up: no escrow holds anything, and \
                 these may owe an amount to a field: {}. If none does, close with --accept-difference",
                name_unchecked(&rows)
            )));
        }
        Ok(())
    }

    /// Finds out that the folder will not do before any trader is kept waiting.
    fn prepare(&self) -> Result<()> {
        // It holds all that an auditor's token guards.
        DirBuilder::new().recursive(true).mode(0o700).create(&self.destination)?;
        match read(&self.destination.join(UNFINISHED)) {
            Ok(begun) if self.id.as_ref() == Some(&begun.id) => {}
            Ok(SnapshotCut { id, .. }) => {
                bail!("it holds a part of snapshot {id}; finish that with --id {id}")
            }
            Err(_) if fs::read_dir(&self.destination)?.next().is_some() => {
                bail!("it is not empty; name a new folder")
            }
            Err(_) => {}
        }
        Ok(tempfile::tempfile_in(&self.destination).map(drop)?)
    }

    fn write(
        &self,
        snapshot: &SnapshotCut,
        place: &str,
        runtime: &Runtime,
    ) -> Result<(SnapshotRows, Export)> {
        let folder = &self.destination;
        write_whole(&folder.join(UNFINISHED), snapshot.description())?;
        let reaches_it = |it: &Export| it.reaches(snapshot);
        let kept = self.history.as_ref().and_then(|_| Export::at(place).ok()).filter(reaches_it);
        if !kept.as_ref().is_some_and(|it| it.kernels().all(|id| it.is_signed(id))) {
            // A signature covers all that came before, so an unsigned history goes on to where today's replicas sign.
            let until = kept.is_none().then_some(snapshot);
            let (nodes, store) = (Nodes::of(&self.remote, runtime)?, create_privately(place)?);
            let export = |progress: &_| crank_audit::export_until(&nodes, &store, until, progress);
            if let Some(kernel) = showing_progress("exporting", export)?.unsigned.first() {
                bail!("no majority of kernel {kernel} has signed it");
            }
        }
        let (export, _) = self.proven_export(place)?;
        let rows = self
            .machine
            .ask(&export, "tabulating", |it| it.tabulate_snapshot(snapshot, folder))??;
        snapshot.save(&ObjectStore::open(place)?)?;
        carry_over(None, (&self.remote, runtime), place)?;
        rustix::fs::syncfs(fs::File::open(folder)?)?;
        fs::rename(folder.join(UNFINISHED), folder.join(DESCRIPTION))?;
        fs::File::open(folder)?.sync_all()?;
        Ok((rows, export))
    }

    fn check(&self, place: &str, assertions: &Assertions, report: Report) -> Result<()> {
        let snapshot = read(&self.destination.join(DESCRIPTION))?;
        let differing = self.differing_files(&snapshot, place)?;
        let breaches = assertions.check(&self.machine, || Ok(Export::at(place)?), &snapshot)?;
        let ok = differing.is_empty() && breaches.is_empty();
        let json =
            json!({"ok": ok, "id": snapshot.id, "differing": differing, "breaches": breaches});
        let signed = if self.against.has_keys() {
            "a majority has signed"
        } else {
            "was not checked: give --keys"
        };
        match differing.first() {
            None => {
                report.result(&json, format!("the tables follow from the history, which {signed}"))
            }
            Some(file) => {
                report.result(&json, "");
                bail!(CheckFailed(format!("{} does not follow from the history", file.display())));
            }
        }
        require_none(&breaches)
    }

    /// A snapshot from before an upgrade is checked by the program of its time, whichever format its history has now.
    fn differing_files(&self, snapshot: &SnapshotCut, place: &str) -> Result<Vec<PathBuf>> {
        let (folder, first) = (&self.destination, KernelId(0));
        if is_in_earlier_format(place) {
            return self.old.find()?.check_snapshot(folder, place.as_ref(), &self.against.flags());
        }
        let (export, ends) = self.proven_export(place)?;
        if snapshot.batch(first) < export.seam(first) {
            let old = self.old.find()?;
            let earlier =
                self.machine.ask(&export, "unpacking", |it| Earlier::unpack(old, it))??;
            return earlier.check_snapshot(folder);
        }
        let scratch = crate::scratch::folder()?;
        let check = |it: crank_audit::Auditor<'_>| {
            it.check_snapshot(snapshot, &ends, folder, scratch.path())
        };
        Ok(self.machine.ask(&export, "checking", check)??)
    }

    /// The history, once it has been held to any keys and receipts that were given, and its ends as those keys have signed them.
    fn proven_export(&self, place: &str) -> Result<(Export, Vec<Signed>)> {
        let export = Export::at(place).with_context(|| format!("cannot read {place}"))?;
        let (mut proof, receipts) = (self.against.check_keys(&export)?, self.against.receipts()?);
        let checked = self
            .machine
            .ask(&export, "checking receipts", |it| it.check_receipts(receipts.as_slice()))?;
        proof.add(&receipts, checked);
        match proof.errors.first() {
            Some(finding) => bail!("the history cannot be trusted: {finding}"),
            None => Ok((export, proof.signed.unwrap_or_default())),
        }
    }
}

fn require_none(breaches: &[Breach]) -> Result<()> {
    if !breaches.is_empty() {
        bail!(CheckFailed(Vec::from_iter(breaches.iter().map(Breach::to_string)).join("\n")));
    }
    Ok(())
}

/// Says how much the tables prove, and no more.
fn verdict(is_close: bool, rows: &SnapshotRows) -> String {
    let SnapshotRows { in_flight, open_trades, undelivered, unchecked, late_commits, .. } = *rows;
    let mut lines = Vec::new();
    if open_trades > 0 {
        lines.push(
            "Trades were open, so the balances need not add up. --close waits for them.".into(),
        );
    } else if !is_close && in_flight > 0 {
        lines.push(
            "Work was unfinished, so the balances need not add up. --close checks that they do."
                .into(),
        );
    } else if undelivered == 0 && unchecked == 0 {
        lines.push("No trade was open.".into());
    }
    if is_close && undelivered > 0 {
        lines.push(format!(
            "An operator has accepted {undelivered} undelivered messages, which in_flight lists. \
             Any of them may have the other half of a trade."
        ));
    }
    if is_close && unchecked > 0 {
        lines.push(format!(
            "It is not checked whether these owe an amount to a field: {}.",
            name_unchecked(rows)
        ));
    }
    if late_commits > 0 {
        lines.push(format!(
            "The tables have {late_commits} commits that were on their way. The history ends before them."
        ));
    }
    lines.join("\n")
}

fn name_unchecked(SnapshotRows { unchecked, some_unchecked, .. }: &SnapshotRows) -> String {
    let named = some_unchecked.join("; ");
    match unchecked - some_unchecked.len() as u64 {
        0 => named,
        more => format!("{named}; and {more} more timers and tasks, which in_flight lists"),
    }
}

pub async fn list(remote: Remote, report: Report) -> Result<()> {
    let snapshots = remote.client().await?.snapshots().await?;
    let line = |Snapshot { id, time_ms, close }: &Snapshot| {
        format!("{id}  {}{}\n", date(*time_ms), if *close { "  close" } else { "" })
    };
    let words: String = snapshots.iter().map(line).collect();
    report.result(
        &json!({"snapshots": snapshots}),
        if words.is_empty() { "no snapshots" } else { &words },
    );
    Ok(())
}

/// Asks the node that the rest of the command has chosen, since one that is cut off has an old list.
async fn listed(remote: &Remote) -> Result<Vec<Snapshot>> {
    let mut list: Value = remote.insist(Method::GET, "/v1/snapshots", "").await?;
    Ok(serde_json::from_value(list["snapshots"].take())?)
}

async fn find_unless_dropped(remote: &Remote, id: &str) -> Result<Option<SnapshotCut>> {
    match find(remote, id).await {
        Err(_) if listed(remote).await?.iter().all(|it| it.id != id) => Ok(None),
        found => found.map(Some),
    }
}

pub async fn find(remote: &Remote, id: &str) -> Result<SnapshotCut> {
    remote.insist(Method::GET, &format!("/v1/snapshots/{id}"), "").await
}

/// A snapshot that an export or a shared store describes.
pub fn find_at(place: &str, id: &str) -> Result<SnapshotCut> {
    let snapshot = SnapshotCut::load(&ObjectStore::open(place)?, id);
    snapshot.with_context(|| format!("cannot read {place}"))?.with_context(|| {
        let name = SnapshotCut::file_name(id);
        format!("{place} does not know snapshot {id}; copy its {DESCRIPTION} there, as {name}")
    })
}

/// The snapshot that was written to a folder, if one was.
pub fn described_in(folder: &Path) -> Option<Result<SnapshotCut>> {
    Some(folder.join(DESCRIPTION)).filter(|it| it.exists()).map(|it| read(&it))
}

/// Describes in an export the snapshots that it reaches, of those that another place or else the cluster knows.
pub fn carry_over(
    from: Option<&str>,
    (remote, runtime): (&Remote, &Runtime),
    to: &str,
) -> Result<()> {
    let ids = match from {
        Some(place) => SnapshotCut::ids_in(&ObjectStore::open(place)?)?,
        None => runtime.block_on(listed(remote))?.into_iter().map(|it| it.id).collect(),
    };
    let store = create_privately(to)?;
    let lacking = &ids - &SnapshotCut::ids_in(&store)?;
    if lacking.is_empty() {
        return Ok(());
    }
    let export = Export::at(to)?;
    let carry = |id: &String| {
        let snapshot = match from {
            Some(place) => Some(find_at(place, id)?),
            None => runtime.block_on(find_unless_dropped(remote, id))?,
        };
        Ok(snapshot.filter(|it| export.reaches(it)).map_or(Ok(()), |it| it.save(&store))?)
    };
    // One that is damaged does not keep the others out.
    Vec::from_iter(lacking.iter().map(carry)).into_iter().collect()
}

pub fn id(text: &str) -> Result<String, &'static str> {
    let is_id = !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || it == '-');
    is_id.then(|| text.into()).ok_or("that is no snapshot's id; `crank snapshots` lists them")
}

fn is_in_earlier_format(place: &str) -> bool {
    let index = || {
        let file = ObjectStore::open(place).ok()?.get("index.json").ok()??;
        envelope::unwrap_json::<Value>(&file).ok()
    };
    index().is_some_and(|index| {
        index["format"].as_u64().is_some_and(|it| it <= format7::FORMAT.into())
    })
}

fn read(file: &Path) -> Result<SnapshotCut> {
    let read = || anyhow::Ok(serde_json::from_str(&crank_files::read_text(file)?)?);
    read().with_context(|| format!("cannot read {}", file.display()))
}
