//! Expands `~` in every path that a command is given, by flag, environment or configuration file.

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
        argument.value_parser(PathBufValueParser::new().map(crank_files::expand_home))
    });
    command.mut_subcommands(expanding_home)
}
