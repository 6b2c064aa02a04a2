//! `brokers.py`, read with `kcat`. Neither Debian nor conda-forge has Kafka itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use crank_forge::run;
use serde_json::Value;

/// They end when this is dropped.
pub struct Brokers {
    process: Child,
    answers: Lines<BufReader<ChildStdout>>,
    pub addresses: String,
}

impl Brokers {
    pub fn start() -> Self {
        let mut python = Command::new("python3");
        python.args(["-c", include_str!("brokers.py")]).stdin(Stdio::piped());
        let mut process = python.stdout(Stdio::piped()).spawn().unwrap();
        let mut answers = BufReader::new(process.stdout.take().unwrap()).lines();
        Self { addresses: answers.next().unwrap().unwrap(), answers, process }
    }

    pub fn order(&mut self, order: &str) {
        writeln!(self.process.stdin.as_ref().unwrap(), "{order}").unwrap();
        self.answers.next().unwrap().unwrap();
    }

    /// Each partition's events, for a reader that drops any key which it has had; and how many it has dropped.
    pub fn partitions(&self) -> (Vec<Vec<Value>>, usize) {
        let mut kcat = Command::new("kcat");
        kcat.args(["-b", &self.addresses, "-C", "-t", "trades", "-e", "-q", "-f", "%p %k %s\n"]);
        let (records, mut keys) = (run(&mut kcat).unwrap(), BTreeSet::new());
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for record in records.lines() {
            let [partition, key, value] = Vec::from_iter(record.splitn(3, ' '))[..] else {
                panic!("{record}")
            };
            if keys.insert(key) {
                partitions.entry(partition).or_default().push(value.parse().unwrap());
            }
        }
        (partitions.into_values().collect(), records.lines().count() - keys.len())
    }
}

impl Drop for Brokers {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
