//! The simulator's side of a test. `crankworks_test::protocol` has what is said.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use crank_abi::{Access, FailureKind, Manifest, MethodKind};
use crank_json::Argument;
use crank_kernel::{ActorId, Code, Incident, Invocation, Outcome};
use crank_sim::App;
use crank_sim::rehearsal::{self, Breakdown, Ending, PATIENCE, Rehearsal};
use crankworks_test::protocol::{self, Errand, Failure, Heard, Hello, Said, Target};
use serde_json::Value;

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
pub fn serve(app: &App, wanted: Seeds) -> Result<()> {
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
                run = seeds.next().map(|seed| Run::begin(app, seed)).transpose()?;
                run.as_ref().map_or(Heard::Done, |run| Heard::Seed(run.seed))
            }
            (Said::Start(number, errand), Some(run)) => {
                run.started.push((number, errand));
                continue;
            }
            (Said::Wait, Some(run)) => {
                let waited = run.broken.clone().map_or_else(|| run.wait(), Err);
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
struct Run<'a> {
    seed: u64,
    manifest: &'a Manifest,
    rehearsal: Rehearsal,
    /// Starting one lets time pass, so it is put off until the test waits, and can play the servers outside.
    started: Vec<(u64, Errand)>,
    /// Of the calls and reads that have not ended.
    paths: BTreeMap<u64, String>,
    /// Why it cannot go on. A test that swallows this has failed all the same.
    broken: Option<String>,
}

impl<'a> Run<'a> {
    fn begin(app: &'a App, seed: u64) -> Result<Self> {
        match Rehearsal::begin(app, seed, Box::new(|_, request| line::fetch(request))) {
            Ok(rehearsal) => {
                let (started, paths, broken) = Default::default();
                Ok(Self { seed, manifest: app.manifest(), rehearsal, started, paths, broken })
            }
            Err(breakdown) => bail!("seed {seed} cannot deploy the app: {breakdown:?}"),
        }
    }

    fn start(&mut self, number: u64, errand: Errand) -> Result<(), String> {
        let mut aim = |Target { path, argument, principal }, kind| {
            let invocation = resolve(self.manifest, &path, kind, &argument)?;
            self.paths.insert(number, path);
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
            Errand::Sleep(time_ms) => rehearsal::Errand::Sleep(Duration::from_millis(time_ms)),
            Errand::Settle => rehearsal::Errand::Settle,
        };
        self.rehearsal.start(number, errand).map_err(|breakdown| self.explain(breakdown))
    }

    /// A call that is malformed breaks the seed. Were it only to fail, a test that does not look at its
    /// answer would pass without having tested anything.
    fn wait(&mut self) -> Result<Heard, String> {
        use protocol::Outcome::{Failed, Refused, Stalled};

        for (number, errand) in std::mem::take(&mut self.started) {
            self.start(number, errand)?;
        }
        let (number, ending) =
            self.rehearsal.wait().map_err(|breakdown| self.explain(breakdown))?;
        let path = self.paths.remove(&number).unwrap_or_default();
        let (outcome, detail) = match ending {
            Ending::Over => return Ok(Heard::Ended(number, Ok(Value::Null))),
            Ending::Ran(Outcome::Returned(result)) => {
                return Ok(Heard::Ended(number, Ok(story::value(&result))));
            }
            Ending::Ran(Outcome::Failed(failure)) if failure.kind == FailureKind::Forbidden => {
                (Refused, failure.message)
            }
            Ending::Ran(Outcome::Failed(failure)) => (Failed, failure.message),
            Ending::Ran(Outcome::Stalled(failure)) => (Stalled, failure.message),
            Ending::Refused(problem) if problem.code == Code::Forbidden => {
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
        let mut lines = story::tell(self.manifest, &account);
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
                let paths = Vec::from_iter(numbers.iter().map(|number| &self.paths[number]));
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
    manifest: &Manifest,
    path: &str,
    kind: MethodKind,
    argument: &Value,
) -> Result<Invocation, String> {
    let parts =
        path.split_once('/').and_then(|(first, rest)| Some((first, rest.rsplit_once('/')?)));
    let (type_name, (id, name)) = parts.ok_or_else(|| format!("`{path}` is not type/id/name"))?;
    let Some(actor_type) = manifest.actor_type(type_name) else {
        let types = Vec::from_iter(manifest.types.iter().map(|it| &it.name));
        return Err(format!("{path}: the app's types of actor are {types:?}"));
    };
    let usable =
        actor_type.methods.iter().filter(|it| it.kind == kind && it.access == Access::Public);
    let names = Vec::from_iter(usable.map(|it| it.name.as_str()));
    if !names.contains(&name) {
        let kind = if kind == MethodKind::View { "views" } else { "public methods" };
        return Err(format!("{path}: the {kind} of a {type_name} are {names:?}"));
    }
    let Argument(argument) =
        Argument::parse(argument.to_string().as_bytes()).map_err(|why| format!("{path}: {why}"))?;
    Ok(Invocation { actor: ActorId::new(type_name, id), method: name.to_owned(), argument })
}

fn summarise(what: &str, incidents: &[Incident]) -> Option<String> {
    let (Incident { invocation, failure, .. }, others) = incidents.split_first()?;
    let invocation = invocation.as_ref().map_or("a call".to_owned(), story::invocation);
    let more = if others.is_empty() { String::new() } else { format!(" ({} more)", others.len()) };
    Some(format!("{what}: {invocation}: {failure}{more}"))
}
