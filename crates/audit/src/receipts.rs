//! Holds a history to what clients were told.
//!
//! A chain hash stands for all that its kernel took in and did up to its batch. So one receipt pins that
//! much of the history, even against someone who has every node's key. A receipt is checked as its batch
//! is run: by a replay if there is one, and otherwise from the checkpoint before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use crank_kernel::{BatchIndex, Hash, KernelId, Notice, Outcome, Outputs, RequestId};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::cursor::Cursor;
use crate::index::Text;
use crate::sweep::{Leg, Stint};
use crate::{Auditor, Export, Finding, History, Json};

/// What an answer says of the history. So does each kernel's end in the report of an earlier export.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Receipt {
    request: Option<Text<RequestId>>,
    /// The kernel that answered.
    pub kernel: KernelId,
    /// From which batch.
    pub batch: BatchIndex,
    hash: Text<Hash>,
    #[serde(default, deserialize_with = "even_if_null", skip_serializing_if = "Option::is_none")]
    result: Option<Box<RawValue>>,
    /// The result's bytes in hex, if JSON cannot hold it. `result` is then `null`.
    result_cbor: Option<String>,
    outcome: Option<String>,
}

/// Whether the history bears out a receipt.
pub type Checked = Result<(), Finding>;

/// Some receipts, and what has been found of each so far. Threads share it.
pub(crate) struct Checklist<'a> {
    receipts: &'a [Receipt],
    /// Where in `receipts` each batch's are.
    places: BTreeMap<(KernelId, BatchIndex), Vec<usize>>,
    results: Vec<OnceLock<Checked>>,
}

impl Auditor<'_> {
    /// Checks receipts, and answers for each in turn. This trusts the checkpoint before each one, so
    /// only [`replay_against`](Self::replay_against) holds the earlier batches to them.
    pub fn check_receipts(&self, receipts: &[Receipt]) -> Vec<Checked> {
        Checklist::new(receipts).finish(self)
    }
}

