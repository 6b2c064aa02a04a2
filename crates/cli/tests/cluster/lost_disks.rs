//! A kernel that has lost too many disks stays shut and says why, until an operator vouches for it.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use crank_client::api::{Outcome, Replica, ReplicaState};
use crank_harness::Cluster;
use serde_json::{Value, json};
use tidewater::actors::{self, Balance, Trade};

use crate::stage::{
    Trading, expect_notices, fresh_id, hosts, is_open, open_firm_on, problem, replica, setup,
    start, try_to_open,
};

/// Runs `crank vouch`, and returns what it found for each kernel.
pub fn vouch(cluster: &mut Cluster, kernels: &str) -> Vec<Value> {
    let is_up = |cluster: &Cluster| {
        let nodes = cluster.describe().ok()?.nodes;
        (nodes.iter().filter(|node| node.up).count() == cluster.running().len()).then_some(())
    };
    cluster.wait_for("the nodes", is_up).unwrap();
    let line = ["vouch", "--json", "--timeout-ms", "180000", "--kernel", kernels];
    let asked = cluster.crank().args(line).output().unwrap();
    let warned = String::from_utf8_lossy(&asked.stderr).contains("is given up for good");
    assert!(asked.status.code() == Some(1) && warned, "{asked:?}");

    let vouched = cluster.crank().args(line).arg("--accept-loss").output().unwrap();
    assert!(vouched.status.success(), "{vouched:?}");
    cluster.wait_until_serving().unwrap();
    let report: Value = serde_json::from_slice(&vouched.stdout).unwrap();
    report["kernels"].as_array().unwrap().iter().map(|it| it["recovery"].clone()).collect()
}

pub fn wait_until_shut(cluster: &mut Cluster, node: u64) {
    let is_shut =
        |cluster: &Cluster| replica(cluster, 0, node)?.reason?.starts_with("shut").then_some(());
    cluster.wait_for("the kernel to say that it is shut", is_shut).unwrap();
}

/// Sends notices from a new drill, and waits until the firm has had so many in all.
fn notify(cluster: &mut Cluster, (from, firm): (u32, &str), count: u64, total: u64) {
    let drill = fresh_id(cluster, from, "drill");
    cluster.send(&actors::flood(&drill, firm, count - 1, 0)).unwrap();
    expect_notices(cluster, &drill, firm, total - 1);
}

/// Settles a trade between firms on two kernels.
fn settles_between(cluster: &Cluster, one: u32, other: u32) {
    let [buyer, seller] = [one, other].map(|kernel| fresh_id(cluster, kernel, "firm"));
    let (contract, shares) =
        (fresh_id(cluster, other, "contract"), [("ACME".to_owned(), 5)].into());
    cluster.send(&actors::open_firm(&buyer, 100, &BTreeMap::new())).unwrap();
    cluster.send(&actors::open_firm(&seller, 0, &shares)).unwrap();
    cluster.send(&actors::open_contract(&contract, &buyer, &seller, "ACME")).unwrap();
    cluster.send(&actors::settle(&contract, Trade { qty: 2, price: 10 })).unwrap();
    let cash = |firm| cluster.result::<Balance>(&actors::balance(firm)).unwrap().cash;
    assert_eq!((cash(&buyer), cash(&seller)), (80, 20));
}

/// Waits until these nodes have a checkpoint of all that kernel 0 has committed so far. It takes work to bring one on.
fn wait_for_checkpoint(cluster: &mut Cluster, nodes: &[u64]) {
    let committed = |cluster: &Cluster| {
        replica(cluster, 0, cluster.describe().ok()?.kernels[0].leader?)?.committed
    };
    let batch = cluster.wait_for("a leader", committed).unwrap();
    for &node in nodes {
        let has_it =
            |cluster: &Cluster| (replica(cluster, 0, node)?.checkpoint? >= batch).then_some(());
        cluster.wait_for("a checkpoint", has_it).unwrap();
    }
}

