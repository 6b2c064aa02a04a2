//! Auditors are told what clients were told, on the oracle's programs: with crowded actors, cancels, outages, deploys and recoveries.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

use crank_audit::{Json, Period, Subject, WhatIf};
use crank_kernel::{
    ActorId, Batch, BatchIndex, Candidate, Content, Delivery, InFlightKind, Kernel, KernelId,
    Notice, Outcome, Request, RequestId, Settings, Source,
};
use crank_oracle::{App, Feature, Loss, Story};
use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;
use rayon::prelude::*;
use serde_json::json;

use crate::record::Record;

static APP: LazyLock<App> = LazyLock::new(App::build);

/// A story that has been run.
struct Told {
    name: String,
    logs: Vec<Vec<Batch>>,
    record: Record,
    is_recovered: bool,
}

impl Told {
    fn new(name: String, story: &Story) -> Self {
        Self::of(story.record(&APP).unwrap_or_else(|it| panic!("{name}: {it}")), name)
    }

    fn of(logs: Vec<Vec<Batch>>, name: String) -> Self {
        let record = Record::run_in(APP.sandbox().clone(), &logs, Settings::new(logs.len() as u32));
        Self { name, logs, record, is_recovered: false }
    }

    fn written(text: &str) -> Self {
        Self::new(text.into(), &text.parse().unwrap())
    }

    /// The same after recoveries that lose nothing, each with another cut.
    fn redone(text: &str) -> impl ParallelIterator<Item = Self> {
        (0..40).into_par_iter().map(move |seed| {
            let loss = [Loss::Nothing, Loss::NothingTwice][seed as usize % 2];
            let logs = text.parse::<Story>().unwrap().record_recovered(&APP, (loss, seed));
            Self::of(logs.unwrap(), format!("{text}\nseed {seed} after {loss:?}"))
        })
    }

    /// Requests move to the kernel of a crowded cell, while a workflow sleeps there across several checkpoints.
    fn crowd() -> Self {
        let cells = String::from_iter((0..9).map(|it| format!("cell c{it}\n")));
        let request = |it| {
            let (at, end) = (it / 4, if it % 7 == 6 { "fail" } else { "" });
            let shared = "set emit timer 5 { emit } send c8 { }";
            format!("at {at} r{it} run c{} call c0 {{ {shared} }} {end}\n", 1 + it % 7)
        };
        let sleeper = "at 0 sleeper relay c0 sleep 300\n";
        let crowd =
            format!("kernels 3\n{cells}{sleeper}{}", String::from_iter((0..40).map(request)));
        let crowd = Self::new("the crowd".into(), &crowd.parse().unwrap());
        let is_move =
            |it: &Delivery| it.content == Content::Transaction("decide this request here".into());
        assert!(crowd.record.deliveries.iter().any(is_move), "no request has moved");
        crowd
    }

    /// That one and some drawn ones. Half as many again have chains of forwards, and have been through recoveries.
    fn all(seeds: Range<u64>) -> impl ParallelIterator<Item = Self> {
        let story = |seed| Story::draw(seed, &Feature::all(), None);
        let recovered = move |seed: u64| {
            let loss = [Loss::Batches, Loss::Nothing, Loss::Batches, Loss::NothingTwice]
                [seed as usize % 4];
            let logs = story(seed).with_relays().record_recovered(&APP, (loss, seed));
            let name = format!("seed {seed} after {loss:?}");
            let logs = logs.unwrap_or_else(|it| panic!("{name}: {it}"));
            Self { is_recovered: true, ..Self::of(logs, name) }
        };
        let recovered = (seeds.start..seeds.end / 2).into_par_iter().map(recovered);
        let drawn =
            seeds.into_par_iter().map(move |it| Self::new(format!("seed {it}"), &story(it)));
        rayon::iter::once(Self::crowd()).chain(drawn).chain(recovered)
    }

    fn new_kernel(&self, id: usize) -> Kernel {
        let settings = Settings::new(self.logs.len() as u32);
        Kernel::new(KernelId(id as u32), settings, APP.sandbox().clone())
    }

    /// What clients have sent, and what they were told.
    fn answers(&self) -> BTreeMap<RequestId, (Request, Outcome)> {
        let mut answers = BTreeMap::new();
        for (id, log) in self.logs.iter().enumerate() {
            let sent = log.iter().flat_map(|it| &it.inputs).filter_map(|it| it.request());
            let sent = BTreeMap::from_iter(sent.map(|it| (it.digest(), it)));
            let mut kernel = self.new_kernel(id);
            for notice in log.iter().flat_map(|it| kernel.run(it).unwrap().notices) {
                if let Notice::Finished(it) = notice {
                    answers.insert(it.request, (sent[&it.request.key].clone(), it.outcome));
                }
            }
        }
        answers
    }

