//! The simulator's side of a test. `crankworks_test::protocol` has what is said.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Result, bail};
use crank_abi::{Access, FailureKind, Manifest, MethodKind};
use crank_json::Argument;
use crank_kernel::{ActorId, Code, Incident, Invocation, Outcome};
use crank_sim::rehearsal::{self, Breakdown, Ending, Happening, PATIENCE, Rehearsal};
use crankworks_test::protocol::{
    self, Errand, Event, Failure, Heard, Hello, OWN_APP, Said, Target,
};
use serde_json::{Value, json};

use super::apps::Apps;
use super::{line, story};

/// Unless one seed was asked for, a story is cut to its last so many lines.
const STORY_LINES_MAX: usize = 200;

/// Which seeds the environment asks for.
#[derive(Clone, Copy)]
pub enum Seeds {
    Only(u64),
    /// From 0: so many, or as many as the test wants.
    First(Option<u64>),
}

/// Answers a test until it has no more to say.
pub fn serve(mut apps: Apps, wanted: Seeds) -> Result<()> {
    let Some(Said::Hello(hello)) = line::listen()? else {
        bail!("this command is for tests to run; use `crank test`");
    };
    let (first, count, lines_max) = match wanted {
        Seeds::Only(seed) => (seed, 1, usize::MAX),
        Seeds::First(count) => (0, count.unwrap_or(hello.seeds), STORY_LINES_MAX),
    };
    let mut seeds = (0..count).map(|index| first + index);
    let mut run = None;
    while let Some(said) = line::listen()? {
        let heard = match (said, &mut run) {
            (Said::Begin, None) => {
                run = seeds
                    .next()
                    .map(|seed| Run::begin(&mut apps, &hello.apps, seed))
                    .transpose()?;
                run.as_ref().map_or(Heard::Done, |run| Heard::Seed(run.seed))
            }
            (Said::Start(number, errand), Some(run)) => {
                run.started.push((number, errand));
                continue;
            }
            (Said::Wait, Some(run)) => {
                let waited = run.broken.clone().map_or_else(|| run.wait(&mut apps), Err);
                waited.unwrap_or_else(|reason| Heard::Broken(run.broken.insert(reason).clone()))
            }
            (Said::End(failure), Some(ended)) => {
                let report = ended.judge(failure, &hello, lines_max);
                run = None;
                report.map_or(Heard::Passed, Heard::Failed)
            }
            (said, _) => bail!("the test says {said:?} out of turn"),
        };
        line::say(&heard)?;
    }
    Ok(())
}

/// One seed.
struct Run {
    seed: u64,
    rehearsal: Rehearsal,
    /// Starting one lets time pass, so it is put off until the test waits, and can play the servers outside.
    started: Vec<(u64, Errand)>,
    /// What the cluster has yet to answer, and its path.
    open: BTreeMap<u64, (Kind, String)>,
    /// What took no time, and the test has yet to hear.
    ended: VecDeque<(u64, Value)>,
    /// Why it cannot go on. A test that swallows this has failed all the same.
    broken: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    Request,
    Cancel,
    Deploy,
}

impl Run {
    fn begin(apps: &mut Apps, first_apps: &[String], seed: u64) -> Result<Self> {
        let any = apps.get(first_apps.first().map_or(OWN_APP, String::as_str))?;
        let rehearsal = Rehearsal::new(&any, seed, Box::new(|_, request| line::fetch(request)));
        let (started, open, ended, broken) = Default::default();
        let mut run = Self { seed, rehearsal, started, open, ended, broken };
        // A test's own numbers count up from 1.
        for (number, path) in (0..=u64::MAX).rev().zip(first_apps) {
            run.started.push((number, Errand::Deploy(path.clone())));
            if let Err(why) | Ok(Heard::Ended(_, Err(Failure { detail: why, .. }))) = run.wait(apps)
            {
                run.broken = Some(format!("cannot deploy `{path}`: {why}"));
                break;
            }
        }
        Ok(run)
    }

    fn manifests(&self) -> Vec<&Manifest> {
        self.rehearsal.apps().map(|app| app.manifest()).collect()
    }

