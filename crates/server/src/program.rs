//! Which build this process is.
//!
//! The hash of the program's own file covers the source, the libraries and the compiler, and nobody has to remember to change it.

use std::fs::File;
use std::io::{self, BufRead, BufReader};

use crank_node::Build;
use xxhash_rust::xxh3::Xxh3Default;

pub fn own_build() -> io::Result<Build> {
    // On Linux this is the file that runs, even if an upgrade has just put another in its place.
    let file = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
    let (mut file, mut hasher) = (BufReader::with_capacity(256 << 10, file), Xxh3Default::new());
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.update(bytes);
        let read = bytes.len();
        file.consume(read);
    }
    Ok(Build(hasher.digest()))
}
