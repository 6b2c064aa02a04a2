//! `crank vouch`: reopens kernels that have lost too many disks, and says what that cost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use crank_client::Method;
use crank_client::api::{Cluster, Kernel, Replica, ReplicaState};
use crank_kernel::{Gap, Recovery};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;

use crate::intervene::intervene;
use crate::remote::Remote;
use crate::report::Report;

const POLL_PAUSE: Duration = Duration::from_millis(100);

/// How long a replica that an earlier run has shown is asked again. A busy node misses a survey now and then.
const LISTED_PATIENCE: Duration = Duration::from_secs(5);

const RISK: &str = "Any later batch that only lost or unreachable disks hold is given up for good. \
    Requests in it were confirmed to clients and will be gone, and so will messages that it took in; \
    messages that it sent will stand. If a node or disk can still be brought back, do that instead. \
    A node that is left out now will halt when it returns, until its data folder is moved away.";

const NO_MAJORITY: &str = "A vouch lapses within seconds unless it reaches most of the kernel's voters, \
    and the nodes that it does not reach are too few to serve by themselves. See `crank status`. Bring \
    those nodes back or, if they are gone for good, start empty ones at their addresses, and vouch again.";

const CHANGED: &str =
    "Nothing was done. Bring it back or, to give it up as listed above, vouch again.";

const UNLISTED: &str =
    "Not every replica has noted this list, so a later run may give up more than it shows.";

#[derive(clap::Args)]
pub struct Options {
    /// The kernel that is shut, or several with commas between them
    #[arg(long, value_name = "K", required = true, value_delimiter = ',')]
    kernel: Vec<u32>,
    /// Go ahead. Without this, the command only says what may be lost
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Deserialize)]
struct Recoveries {
    recoveries: Vec<Recovery>,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let (began, mut kernels) = (Instant::now(), self.describe().await?);
        while self.accept_loss
            && kernels.iter().any(|kernel| !who_has_gone(kernel).is_empty())
            && began.elapsed() < LISTED_PATIENCE
        {
            tokio::time::sleep(POLL_PAUSE).await;
            kernels = self.describe().await?;
        }
        if let Some(Kernel { id, leader: Some(leader), .. }) =
            kernels.iter().find(|kernel| kernel.leader.is_some())
        {
            bail!(
                "kernel {id} is not shut: node {leader} leads it. What earlier reopenings found is \
                 at /v1/kernels/{id}/recoveries"
            );
        }
        let risk = kernels.iter().map(what_is_left).collect::<String>() + RISK;
        // The replicas keep the list, so that a later run gives up none that this one shows.
        let id = rand::random::<u64>();
        let listed = self.order_all(&kernels, |kernel| list(id, kernel)).await;
        if !self.accept_loss {
            let warning = listed.err().map(|error| format!("{UNLISTED} ({error})\n"));
            let warning = warning.unwrap_or_default();
            bail!("{risk}\n\n{warning}Nothing was done. To go ahead, add --accept-loss.");
        }
        let missing: String = kernels.iter().map(who_has_gone).collect();
        ensure!(missing.is_empty(), "{risk}\n\n{missing}{CHANGED}");
        listed?;
        self.order_all(&kernels, |_| format!("vouch?list={id}")).await?;

