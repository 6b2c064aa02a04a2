//! Logs that are lost before any replica has a checkpoint. Such a kernel must not pass for a new one.

use crank_harness::{Cluster, Setup};

use crate::lost_disks::{recover, wait_until_shut};
use crate::stage::{crank, open_firm_on, replica};

/// Sets a quota and deletes these nodes' logs. The kernel must shut, and work again after a recovery. Says whether the quota has survived.
fn survives_the_loss_of(logs: &[u64]) -> bool {
    // A deploy would bring on a checkpoint.
    let setup = Setup::new(env!("CARGO_BIN_EXE_crank")).inside(env!("CARGO_TARGET_TMPDIR"));
    let mut cluster = setup.shape(3, 1, 3).start().unwrap();
    crank(&cluster, &["quotas", "--vat-backlog", "7654321"]);
    let is_level = |cluster: &Cluster| {
        let [one, two, three] = [1, 2, 3].map(|node| replica(cluster, 0, node)?.committed);
        (one? == two? && two == three).then_some(())
    };
    cluster.wait_for("every log to have the quota", is_level).unwrap();
    for node in cluster.all() {
        assert_eq!(replica(&cluster, 0, node).and_then(|it| it.checkpoint).unwrap_or(0), 0);
    }
    cluster.kill(&cluster.all()).unwrap();
    for &node in logs {
        std::fs::remove_dir_all(cluster.node(node).data_dir.join("log")).unwrap();
    }
    cluster.restart(&cluster.all()).unwrap();
    [1, 2, 3].into_iter().for_each(|node| wait_until_shut(&mut cluster, node));
    recover(&mut cluster, &[]);

    crank(&cluster, &["deploy", crank_forge::app_path("tidewater").to_str().unwrap()]);
    open_firm_on(&cluster, 0);
    cluster.audit(&cluster.folder().join("export")).unwrap();
    crank(&cluster, &["quotas"]).to_string().contains("7654321")
}

#[test]
fn the_one_log_that_is_left_has_all_that_was_confirmed() {
    assert!(survives_the_loss_of(&[1, 2]));
}

#[test]
fn with_no_log_left_it_stays_shut_until_the_loss_is_accepted() {
    assert!(!survives_the_loss_of(&[1, 2, 3]));
}
