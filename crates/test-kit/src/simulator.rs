//! The other process.

use std::env;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use crate::protocol::{Heard, Said};

const GONE: &str = "`crank simulate` has ended; it should have said why";

/// A running `crank simulate`, for the app in the current folder. That is where Cargo runs a test.
pub(crate) struct Simulator {
    process: Child,
    replies: BufReader<ChildStdout>,
}

impl Simulator {
    pub fn start() -> Self {
        let crank = find_crank();
        let started = Command::new(&crank)
            .arg("simulate")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn();
        let mut process = started.unwrap_or_else(|why| {
            panic!("cannot run {crank:?}: {why}; put it on the PATH, or use `crank test`")
        });
        let replies = BufReader::new(process.stdout.take().expect("it is piped"));
        Self { process, replies }
    }

    pub fn tell(&mut self, said: &Said) {
        let line = serde_json::to_string(said).expect("it is plain data") + "\n";
        self.process.stdin.as_mut().expect("it is piped").write_all(line.as_bytes()).expect(GONE);
    }

    pub fn ask(&mut self, said: &Said) -> Heard {
        self.tell(said);
        let line = (&mut self.replies).lines().next().expect(GONE).expect(GONE);
        serde_json::from_str(&line).expect("this kit is another `crank`'s; run `crank build`")
    }
}

impl Drop for Simulator {
    /// Waiting closes its input, at which it ends.
    fn drop(&mut self) {
        let _ = self.process.wait();
    }
}

/// The one that started this test, or one that was built in the same workspace, or the one on the path.
fn find_crank() -> PathBuf {
    let beside = || Some(env::current_exe().ok()?.parent()?.with_file_name("crank"));
    let named = env::var_os("CRANK_PROGRAM").map(PathBuf::from);
    named.or_else(|| beside().filter(|path| path.is_file())).unwrap_or_else(|| "crank".into())
}
