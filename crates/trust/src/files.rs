//! Keys and certificates on disk: files of PEM blocks, which `openssl` can read.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::CertificateDer;

use crate::TrustError;

pub const CERTIFICATE: &str = "CERTIFICATE";
pub const PRIVATE_KEY: &str = "PRIVATE KEY";

/// The contents of one file.
#[derive(Default)]
pub struct Blocks(Vec<Pem>);

impl Blocks {
    /// Has `make` turn a file into something, and names the file if it cannot.
    pub fn read<T>(
        path: &Path,
        make: impl FnOnce(Self) -> Result<T, TrustError>,
    ) -> Result<T, TrustError> {
        let text =
            crank_files::read_bytes(path).map_err(|error| TrustError::in_file(path, error))?;
        let blocks = pem::parse_many(text).map_err(|_| TrustError::in_file(path, "not PEM"))?;
        make(Self(blocks)).map_err(|error| TrustError::in_file(path, error))
    }

    pub fn with(mut self, label: &str, bytes: &[u8]) -> Self {
        self.0.push(Pem::new(label, bytes));
        self
    }

    pub fn with_certificates(self, chain: &[CertificateDer<'_>]) -> Self {
        chain.iter().fold(self, |blocks, certificate| blocks.with(CERTIFICATE, certificate))
    }

    pub fn first(&self, label: &str) -> Result<&[u8], TrustError> {
        let block = self.0.iter().find(|block| block.tag() == label);
        block.map(Pem::contents).ok_or_else(|| TrustError::unfit(format!("it has no {label}")))
    }

    /// At least one.
    pub fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, TrustError> {
        self.first(CERTIFICATE)?;
        let blocks = self.0.iter().filter(|block| block.tag() == CERTIFICATE);
        Ok(blocks.map(|block| block.contents().to_vec().into()).collect())
    }

    /// Replaces a file, which gets the given permissions.
    pub fn write(&self, path: &Path, mode: u32) -> Result<(), TrustError> {
        let style = EncodeConfig::new().set_line_ending(LineEnding::LF);
        replace(path, pem::encode_many_config(&self.0, style).as_bytes(), mode)
            .map_err(|error| TrustError::in_file(path, error))
    }
}

/// Replaces a file, all at once and durably, with one that only its owner can read.
pub fn write_secret(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace(path, contents, 0o600)
}

fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let draft = path.with_extension("draft");
    // One that was left behind would keep its own permissions.
    let _ = fs::remove_file(&draft);
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, &path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
