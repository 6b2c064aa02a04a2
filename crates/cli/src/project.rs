//! `crank new` and `crank build`.

use std::path::PathBuf;

use anyhow::Result;
use crank_kernel::Hash;
use crank_project::{Error, Project};
use serde_json::json;

use crate::deploy::read_module;
use crate::report::{Report, Usage};

#[derive(clap::Args)]
pub struct New {
    /// The app's name, which its folder takes
    name: PathBuf,
    /// What to write it in
    #[arg(long, value_enum, default_value = "rust")]
    lang: Language,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Rust,
    #[value(name = "typescript", alias = "ts")]
    TypeScript,
}

#[derive(clap::Args)]
pub struct Build {
    /// The app's folder, or one inside it
    #[arg(default_value = ".")]
    folder: PathBuf,
}

impl New {
    pub fn run(self, report: Report) -> Result<()> {
        let (language, source) = match self.lang {
            Language::Rust => (crank_project::Language::Rust, "src/lib.rs"),
            Language::TypeScript => (crank_project::Language::TypeScript, "src/counter.ts"),
        };
        let project = Project::create(&self.name, language).map_err(|error| match error {
            Error::BadName(_) => anyhow::Error::new(Usage(error.to_string())),
            _ => error.into(),
        })?;
        let words = format!(
            "Started {name}. Its one actor is in {name}/{source}, and `crank test` tests it. Next:\n\n  \
             cd {name} && crank dev\n  \
             curl -d 5 localhost:7401/v1/actors/counter/visits/add",
            name = self.name.display()
        );
        report.result(&json!({"folder": project.folder(), "source": source}), words);
        Ok(())
    }
}

impl Build {
    pub fn run(self, report: Report) -> Result<()> {
        let built = Project::find(&self.folder)?.build(!report.json)?;
        built.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        let module = read_module(&built.module)?;
        let (file, hash, bytes) = (&built.module, Hash::of(&module).to_string(), module.len());
        report.result(
            &json!({"file": file, "module": hash, "bytes": bytes, "warnings": built.warnings}),
            format!("built {}: {} KiB, module {hash}", file.display(), bytes.div_ceil(1024)),
        );
        Ok(())
    }
}
