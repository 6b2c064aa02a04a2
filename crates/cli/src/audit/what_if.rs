//! `crank what-if`: tries a module on real history before it ships.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use crank_audit::{AmountView, ConductView, Difference, TimerView, WhatIf};
use crank_kernel::{Candidate, KernelId};

use super::source::{Batches, Source, warn_of_earlier};
use super::words;
use crate::report::{CheckFailed, Report};

#[derive(clap::Args)]
#[group(id = "what-if")]
pub struct Options {
    #[command(flatten)]
    source: Source,
    /// The candidate's `.wasm` file
    module: PathBuf,
    /// Only this kernel
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    #[command(flatten)]
    batches: Batches,
    /// Describe no more differences than this. All are counted
    #[arg(long, value_name = "N", default_value_t = 10)]
    limit: usize,
    // Gains an exit status that a script can test. Turn it on for a change that should make no
    // difference. No gain was measured, no reason for the default is recorded, and there is no
    // journal entry.
    /// Fail if any delivery differs or could not be tried, as a change that should make none would want
    #[arg(long)]
    check: bool,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let cannot = || format!("cannot try {}", self.module.display());
        let wasm = std::fs::read(&self.module).with_context(cannot)?;
        let tried = self.source.ask("trying", |auditor| {
            warn_of_earlier(auditor);
            let candidate = Candidate::load(auditor.sandbox, &wasm);
            let candidate = candidate.map_err(|why| anyhow!(why)).with_context(cannot)?;
            let (kernel, period) = (self.kernel.map(KernelId), self.batches.period());
            anyhow::Ok(auditor.what_if(&candidate, kernel, period, self.limit)?)
        })??;
        if tried.same + tried.different + tried.skipped == 0 {
            bail!(
                "nothing was tried: no handler of the module's actor types began in these batches"
            );
        }
        report.result(&tried, comparison(&tried));
        if self.check && tried.different > 0 {
            bail!(CheckFailed(format!("{} deliveries differ", tried.different)));
        }
        if tried.skipped > 0 && (self.check || tried.same + tried.different == 0) {
            bail!(CheckFailed(format!("{} deliveries could not be tried", tried.skipped)));
        }
        Ok(())
    }
}

fn comparison(WhatIf { same, different, skipped, differences }: &WhatIf) -> String {
    let mut text = String::new();
    for Difference { delivery, recorded, candidate } in differences {
        text += &format!("● {}\n", words::headline(delivery, &words::time(delivery.time_ms)));
        let sides = contrast([conduct(recorded), conduct(candidate)]);
        for (who, lines) in ["recorded ", "candidate"].into_iter().zip(sides) {
            text.extend(lines.into_iter().map(|line| format!("    {who}  {line}\n")));
        }
        text += "\n";
    }
    text +=
        &format!("The candidate differs in {different} deliveries, and does the same in {same}.");
    if *skipped > 0 {
        text += &format!(
            " It skipped {skipped}: of tasks that it had not begun or had differed in, or of methods \
             that only the candidate has, or that are transactions in only one of the modules."
        );
    }
    text
}

/// What each side does and the other does not. If they differ in no line, as in their order, it is all that they do.
fn contrast(sides: [Vec<String>; 2]) -> [Vec<String>; 2] {
    let [mut one, mut other] = sides.clone();
    one.retain(|line| other.iter().position(|it| it == line).map(|at| other.remove(at)).is_none());
    if one.is_empty() && other.is_empty() {
        return sides;
    }
    [one, other].map(|it| if it.is_empty() { vec!["does only what both do".into()] } else { it })
}

fn conduct(conduct: &ConductView) -> Vec<String> {
    let mut lines: Vec<_> = conduct.writes.iter().flat_map(words::write).collect();
    for AmountView { actor, asset, change } in &conduct.amounts {
        lines.push(format!("changes {actor} escrow[{asset:?}] by {change:+}"));
    }
    for number in &conduct.calls_taken_back {
        lines.push(format!("takes back call {} of those to other kernels", number + 1));
    }
    lines.extend(conduct.sends.iter().map(words::sent));
    lines.extend(conduct.alarms.iter().map(words::alarm));
    for TimerView { due_ms, number } in &conduct.cancelled {
        lines.push(format!("cancels timer {number}, set for {}", words::time(*due_ms)));
    }
    lines.extend(conduct.events.iter().map(words::event));
    lines.extend(conduct.fetches.iter().map(|request| format!("fetches {request}")));
    lines.extend(conduct.undos.iter().map(|undo| format!("undo    {}", words::call(undo))));
    lines.extend(conduct.no_return.then(|| "passes the point of no return".into()));
    lines.extend(conduct.lacks_undo.then(|| "makes a change that has no undo".into()));
    lines.extend(conduct.undoes_by_hand.then(|| "promises to undo by hand".into()));
    lines.extend(conduct.isolates.then(|| "is isolated from here on".into()));
    lines.extend(conduct.outcome.iter().map(words::outcome));
    lines.extend(conduct.forward.iter().map(|call| format!("forwards to {}", words::call(call))));
    lines.extend(conduct.waits.then(|| "waits".into()));
    lines
}

#[cfg(test)]
mod tests {
    #[test]
    fn what_both_sides_do_is_shown_for_both_or_for_neither() {
        let shown = |sides: [&str; 2]| {
            let sides = sides.map(|it| it.split(' ').map(String::from).collect());
            super::contrast(sides).map(|lines| lines.join(" "))
        };
        assert_eq!(shown(["pays", "pays emits"]), ["does only what both do", "emits"]);
        assert_eq!(shown(["pays writes", "pays pays emits"]), ["writes", "pays emits"]);
        assert_eq!(shown(["pays emits", "emits pays"]), ["pays emits", "emits pays"]);
    }
}
