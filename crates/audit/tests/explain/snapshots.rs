//! Reads at a snapshot show what its tables show.

use std::sync::Arc;

use crank_audit::{History, SharedStore, SnapshotCut, SnapshotReader};
use crank_kernel::{Answer, KernelId, Query};
use crank_node::Reply;
use crank_storage::MemoryStore;
use serde_json::json;

use crate::cluster::{Cluster, SANDBOX, actor, decode, encode};
use crate::network::Weather::Calm;
use crate::record::Record;

#[test]
fn an_actor_can_be_read_while_the_commit_that_makes_it_is_on_its_way() {
    let mut cluster = Cluster::new(2, &["bank"], Calm, 0);
    let [old, new] = [0, 1].map(|kernel| cluster.id_on(kernel, "ledger", "l"));
    let ticket = cluster.start(&format!("ledger/{old}"), "credit", &([&new], 7));
    cluster.wait(ticket).bytes();
    assert!(cluster.members[1].kernel.awaits_decisions());

    let ends = Vec::from_iter(cluster.members.iter().map(
        |it| json!({"batch": it.kernel.batch(), "hash_start": it.kernel.hash().to_string()[..16]}),
    ));
    let cut = json!({"id": "", "time_ms": 0, "close": false, "kernels": ends});
    let cut: SnapshotCut = serde_json::from_value(cut).unwrap();
    let (record, store) = (Record::of(&cluster), Arc::new(MemoryStore::default()));
    let origin = SharedStore::new(store, "it".into(), record.settings().clone());
    origin.claim().unwrap();
    for id in [0, 1].map(KernelId) {
        for span in record.outline(id).unwrap().spans {
            let segment = record.segment(id, span).unwrap();
            origin.kernel(id).put(&span.name(), segment.encode()).unwrap();
        }
    }

    let (actor, argument) = (actor(&format!("ledger/{new}")), encode(&()));
    let view = Query::View { principal: "auditor".into(), actor, view: "books".into(), argument };
    let mut reader = SnapshotReader::new(SANDBOX.clone(), 1 << 30);
    let result = match reader.read(&origin, &cut, (KernelId(1), &view), |_, _| Vec::new()) {
        Ok(Reply::Read(Answer::View(result), _)) => result,
        Ok(Reply::Combined(combined)) => combined.result,
        other => panic!("{other:?}"),
    };
    assert_eq!(decode::<([i64; 3], u64)>(&result.unwrap()), ([0, 0, 7], 0));
}
