//! The same batches give the same outputs and hashes, wherever and however they are run.

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use bytes::Bytes;
use crank_kernel::{
    Answer, Batch, Hash, Input, Kernel, KernelId, Notice, Optimize, Outcome, Outputs, Query,
    RootSum, Sandbox,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, SANDBOX, cramped};
use crate::network::Weather;
use crate::traffic::{Market, random_puppet, random_script, start_a_rumour};

const KERNELS: u32 = 3;
/// Set for the second process, which is this test binary again.
const CHILD: &str = "CRANK_TEST_REPLAY_CHILD";

type Log = Vec<(Batch, Outputs)>;

/// Each kernel's log of a stormy run that used everything there is.
static LOGS: LazyLock<Vec<Log>> = LazyLock::new(|| {
    let mut cluster =
        Cluster::with_settings(&cramped(KERNELS), &["tidewater", "probe"], Weather::Stormy, 7);
    let mut market = Market::open(&mut cluster);
    for turn in 0..1500 {
        market.act(&mut cluster);
        let (puppet, script) =
            (random_puppet(&mut cluster.random), random_script(&mut cluster.random, 2));
        cluster.begin(&puppet, &script);
        if turn % 40 == 0 {
            start_a_rumour(&mut cluster);
        }
        if turn % 15 == 0 {
            cluster.meddle();
        }
        // Requests come a little faster than the kernels can take them.
        cluster.step();
    }
    cluster.resume_all();
    // Long enough for every timer to fire, and then for every key to expire.
    for ms in [1000, 1000, 1000, 3_600_000, 3_600_000] {
        cluster.pass_time(ms);
        (0..20).for_each(|_| cluster.step());
    }
    market.check_books(&cluster);

    let ended = |wanted: fn(&Outcome) -> bool| {
        let notices = cluster.outputs().flat_map(|outputs| &outputs.notices);
        notices
            .filter(|notice| matches!(notice, Notice::Finished(end) if wanted(&end.outcome)))
            .count()
    };
    assert!(ended(|outcome| matches!(outcome, Outcome::Failed(_) | Outcome::Compensated(_))) >= 10);
    assert!(ended(|outcome| matches!(outcome, Outcome::Stalled(_))) >= 10);
    cluster.members.into_iter().map(|member| member.log).collect()
});

fn genesis(id: u32, sandbox: &Sandbox) -> Kernel {
    Kernel::new(KernelId(id), cramped(KERNELS), sandbox.clone())
}

#[track_caller]
fn assert_repeats(kernel: &mut Kernel, (batch, expected): &(Batch, Outputs)) {
    let outputs = kernel.run(batch).unwrap();
    assert!(outputs == *expected, "expected {expected:?}\n but got {outputs:?}");
}

/// The records of a checkpoint, kept up to date from deltas as storage does.
#[derive(Default)]
struct Saved {
    records: BTreeMap<Bytes, Bytes>,
    sum: RootSum,
}

impl Saved {
    fn update(&mut self, kernel: &mut Kernel) -> Hash {
        for record in kernel.checkpoint().seal(&mut self.sum) {
            match record.value {
                Some(value) => self.records.insert(record.key, value),
                None => self.records.remove(&record.key),
            };
        }
        self.sum.root()
    }

    fn root_from_contents(&self) -> Hash {
        let mut sum = RootSum::default();
        self.records.iter().for_each(|(key, value)| sum.add(key, value));
        sum.root()
    }

    fn restore(&self, id: u32) -> Kernel {
        let records = self.records.clone().into_iter();
        Kernel::restore(KernelId(id), cramped(KERNELS), SANDBOX.clone(), records).unwrap()
    }
}

#[test]
fn at_another_optimisation_level() {
    let sandbox = crank_code_cache::sandbox(Optimize::None).unwrap();
    for (id, log) in (0..).zip(&*LOGS) {
        let mut kernel = genesis(id, &sandbox);
        log.iter().for_each(|entry| assert_repeats(&mut kernel, entry));
    }
}

/// The child has other addresses, other hash seeds and no warm instances. It is given only the
/// encoded batches, and reports a digest of each batch's outputs and of the final state.
#[test]
#[expect(clippy::disallowed_methods, reason = "the child is told through its environment")]
fn in_another_process() {
    let report = |logs: Vec<Vec<Bytes>>| {
        let mut lines = Vec::new();
        for (id, log) in (0..).zip(logs) {
            let mut kernel = genesis(id, &SANDBOX);
            for batch in log {
                lines.push(digest(&kernel.run(&Batch::decode(&batch).unwrap()).unwrap()));
            }
            lines.push(format!("root {}", Saved::default().update(&mut kernel)));
        }
        lines
    };
    if std::env::var_os(CHILD).is_some() {
        let logs = serde_cbor_2::from_reader(std::io::stdin().lock()).unwrap();
        return println!("\n{}", report(logs).join("\n"));
    }

    let encoded = |log: &Log| log.iter().map(|(batch, _)| batch.encode()).collect();
    let logs: Vec<Vec<Bytes>> = LOGS.iter().map(encoded).collect();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "replay::in_another_process", "--nocapture"])
        .env(CHILD, "1")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    serde_cbor_2::to_writer(std::io::BufWriter::new(child.stdin.take().unwrap()), &logs).unwrap();
    let here = report(logs);
    let there = child.wait_with_output().unwrap();
    assert!(there.status.success());
    assert!(String::from_utf8(there.stdout).unwrap().contains(&here.join("\n")));

    let recorded = LOGS.iter().flatten().map(|(_, outputs)| digest(outputs));
    assert!(recorded.eq(here.into_iter().filter(|line| !line.starts_with("root"))));
}