/// Ruins these nodes' disks, and requires the kernel to shut, reopen, and still know an early firm.
fn shuts_and_reopens(nodes: &[u64], ruin: impl Fn(&mut Cluster, u64)) {
    let mut cluster = start(3, 1);
    cluster.send(&actors::open_firm("early", 7, &BTreeMap::new())).unwrap();
    let trading = Trading::begin(&mut cluster);
    trading.goes_on(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[1, 2, 3]);
    trading.finish();
    cluster.wait_until_serving().unwrap();

    cluster.kill(&cluster.all()).unwrap();
    nodes.iter().for_each(|&node| ruin(&mut cluster, node));
    cluster.restart(&cluster.all()).unwrap();
    let is_shut =
        |replica: &Replica| replica.reason.as_ref().is_some_and(|it| it.starts_with("shut"));
    let all_shut = |cluster: &Cluster| {
        cluster.describe().ok()?.kernels[0].replicas.iter().all(is_shut).then_some(())
    };
    cluster.wait_for("every replica to say that it is shut", all_shut).unwrap();

    let vouched =
        cluster.crank().args(["vouch", "--kernel", "0", "--accept-loss"]).output().unwrap();
    assert!(vouched.status.success(), "{vouched:?}");
    cluster.wait_until_serving().unwrap();
    assert_eq!(cluster.result::<Balance>(&actors::balance("early")).unwrap().cash, 7);
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn with_two_disks_wiped_it_goes_on_from_the_third() {
    shuts_and_reopens(&[1, 2], |cluster, node| cluster.wipe(node).unwrap());
}

#[test]
fn with_every_log_lost_it_goes_on_from_a_checkpoint() {
    shuts_and_reopens(&[1, 2, 3], |cluster, node| {
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    });
}

/// Each piece of the survivor's checkpoint is a named pipe, so the load never ends.
#[test]
fn a_vouch_waits_for_a_checkpoint_that_takes_longer_than_its_timeout_to_load() {
    let mut cluster = start(3, 1);
    let holdings = (0..600).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
    while replica(&cluster, 0, 3).is_none_or(|it| it.checkpoint == Some(0)) {
        cluster.send(&actors::open_firm(&fresh_id(&cluster, 0, "firm"), 1, &holdings)).unwrap();
    }
    cluster.kill(&cluster.all()).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    let pieces = std::fs::read_dir(cluster.node(3).data_dir.join("kernels/0/pieces")).unwrap();
    for piece in pieces.map(|it| it.unwrap().path()).collect::<Vec<_>>() {
        std::fs::remove_file(&piece).unwrap();
        assert!(Command::new("mkfifo").arg(piece).status().unwrap().success());
    }
    cluster.restart(&cluster.all()).unwrap();
    (1..=3).for_each(|node| wait_until_shut(&mut cluster, node));

    let line = ["vouch", "--accept-loss", "--timeout-ms", "5000", "--kernel", "0"];
    let mut vouch = cluster.crank().args(line).stderr(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(vouch.stderr.take().unwrap()).lines().next();
    vouch.kill().and_then(|()| vouch.wait()).unwrap();
    assert_eq!(said.unwrap().unwrap(), "still waiting for node 3, which is loading a checkpoint");
}

/// The disks are as a crash leaves them after segments were written, and before their manifest was.
#[test]
fn segments_beyond_the_checkpoint_that_it_goes_on_from_are_not_exported() {
    let mut cluster = start(3, 1);
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-RT").args([from, to]).status().unwrap().success());
    };
    let archive = |cluster: &Cluster, node| cluster.node(node).data_dir.join("kernels/0");
    let earlier = |cluster: &Cluster, node| cluster.folder().join(format!("earlier-{node}"));
    Trading::begin(&mut cluster).finish();
    cluster.kill(&cluster.all()).unwrap();
    (1..=3).for_each(|node| copy(&archive(&cluster, node), &earlier(&cluster, node)));
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();
    let holdings = (0..600).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
    let checkpoint = |cluster: &Cluster| replica(cluster, 0, 1).unwrap().checkpoint;
    for _ in 0..2 {
        let before = checkpoint(&cluster);
        while checkpoint(&cluster) == before {
            let firm = fresh_id(&cluster, 0, "firm");
            cluster.send(&actors::open_firm(&firm, 1, &holdings)).unwrap();
        }
    }

    cluster.kill(&cluster.all()).unwrap();
    for node in 1..=3 {
        copy(&earlier(&cluster, node), &archive(&cluster, node));
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    }
    cluster.restart(&cluster.all()).unwrap();
    (1..=3).for_each(|node| wait_until_shut(&mut cluster, node));
    vouch(&mut cluster, "0");
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn from_a_survivor_that_was_behind_it_reports_the_gap_and_its_streams_go_on() {
    // Kernel 0 alone has both nodes 1 and 3.
    let mut cluster = start(5, 5);
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    let (here, there) = (open_firm_on(&cluster, 0), open_firm_on(&cluster, 1));
    let (inwards, outwards) = ((1, here.as_str()), (0, there.as_str()));
    // A round trip after each exchange carries its acks.
    let exchange = |cluster: &mut Cluster, [sent_in, had_in, sent_out, had_out]: [u64; 4]| {
        notify(cluster, inwards, sent_in, had_in);
        notify(cluster, outwards, sent_out, had_out);
        let (caller, callee) = (fresh_id(cluster, 1, "drill"), fresh_id(cluster, 0, "drill"));
        cluster.send(&actors::relay(&caller, &[callee], false)).unwrap();
    };
    exchange(&mut cluster, [100, 100, 100, 100]);
    let committed = replica(&cluster, 0, cluster.describe().unwrap().kernels[0].leader.unwrap());
    cluster.hash_at(2, 0, committed.unwrap().committed.unwrap()).unwrap();
    cluster.terminate(&[2]).unwrap();
    exchange(&mut cluster, [50, 150, 70, 170]);
    let forgotten = open_firm_on(&cluster, 0);

    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    problem(
        &try_to_open(&cluster, 2, &fresh_id(&cluster, 0, "firm")).unwrap(),
        503,
        Outcome::Refused,
    );
    let meanwhile = fresh_id(&cluster, 1, "drill");
    cluster.send(&actors::flood(&meanwhile, &here, 30, 0)).unwrap();

    // The notices, and the relay's call and reply.
    let gap = json!({"peer": 1, "lost": 51, "orphaned": 71, "in_doubt": 30});
    assert_eq!(vouch(&mut cluster, "0")[0]["gaps"], json!([gap]));
    assert!(!is_open(&cluster, &forgotten));
    expect_notices(&mut cluster, &meanwhile, &here, 130);
    exchange(&mut cluster, [9, 140, 30, 200]);
    settles_between(&cluster, 0, 1);

    cluster.kill(&cluster.all()).and_then(|()| cluster.restart(&cluster.all())).unwrap();
    exchange(&mut cluster, [10, 150, 10, 210]);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn when_nothing_was_lost_after_all_trading_goes_on_with_its_books_whole() {
    let mut cluster = start(3, 3);
    let trading = Trading::begin(&mut cluster);
    // Whatever is committed from now on is on node 3.
    cluster.kill(&[1]).unwrap();
    trading.goes_on(&mut cluster);
    cluster.kill(&[3]).and_then(|()| cluster.kill(&[2])).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);

    for recovery in vouch(&mut cluster, "0,1,2") {
        assert_eq!((&recovery["gaps"], &recovery["written_off"]), (&json!([]), &json!(0)));
    }
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

/// Node 2 is away while its kernel is reopened from an earlier batch than its own. It comes back,
/// after `ruin`, either soon or when the others have cut their logs beyond all that it has.
fn one_that_was_left_out_halts(comes_back_late: bool, ruin: impl Fn(&Cluster)) {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&[3]).unwrap();
    let forgotten = open_firm_on(&cluster, 0);
    let trading = Trading::begin(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[2]);
    trading.finish();
    cluster.kill(&[1, 2]).and_then(|()| cluster.wipe(1)).unwrap();
    cluster.restart(&[1, 3]).unwrap();
    vouch(&mut cluster, "0");
    if comes_back_late {
        let trading = Trading::begin(&mut cluster);
        (0..3).for_each(|_| trading.goes_on(&mut cluster));
        trading.finish();
    }

    ruin(&cluster);
    for _ in 0..2 {
        cluster.restart(&[2]).unwrap();
        let halted = |cluster: &Cluster| {
            replica(cluster, 0, 2).filter(|it| it.state == ReplicaState::Halted)
        };
        let Replica { reason, .. } = cluster.wait_for("node 2 to halt", halted).unwrap();
        assert!(reason.as_ref().unwrap().contains("reopened without it"), "{reason:?}");
        let repair = cluster.crank().args(["repair", "--node", "2", "--kernel", "0"]).output();
        assert_eq!(repair.unwrap().status.code(), Some(1));
        assert!(!is_open(&cluster, &forgotten));
        open_firm_on(&cluster, 0);
        cluster.terminate(&[2]).unwrap();
    }
    cluster.wipe(2).and_then(|()| cluster.restart(&[2])).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_disk_that_was_left_out_halts_when_it_returns_soon() {
    one_that_was_left_out_halts(false, |_| {});
}

#[test]
fn a_disk_that_was_left_out_halts_when_it_returns_late() {
    one_that_was_left_out_halts(true, |_| {});
}

#[test]
fn a_checkpoint_that_was_left_out_halts_even_without_its_log() {
    one_that_was_left_out_halts(false, |cluster| {
        std::fs::remove_dir_all(cluster.node(2).data_dir.join("log")).unwrap();
    });
}

#[test]
fn a_checkpoint_beyond_the_surviving_log_is_what_it_goes_on_from() {
    let mut cluster = start(3, 1);
    cluster.wait_until_serving().unwrap();
    cluster.terminate(&[3]).unwrap();
    let kept = open_firm_on(&cluster, 0);
    let trading = Trading::begin(&mut cluster);
    wait_for_checkpoint(&mut cluster, &[2]);
    trading.finish();
    cluster.kill(&[1, 2]).and_then(|()| cluster.wipe(1)).unwrap();
    std::fs::remove_dir_all(cluster.node(2).data_dir.join("log")).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);

    vouch(&mut cluster, "0");
    assert!(is_open(&cluster, &kept));
    settles_between(&cluster, 0, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_surviving_log_without_its_checkpoint_is_named_and_can_be_left_out() {
    let mut cluster = start(3, 1);
    let trading = Trading::begin(&mut cluster);
    // By then the log no longer begins at the first batch.
    (0..3).for_each(|_| trading.goes_on(&mut cluster));
    wait_for_checkpoint(&mut cluster, &[3]);
    trading.finish();
    let given_up = replica(&cluster, 0, 3).unwrap().checkpoint;
    cluster.kill(&cluster.all()).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    std::fs::remove_dir_all(cluster.node(3).data_dir.join("kernels")).unwrap();
    cluster.restart(&cluster.all()).unwrap();
    wait_until_shut(&mut cluster, 3);

    let line = ["vouch", "--timeout-ms", "5000", "--kernel", "0"];
    for consent in [None, Some("--accept-loss")] {
        let asked = cluster.crank().args(line).args(consent).output().unwrap();
        let said = String::from_utf8_lossy(&asked.stderr);
        assert!(said.contains("cannot reopen until node 3 has loaded the checkpoint"), "{said}");
        assert_eq!(asked.status.code(), Some(1));
    }

    cluster.kill(&[3]).unwrap();
    let reopened_at = vouch(&mut cluster, "0")[0]["batch"].as_u64().unwrap();
    assert!(reopened_at < given_up.unwrap(), "{reopened_at} is no new start");
}

#[test]
fn batches_that_were_given_up_are_not_mixed_with_the_new_ones_in_the_shared_store() {
    let store = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let flags = ["--checkpoint-bytes", "200000", "--local-batches", "1", "--archive"];
    let mut cluster = setup(5, 1).flags(flags).flags([store.path()]).start().unwrap();
    assert_eq!(hosts(&cluster.wait_until_serving().unwrap().kernels[0]), [1, 2, 3]);
    // The size of the requests decides where the segments end.
    let open_firms = |cluster: &Cluster, count: usize, kilobytes: usize| {
        let holdings = (0..kilobytes * 10).map(|symbol| (format!("{symbol:0100}"), 1)).collect();
        for _ in 0..count {
            cluster.send(&actors::open_firm(&fresh_id(cluster, 0, "firm"), 1, &holdings)).unwrap();
        }
    };
    let wait_until_stored = |cluster: &mut Cluster, node, batch| {
        let is_stored =
            |cluster: &Cluster| (replica(cluster, 0, node)?.stored? >= batch).then_some(());
        cluster.wait_for("the store", is_stored).unwrap();
    };
    open_firms(&cluster, 4, 60);
    wait_until_stored(&mut cluster, 2, 1);
    cluster.terminate(&[2]).unwrap();
    let lost = cluster.send(&actors::open_firm("lost", 1, &BTreeMap::new())).unwrap().batch;
    open_firms(&cluster, 12, 60);
    wait_until_stored(&mut cluster, 1, lost.unwrap());

    cluster.kill(&[1, 3]).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.restart(&[1, 2, 3]).unwrap();
    wait_until_shut(&mut cluster, 2);
    let reopened_at = vouch(&mut cluster, "0")[0]["batch"].as_u64();
    open_firms(&cluster, 40, 20);
    // The first batch of the segment that a warning names.
    let named = |cluster: &Cluster| {
        let logs: String = (1..=3).map(|node| cluster.log(node).unwrap()).collect();
        logs.split_once("keep trying: its history/")?.1.get(..16)?.parse::<u64>().ok()
    };
    let is_settled = |cluster: &Cluster| {
        let is_stored = replica(cluster, 0, 2)
            .is_some_and(|it| it.stored == it.checkpoint && it.checkpoint > reopened_at);
        (is_stored || named(cluster).is_some()).then_some(())
    };
    cluster.wait_for("the store, or a warning", is_settled).unwrap();
    cluster.audit(&cluster.folder().join("export")).unwrap();

    // Segments go last, since the nodes go on as soon as those are gone.
    let given_up = named(&cluster).unwrap();
    for folder in ["checkpoints", "history"] {
        let files = std::fs::read_dir(store.path().join("kernels/0").join(folder)).unwrap();
        for file in files.map(Result::unwrap).collect::<Vec<_>>() {
            let last = file.file_name().to_str().unwrap().rsplit('-').next().unwrap().parse();
            if last.is_ok_and(|last: u64| last >= given_up) {
                std::fs::remove_file(file.path()).unwrap();
            }
        }
    }
    wait_until_stored(&mut cluster, 2, given_up);
    cluster.audit(&cluster.folder().join("second")).unwrap();
}
