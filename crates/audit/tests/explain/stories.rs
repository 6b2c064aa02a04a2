//! Auditors are told what clients were told, on the oracle's programs: with crowded actors, cancels, outages and deploys.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::sync::LazyLock;

use crank_audit::{Json, Period, Subject, WhatIf};
use crank_kernel::{
    Batch, Candidate, Content, Delivery, InFlightKind, Kernel, KernelId, Notice, Outcome, Request,
    RequestId, Settings, Source,
};
use crank_oracle::{App, Feature, Story};
use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;

use crate::record::Record;

static APP: LazyLock<App> = LazyLock::new(App::build);

/// A story that has been run.
struct Told {
    name: String,
    logs: Vec<Vec<Batch>>,
    record: Record,
}

impl Told {
    fn new(name: String, story: &Story) -> Self {
        let logs = story.record(&APP).unwrap_or_else(|it| panic!("{name}: {it}"));
        let record = Record::run_in(APP.sandbox().clone(), &logs, Settings::new(logs.len() as u32));
        Self { name, logs, record }
    }

    fn written(text: &str) -> Self {
        Self::new(text.into(), &text.parse().unwrap())
    }

    /// Some drawn ones, and one in which requests move to the kernel of a crowded cell.
    fn all(seeds: Range<u64>) -> impl Iterator<Item = Self> {
        let cells = String::from_iter((0..9).map(|it| format!("cell c{it}\n")));
        let request = |it| {
            let (at, end) = (it / 4, if it % 7 == 6 { "fail" } else { "" });
            let shared = "set emit timer 5 { emit } send c8 { }";
            format!("at {at} r{it} run c{} call c0 {{ {shared} }} {end}\n", 1 + it % 7)
        };
        let crowd = format!("kernels 3\n{cells}{}", String::from_iter((0..40).map(request)));
        let crowd = Self::new("the crowd".into(), &crowd.parse().unwrap());
        let is_move =
            |it: &Delivery| it.content == Content::Transaction("decide this request here".into());
        assert!(crowd.record.deliveries.iter().any(is_move), "no request has moved");
        let drawn = |it| Self::new(format!("seed {it}"), &Story::draw(it, &Feature::all(), None));
        [crowd].into_iter().chain(seeds.map(drawn))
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
        let tried = self.record.auditor(1).what_if(candidate, None, Period::default(), usize::MAX);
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

#[test]
fn what_if_with_the_module_that_ran_finds_no_difference() {
    let candidate = candidate("emitted", "emitted");
    for told in Told::all(0..150) {
        let tried = told.what_if(&candidate);
        let first = serde_json::to_string(&tried.differences.first()).unwrap();
        assert_eq!((tried.different, tried.skipped), (0, 0), "{}: {first}", told.name);
    }
}

#[test]
fn what_if_finds_a_planted_change_wherever_it_would_have_shown() {
    let candidate = candidate("emitted", "EMITTED");
    for told in Told::all(0..60) {
        let tried = told.what_if(&candidate);
        let found = tried.differences.iter().flat_map(|it| &it.recorded.events);
        let found = BTreeSet::from_iter(found.map(|it| it.data.text()));
        let events = told.record.deliveries.iter().flat_map(|it| &it.events);
        for data in events.filter(|it| it.topic == "emitted").map(|it| Json::of(&it.data)) {
            // A workflow that has differed once is not played further.
            assert!(found.contains(data.text()) || tried.skipped > 0, "{}: {data}", told.name);
        }
    }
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
fn each_answered_request_has_one_row_with_its_key_method_and_result() {
    for told in Told::all(0..60) {
        let (folder, mut rows) = (tempfile::tempdir().unwrap(), Vec::new());
        told.record.auditor(4).tabulate(None, folder.path()).unwrap();
        for file in fs::read_dir(folder.path().join("deliveries")).unwrap() {
            let file = File::open(file.unwrap().path()).unwrap();
            for row in SerializedFileReader::new(file).unwrap() {
                let text = |(name, cell)| match cell {
                    Field::Str(text) => Some((name, text)),
                    _ => None,
                };
                let cells = row.unwrap().into_columns().into_iter();
                rows.push(BTreeMap::<String, _>::from_iter(cells.filter_map(text)));
            }
        }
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
    }
}

#[test]
fn a_trace_has_its_request_all_its_events_and_timers_and_nothing_pending() {
    for told in Told::all(0..25) {
        let (deliveries, auditor) = (&told.record.deliveries, told.record.auditor(1));
        let by_id = BTreeMap::from_iter(deliveries.iter().map(|it| (it.id, it)));
        let causes = |it: &Delivery| {
            let cause = |it: &&Delivery| match it.source {
                Source::Delivery(cause) => Some(by_id[&cause]),
                Source::Request(_) => None,
            };
            let all = std::iter::successors(Some(by_id[&it.id]), cause);
            Vec::from_iter(all.map(|it| (it.id, &it.content)))
        };
        let first_cause = |it| causes(it).pop().map(|it| it.0);
        for admission in deliveries.iter().filter(|it| it.admitted.is_some() && it.id.batch.0 > 2) {
            let (request, first) = (admission.admitted.unwrap(), first_cause(admission));
            for subject in [Subject::Request(request), Subject::Delivery(admission.id)] {
                let (trace, name) = (auditor.trace(subject, 10_000).unwrap(), &told.name);
                assert_eq!(trace.request, Some(request.to_string()), "{name}: {subject:?}");
                assert!(trace.outcome.is_some(), "{name}: {subject:?}");
                assert!(trace.pending.is_empty(), "{name}: {subject:?}: {:?}", trace.pending);
                let found = BTreeSet::from_iter(trace.deliveries.iter().map(|it| it.delivery.id));
                assert_eq!(trace.deliveries.first().map(|it| it.delivery.id), first, "{name}");
                let has_effects = |it: &&Delivery| !it.events.is_empty() || !it.alarms.is_empty();
                for it in deliveries.iter().filter(has_effects) {
                    let is_right = found.contains(&it.id) == (first_cause(it) == first);
                    assert!(is_right, "{name}: {subject:?} has {found:?}: {:?}", causes(it));
                }
            }
        }
    }
}

#[test]
fn work_in_flight_is_listed_once_and_only_if_it_was_sent() {
    let [told] = Vec::from_iter(Told::all(0..0)).try_into().ok().unwrap();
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
