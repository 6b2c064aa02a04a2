//! Finding, starting and building a project.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crank_forge::At;

use crate::{Error, Sources, rust, template, typescript};

/// What a project is written in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Language {
    /// A library crate that depends on `crankworks`.
    Rust,
    /// Classes in `src/`, beside a `package.json`.
    TypeScript,
}

/// A folder with the source of one app.
#[derive(Debug, Clone)]
pub struct Project {
    folder: PathBuf,
    language: Language,
}

/// What a build came to.
#[derive(Debug, Clone)]
pub struct Built {
    /// The app's one file.
    pub module: PathBuf,
    /// What is likely to be a mistake, but cannot be proved one.
    pub warnings: Vec<String>,
}

impl Project {
    /// Starts a project, named after its folder, which must be empty or not yet there.
    pub fn create(folder: &Path, language: Language) -> Result<Self, Error> {
        let folder = std::path::absolute(folder).at(folder)?;
        let name = folder.file_name().unwrap_or_default().to_string_lossy();
        let allowed = |letter| matches!(letter, 'a'..='z' | '0'..='9' | '-' | '_');
        if !name.starts_with(|first: char| first.is_ascii_lowercase()) || !name.chars().all(allowed)
        {
            return Err(Error::BadName(name.into_owned()));
        }
        if fs::read_dir(&folder).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(Error::Occupied(folder));
        }
        template::write(&folder, &name, language)?;
        // An editor needs the SDK before the first build.
        match language {
            Language::Rust => rust::lay_sdk(&folder)?,
            Language::TypeScript => crank_typescript::lay_sdk(&folder)?,
        }
        Ok(Self { folder, language })
    }

    /// The project that is in this folder, or in the nearest one above it.
    pub fn find(start: &Path) -> Result<Self, Error> {
        let start = fs::canonicalize(start).at(start)?;
        for folder in start.ancestors() {
            if rust::Package::read(folder)?.is_some() {
                return Ok(Self { folder: folder.to_owned(), language: Language::Rust });
            }
            if typescript::is_in(folder)? {
                return Ok(Self { folder: folder.to_owned(), language: Language::TypeScript });
            }
        }
        Err(Error::NoProject(start))
    }

    /// Its folder, as an absolute path.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Its files as they are now.
    pub fn sources(&self) -> Sources {
        Sources::in_folder(&self.folder)
    }

    /// Builds it to `target/apps/NAME.wasm`. With `show_progress`, the tools' messages go to the
    /// terminal as they come, instead of into the error.
    pub fn build(&self, show_progress: bool) -> Result<Built, Error> {
        match self.language {
            Language::Rust => rust::build(&self.folder, |it, tools| it.run(tools), show_progress),
            Language::TypeScript => {
                Ok(Built { module: crank_typescript::build(&self.folder)?, warnings: Vec::new() })
            }
        }
    }

    /// Builds it as soon as can be, for a local cluster. In Rust, that is [not the module](crank_forge::Build::draft) to release.
    pub fn draft(&self) -> Result<Built, Error> {
        match self.language {
            Language::Rust => rust::build(&self.folder, |it, tools| it.draft(tools), true),
            Language::TypeScript => self.build(true),
        }
    }

    /// Whether its tests would pass only because a filter matches none. The TypeScript kit fails by itself then.
    pub fn passes_unmatched(&self, filter: &str) -> bool {
        let mut cargo = Command::new("cargo");
        cargo.args(["test", filter, "--", "--list"]).current_dir(&self.folder);
        matches!(self.language, Language::Rust)
            && cargo.output().is_ok_and(|it| {
                it.status.success() && !String::from_utf8_lossy(&it.stdout).contains(": test\n")
            })
    }

    /// The command that runs its tests, or those whose names contain a filter. Build it first.
    pub fn tests(&self, filter: Option<&str>) -> Result<Command, Error> {
        match self.language {
            Language::Rust => {
                let mut cargo = Command::new("cargo");
                cargo.arg("test").args(filter).current_dir(&self.folder);
                Ok(cargo)
            }
            Language::TypeScript => Ok(crank_typescript::tests(&self.folder, filter)?),
        }
    }
}
