//! Random transactions on a whole cluster. `crank_oracle` draws them, and judges what came of them.

use std::time::Duration;

use crank_kernel::Outcome;
use crank_oracle::{Feature, Generator, History, Request, Span, dead_letters, is_refused_undo};

use crate::{
    Action, Aftermath, App, Call, Chance, Ended, Fault, Optimize, Reading, Simulator, Times,
    Workload,
};

/// A kernel may cut several batches at one time, and the history's clock must keep them in order.
const TICKS_PER_MICROSECOND: u64 = 1 << 20;

/// A simulator whose seeds run the oracle's programs.
pub fn simulator(optimize: Optimize) -> Simulator {
    // The next version is the same code, under another hash.
    let module = crank_forge::app("oracle");
    let next = [&module[..], b"\0\x05\x04next"].concat();
    let app = App::new(module, optimize).with_next(next);
    let mut simulator = Simulator::new(app, |chance| vec![Box::new(Programs::new(chance))]);
    // A history names each run of a program once, so no key may expire, and no dead letter be retried.
    simulator.keeps_keys = true;
    simulator.allowed.remove(&Fault::Remedy);
    simulator
}

struct Programs {
    generator: Generator,
    is_cancelled: bool,
    drawn: Vec<(Call, Request)>,
}

impl Programs {
    fn new(chance: &mut Chance) -> Self {
        let (mut features, is_cancelled) = (Feature::all(), chance.one_in(3));
        // These workflows have no undos, so they would stall.
        features.retain(|feature| !is_cancelled || *feature != Feature::Workflows);
        let generator = Generator::new(chance.between(0..=u64::MAX), &features);
        Self { generator, is_cancelled, drawn: Vec::new() }
    }

    /// Nothing if the call has set the workload up.
    fn request(&self, call: &Call) -> Option<Request> {
        self.drawn.iter().find(|it| it.0 == *call).map(|it| it.1.clone())
    }
}

impl Workload for Programs {
    fn set_up(&mut self, _: &mut Chance) -> Vec<Call> {
        let open = |(actor, argument)| Call { actor, method: "open".into(), argument };
        self.generator.population().openings().map(open).collect()
    }

    fn next(&mut self, _: &mut Chance) -> Action {
        let request = self.generator.request();
        let (method, is_read) = (request.kind.to_string(), request.is_read());
        let call = Call { actor: request.actor_id(), method, argument: request.argument() };
        self.drawn.push((call.clone(), request));
        if is_read { Action::Read(call) } else { Action::Call(call) }
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }

    fn check(&self, aftermath: &Aftermath<'_>) {
        let mut history = History::new(self.generator.population().clone());
        for Ended { call, result, times } in aftermath.ended() {
            let Some(request) = self.request(call) else { continue };
            let result = result.clone().map_err(|outcome| match outcome {
                Outcome::Failed(failure) | Outcome::Compensated(failure) => failure,
                Outcome::Stalled(failure) if is_refused_undo(&failure) => failure,
                other => panic!("{call:?} has ended as {other:?}"),
            });
            history.answer(request, span(*times), result);
        }
        for Reading { view, result, is_linearizable, sent, answered } in aftermath.readings() {
            if let (Some(request), Some(result), true) =
                (self.request(view), result, is_linearizable)
            {
                let times = Times {
                    began: *sent,
                    ended: *sent,
                    crank: Default::default(),
                    confirmed: Some(*answered),
                };
                history.answer(request, span(times), Ok(result.clone()));
            }
        }
        for replay in aftermath.replays {
            for (batch, event) in replay.events() {
                let Span { decided, ended, .. } = span(aftermath.times_of(replay, *batch));
                history.event(event, decided, ended);
            }
            for incident in dead_letters(replay.kernel(), 0) {
                let Span { decided, ended, .. } =
                    span(aftermath.times_of(replay, incident.delivery.batch));
                history.dead_letter(&incident, decided, ended);
            }
        }
        let kernels = Vec::from_iter(aftermath.replays.iter().map(|replay| replay.kernel()));
        if let Err(violation) = history.judge(&kernels, ticks(aftermath.world.now())) {
            panic!("promise 1: {violation}");
        }
    }
}

fn span(Times { began, ended, crank: (batch, crank), confirmed }: Times) -> Span {
    let decided = ticks(ended) + batch.0 % TICKS_PER_MICROSECOND;
    Span { began: ticks(began), decided, crank, ended: confirmed.map_or(u64::MAX, ticks) }
}

fn ticks(time: Duration) -> u64 {
    time.as_micros() as u64 * TICKS_PER_MICROSECOND
}
