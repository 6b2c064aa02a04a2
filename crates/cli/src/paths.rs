//! Checks every path that a command is given, by flag, environment or configuration file, and expands its `~`.

use std::any::TypeId;
use std::path::PathBuf;

use clap::Command;
use clap::builder::{PathBufValueParser, TypedValueParser};

/// The same parser, with `~` expanded in each argument that is a path.
pub fn expanding_home(command: Command) -> Command {
    let command = command.mut_args(|argument| {
        if argument.get_value_parser().type_id() != TypeId::of::<PathBuf>() {
            return argument;
        }
        argument.value_parser(PathBufValueParser::new().try_map(local))
    });
    command.mut_subcommands(expanding_home)
}

/// Refuses a URL, which would otherwise quietly become a folder called `s3:`.
fn local(path: PathBuf) -> Result<PathBuf, &'static str> {
    let text = path.to_string_lossy();
    let has_scheme = text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
    if has_scheme || text.starts_with("s3:") {
        return Err("this must be a folder or a file on this machine, and not a URL");
    }
    Ok(crank_files::expand_home(path))
}

#[test]
fn no_command_takes_a_url_for_a_path() {
    let parses = |words: &str| {
        let parser = expanding_home(<crate::Crank as clap::CommandFactory>::command());
        parser.try_get_matches_from(words.split(' ')).is_ok()
    };
    for command in ["history parquet export", "history keys", "authority new", "dev --dir"] {
        let places = ["tables", "./s3:/a", "s3://books/a", "s3:/books", "gs://books"];
        let taken = places.map(|place| parses(&format!("crank {command} {place}")));
        assert_eq!(taken, [true, true, false, false, false], "{command}");
    }
}