impl<'a> Checklist<'a> {
    pub fn new(receipts: &'a [Receipt]) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, receipt) in receipts.iter().enumerate() {
            places.entry((receipt.kernel, receipt.batch)).or_default().push(place);
        }
        Self { receipts, places, results: vec![OnceLock::new(); receipts.len()] }
    }

    /// Checks the receipts of the batch that a cursor has just run.
    pub fn check_batch(&self, cursor: &Cursor<'_>, outputs: &Outputs) {
        let Some(places) = self.places.get(&(cursor.id, outputs.batch)) else { return };
        // Of the notices about one request, the last is kept.
        let notices = outputs.notices.iter().filter_map(|notice| match notice {
            Notice::Finished(it) => Some((it.request, Some(&it.outcome))),
            Notice::Saved(_, request) => Some((*request, None)),
            _ => None,
        });
        let mut requests = BTreeMap::new();
        requests.extend(notices);
        let outcome_of = |request| {
            // An operator's decision gives no notice: its client has had an answer, and must ask again.
            let decided = cursor.kernel.decision_on(request).filter(|it| it.batch == outputs.batch);
            decided.map(|it| Some(&it.outcome)).or_else(|| requests.get(&request).copied())
        };
        for &place in places {
            let checked = self.receipts[place].check(outputs.hash, outcome_of);
            _ = self.results[place].set(checked.map_err(|it| cursor.finding(outputs.batch, it)));
        }
    }

    /// Runs the batches whose receipts are still unchecked, and answers for every receipt.
    pub fn finish(self, auditor: &Auditor<'_>) -> Vec<Checked> {
        auditor.sweep(&self.legs_left(auditor), |stint| {
            let mut leg = stint.start;
            if let Err(finding) = self.run(auditor, stint, &mut leg) {
                let batches = (leg.kernel, leg.from.next())..=(leg.kernel, leg.until);
                self.places.range(batches).for_each(|(_, places)| self.fail(places, &finding));
            }
        });
        let results = self.results.into_iter().map(OnceLock::into_inner);
        let mut results =
            Vec::from_iter(results.map(|it| it.expect("every batch was run, or has failed")));
        let failed = Vec::from_iter((0..results.len()).filter(|&it| results[it].is_err()));
        let again = Vec::from_iter(failed.iter().map(|&it| self.receipts[it].clone()));
        for (place, checked) in
            failed.into_iter().zip(Checklist::new(&again).check_given_up(auditor))
        {
            if let Some(checked) = checked {
                results[place] = checked;
            }
        }
        results
    }

    /// Checks those that are of batches which a recovery has given up. Such a receipt fails if its answer was changed.
    fn check_given_up(self, auditor: &Auditor<'_>) -> Vec<Option<Checked>> {
        let (mut changed, mut reached) = (BTreeSet::new(), None);
        for (&(kernel, batch), places) in &self.places {
            let is_given_up = || {
                let former = auditor.former_hash(kernel, batch).ok().flatten();
                places.iter().any(|&it| Some(self.receipts[it].hash.0) == former)
            };
            if Some((kernel, batch)) <= reached
                || kernel.0 >= auditor.history.settings().kernels
                || !is_given_up()
            {
                continue;
            }
            let replayed = auditor.changed_after(kernel, batch).and_then(|requests| {
                changed.extend(requests);
                auditor.replay_given_up((kernel, batch), |cursor, outputs| {
                    self.check_batch(cursor, outputs);
                    reached = Some((kernel, outputs.batch));
                })
            });
            replayed.unwrap_or_else(|finding| self.fail(places, &finding));
        }
        let judge = |(result, receipt): (OnceLock<Checked>, &Receipt)| match (
            result.into_inner()?,
            &receipt.request,
        ) {
            (Ok(()), Some(Text(request))) if changed.contains(request) => {
                let words = format!(
                    "the receipt of request {request} is true, but a recovery has since changed that answer"
                );
                Some(Err(Finding::in_index(receipt.kernel, receipt.batch, words)))
            }
            (checked, _) => Some(checked),
        };
        self.results.into_iter().zip(self.receipts).map(judge).collect()
    }

    /// The legs that reach every unchecked receipt. One that is beyond the history fails here.
    fn legs_left(&self, auditor: &Auditor<'_>) -> Vec<Leg> {
        let (mut legs, mut outlines) = (Vec::<Leg>::new(), BTreeMap::new());
        let unchecked = self.places.iter().filter(|(_, it)| self.results[it[0]].get().is_none());
        for (&(kernel, batch), places) in unchecked {
            let outline = outlines.entry(kernel).or_insert_with(|| auditor.history.outline(kernel));
            let outline = match outline {
                Ok(outline) if (BatchIndex(1)..=outline.seam).contains(&batch) => {
                    for &place in places {
                        let checked = self.receipts[place].check_conversion(auditor, outline.seam);
                        _ = self.results[place].set(checked);
                    }
                    continue;
                }
                Ok(outline) if outline.span(batch).is_some() => outline,
                Ok(outline) => {
                    let words =
                        format!("a receipt names it, but the history ends at {}", outline.end());
                    self.fail(places, &Finding::in_index(kernel, batch, words));
                    continue;
                }
                Err(finding) => {
                    self.fail(places, finding);
                    continue;
                }
            };
            let from = outline.checkpoint_before(batch);
            match legs.last_mut().filter(|last| last.kernel == kernel) {
                Some(last) if last.from == from => {
                    last.until = batch;
                    continue;
                }
                // To run on into the next leg costs less than to restore.
                Some(last) if last.from == outline.checkpoint_before(from) => last.until = from,
                _ => {}
            }
            legs.push(Leg { kernel, from, until: batch });
        }
        legs
    }

    /// Runs a stint, and keeps `leg` at the one under way.
    fn run(&self, auditor: &Auditor<'_>, stint: &mut Stint<'_>, leg: &mut Leg) -> Checked {
        let mut cursor = auditor.cursor(leg.kernel, leg.from)?;
        for next in stint {
            *leg = next;
            while cursor.batch() < leg.until
                && let Some(outputs) = cursor.step(None)?
            {
                self.check_batch(&cursor, &outputs);
            }
        }
        Ok(())
    }

    /// Fails those of some receipts that have no result yet.
    fn fail(&self, places: &[usize], finding: &Finding) {
        places.iter().for_each(|&place| _ = self.results[place].set(Err(finding.clone())));
    }
}

impl Receipt {
    /// Whether it is of a batch from before an upgrade, which only the earlier program can check.
    pub fn is_earlier(&self, export: &Export) -> bool {
        (BatchIndex(1)..=export.seam(self.kernel)).contains(&self.batch)
            && !self.is_of_conversion(export)
    }

