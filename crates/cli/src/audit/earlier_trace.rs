//! The trace of a request from before an upgrade: the old program's part, and what followed from it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use crank_audit::{Auditor, LaterCommands, MessageView, Trace};
use crank_kernel::{DeliveryId, KernelId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

/// A [`Trace`] as JSON. Its values stay as they were written, so that no large number is rounded.
#[derive(Serialize, Deserialize)]
pub struct JoinedTrace {
    request: Option<String>,
    outcome: Option<Box<RawValue>>,
    deliveries: Vec<Box<RawValue>>,
    pending: Vec<Box<RawValue>>,
    truncated: bool,
}

#[derive(Deserialize)]
struct Delivery {
    id: String,
    depth: usize,
}

#[derive(Deserialize)]
struct Pending {
    cause: String,
    kernel: KernelId,
    #[serde(flatten)]
    message: serde_json::Value,
}

impl JoinedTrace {
    /// Adds what its pending messages, and cancels and repairs, have caused after the upgrade, and returns those traces, each with its cause,
    /// and the outcome that an operator has given it since.
    pub fn extend(&mut self, auditor: Auditor<'_>, limit: usize) -> Result<LaterCommands> {
        let request = self.request.as_ref().and_then(|request| request.parse().ok());
        let earlier = parse::<Delivery>(&self.deliveries)?.into_iter().map(|it| it.id.parse());
        let earlier: Vec<_> = earlier.collect::<Result<_, _>>().map_err(|it| anyhow!("{it}"))?;
        let mut causes = BTreeMap::<_, Vec<_>>::new();
        for Pending { cause, kernel, .. } in parse(&self.pending)? {
            causes.entry(kernel).or_default().push(cause.parse().map_err(|it| anyhow!("{it}"))?);
        }
        let mut sequels = Vec::new();
        for causes in causes {
            let room = limit.saturating_sub(self.deliveries.len());
            self.truncated |= room == 0;
            if room > 0 {
                let found = auditor.traces_after_upgrade(request, causes, room)?;
                for (cause, sequel) in &found {
                    self.drop_pending(*cause, sequel)?;
                    self.attach(*cause, sequel.clone())?;
                }
                sequels.extend(found);
            }
        }
        let room = limit.saturating_sub(self.deliveries.len());
        let LaterCommands { traces, decision } =
            auditor.commands_after_upgrade(request, &earlier, room)?;
        for (cause, sequel) in traces {
            if sequel.outcome.is_some() {
                self.drop_wakes(&earlier)?;
            }
            self.attach(cause, sequel.clone())?;
            sequels.push((cause, sequel));
        }
        if let Some(outcome) = &decision {
            self.outcome = Some(to_raw_value(outcome)?);
        }
        Ok(LaterCommands { traces: sequels, decision })
    }

    /// A cancel has ended the sleeps and timeouts that these deliveries had begun.
    fn drop_wakes(&mut self, causes: &[DeliveryId]) -> Result<()> {
        let wake = serde_json::to_value(MessageView::Wake)?;
        let is_ended = |it: Pending| {
            it.message == wake && it.cause.parse().is_ok_and(|it| causes.contains(&it))
        };
        let mut pending = parse::<Pending>(&self.pending)?.into_iter();
        self.pending.retain(|_| !pending.next().is_some_and(is_ended));
        Ok(())
    }

    /// Drops the pending message that began a trace.
    fn drop_pending(&mut self, cause: DeliveryId, sequel: &Trace) -> Result<()> {
        let (cause, first) = (cause.to_string(), &sequel.deliveries[0].delivery);
        let message: serde_json::Value = serde_json::from_str(to_raw_value(&first.message)?.get())?;
        let pending = parse::<Pending>(&self.pending)?.into_iter().enumerate();
        let candidates =
            pending.filter(|(_, it)| it.cause == cause && it.kernel == first.id.kernel);
        if let Some((place, _)) = candidates.min_by_key(|(_, it)| it.message != message) {
            self.pending.remove(place);
        }
        Ok(())
    }

    /// Puts a trace after all else that its cause has caused.
    fn attach(&mut self, cause: DeliveryId, sequel: Trace) -> Result<()> {
        let cause = cause.to_string();
        let known = parse::<Delivery>(&self.deliveries)?;
        let parent = known.iter().position(|it| it.id == cause);
        let parent = parent.context("the old program's trace lacks a cause")?;
        let depth = known[parent].depth;
        let end = parent + 1 + known[parent + 1..].iter().take_while(|it| it.depth > depth).count();
        for (place, mut branch) in (end..).zip(sequel.deliveries) {
            branch.depth += depth + 1;
            self.deliveries.insert(place, to_raw_value(&branch)?);
        }
        for pending in &sequel.pending {
            self.pending.push(to_raw_value(pending)?);
        }
        if let Some(outcome) = &sequel.outcome {
            self.outcome = Some(to_raw_value(outcome)?);
        }
        self.truncated |= sequel.truncated;
        Ok(())
    }
}

fn parse<T: DeserializeOwned>(values: &[Box<RawValue>]) -> Result<Vec<T>> {
    Ok(values.iter().map(|it| serde_json::from_str(it.get())).collect::<Result<_, _>>()?)
}
