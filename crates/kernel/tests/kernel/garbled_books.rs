//! A kernel whose escrow has a malformed row, under a right checksum, reports damage and does not panic.
//! The drill for divergence spares these rows, so they are garbled here, in the records that a kernel is restored from.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_kernel::{Fault, Kernel, KernelId};

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather::Calm;
use crate::transfers::{KERNELS, MINUTE_MS, Market};

const MAPS: [&str; 12] = [
    "/a", "/e", "/s", "/shares", "/heard", "/pages", "/moved", "/names", "/holds", "/waiters",
    "/lines", "/due",
];

/// The escrow's map that a record belongs to. Its key has the name after its length.
pub fn map_of(key: &[u8]) -> Option<&'static str> {
    MAPS.into_iter().find(|map| {
        let spelling = [&[map.len() as u8], map.as_bytes()].concat();
        key.windows(spelling.len()).any(|it| it == spelling)
    })
}

/// A shop splits, spends at a branch, has a change wait in line there, and merges.
fn story() -> Cluster {
    let mut market = Market::new(2, Calm, 0);
    market.run(0, "split");
    market.take_when_funded(1, "apply");
    market.cluster.drain();
    let waiting = market.take_when_funded(150, "apply");
    market.cluster.drain();
    market.start(2, &[(1, 0, "cash", 100), (0, 1, "seats", 1)], None, "answer");
    market.cluster.drain();
    market.cluster.pass_time(MINUTE_MS.into());
    market.cluster.wait(waiting).bytes();
    market.run(0, "merge");
    market.cluster
}

/// As the drill would, in its last eight bytes, and without its first. The table of shares is read by a library that trusts it, so any byte of that.
fn garblings(map: &str, row: &[u8]) -> Vec<Vec<u8>> {
    let mut drilled = row.to_vec();
    drilled.resize(row.len().max(8), 0);
    drilled.iter_mut().rev().take(8).for_each(|byte| *byte ^= 0xa5);
    let flipped = |at: usize| [&row[..at], &[!row[at]], &row[at + 1..]].concat();
    (0..row.len())
        .filter(|_| map == "/shares")
        .map(flipped)
        .chain([drilled, row[1..].to_vec()])
        .collect()
}

#[test]
fn a_garbled_row_of_an_escrow_is_reported_as_damage() {
    let (cluster, mut reported) = (story(), BTreeSet::new());
    for kernel in 0..KERNELS {
        let (id, log) = (KernelId(kernel as u32), &cluster.members[kernel].log);
        let mut sound = Kernel::new(id, cluster.settings.clone(), SANDBOX.clone());
        let mut before = BTreeMap::new();
        for (at, (batch, _)) in log.iter().enumerate() {
            sound.run(batch).unwrap();
            let records = sound.records();
            let written = records.iter().filter(|(key, value)| before.get(*key) != Some(*value));
            for (map, key, value) in written.filter_map(|it| Some((map_of(it.0)?, it.0, it.1))) {
                for row in garblings(map, postcard::from_bytes(value).unwrap()) {
                    println!("kernel {kernel}, batch {at}: {map} is {row:?}");
                    let mut records = records.clone();
                    records.insert(key.clone(), Bytes::from(postcard::to_allocvec(&row).unwrap()));
                    let mut garbled = cluster.restore(kernel, records);
                    match log[at + 1..].iter().try_for_each(|it| garbled.run(&it.0).map(drop)) {
                        Err(Fault::Damaged(_)) => _ = reported.insert(map),
                        Err(other) => panic!("{other}"),
                        // It was well formed, or is not read again. Every part reads its table.
                        Ok(()) => assert_ne!(map, "/shares"),
                    }
                }
            }
            before = records;
        }
    }
    assert_eq!(
        reported,
        ["/a", "/e", "/s", "/shares", "/heard", "/waiters", "/lines", "/due"].into()
    );
}

impl Cluster {
    /// One of its kernels, from records that a test has altered.
    pub fn restore(&self, kernel: usize, records: BTreeMap<Bytes, Bytes>) -> Kernel {
        let (id, settings) = (KernelId(kernel as u32), self.settings.clone());
        Kernel::restore(id, settings, SANDBOX.clone(), records.into_iter()).unwrap()
    }
}