    fn what_if(&self, candidate: &Candidate) -> WhatIf {
        self.what_if_on(1, candidate)
    }

    fn what_if_on(&self, jobs: usize, candidate: &Candidate) -> WhatIf {
        let tried =
            self.record.auditor(jobs).what_if(candidate, None, Period::default(), usize::MAX);
        tried.unwrap_or_else(|it| panic!("{}: {it}", self.name))
    }
}

/// The oracle's app, with one word in place of another.
fn candidate(word: &str, other: &str) -> Candidate {
    let mut module = crank_forge::app("oracle").to_vec();
    for place in Vec::from_iter(memchr::memmem::find_iter(&module, word)) {
        module[place..][..word.len()].copy_from_slice(other.as_bytes());
    }
    Candidate::load(APP.sandbox(), &module).unwrap()
}

/// The texts and numbers in each row of a table.
fn rows_in(table: &Path) -> Vec<BTreeMap<String, String>> {
    let files = fs::read_dir(table).unwrap().map(|it| File::open(it.unwrap().path()).unwrap());
    let text = |(name, cell)| match cell {
        Field::Str(text) => Some((name, text)),
        Field::Long(number) => Some((name, number.to_string())),
        _ => None,
    };
    let rows = files.flat_map(|it| SerializedFileReader::new(it).unwrap());
    rows.map(|it| it.unwrap().into_columns().into_iter().filter_map(text).collect()).collect()
}

#[test]
fn what_if_with_the_module_that_ran_finds_no_difference() {
    let candidate = candidate("emitted", "emitted");
    Told::all(0..150).for_each(|told| {
        let tried = told.what_if(&candidate);
        let first = serde_json::to_string(&tried.differences.first()).unwrap();
        assert_eq!((tried.different, tried.skipped), (0, 0), "{}: {first}", told.name);
    });
}

#[test]
fn what_if_counts_each_delivery_once_on_any_number_of_threads() {
    let candidates = [candidate("emitted", "emitted"), candidate("emitted", "EMITTED")];
    Told::all(0..24).for_each(|told| {
        for candidate in &candidates {
            let [alone, shared] = [1, 32].map(|jobs| {
                let WhatIf { same, different, skipped, differences } =
                    told.what_if_on(jobs, candidate);
                (
                    same,
                    different,
                    skipped,
                    Vec::from_iter(differences.iter().map(|it| it.delivery.id)),
                )
            });
            assert_eq!(alone, shared, "{}", told.name);
        }
    });
}

#[test]
fn what_if_finds_a_planted_change_wherever_it_would_have_shown() {
    let candidate = candidate("emitted", "EMITTED");
    Told::all(0..60).for_each(|told| {
        let tried = told.what_if(&candidate);
        let found = tried.differences.iter().flat_map(|it| &it.recorded.events);
        let found = BTreeSet::from_iter(found.map(|it| it.data.text()));
        let events = told.record.deliveries.iter().flat_map(|it| &it.events);
        for data in events.filter(|it| it.topic == "emitted").map(|it| Json::of(&it.data)) {
            // A workflow that has differed once is not played further.
            assert!(found.contains(data.text()) || tried.skipped > 0, "{}: {data}", told.name);
        }
    });
}

#[test]
fn what_if_tries_a_transaction_that_a_part_has_failed_whole() {
    // The candidate's purses lack what they are to pay with.
    let candidate = candidate("cash", "gold");
    let too_deep = |id| (0..70).fold(String::new(), |inner, _| format!("call {id} {{ {inner} }}"));
    let mut far = 0;
    for cell in ["c0", "c1", "c2", "c3", "c4", "c5"] {
        let by_root = format!("run p0 try add -3 carry {}", too_deep(cell));
        let by_part = format!("run {cell} call p0 {{ add -3 {} }}", too_deep("p0"));
        for request in [by_root, by_part] {
            let story = format!("kernels 2\ncell {cell}\npurse p0 5\nat 0 r1 {request}");
            let told = Told::written(&story);
            if told.record.deliveries.iter().any(|it| !it.sends.is_empty()) {
                let differences = told.what_if(&candidate).differences;
                assert!(differences.iter().any(|it| it.delivery.batch.0 > 2), "{story}");
                far += 1;
            }
        }
    }
    assert!(far > 0);
}