fn digest(outputs: &Outputs) -> String {
    format!("{} {}", outputs.hash, Hash::of(format!("{outputs:?}").as_bytes()))
}

/// One kernel is torn down and restored again and again. Another never stops and takes its
/// checkpoints at other times. Wherever both take one, they must hold the same records.
#[test]
fn with_checkpoint_and_restore_at_random_batches() {
    let (mut random, mut parked_restores) = (StdRng::seed_from_u64(1), 0);
    for (id, log) in (0..).zip(&*LOGS) {
        let (mut restless, mut restless_saved) = (genesis(id, &SANDBOX), Saved::default());
        let (mut steady, mut steady_saved) = (genesis(id, &SANDBOX), Saved::default());
        let (mut running, mut busy_restores) = (BTreeSet::new(), 0);
        for entry @ (_, outputs) in log {
            assert_repeats(&mut restless, entry);
            assert_repeats(&mut steady, entry);
            for notice in &outputs.notices {
                match notice {
                    Notice::Saved(_, request) => running.insert(*request),
                    Notice::Finished(finished) => running.remove(&finished.request),
                    _ => false,
                };
            }

            let is_last = outputs.batch.0 == log.len() as u64;
            if random.random_bool(0.05) {
                restless_saved.update(&mut restless);
            }
            if is_last || random.random_bool(0.15) {
                let root = restless_saved.update(&mut restless);
                restless = restless_saved.restore(id);
                let found = (restless.batch(), restless.hash(), restless.pressure());
                assert_eq!(found, (outputs.batch, outputs.hash, outputs.pressure));
                if is_last || random.random_bool(0.2) {
                    assert_eq!(root, restless_saved.root_from_contents());
                    assert_eq!(root, steady_saved.update(&mut steady));
                    assert!(restless_saved.records == steady_saved.records);
                }

                let parked = restless.query(&Query::Parked).unwrap();
                assert_eq!(parked, steady.query(&Query::Parked).unwrap());
                parked_restores += u32::from(parked != Answer::Parked(Vec::new()));

                // Tasks are waiting, timers are set, and neither lanes nor streams are empty.
                let pressure = outputs.pressure;
                let waits = !running.is_empty() && pressure.next_due.is_some();
                busy_restores +=
                    u32::from(waits && pressure.runnable && pressure.unacknowledged > 0);
            }
        }
        assert!(busy_restores >= 20, "only {busy_restores} restores found the kernel busy");
    }
    assert!(parked_restores >= 5, "only {parked_restores} restores found a vat parked");
}

#[test]
fn the_chain_covers_every_input() {
    let log = &LOGS[0];
    let has_request = |batch: &Batch| matches!(batch.inputs.first(), Some(Input::Request(_)));
    let at = log.iter().position(|(batch, _)| has_request(batch)).unwrap();
    let changes: [fn(&mut Batch); 5] = [
        |batch| batch.time.0 += 1,
        |batch| batch.fuel += 1,
        |batch| batch.seed ^= 1,
        |batch| drop(batch.inputs.pop()),
        |batch| {
            let Input::Request(request) = &mut batch.inputs[0] else { unreachable!() };
            request.change(|it| it.principal.push('!'));
        },
    ];
    for change in changes {
        let mut kernel = genesis(0, &SANDBOX);
        log[..at].iter().for_each(|entry| assert_repeats(&mut kernel, entry));
        let mut batch = log[at].0.clone();
        change(&mut batch);
        assert_ne!(kernel.run(&batch).unwrap().hash, log[at].1.hash);
        assert_ne!(kernel.run(&log[at + 1].0).unwrap().hash, log[at + 1].1.hash);
    }
}

#[test]
fn one_altered_write_changes_the_chain_and_the_root() {
    let (mut honest, mut altered) = (genesis(0, &SANDBOX), genesis(0, &SANDBOX));
    altered.diverge(1);
    let differs = |(batch, _): &(Batch, Outputs)| {
        honest.run(batch).unwrap().hash != altered.run(batch).unwrap().hash
    };
    let first_crank = LOGS[0].iter().position(|(_, outputs)| outputs.deliveries > 0);
    assert_eq!(LOGS[0].iter().position(differs), first_crank, "it shows in the batch that wrote");
    assert_ne!(Saved::default().update(&mut honest), Saved::default().update(&mut altered));
}

/// A replica that found the damage itself would halt before its peers could outvote it.
#[test]
fn a_batch_never_notices_its_own_altered_write() {
    let (mut honest, mut saved, mut differed) = (genesis(0, &SANDBOX), Saved::default(), 0);
    for entry in LOGS[0].iter().take(400) {
        saved.update(&mut honest);
        let mut altered = saved.restore(0);
        altered.diverge(1);
        differed += u32::from(altered.run(&entry.0).unwrap().hash != entry.1.hash);
        assert_repeats(&mut honest, entry);
    }
    assert!(differed >= 100, "only {differed} batches wrote");
}
