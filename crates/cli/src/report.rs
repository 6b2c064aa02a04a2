//! How a command ends: what it prints, for people or for programs, and its exit status.

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::process::ExitCode;
use std::sync::OnceLock;

use crank_server::Stderr;
use serde::Serialize;
use serde_json::json;

/// Why a result could not be printed, unless its reader had gone.
static LOSS: OnceLock<String> = OnceLock::new();

/// Prints results.
#[derive(Clone, Copy)]
pub struct Report {
    pub json: bool,
}

/// The command line makes no sense, or a node can never run with it. Exit status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

/// A check has failed, and its result is already printed. Exit status 1.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CheckFailed(pub String);

impl Report {
    /// Prints one of the two forms of a result.
    pub fn result(self, json: &impl Serialize, words: impl Display) {
        // The command may have work left to do, so it fails only at its end.
        let _ = self.try_result(json, words);
    }

    /// The same, for a command that would go on for ever if it did not learn that nobody reads.
    pub fn try_result(self, json: &impl Serialize, words: impl Display) -> std::io::Result<()> {
        let text = match self.json {
            true => serde_json::to_string(json).expect("reports are plain data"),
            false => harmless(&words.to_string()),
        };
        writeln!(std::io::stdout(), "{}", text.trim_end()).inspect_err(|error| {
            if error.kind() != ErrorKind::BrokenPipe {
                LOSS.get_or_init(|| error.to_string());
            }
        })
    }

    /// Fails if any result could not be printed. A reader that has gone, as `head` does, is no failure.
    pub fn check_output(self) -> anyhow::Result<()> {
        match LOSS.get() {
            Some(why) => anyhow::bail!("the command has run, but its output is lost: {why}"),
            None => Ok(()),
        }
    }

    /// Says why a command failed.
    pub fn failure(self, error: &anyhow::Error) -> ExitCode {
        Stderr::line(format_args!("error: {}", harmless(&format!("{error:#}"))));
        let refusal = error.downcast_ref::<crank_client::Error>();
        if refusal.is_some_and(|it| it.problem.code == "unreachable") {
            eprintln!("--url or CRANK_URL says where the cluster is. `crank dev` starts one here.");
        }
        if self.json && !error.is::<CheckFailed>() {
            let mut failure = json!({});
            if let Some(error) = refusal {
                failure = json!(error.problem);
                failure["outcome"] = json!(error.outcome());
            }
            if let Some(crank_audit::AuditError::Absent(_)) = error.downcast_ref() {
                failure["code"] = "not_found".into();
            }
            failure["ok"] = false.into();
            failure["error"] = format!("{error:#}").into();
            self.result(&failure, "");
        }
        ExitCode::from(if error.is::<Usage>() { 2 } else { 1 })
    }
}

/// A name that a client has chosen, such that it can neither speak to the terminal nor begin a line.
pub fn printable(name: impl Display) -> String {
    let escaped = |it: char| match it {
        _ if it.is_control() => it.escape_debug().collect(),
        // These end a line, or change the direction of what follows.
        '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => it.escape_unicode().collect(),
        _ => String::from(it),
    };
    name.to_string().chars().map(escaped).collect()
}

/// Whole lines, in which there may be such names.
fn harmless(text: &str) -> String {
    text.split('\n').map(printable).collect::<Vec<_>>().join("\n")
}

#[test]
fn a_name_can_neither_command_the_terminal_nor_turn_its_line_round() {
    assert_eq!(printable("é\u{9b}\u{202e}\n"), r"é\u{9b}\u{202e}\n");
}