#[test]
fn what_if_lists_a_root_that_calls_otherwise_once() {
    let (candidate, mut far) = (candidate("cash", "gold"), 0);
    for cell in ["c0", "c1", "c2", "c3", "c4", "c5"] {
        let request = format!("run p0 try add -3 carry call {cell} {{ get }}");
        let story = format!("kernels 2\ncell {cell}\npurse p0 5\nat 0 r1 {request}");
        let told = Told::written(&story);
        if told.record.deliveries.iter().any(|it| !it.sends.is_empty()) {
            let differences = told.what_if(&candidate).differences.into_iter();
            let of_request = differences.filter(|it| it.delivery.batch.0 > 2);
            assert_eq!(of_request.count(), 1, "{story}");
            far += 1;
        }
    }
    assert!(far > 0);
}

#[test]
fn each_answered_request_has_one_row_with_its_key_method_and_result() {
    Told::all(0..60).for_each(|told| {
        let folder = tempfile::tempdir().unwrap();
        told.record.auditor(4).tabulate(None, folder.path()).unwrap();
        let rows = rows_in(&folder.path().join("deliveries"));
        for (id, (request, outcome)) in told.answers() {
            let only = |column: &str, wanted: &[&str]| {
                let own = rows.iter().filter(|it| it.get(column) == Some(&id.to_string()));
                let [row] = Vec::from_iter(own)[..] else { panic!("{}: {id}", told.name) };
                Vec::from_iter(wanted.iter().map(|it| row.get(*it).cloned().unwrap_or_default()))
            };
            let (key, argument) = (request.key().to_string(), Json::of(request.argument()));
            let call = [&key, request.address().id, request.method(), argument.text()];
            let columns = ["idempotency_key", "actor_id", "method", "argument"];
            assert_eq!(only("request", &columns), call, "{}", told.name);
            assert_eq!(only("answered", &columns), call, "{}", told.name);
            let ending = match &outcome {
                Outcome::Returned(result) => ["returned".into(), Json::of(result).to_string()],
                Outcome::Stalled(_) => ["stalled".into(), String::new()],
                _ => ["failed".into(), String::new()],
            };
            assert_eq!(only("answered", &["status", "result"]), ending, "{}", told.name);
        }
    });
}

#[test]
fn a_trace_has_its_request_all_its_events_and_timers_and_nothing_pending() {
    Told::all(0..25).for_each(|told| {
        let (deliveries, auditor) = (&told.record.deliveries, told.record.auditor(1));
        let by_id = BTreeMap::from_iter(deliveries.iter().map(|it| (it.id, it)));
        let causes = |it: &Delivery| {
            let cause = |it: &&Delivery| match it.source {
                Source::Delivery(cause) if told.is_recovered => by_id.get(&cause).copied(),
                Source::Delivery(cause) => Some(by_id[&cause]),
                Source::Request(_) => None,
            };
            let all = std::iter::successors(Some(by_id[&it.id]), cause);
            Vec::from_iter(all.map(|it| (it.id, &it.content)))
        };
        let first_cause = |it| causes(it).pop().map(|it| it.0);
        // A redo may try a request several times, or give it an outcome without running it.
        let admissions = deliveries.iter().filter(|it| it.id.batch.0 > 2);
        let admissions = BTreeMap::from_iter(admissions.filter_map(|it| Some((it.admitted?, it))));
        for (request, (_, outcome)) in told.answers() {
            let trace = auditor.trace(Subject::Request(request), 10_000).unwrap();
            let [traced, told_client] =
                [trace.outcome, Some((&outcome).into())].map(|it| json!(it));
            assert_eq!(traced, told_client, "{}: {request}", told.name);
            let admission = admissions.get(&request);
            let Some(&admission) = admission else { continue };
            if trace.deliveries.is_empty() {
                assert!(told.is_recovered, "{}: {request} has an empty trace", told.name);
                continue;
            }
            let first = first_cause(admission);
            for subject in [Subject::Request(request), Subject::Delivery(admission.id)] {
                let (trace, name) = (auditor.trace(subject, 10_000).unwrap(), &told.name);
                assert_eq!(trace.request, Some(request.to_string()), "{name}: {subject:?}");
                assert!(trace.outcome.is_some(), "{name}: {subject:?}");
                assert!(trace.pending.is_empty(), "{name}: {subject:?}: {:?}", trace.pending);
                let found = BTreeSet::from_iter(trace.deliveries.iter().map(|it| it.delivery.id));
                assert_eq!(trace.deliveries.first().map(|it| it.delivery.id), first, "{name}");
                let has_effects = |it: &&Delivery| !it.events.is_empty() || !it.alarms.is_empty();
                // In a redo a cancel is put under its request, but a command has caused it.
                let is_cancels = |it: &&Delivery| {
                    told.is_recovered
                        && matches!(causes(by_id[&it.id]).pop(), Some((_, Content::Cancel(_))))
                };
                for it in deliveries.iter().filter(has_effects).filter(|it| !is_cancels(it)) {
                    let is_right = found.contains(&it.id) == (first_cause(it) == first);
                    assert!(is_right, "{name}: {subject:?} has {found:?}: {:?}", causes(it));
                }
            }
        }
    });
}

