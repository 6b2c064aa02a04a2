//! Reads a file of receipts as people save them: answers one after another or in an array, among other lines.
//!
//! An audit must not pass because it overlooked a receipt. So only what plainly claims nothing is passed over,
//! and that is counted.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use crank_audit::{Export, Receipt};
use serde::Deserialize;
use serde_json::value::RawValue;

/// What may stand between two answers.
const SEPARATORS: [char; 8] = [' ', '\t', '\r', '\n', ',', '[', ']', '\u{feff}'];

/// Every receipt has this in its text.
const HASH_MEMBER: &str = "\"hash";

/// What some files hold.
#[derive(Default)]
pub struct Receipts {
    receipts: Vec<Receipt>,
    passed_over: usize,
}

impl Receipts {
    /// Fails unless each file holds at least one receipt.
    pub fn read(files: &[impl AsRef<Path>]) -> Result<Self> {
        let mut all = Self::default();
        for file in files.iter().map(AsRef::as_ref) {
            let mut read = || all.add_text(&crank_files::read_text(file)?);
            read().with_context(|| format!("cannot read receipts from {}", file.display()))?;
        }
        Ok(all)
    }

    pub fn as_slice(&self) -> &[Receipt] {
        &self.receipts
    }

    /// Takes out those from before an upgrade.
    pub fn take_earlier(&mut self, export: &Export) -> Vec<Receipt> {
        self.receipts.extract_if(.., |receipt| receipt.is_earlier(export)).collect()
    }

    /// How many lines and answers were no receipts.
    pub fn passed_over(&self) -> usize {
        self.passed_over
    }

    fn add_text(&mut self, text: &str) -> Result<()> {
        let (before, mut rest) = (self.receipts.len(), text.trim_start_matches(SEPARATORS));
        while !rest.is_empty() {
            let line = || text[..text.len() - rest.len()].matches('\n').count() + 1;
            let length = self.add_first(rest).with_context(|| format!("line {}", line()))?;
            rest = rest[length..].trim_start_matches(SEPARATORS);
        }
        ensure!(self.receipts.len() > before, "it holds no receipt, so nothing would be checked");
        Ok(())
    }

    /// Takes in the object or the line that a text begins with, and returns its length.
    fn add_first(&mut self, text: &str) -> Result<usize> {
        if text.starts_with('{') {
            let object = <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(text))?;
            self.add_object(object.get())?;
            return Ok(object.get().len());
        }
        let line = text.lines().next().unwrap_or(text);
        self.pass_over(line)?;
        Ok(line.len())
    }

    fn add_object(&mut self, object: &str) -> Result<()> {
        let members: std::collections::BTreeMap<String, &RawValue> = serde_json::from_str(object)?;
        let has = |name| members.contains_key(name);
        let outcome = members.get("outcome").map(|it| it.get());
        let has_ended = has("result") || matches!(outcome, Some("\"failed\"" | "\"stalled\""));
        if has("hash") || (has("request") && has_ended) {
            self.receipts.push(serde_json::from_str(object)?);
        } else if let Some(kernels) = members.get("kernels") {
            // The report of an export.
            let ends: Vec<Receipt> = serde_json::from_str(kernels.get())?;
            self.receipts.extend(ends.into_iter().filter(|end| end.batch.0 > 0));
        } else if has("result") && has("batch") {
            // The answer to a read, whose result may have any members.
            self.passed_over += 1;
        } else {
            self.pass_over(object)?;
        }
        Ok(())
    }

    fn pass_over(&mut self, text: &str) -> Result<()> {
        ensure!(
            !text.contains(HASH_MEMBER),
            "a receipt seems to be inside other text; give each answer as a JSON object of its own"
        );
        self.passed_over += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNNING: &str = r#"{"request": "r", "kernel": 0, "batch": 7}"#;

    /// How many receipts and other entries a text has, in which `@` stands for a receipt.
    fn count(text: &str) -> Result<(usize, usize), String> {
        let receipt = format!(r#"{{"kernel": 0, "batch": 7, "hash": "{:064}"}}"#, 0);
        let mut all = Receipts::default();
        all.add_text(&text.replace('@', &receipt)).map_err(|error| format!("{error:#}"))?;
        Ok((all.receipts.len(), all.passed_over))
    }

    #[test]
    fn a_file_without_a_receipt_is_refused() {
        for text in ["", "\n", "[]", RUNNING, r#"{"kernels": []}"#, "<html>Not found</html>"] {
            assert!(count(text).unwrap_err().contains("no receipt"), "{text}");
        }
    }

    #[test]
    fn what_claims_nothing_is_counted_and_passed_over() {
        assert_eq!(count("[@,\r\n@]@"), Ok((3, 0)));
        assert_eq!(count(r#"{"ok": true, "kernels": [@, @]}"#), Ok((2, 0)));
        let read = r#"{"result": {"hash": 1}, "kernel": 0, "batch": 7}"#;
        for other in [RUNNING, read, r#"{"outcome": "refused"}"#, "HTTP/1.1 200 OK\r", "# Monday"] {
            assert_eq!(count(&format!("@\n{other}\n@")), Ok((2, 1)), "{other}");
        }
    }

    #[test]
    fn a_receipt_that_cannot_be_checked_is_an_error_that_names_its_line() {
        for entry in [
            r#"{"request": "r", "kernel": 0, "batch": 7, "result": null}"#,
            r#"{"request": "r", "kernel": 0, "batch": 7, "outcome": "failed"}"#,
            r#"{"kernel": 0, "batch": 7, "ha"#,
            r#"{"body": @}"#,
            "12:00 INFO @",
        ] {
            assert!(count(&format!("@\n{entry}")).unwrap_err().starts_with("line 2: "), "{entry}");
        }
    }
}
