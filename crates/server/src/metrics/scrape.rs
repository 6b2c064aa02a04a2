//! The body of `/metrics`.
//!
//! A node speaks only of itself, so a scrape costs no other node anything and works without them. Every
//! label takes its values from a fixed list, or from the kernels that are here: none from a client.

use std::sync::atomic::Ordering::Relaxed;

use crank_control::{Group, Map, Standing};
use crank_node::{NodeId, ReplicaState, ReplicaStatus, Tally};
use strum::VariantNames;

use super::page::Page;
use super::{Ending, Metrics, process};
use crate::cluster::trust::Trust;
use crate::tail_sending::is_sender;

/// Counted from nought, so that Prometheus sees the first of each as a rise.
const USUAL_STATUSES: [u16; 12] = [202, 400, 401, 403, 404, 409, 413, 422, 429, 500, 503, 504];

/// All that goes on the page.
pub struct Scrape<'a> {
    pub me: NodeId,
    pub metrics: &'a Metrics,
    pub tally: Tally,
    pub replicas: Vec<ReplicaStatus>,
    pub map: &'a Map,
    pub trust: Option<&'a Trust>,
    pub has_shared_store: bool,
}

impl Scrape<'_> {
    pub fn render(&self) -> String {
        let mut page = Page::default();
        self.requests(&mut page);
        self.node(&mut page);
        self.replicas(&mut page);
        self.control(&mut page);
        process::describe(&mut page);
        page.0
    }

    fn requests(&self, page: &mut Page) {
        let Self { metrics, tally, .. } = self;
        page.labelled(
            ("crank_requests_total", "outcome"),
            "Calls and reads that came in here and were meant for a kernel.",
            Ending::VARIANTS.iter().zip(metrics.endings.iter().map(|it| it.get())),
        );
        page.histograms(
            "crank_request_duration_seconds",
            "From a request's arrival here to its final answer.",
            [("call", &metrics.calls.get()), ("read", &metrics.reads.get())]
                .map(|(kind, waits)| (Some(("kind", kind)), waits)),
        );
        page.histograms(
            "crank_stage_duration_seconds",
            "How long inputs waited in each stage. Saving and running overlap.",
            [
                ("door", &metrics.door.get()),
                ("gathering", &tally.gathering),
                ("saving", &tally.saving),
                ("running", &tally.running),
                ("gate", &tally.gate),
            ]
            .map(|(stage, waits)| (Some(("stage", stage)), waits)),
        );
        page.single("crank_batches_total", "Batches released by leaders here.", tally.batches);
        page.single("crank_deliveries_total", "Deliveries in those batches.", tally.deliveries);
        page.single(
            "crank_carried_packets_total",
            "Their packets for other kernels that went through followers.",
            tally.carried_packets,
        );
        page.single(
            "crank_shared_views_total",
            "Reads that took the result of an identical view on a replica here.",
            tally.shared_views,
        );
        page.single(
            "crank_combined_reads_total",
            "Reads of split actors that came in here and were answered.",
            tally.combined_reads,
        );
        page.single(
            "crank_combined_passes_total",
            "Rounds of fences for those reads.",
            tally.passes,
        );

        let mut answers = metrics.answers.lock().clone();
        answers.insert(200, metrics.answers_ok.get());
        for status in USUAL_STATUSES {
            answers.entry(status).or_default();
        }
        let help = "HTTP responses of all routes, and lines of streams.";
        page.labelled(("crank_answers_total", "status"), help, answers);
    }

    fn node(&self, page: &mut Page) {
        let (metrics, member) = (self.metrics, self.map.node(self.me));
        let zone = member.map(|member| member.profile.zone.clone()).unwrap_or_default();
        page.info(
            "crank_node_info",
            "Who this node is.",
            &[
                ("node", &self.me),
                ("site", &zone.site),
                ("zone", &zone.name),
                ("release", &env!("CARGO_PKG_VERSION")),
            ],
        );
        let is_draining = member.is_some_and(|member| {
            matches!(member.standing, Standing::Draining | Standing::Removing)
        });
        let is_short = metrics.disk_short.load(Relaxed);
        let (memory, usage) = *metrics.memory.lock();
        for (name, help, sample) in [
            ("crank_node_replicas", "Replicas that it holds.", self.replicas.len() as u64),
            (
                "crank_index_missing_batches",
                "Batches that its index has yet to compute again.",
                metrics.unindexed_batches.load(Relaxed),
            ),
            ("crank_node_draining", "1 if it is to be emptied.", is_draining.into()),
            ("crank_node_disk_short", "1 if its disk is short of room.", is_short.into()),
            (
                "crank_node_contended",
                "1 if its threads wait for cores, so that it saves packets.",
                metrics.is_contended.load(Relaxed).into(),
            ),
            (
                "crank_node_memory_short",
                "1 if it refuses growth, and 2 if all requests.",
                memory as u64,
            ),
            ("crank_node_memory_limit_bytes", "How large it could become.", usage.limit_bytes()),
            (
                "crank_archive_failures_total",
                "Failed tries at the shared store.",
                metrics.archive_failures.get(),
            ),
            (
                "crank_archive_damage_total",
                "Times that a file of the shared store was found damaged or missing.",
                metrics.archive_damage.get(),
            ),
            ("crank_rounds_total", "Rounds of the node's loop.", metrics.rounds.get()),
            (
                "crank_runs_total",
                "Runs of kernels, each with some batches or reads.",
                metrics.runs.get(),
            ),
            ("crank_log_writes_total", "Kernels' writes to the log.", metrics.log_writes.get()),
            (
                "crank_peer_messages_dropped_total",
                "Dropped at a full queue.",
                metrics.peer_messages_dropped.get(),
            ),
            (
                "crank_peer_connections_refused_total",
                "Failed handshakes.",
                metrics.peer_connections_refused.get(),
            ),
        ] {
            page.single(name, help, sample);
        }
        let help = "How long the log took to write and sync.";
        page.histograms("crank_log_sync_seconds", help, [(None, &metrics.log_syncs.get())]);

        if let Some(trust) = self.trust {
            let left_s = trust.expires_s().saturating_sub(crank_trust::now_ms() / 1000);
            let help = "Until this node's certificate expires.";
            page.single("crank_certificate_expires_seconds", help, left_s);
            let help = "How long that certificate was made to last.";
            page.single("crank_certificate_lifetime_seconds", help, trust.lifetime_s());
        }

        let mut remarks = metrics.remarks.lock().clone();
        for kind in crank_node::Remark::NAMES.iter().chain(crank_storage::Remark::NAMES) {
            remarks.entry(kind).or_default();
        }
        let help = "Notable things that happened to replicas.";
        page.labelled(("crank_remarks_total", "kind"), help, remarks);
    }

    fn replicas(&self, page: &mut Page) {
        let mut gauge = |name: &str, help, value: &dyn Fn(&ReplicaStatus) -> u64| {
            let samples = self.replicas.iter().map(|it| (it.kernel, value(it)));
            page.labelled((&format!("crank_replica_{name}"), "kernel"), help, samples);
        };
        let in_map = |replica: &ReplicaStatus, test: fn(&Group) -> bool| {
            self.map.group(replica.kernel).is_some_and(test).into()
        };
        gauge("serving", "1 if it serves.", &|it| (it.state == ReplicaState::Serving).into());
        gauge("halted", "1 if it has halted.", &|it| (it.state == ReplicaState::Halted).into());
        gauge("shut", "1 if confirmed requests may be only on lost disks.", &|it| it.shut.into());
        gauge("leads", "1 if it leads.", &|it| (it.leader == Some(self.me)).into());
        gauge("moving", "1 if its kernel is changing nodes.", &|it| in_map(it, Group::is_moving));
        gauge("misfit", "1 if its kernel waits to have the right number of replicas.", &|it| {
            in_map(it, |group| group.wanted.len() != group.size)
        });
        gauge("term", "Its Raft term.", &|it| it.term);
        gauge("batch", "The last batch that has passed its gate.", &|it| it.batch.0);
        gauge("committed", "The last batch known to be committed.", &|it| it.committed.0);
        gauge("checkpoint", "The batch of its newest checkpoint.", &|it| it.checkpoint.0);
        gauge("stored", "The shared store has every batch up to this.", &|it| it.stored.0);
        gauge("history", "Its history has no gap up to this batch.", &|it| it.history.0);
        gauge("unacknowledged_messages", "Sent to other kernels, with no ack yet.", &|it| {
            it.unacknowledged
        });
        // A replica that is behind or halted may count some that were closed long ago.
        gauge("stalled_tasks", "Its kernel's tasks that wait for an operator.", &|it| {
            if it.answers { it.stalled_tasks } else { 0 }
        });
        gauge("stuck_streams", "Kernels that have sent it no ack for seconds.", &|it| {
            it.stuck_streams.len() as u64
        });

        // The control plane's history stays on its disks.
        let is_shared =
            |it: &&ReplicaStatus| self.has_shared_store && it.kernel != self.map.control();
        let senders =
            self.replicas.iter().filter(|it| is_shared(it) && is_sender(self.me, it.leader));
        let archived = self.metrics.archived.lock().clone();
        let lags = Vec::from_iter(senders.map(|it| {
            let sent = archived.get(&it.kernel);
            let held = sent.map_or(it.stored, |sent| sent.through.max(it.stored));
            let batches = it.batch.0.saturating_sub(held.0);
            let age = sent.filter(|_| batches > 0).map(|sent| sent.at.elapsed());
            (it.kernel, batches, age.unwrap_or_default().as_millis() as u64)
        }));
        page.labelled(
            ("crank_archive_lag_batches", "kernel"),
            "Released batches that the shared store is not known to have, at the replica that sends them.",
            lags.iter().map(|it| (it.0, it.1)),
        );
        page.labelled(
            ("crank_archive_lag_seconds", "kernel"),
            "The most that the oldest of those can have waited.",
            lags.iter().map(|it| (it.0, it.2 as f64 / 1000.0)),
        );
    }

    fn control(&self, page: &mut Page) {
        let map = self.map;
        let steers = |it: &ReplicaStatus| it.kernel == map.control() && it.leader == Some(self.me);
        let leads = self.replicas.iter().any(steers);
        for (name, help, sample) in [
            ("crank_map_version", "The version of its copy of the cluster map.", map.version().0),
            ("crank_map_nodes", "Nodes in that map.", map.nodes().count() as u64),
            (
                "crank_map_kernels",
                "Kernels, not counting the control plane's.",
                map.control().0.into(),
            ),
            (
                "crank_rules_outdated",
                "1 if the cluster has yet to switch to the latest rules that this node knows.",
                (map.policy().rules < crank_kernel::RULES).into(),
            ),
            ("crank_control_leads", "1 if it leads the control plane.", leads.into()),
        ] {
            page.single(name, help, sample);
        }
        if let Some(census) = &*self.metrics.census.lock() {
            if leads {
                let help = "Nodes that did not answer the control plane's last survey.";
                page.single("crank_control_nodes_down", help, census.nodes_down);
                let help = "1 if so many are down that none is healed around.";
                page.single("crank_control_outage", help, u8::from(census.is_outage));
            }
            // A cluster in one site is known not to outlast it.
            if census.sites.len() > 1 {
                let sites = census.sites.iter();
                let needed = sites.clone().map(|it| (&it.name, u64::from(it.needed.is_some())));
                let help = "1 if the cluster could not lose this site now.";
                page.labelled(("crank_site_needed", "site"), help, needed);
                let up = sites.filter(|it| !it.lost).map(|it| (&it.name, it.up as u64));
                let help = "Nodes that answer, in each site that was not declared lost.";
                page.labelled(("crank_site_nodes_up", "site"), help, up);
            }
        }
    }
}