        self.wait_until_settled().await?;
        let reopened = self.describe().await?;
        let obstacles: String = reopened.iter().map(what_it_waits_for).collect();
        ensure!(obstacles.is_empty(), "{obstacles}");
        let (mut found, mut words) = (Vec::new(), format!("{risk}\n"));
        let cluster: Cluster = self.remote.survey("/v1/cluster").await?;
        for &Kernel { id, leader, .. } in &reopened {
            ensure!(leader.is_some(), "kernel {id} has not reopened yet. {NO_MAJORITY}");
            if cluster.control.as_ref().is_some_and(|control| control.id == id) {
                words += "\nThe control plane goes on from the newest map that any node has.\n";
                continue;
            }
            let path = format!("/v1/kernels/{id}/recoveries");
            let unfinished = || {
                format!("kernel {id} has not reopened yet; see `crank status`, and later {path}")
            };
            // The leader refuses reads until a majority has caught up with it.
            let asked = self.remote.insist::<Recoveries>(Method::GET, &path, "").await;
            let recovery = asked.with_context(unfinished)?.recoveries.pop();
            let recovery = recovery.with_context(unfinished)?;
            words += &what_was_found(id, &recovery);
            found.push(json!({"kernel": id, "recovery": recovery}));
        }
        report.result(&json!({"ok": true, "risk": risk, "kernels": found}), words);
        Ok(())
    }

    /// Gives an order to every replica that can be reached. A vouch lapses unless it reaches the others soon,
    /// so none may wait for a node that is slow.
    async fn order_all(&self, kernels: &[Kernel], order: impl Fn(&Kernel) -> String) -> Result<()> {
        let give = async |kernel: &Kernel, node| {
            intervene(&self.remote, node, kernel.id, &order(kernel)).await
        };
        let replicas = kernels.iter().flat_map(|kernel| {
            let reached = kernel.replicas.iter().filter(|it| it.state != ReplicaState::Unreachable);
            reached.map(|replica| give(kernel, replica.node))
        });
        join_all(replicas).await.into_iter().try_for_each(|told| told.map(drop))
    }

    async fn describe(&self) -> Result<Vec<Kernel>> {
        let cluster: Cluster = self.remote.survey("/v1/cluster").await?;
        let find = |&id: &u32| {
            let kernel = cluster.all_kernels().find(|kernel| kernel.id == id);
            kernel.cloned().with_context(|| format!("there is no kernel {id}"))
        };
        self.kernel.iter().map(find).collect()
    }

    /// Until they serve, or can get no further because another kernel is shut too, or time runs out.
    /// A large kernel or a busy machine takes any time to load and replay, so time counts only from when one was last at work.
    async fn wait_until_settled(&self) -> Result<()> {
        let (mut quiet_since, mut note_at) =
            (Instant::now(), Instant::now() + self.remote.timeout());
        while quiet_since.elapsed() < self.remote.timeout() {
            let cluster: Cluster = self.remote.survey("/v1/cluster").await?;
            let (ours, others): (Vec<_>, Vec<_>) =
                cluster.all_kernels().partition(|kernel| self.kernel.contains(&kernel.id));
            let is_blocked =
                others.into_iter().any(|it| is_shut(it) && cluster.kernels.contains(it));
            let has_settled = |leader: &Replica| {
                leader.state == ReplicaState::Serving || (is_blocked && says(leader, "reopened"))
            };
            let unsettled = ours.into_iter().filter(|it| !leader_of(it).is_some_and(has_settled));
            let replicas: Vec<_> = unsettled.flat_map(|kernel| &kernel.replicas).collect();
            if replicas.is_empty() {
                break;
            }
            if let Some((node, work)) =
                replicas.into_iter().find_map(|it| Some((it.node, work_of(it)?)))
            {
                quiet_since = Instant::now();
                if quiet_since >= note_at {
                    eprintln!("still waiting for node {node}, which is {work}");
                    note_at = quiet_since + self.remote.timeout();
                }
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(())
    }
}

/// The nodes whose replicas have answered.
fn sources(kernel: &Kernel) -> impl Iterator<Item = u64> {
    kernel.replicas.iter().filter(|it| it.committed.is_some()).map(|it| it.node)
}

fn list(id: u64, kernel: &Kernel) -> String {
    let nodes: Vec<_> = sources(kernel).map(|node| node.to_string()).collect();
    format!("list?list={id}&nodes={}", nodes.join(","))
}

/// Nothing, unless an earlier run has shown a replica that would now be given up.
fn who_has_gone(kernel: &Kernel) -> String {
    let listed: BTreeSet<_> = kernel.replicas.iter().flat_map(|it| &it.listed).collect();
    let gone = listed.into_iter().filter(|&&node| sources(kernel).all(|it| it != node));
    let id = kernel.id;
    gone.map(|node| {
        format!("An earlier run showed node {node} for kernel {id}, and it does not answer now.\n")
    })
    .collect()
}

fn leader_of(kernel: &Kernel) -> Option<&Replica> {
    kernel.replicas.iter().find(|replica| Some(replica.node) == kernel.leader)
}

fn is_shut(kernel: &Kernel) -> bool {
    kernel.leader.is_none() && kernel.replicas.iter().any(|replica| says(replica, "shut"))
}

/// What it is doing to get its state, unless something is known to be in the way.
fn work_of(replica: &Replica) -> Option<&'static str> {
    let is_stuck = says(replica, "has found none") || says(replica, "short of room");
    let works = ["loading a checkpoint", "running the batches that it missed"];
    works.into_iter().find(|work| says(replica, work) && !is_stuck)
}