#[test]
fn a_trace_has_the_cancels_that_a_recovery_redid_on_any_kernel_and_no_others() {
    let redone = Content::Cancel("end it as at first".into());
    for request in [
        "relay c0 sleep 9000",
        "relay c0 relay c1 { relay c2 { sleep 9000 } }",
        "saga c0 work p0 { hold -1 } work p1 { hold -9 wait 9000 }",
    ] {
        let story = format!(
            "kernels 3\ncell c0\ncell c1\ncell c2\npurse p0 5\npurse p1 5\n\
             at 9 r1 {request}\nat 9 r2 {request}\nat 40 cancel r1\nat 40 cancel r2\n\
             at 90 last run c0 set"
        );
        let check = |told: Told| {
            let mut traced = Vec::new();
            for (request, (_, outcome)) in told.answers() {
                let trace = told.record.auditor(2).trace(Subject::Request(request), 999).unwrap();
                let outcome = crank_audit::OutcomeView::from(&outcome);
                assert_eq!(json!(trace.outcome), json!(outcome), "{}", told.name);
                assert!(trace.pending.is_empty(), "{}: {:?}", told.name, trace.pending);
                traced.extend(trace.deliveries.iter().map(|it| it.delivery.id));
            }
            let all = told.record.deliveries.iter();
            let cancels = all.filter(|it| it.content == redone && it.handler.is_some());
            let counts = cancels.map(|it| traced.iter().filter(|id| **id == it.id).count());
            let counts = Vec::from_iter(counts);
            assert!(counts.iter().all(|it| *it == 1), "{}: {counts:?}", told.name);
            counts.len()
        };
        assert!(Told::redone(&story).map(check).sum::<usize>() > 0, "none was redone: {story}");
    }
}

#[test]
fn the_trace_of_what_a_cancel_has_done_is_that_of_its_request() {
    for request in [
        "relay c0 relay c1 { relay c2 { sleep 9000 } }",
        "saga c0 work p0 { hold -1 } work p1 { hold -9 wait 9000 }",
    ] {
        let story = format!(
            "kernels 3\ncell c0\ncell c1\ncell c2\npurse p0 5\npurse p1 5\n\
             at 9 r1 {request}\nat 9 r2 {request}\nat 40 cancel r1\nat 40 cancel r2\n\
             at 90 last run c0 set"
        );
        let check = |told: Told| {
            let trace = |subject| told.record.auditor(1).trace(subject, 999).unwrap();
            for request in told.answers().into_keys() {
                let whole = trace(Subject::Request(request));
                for id in whole.deliveries.iter().map(|it| it.delivery.id) {
                    let its = trace(Subject::Delivery(id));
                    assert_eq!(its.request, whole.request, "{}: {id}", told.name);
                    assert_eq!(json!(its), json!(whole), "{}: {id}", told.name);
                }
            }
        };
        check(Told::written(&story));
        Told::redone(&story).for_each(check);
    }
}

#[test]
fn an_earlier_trace_goes_on_past_wakes_that_waited_for_their_turns_in_a_redo() {
    let check = |told: Told| {
        let deliveries = &told.record.deliveries;
        let last_admission = deliveries.iter().rfind(|it| it.admitted.is_some()).unwrap();
        let Delivery { id, admitted, .. } = *last_admission;
        let auditor = told.record.auditor(1);
        let sequels = auditor.traces_after_upgrade(admitted, (id.kernel, vec![id]), 99).unwrap();
        assert!(matches!(&sequels[..], [(_, it)] if it.outcome.is_some()), "{}", told.name);
        deliveries.iter().any(|it| it.is_held_back)
    };
    let story = "kernels 1\ncell c0\nat 9 r1 relay c0 sleep 30";
    assert!(Told::redone(story).map(check).filter(|it| *it).count() > 0, "no wake has waited");
}

