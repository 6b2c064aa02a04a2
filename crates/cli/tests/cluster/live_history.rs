//! A node answers questions about the past while it trades, and as the commands do from an export.

use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::stage::{Trading, body, setup, with_workflow};

fn ask(cluster: &mut Cluster, path: &str, status: u16) -> Value {
    let path = format!("/v1/history/{path}");
    // No replica of some kernel may be answering, for a moment.
    let answered = |cluster: &Cluster| cluster.get(4, &path).ok().filter(|it| it.status != 503);
    body(&cluster.wait_for(&path, answered).unwrap(), status)
}

#[test]
fn a_node_of_a_secure_cluster_traces_and_lists_what_other_nodes_hold() {
    let flags = ["--secure", "--checkpoint-bytes", "100000"];
    // At the lowest priority, a child would get no time at all on a machine that is busy with tests.
    let unhurried = ["--explain-niceness", "0", "--request-timeout-ms", "170000"];
    let mut cluster = with_workflow(setup(4, 4)).flags(flags).flags(unhurried).start().unwrap();
    let trading = Trading::begin(&mut cluster);
    let page = ask(&mut cluster, "kernels/0/deliveries?latest=true&limit=500", 200);
    trading.finish();

    // The first firm commits its leg when the second has no objection.
    let is_commit = |it: &&Value| {
        it["handler"]["method"] == "exchange"
            && it["outcome"] == json!({"status": "returned", "result": null})
    };
    let commit = page["deliveries"].as_array().unwrap().iter().find(is_commit).unwrap();
    let [id, firm] = [&commit["id"], &commit["handler"]["actor"]].map(|it| it.as_str().unwrap());
    let batch = commit["batch"].as_u64().unwrap();
    let trace = ask(&mut cluster, &format!("traces/{id}"), 200);
    assert_eq!(trace["outcome"]["result"]["status"], "settled", "{trace}");
    // A firm that has split by itself may add deliveries of its escrow.
    let steps = trace["deliveries"].as_array().unwrap().iter();
    let count = |method: &str| steps.clone().filter(|it| it["handler"]["method"] == method).count();
    assert!(count("settle") == 2 && count("exchange") >= 2, "{trace}");
    let answered = steps.filter(|it| !it["outcome"].is_null()).map(|it| &it["handler"]["method"]);
    let mut methods: Vec<_> =
        answered.filter_map(Value::as_str).filter(|it| *it != "#escrow").collect();
    methods.sort_unstable();
    assert_eq!(methods, ["decide", "exchange", "settle"], "{trace}");

    let before = ask(&mut cluster, &format!("actors/{firm}?batch={}", batch - 1), 200);
    let changes = format!("actors/{firm}/changes?after={}&until={batch}", batch - 1);
    let changes = ask(&mut cluster, &changes, 200);
    let writes = changes["deliveries"].as_array().unwrap().iter().map(|it| &it["writes"]);
    let is_cash = |it: &&Value| it["key"] == "cash";
    let first = writes.flat_map(|it| it.as_array().unwrap()).find(is_cash).unwrap();
    let row = before["rows"].as_array().unwrap().iter().find(is_cash);
    assert_eq!(&first["before"], row.map_or(&Value::Null, |row| &row["value"]));
    assert!(changes["deliveries"].as_array().unwrap().contains(commit));

    ask(&mut cluster, "traces/0.999999999.0", 404);
    ask(&mut cluster, "actors/--help/x", 404);
    ask(&mut cluster, "traces/--help", 400);

    let export = cluster.folder().join("export");
    cluster.audit(&export).unwrap();
    let request = trace["request"].as_str().unwrap();
    let offline = cluster.crank().args(["trace", "--json"]).arg(export).arg(request).output();
    assert_eq!(serde_json::from_slice::<Value>(&offline.unwrap().stdout).unwrap(), trace);
}