    /// All events so far, or those in the feed of `type/id`.
    fn events(&self, feed: Option<&str>) -> Result<Value, String> {
        let is_known = |(name, _): (&str, &str)| {
            self.manifests().iter().any(|it| it.actor_type(name).is_some())
        };
        if let Some(feed) = feed.filter(|it| !it.split_once('/').is_some_and(is_known)) {
            return Err(format!("`{feed}` is not the type/id of an actor of any deployed app"));
        }
        let (account, mut events) =
            (self.rehearsal.account().map_err(|it| self.explain(it))?, Vec::new());
        for (_, happening) in account {
            let Happening::Event(event, time) = happening else { continue };
            if feed.is_none_or(|feed| event.feeds().iter().any(|it| it.to_string() == feed)) {
                let (actor, data) = (event.actor.to_string(), story::value(&event.data));
                events.push(Event { actor, topic: event.topic, data, time_ms: time.0 });
            }
        }
        Ok(json!(events))
    }

    fn start(&mut self, apps: &mut Apps, number: u64, errand: Errand) -> Result<(), String> {
        let mut aim = |Target { path, argument, principal }, kind| {
            let invocation = resolve(&self.manifests(), &path, kind, &argument)?;
            self.open.insert(number, (Kind::Request, path));
            Ok::<_, String>((principal, invocation))
        };
        let errand = match errand {
            Errand::Call(target) => {
                let (principal, method) = aim(target, MethodKind::Update)?;
                rehearsal::Errand::Call(principal, method)
            }
            Errand::Read(target) => {
                let (principal, view) = aim(target, MethodKind::View)?;
                rehearsal::Errand::Read(principal, view)
            }
            Errand::Cancel(call) => {
                self.open.insert(number, (Kind::Cancel, "a cancel".to_owned()));
                rehearsal::Errand::Cancel(call)
            }
            Errand::Deploy(path) => {
                let app = apps.get(&path).map_err(|why| format!("{why:#}"))?;
                self.open.insert(number, (Kind::Deploy, path));
                rehearsal::Errand::Deploy(app)
            }
            Errand::Events(feed) => {
                self.ended.push_back((number, self.events(feed.as_deref())?));
                return Ok(());
            }
            Errand::Sleep(time_ms) => rehearsal::Errand::Sleep(Duration::from_millis(time_ms)),
            Errand::Settle => rehearsal::Errand::Settle,
        };
        self.rehearsal.start(number, errand).map_err(|breakdown| self.explain(breakdown))
    }

    /// A call that is malformed breaks the seed. Were it only to fail, a test that does not look at its
    /// answer would pass without having tested anything.
    fn wait(&mut self, apps: &mut Apps) -> Result<Heard, String> {
        use protocol::Outcome::{Failed, Refused, Stalled};

        for (number, errand) in std::mem::take(&mut self.started) {
            self.start(apps, number, errand)?;
        }
        if let Some((number, value)) = self.ended.pop_front() {
            return Ok(Heard::Ended(number, Ok(value)));
        }
        let (number, ending) =
            self.rehearsal.wait().map_err(|breakdown| self.explain(breakdown))?;
        let (kind, path) = self.open.remove(&number).unwrap_or_default();
        let (outcome, detail) = match ending {
            _ if kind == Kind::Cancel => {
                return Ok(Heard::Ended(number, Ok(json!(ending == Ending::Over))));
            }
            Ending::Over => return Ok(Heard::Ended(number, Ok(Value::Null))),
            Ending::Ran(Outcome::Returned(result)) => {
                return Ok(Heard::Ended(number, Ok(story::value(&result))));
            }
            Ending::Ran(Outcome::Failed(failure) | Outcome::Compensated(failure))
                if failure.kind == FailureKind::Forbidden =>
            {
                (Refused, failure.message)
            }
            Ending::Ran(Outcome::Failed(failure) | Outcome::Compensated(failure)) => {
                (Failed, failure.message)
            }
            Ending::Ran(Outcome::Stalled(failure)) => (Stalled, failure.message),
            Ending::Refused(problem)
                if kind == Kind::Deploy
                    || matches!(problem.code, Code::Forbidden | Code::MigrationFailed) =>
            {
                (Refused, problem.detail)
            }
            Ending::Refused(problem) => return Err(format!("{path} is refused: {problem}")),
        };
        Ok(Heard::Ended(number, Err(Failure { outcome, detail })))
    }

