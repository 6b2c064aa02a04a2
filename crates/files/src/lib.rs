//! Text and paths as people save and type them. Every text file that a user names is read here.
//!
//! Windows editors put a byte order mark before UTF-8, and PowerShell's `>` writes UTF-16. A shell
//! expands `~` only at the start of a word, so not in `--flag=~/x` or in a configuration file.

use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use encoding_rs::Encoding;

/// What `"$(cat FILE)"` may begin with, unseen.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Reads a text file: UTF-8, or whatever its byte order mark says.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read_bytes(path)?).map_err(|error| {
        let before = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        let line = before.split(|&byte| byte == b'\n').count();
        invalid(format!("line {line} is not UTF-8; save the file as UTF-8"))
    })
}

/// Like [`read_text`], for a format such as PEM, whose comments may be in any encoding.
pub fn read_bytes(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    decode(&fs::read(path)?).map(Cow::into_owned)
}

/// Converts text that begins with a byte order mark to plain UTF-8. Other bytes stay as they are.
pub fn decode(bytes: &[u8]) -> io::Result<Cow<'_, [u8]>> {
    let Some((encoding, mark_bytes)) = Encoding::for_bom(bytes) else { return Ok(bytes.into()) };
    match encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark_bytes..]) {
        Some(text) => Ok(text.into_owned().into_bytes().into()),
        None => Err(invalid(format!("it is not {}, as its byte order mark says", encoding.name()))),
    }
}

/// Replaces a first component of `~` with the user's home folder, as a shell does.
pub fn expand_home(path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    let in_home = path.strip_prefix("~").ok().and_then(|rest| Some(env::home_dir()?.join(rest)));
    in_home.unwrap_or_else(|| path.to_owned())
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: impl AsRef<[u8]>) -> Result<String, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        read_text(&file).map_err(|error| error.to_string())
    }

    #[test]
    fn a_file_with_a_byte_order_mark_reads_like_one_without() {
        let marked = "\u{feff}Zürich";
        let utf16 = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
        let forms: [Vec<u8>; 4] =
            ["Zürich".into(), marked.into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)];
        assert_eq!(forms.map(|bytes| read(bytes).unwrap()), ["Zürich"; 4]);
    }

    #[test]
    fn another_encoding_is_named_and_not_guessed() {
        assert!(read(b"a\nZ\xfcrich").unwrap_err().starts_with("line 2 is not UTF-8"));
        assert!(read(b"\xff\xfea").unwrap_err().contains("UTF-16LE"));
    }

    #[test]
    fn only_a_leading_tilde_is_the_home_folder() {
        assert_eq!(expand_home("~/data"), env::home_dir().unwrap().join("data"));
        for path in ["a/~/b", "~data", "data~", "./~"] {
            assert_eq!(expand_home(path), Path::new(path));
        }
    }
}