#[test]
fn the_tables_of_a_cut_and_the_state_of_each_purse_agree_wherever_the_history_ends() {
    Told::all(0..60).for_each(|told| {
        let longest = told.logs.iter().map(Vec::len).max().unwrap();
        for end in
            [5, 9, 14, 22, 35, 60].into_iter().take_while(|it| *it < longest).chain([longest])
        {
            let logs = told.logs.iter().map(|it| it[..end.min(it.len())].to_vec()).collect();
            let (start, folder) = (
                Told::of(logs, format!("{} up to {end}", told.name)),
                tempfile::tempdir().unwrap(),
            );
            let auditor = start.record.auditor(2);
            let cut = auditor.tabulate_cut(None, &["balances"], folder.path()).unwrap();
            let logs = told.logs.iter().zip(cut).map(|(log, end)| log[..end.0 as usize].to_vec());
            let start = Told::of(logs.collect(), start.name.clone());
            for row in rows_in(&folder.path().join("balances")) {
                let purse = ActorId::new("purse", &row["actor_id"]);
                let state = start.record.auditor(2).state(&purse, None, 99).unwrap();
                let whole = || {
                    let account =
                        state.home.rows.iter().find(|it| it.key.text().contains("cash"))?;
                    json!(account.value)["owned"].as_u64()
                };
                let total = state.totals.as_ref().map_or_else(whole, |it| it.get("cash").copied());
                assert_eq!(
                    total.unwrap_or(0).to_string(),
                    row["amount"],
                    "{}: {purse}",
                    start.name
                );
            }
        }
    });
}

#[test]
fn a_split_purse_that_pays_itself_has_the_same_total_after_every_batch() {
    let pay = |it| {
        format!(
            "at {} r{it} run c{} near p0 {{ add -1 }} call p0 {{ add 1 }}\n",
            40 + 5 * it,
            it % 4
        )
    };
    let start =
        "kernels 3\ncell c0\ncell c1\ncell c2\ncell c3\npurse p0 1000\nat 0 split split p0\n";
    let told = Told::written(&(start.to_owned() + &String::from_iter((0..12).map(pay))));
    let (auditor, purse) = (told.record.auditor(3), ActorId::new("purse", "p0"));
    let end = auditor.state(&purse, None, 0).unwrap().home.batch;
    let states =
        (3..=end.0.min(60)).map(|it| auditor.state(&purse, Some(BatchIndex(it)), 0).unwrap());
    let totals = Vec::from_iter(states.filter_map(|it| Some(it.totals?["cash"])));
    assert!(totals.len() > 20 && totals.iter().all(|it| *it == 1000), "{totals:?}");
}

#[test]
fn work_in_flight_is_listed_once_and_only_if_it_was_sent() {
    let told = Told::crowd();
    let answers = told.answers();
    let has_failed = |path: &str| {
        let is_it = |it: &Request| Json::of(it.argument()).text().contains(&format!("\"{path}\""));
        answers.values().any(|it| is_it(&it.0) && !matches!(it.1, Outcome::Returned(_)))
    };
    for (id, log) in told.logs.iter().enumerate() {
        let mut kernel = told.new_kernel(id);
        for batch in log {
            kernel.run(batch).unwrap();
            let (mut listed, open) = (Vec::new(), kernel.open_requests());
            kernel.visit_in_flight(|it| listed.push(it)).unwrap();
            for work in &listed {
                let call = work.invocation.as_ref().expect("no commit is listed");
                let job: serde_json::Value =
                    serde_json::from_str(Json::of(&call.argument).text()).unwrap();
                let path = job["path"].as_str().unwrap().split('.').next().unwrap();
                match work.kind {
                    InFlightKind::Request => {
                        assert_eq!(kernel.locate(&call.actor).unwrap().1.0, id as u32)
                    }
                    _ => assert!(!has_failed(path), "{work:?}"),
                }
            }
            assert_eq!(
                BTreeSet::from_iter(listed.iter().filter_map(|it| it.request)),
                BTreeSet::from_iter(open)
            );
        }
    }
}