fn says(replica: &Replica, word: &str) -> bool {
    replica.reason.as_ref().is_some_and(|reason| reason.contains(word))
}

fn what_is_left(kernel: &Kernel) -> String {
    let id = kernel.id;
    let mut words =
        format!("kernel {id} goes on from the furthest log or checkpoint among these:\n");
    for replica in &kernel.replicas {
        let standing = match replica.committed.max(replica.checkpoint) {
            None => "unreachable, so its disk is left out".to_owned(),
            Some(batch) => {
                let reason = replica.reason.as_deref().unwrap_or("its disk seems whole");
                format!("knows batch {batch} to be committed; {reason}")
            }
        };
        words += &format!("  node {}: {standing}\n", replica.node);
    }
    words + &what_it_waits_for(kernel)
}

/// Nothing, unless the kernel has no leader and a replica lacks the state that its log goes on from.
fn what_it_waits_for(kernel: &Kernel) -> String {
    let is_loading = |it: &&Replica| kernel.leader.is_none() && says(it, "loading a checkpoint");
    let warning = |replica: &Replica| {
        format!(
            "kernel {} cannot reopen until node {} has loaded the checkpoint that its log goes on \
             from. If that lasts, no reachable disk has it: bring back one that does, or stop that \
             node and vouch again, which gives up all that only it holds.\n",
            kernel.id, replica.node
        )
    };
    kernel.replicas.iter().filter(is_loading).map(warning).collect()
}

fn what_was_found(id: u32, recovery: &Recovery) -> String {
    let Recovery { batch, awaited, gaps, written_off, .. } = recovery;
    let mut words = format!("\nkernel {id} was reopened at batch {batch}.\n");
    if !awaited.is_empty() {
        // Until the reopening ends, every peer that has answered has a gap, be it empty.
        let advice = match awaited.iter().all(|&peer| gaps.iter().any(|it| it.peer == peer)) {
            true => {
                "If they serve, they are reading their histories: see that their leaders can read the shared store"
            }
            false => "Bring them back, or vouch for them too",
        };
        let awaited: Vec<_> = awaited.iter().map(ToString::to_string).collect();
        return words
            + &format!(
                "  It runs nothing until it has heard from kernels {}. {advice}, and \
                 then see /v1/kernels/{id}/recoveries.\n",
                awaited.join(", ")
            );
    }
    if gaps.is_empty() {
        return words
            + "  No other kernel had heard from a lost batch, so no message is affected.\n  \
               Requests that were under way go on. Those that lost batches may have answered are listed: see `crank incidents list`.\n";
    }
    for Gap { peer, lost, orphaned, in_doubt } in gaps {
        words += &format!(
            "  kernel {peer}: {lost} of its messages are lost, {in_doubt} were not \
             acknowledged, and it holds {orphaned} from lost batches\n"
        );
    }
    words
        + &format!(
            "  {written_off} waiting messages and tasks were given up. Any call that was lost will stall, \
             within 30 s unless a kernel is down.\n  The app's books may no longer balance: see `crank incidents list`.\n"
        )
}

#[test]
fn time_does_not_count_while_a_replica_replays() {
    let is_waited_for = |reason| {
        let replica = json!({"node": 1, "state": "catching_up", "reason": reason});
        work_of(&serde_json::from_value(replica).unwrap()).is_some()
    };
    assert!(is_waited_for("running the batches that it missed"));
    assert!(!is_waited_for("loading a checkpoint of batch 9 or later, but has found none"));
}

#[test]
fn a_peer_that_has_answered_and_reads_its_history_is_not_to_be_vouched_for() {
    let (peer, (batch, time, lost, in_doubt)) = (crank_kernel::KernelId(1), Default::default());
    let mut recovery =
        Recovery { batch, time, awaited: vec![peer], gaps: Vec::new(), written_off: 0 };
    assert!(what_was_found(0, &recovery).contains("vouch for them"));
    recovery.gaps.push(Gap { peer, lost, orphaned: 9, in_doubt });
    let words = what_was_found(0, &recovery);
    assert!(words.contains("shared store") && !words.contains("vouch"), "{words}");
}
