//! What a run has read, which is its result. The interpreter and the serial model both write it with this type.

use std::fmt::Display;

use crate::{Job, Program};

/// The notes of one run of a program: a word `PATH=VALUE` for each thing that it or a callee has read.
#[derive(Debug, Clone)]
pub struct Notes {
    text: String,
    carry: u8,
}

impl Notes {
    /// The notes with which a job begins.
    pub fn new(job: &Job) -> Self {
        Self { text: job.notes.clone(), carry: job.carry }
    }

    /// Notes what the step with this path has read.
    pub fn note(&mut self, path: &str, value: impl Display) {
        self.append(&format!("{path}={value}"));
    }

    /// Notes a value that may be absent.
    pub fn note_option(&mut self, path: &str, value: Option<impl Display>) {
        match value {
            Some(value) => self.note(path, value),
            None => self.note(path, "none"),
        }
    }

    /// Notes some rows.
    pub fn note_rows(&mut self, path: &str, rows: impl Iterator<Item = (u8, String)>) {
        let rows = Vec::from_iter(rows.map(|(key, value)| format!("{key}:{value}")));
        self.note(path, format!("[{}]", rows.join(",")));
    }

    /// Adds a callee's notes.
    pub fn append(&mut self, notes: &str) {
        if !self.text.is_empty() && !notes.is_empty() {
            self.text.push(' ');
        }
        self.text.push_str(notes);
    }

    /// Whether a step that is marked `maybe` runs now. It depends on all that was read.
    pub fn is_odd(&self) -> bool {
        self.digest() % 2 == 1
    }

    /// Makes all later writes and calls depend on what was read so far.
    pub fn carry(&mut self) {
        self.carry = self.digest();
    }

    /// What the step with this path writes. No other step writes the same.
    pub fn value(&self, path: &str) -> String {
        if self.carry == 0 { path.to_owned() } else { format!("{path}~{}", self.carry) }
    }

    /// The job that the step with this path gives to a callee.
    pub fn job(&self, path: &str, body: &Program) -> Job {
        let (path, program) = (path.to_owned(), body.to_string());
        Job { path, program, carry: self.carry, notes: String::new() }
    }

    /// The notes themselves.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// The message of a failure, which has the notes in it.
    pub fn as_failure(&self) -> String {
        format!("<<{}>>", self.text)
    }

    /// The notes in the message of a failure, unless something other than a program has raised it.
    pub fn in_failure(message: &str) -> Option<&str> {
        if message.contains("cannot tell whether the funds were there") {
            return Some(crate::TOO_LATE);
        }
        Some(message.split_once("<<")?.1.split_once(">>")?.0)
    }

    fn digest(&self) -> u8 {
        let mix = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        (self.text.bytes().fold(0x811c_9dc5, mix) >> 13) as u8
    }
}
