//! `crank authority`: the keys that a secure cluster descends from. It talks to no cluster.

use std::path::PathBuf;

use anyhow::Result;
use crank_trust::{AUTHORITY_KEY_FILE, Authority, CA_FILE, JOIN_SECRET_FILE};
use serde_json::json;

use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the three files that a secure cluster needs
    New {
        /// Where to put them
        dir: PathBuf,
        /// Use an existing certificate authority: a PEM file with its certificate, and any above it
        #[arg(long, value_name = "FILE", requires = "key")]
        cert: Option<PathBuf>,
        /// Its private key, as PKCS #8 in PEM
        #[arg(long, value_name = "FILE", requires = "cert")]
        key: Option<PathBuf>,
    },
    /// Replace the join secret. Once every seed has the new file, the old one lets no one in
    RotateSecret {
        /// The folder with authority.key
        dir: PathBuf,
    },
}

impl Command {
    pub fn run(self, report: Report) -> Result<()> {
        let dir = match self {
            Self::New { dir, cert, key } => {
                match cert.zip(key) {
                    Some((certificate, key)) => Authority::adopt(&dir, &certificate, &key)?,
                    None => Authority::create(&dir)?,
                };
                dir
            }
            Self::RotateSecret { dir } => {
                Authority::load(&dir)?.replace_join_secret(&dir)?;
                dir
            }
        };
        let [ca, secret, key] =
            [CA_FILE, JOIN_SECRET_FILE, AUTHORITY_KEY_FILE].map(|it| dir.join(it));
        let words = format!(
            "{}\n  for clients, as --ca-cert\n{}\n  secret: for every node, as --join-secret\n\
             {}\n  secret: only for the seeds, beside the join secret. Keep a copy offline",
            ca.display(),
            secret.display(),
            key.display(),
        );
        let files = json!({"ok": true, "ca_cert": ca, "join_secret": secret, "authority_key": key});
        report.result(&files, words);
        Ok(())
    }
}
