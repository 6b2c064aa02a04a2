//! `crank node --config FILE`: a TOML file whose keys are the names of the flags.
//!
//! Its values become the flags' defaults, so flags win over the environment, the environment wins over
//! the file, and all three are checked by the same parser.

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Arg, Command};
use toml::{Table, Value};

use crate::report::Usage;

/// The parser, with the defaults of whichever file these arguments name.
pub fn apply(parser: Command, arguments: impl IntoIterator<Item = OsString>) -> Result<Command> {
    let glance = parser.clone().ignore_errors(true).try_get_matches_from(arguments).ok();
    let node = glance.as_ref().and_then(|matches| matches.subcommand_matches("node"));
    let Some(path) = node.and_then(|node| node.get_one::<PathBuf>("config")) else {
        return Ok(parser);
    };
    let defaults = crank_files::read_text(path).map_err(|error| error.to_string());
    let parser = defaults.and_then(|text| with_defaults(parser, &text));
    Ok(parser.map_err(|why| Usage(format!("{}: {why}", path.display())))?)
}

fn with_defaults(mut parser: Command, toml: &str) -> Result<Command, String> {
    let mut keys = BTreeMap::new();
    for (key, value) in toml.parse::<Table>().map_err(|error| error.to_string())? {
        let (id, value) = (key.replace('-', "_"), as_flag(&value));
        let node = parser.find_subcommand("node").expect("it was just matched");
        let flag = node.get_arguments().find(|flag| flag.get_id() == &id);
        let flag = flag.ok_or_else(|| format!("`{key}` is not a flag of `crank node`"))?;
        check(flag, &value).map_err(|why| format!("`{key}` cannot be {value:?}{why}"))?;
        if let Some(other) = keys.insert(id.clone(), key.clone()) {
            return Err(format!("`{other}` and `{key}` are one setting; keep one of them"));
        }
        parser = parser.mut_subcommand("node", |node| {
            node.mut_arg(id, |flag| flag.required(false).default_value(value))
        });
    }
    Ok(parser)
}

/// Parses a value by itself, since the whole parser would blame the flag. Fails with the reason, if there is one to add.
fn check(flag: &Arg, value: &str) -> Result<(), String> {
    let alone = Arg::new("value").long("value").value_parser(flag.get_value_parser().clone());
    let alone = Command::new("node").arg(alone.value_delimiter(flag.get_value_delimiter()));
    let parsed = alone.try_get_matches_from(["node", &format!("--value={value}")]);
    parsed.map(drop).map_err(|error| error.source().map_or(String::new(), |why| format!(": {why}")))
}

fn as_flag(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(as_flag).collect::<Vec<_>>().join(","),
        Value::Table(table) => {
            let pairs = table.iter().map(|(key, value)| format!("{key}={}", as_flag(value)));
            pairs.collect::<Vec<_>>().join(",")
        }
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        Value::Boolean(switch) => switch.to_string(),
        Value::Datetime(moment) => moment.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, FromArgMatches};

    use super::*;
    use crate::Crank;

    #[test]
    fn a_file_stands_in_for_flags_and_yields_to_them() {
        let file = r#"
            zone = "east"
            kernels = 8
            cluster = "clearing"
            data-dir = "data"
            allow_faults = true
            election-ms = 1234
            seeds = ["a:7501", "b:7501", "c:7501"]
            via = { "b:7501" = "proxy:1" }
        "#;
        let parser = with_defaults(Crank::command(), file).unwrap();
        let matches = parser.get_matches_from(["crank", "node", "--zone", "west"]);
        let crate::Command::Node(node) = Crank::from_arg_matches(&matches).unwrap().command else {
            panic!("another command")
        };
        let settings = node.settings().unwrap();
        assert_eq!((&*settings.zone.name, &*settings.via["b:7501"]), ("west", "proxy:1"));
        assert_eq!((settings.kernel.kernels, settings.replicas), (8, 3));
        assert_eq!(settings.timing.election.as_millis(), 1234);
        assert!(settings.allow_faults);
    }

    #[test]
    fn a_key_that_comes_twice_or_has_a_bad_value_is_named() {
        let error = |text| with_defaults(Crank::command(), text).map(drop).unwrap_err();
        assert!(error("data-dir = 'a'\ndata_dir = 'b'").contains("are one setting"));
        assert!(error("key-window-ms = '24h'").contains("`key-window-ms` cannot be \"24h\": "));
    }

    #[test]
    fn a_misspelled_key_is_an_error() {
        assert!(with_defaults(Crank::command(), "kernals = 8").unwrap_err().contains("kernals"));
    }
}
