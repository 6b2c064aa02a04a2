//! Where a node keeps the key with which it signs history.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crank_kernel::Hash;
use crank_node::NodeId;

use crate::{Signer, envelope, folder};

/// Its name in a data folder, unless it is kept elsewhere so as to outlast the disk.
pub const KEY_FILE: &str = "signing.key";

impl Signer {
    /// The signer whose key is in a file. If there is none, or it is damaged, a new key is put there:
    /// what the old one signed stays signed, and auditors need only be given the new one as well.
    pub fn from_file(node: NodeId, path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Ok(file) => {
                match envelope::unwrap_json::<String>(&as_written(&file)).map(|hex| hex.parse()) {
                    Ok(Ok(Hash(seed))) => return Ok(Self::new(node, &seed)),
                    _ => tracing::error!("{} is damaged, and is replaced", path.display()),
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).map_err(|error| io::Error::other(error.to_string()))?;
        let mut options = OpenOptions::new();
        let mut file = options.write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(&envelope::wrap_json(&Hash(seed).to_string()))?;
        file.sync_all()?;
        std::path::absolute(path)?.parent().map_or(Ok(()), folder::sync)?;
        let signer = Self::new(node, &seed);
        tracing::info!("signs history with a new key, which auditors need: {}", signer.key());
        Ok(signer)
    }
}

/// Undoes what an editor or a store of secrets does to a file, which the checksum would take for damage.
fn as_written(file: &[u8]) -> Vec<u8> {
    let text = crank_files::decode(file).unwrap_or_default();
    [text.trim_ascii(), b"\n"].concat()
}

#[test]
fn a_key_that_an_editor_has_saved_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(KEY_FILE);
    let key = Signer::from_file(NodeId(1), &path).unwrap().key();
    let text = fs::read_to_string(&path).unwrap();
    for saved in [format!("\u{feff}{}\r\n", text.trim()), text.trim().to_owned()] {
        fs::write(&path, saved).unwrap();
        assert_eq!(Signer::from_file(NodeId(1), &path).unwrap().key(), key);
    }
}
