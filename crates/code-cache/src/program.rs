//! Which build this process is.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::OnceLock;

use xxhash_rust::xxh3::Xxh3Default;

/// The hash of the program's own file. It covers the source, the libraries and the compiler, and nobody has to
/// remember to change it.
pub fn program_hash() -> io::Result<u64> {
    static HASH: OnceLock<u64> = OnceLock::new();
    if let Some(&hash) = HASH.get() {
        return Ok(hash);
    }
    // On Linux this is the file that runs, even if an upgrade has just put another in its place.
    let file = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
    let (mut file, mut hasher) = (BufReader::with_capacity(256 << 10, file), Xxh3Default::new());
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.update(bytes);
        let read = bytes.len();
        file.consume(read);
    }
    Ok(*HASH.get_or_init(|| hasher.digest()))
}