    /// The report, if the seed has failed.
    fn judge(
        &mut self,
        failure: Option<String>,
        hello: &Hello,
        lines_max: usize,
    ) -> Option<String> {
        let mut wrongs = Vec::from_iter(self.broken.take().or(failure));
        match self.rehearsal.audit() {
            Ok(_) if hello.allows_incidents => {}
            Ok([dead_letters, stalled]) => {
                wrongs.extend(summarise("a one-way message failed", &dead_letters));
                wrongs.extend(summarise("a task stalled, with effects not undone", &stalled));
            }
            Err(breakdown) => wrongs.push(self.explain(breakdown)),
        }
        if wrongs.is_empty() {
            return None;
        }

        let account = self.rehearsal.account().unwrap_or_default();
        let mut lines = story::tell(&self.manifests(), &account);
        if let Some(cut) = lines.len().checked_sub(lines_max).filter(|&cut| cut > 0) {
            lines.splice(..cut, [format!("  ({cut} earlier lines: repeat the seed to see them)")]);
        }
        let (seed, shape) = (self.seed, self.rehearsal.shape());
        let is_plain = hello.test.chars().all(|it| it.is_alphanumeric() || "_:".contains(it));
        let test = if is_plain { hello.test.clone() } else { format!("{:?}", hello.test) };
        Some(format!(
            "seed {seed} fails, on {shape}\n\n{}\n\n{}\n\nto repeat it: crank test {test} --seed {seed}",
            lines.join("\n"),
            wrongs.join("\n"),
        ))
    }

    fn explain(&self, breakdown: Breakdown) -> String {
        match breakdown {
            Breakdown::Stuck(numbers) => {
                let paths = Vec::from_iter(numbers.iter().map(|number| &self.open[number].1));
                format!(
                    "no answer in {} simulated seconds from {paths:?}; if that is as it should be, \
                     sleep before waiting",
                    PATIENCE.as_secs()
                )
            }
            Breakdown::Platform(what) => {
                format!("this is a bug in Crankworks and not in the app; please report it: {what}")
            }
        }
    }
}

/// What a path names, if a client may use it in this way.
fn resolve(
    manifests: &[&Manifest],
    path: &str,
    kind: MethodKind,
    argument: &Value,
) -> Result<Invocation, String> {
    let parts =
        path.split_once('/').and_then(|(first, rest)| Some((first, rest.rsplit_once('/')?)));
    let (type_name, (id, name)) = parts.ok_or_else(|| format!("`{path}` is not type/id/name"))?;
    let types = || manifests.iter().flat_map(|it| &it.types);
    if types().all(|it| it.name != type_name) {
        let types = distinct(types().map(|it| &*it.name));
        return Err(format!("{path}: the types of actor are {types:?}"));
    }
    let methods = types().filter(|it| it.name == type_name).flat_map(|it| &it.methods);
    let usable =
        methods.filter(|it| it.kind.is_view() == kind.is_view() && it.access == Access::Public);
    let names = distinct(usable.map(|it| &*it.name));
    if !names.contains(&name) {
        let kind = if kind == MethodKind::View { "views" } else { "public methods" };
        return Err(format!("{path}: the {kind} of a {type_name} are {names:?}"));
    }
    let Argument(argument) =
        Argument::parse(argument.to_string().as_bytes()).map_err(|why| format!("{path}: {why}"))?;
    Ok(Invocation { actor: ActorId::new(type_name, id), method: name.to_owned(), argument })
}

fn distinct<'a>(names: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    Vec::from_iter(BTreeSet::from_iter(names))
}

fn summarise(what: &str, incidents: &[Incident]) -> Option<String> {
    let (Incident { invocation, failure, .. }, others) = incidents.split_first()?;
    let invocation = invocation.as_ref().map_or("a call".to_owned(), story::invocation);
    let more = if others.is_empty() { String::new() } else { format!(" ({} more)", others.len()) };
    Some(format!("{what}: {invocation}: {failure}{more}"))
}