    /// The last batch before an upgrade has a second hash, from after the conversion. An export that ends there reports that.
    fn is_of_conversion(&self, export: &Export) -> bool {
        let recorded = || {
            let span = export.outline(self.kernel).ok()?.span(self.batch)?;
            export.segment(self.kernel, span).ok()?.hash(self.batch).ok()?
        };
        self.batch == export.seam(self.kernel)
            && self.request.is_none()
            && recorded() == Some(self.hash.0)
    }

    /// Checks one of a batch that is not after the seam, by converting again.
    fn check_conversion(&self, auditor: &Auditor<'_>, seam: BatchIndex) -> Checked {
        let finding = |words| Finding::in_index(self.kernel, self.batch, words);
        if self.batch < seam {
            let words = "a receipt from before the upgrade needs `crank history verify`";
            return Err(finding(words.to_owned()));
        }
        let (converted, _) = auditor.history.first_state(self.kernel, auditor.sandbox)?;
        self.check(converted.hash(), |_| None).map_err(finding)
    }

    /// `outcome_of` says whether the batch saved or ended a request, and how it ended if it did.
    fn check<'a>(
        &self,
        hash: Hash,
        outcome_of: impl FnOnce(RequestId) -> Option<Option<&'a Outcome>>,
    ) -> Result<(), String> {
        if hash != self.hash.0 {
            return Err(format!("a receipt has hash {}, the history {hash}", self.hash.0));
        }
        if self.result_cbor.is_some() && self.result.as_ref().is_none_or(|it| it.get() != "null") {
            return Err("a receipt has a `result_cbor`, but its `result` is not null".into());
        }
        let Some(Text(request)) = self.request else {
            let is_bare = self.result.is_none() && self.outcome.is_none();
            return is_bare.then_some(()).ok_or("a receipt has an outcome but no request".into());
        };
        let outcome = outcome_of(request).ok_or_else(|| {
            format!("request {request} was neither saved nor ended in this batch")
        })?;
        match (&self.result, self.outcome.as_deref(), outcome) {
            (Some(result), _, Some(Outcome::Returned(cbor))) if self.has_result(result, cbor) => {
                Ok(())
            }
            (
                None,
                Some("failed" | "revoked"),
                Some(Outcome::Failed(_) | Outcome::Compensated(_)),
            )
            | (None, Some("stalled"), Some(Outcome::Stalled(_)))
            | (None, None, _) => Ok(()),
            _ => Err(format!("request {request} ended otherwise than its answer says")),
        }
    }

    fn has_result(&self, json: &RawValue, cbor: &[u8]) -> bool {
        match &self.result_cbor {
            Some(hex) => *hex == cbor.iter().map(|byte| format!("{byte:02x}")).collect::<String>(),
            None => {
                // Earlier nodes answered with null for a float that is not finite, and their receipts are true.
                let mut text = Vec::new();
                let lossy = crank_json::write_lossy_json(&mut text, cbor).ok();
                let lossy = lossy.and_then(|()| str::from_utf8(&text).ok());
                is_same_json(json.get(), lossy.unwrap_or(Json::of(cbor).text()))
            }
        }
    }
}

/// Whether two texts are the same value, whatever their spacing, escapes and order of members.
fn is_same_json(one: &str, other: &str) -> bool {
    fn both<'a, T: Deserialize<'a>>(one: &'a str, other: &'a str) -> Option<(T, T)> {
        serde_json::from_str(one).ok().zip(serde_json::from_str(other).ok())
    }
    let is_same = |(one, other): (&&RawValue, &&RawValue)| is_same_json(one.get(), other.get());
    if one == other {
        true
    } else if let Some((one, other)) = both::<BTreeMap<String, &RawValue>>(one, other) {
        one.keys().eq(other.keys()) && one.values().zip(other.values()).all(is_same)
    } else if let Some((one, other)) = both::<Vec<&RawValue>>(one, other) {
        one.len() == other.len() && one.iter().zip(&other).all(is_same)
    } else {
        // An integer has one spelling, and a `Value` would round one of more than 64 bits.
        let is_integer = |text: &str| text.bytes().all(|it| it == b'-' || it.is_ascii_digit());
        !is_integer(other) && both::<Value>(one, other).is_some_and(|(one, other)| one == other)
    }
}

fn even_if_null<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Box::deserialize(input).map(Some)
}
