//! Upgrading an app on a running cluster.

use std::collections::BTreeSet;
use std::process::{Child, Stdio};
use std::thread;

use crank_client::Method;
use crank_client::api::Outcome::{Refused, Unknown};
use crank_harness::Cluster;
use crank_kernel::Hash;
use serde_json::{Value, json};

use crate::mimic::{manifest, module, postcard};
use crate::stage::{CALM, Trading, body, crank, is_open, open_firm_on, problem, setup};

/// Tidewater under another hash: it ends in an empty custom section with this name.
fn version(name: u8) -> Vec<u8> {
    [std::fs::read(crank_forge::app_path("tidewater")).unwrap(), vec![0, 2, 1, name]].concat()
}

/// Each node asks the kernel that it prefers to lead, so together they speak for all three.
fn active_modules(cluster: &Cluster) -> BTreeSet<String> {
    let listed = |node| -> Value { cluster.get(node, "/v1/apps").unwrap().json().unwrap() };
    cluster.all().into_iter().map(|node| listed(node)["apps"][0]["module"].to_string()).collect()
}

#[test]
fn two_deploys_at_once_leave_one_version_or_say_that_they_may_not_have() {
    // This test does not retry, so a busy machine must cause no election and no timeout.
    let flags = ["--election-ms", "20000", "--request-timeout-ms", "60000"];
    let mut cluster = setup(3, 3).flags(flags).start().unwrap();
    let firm = open_firm_on(&cluster, 2);
    let deploy = |node, name| cluster.http(node, (Method::POST, "/v1/apps"), &[], version(name));
    let answers = thread::scope(|scope| {
        let deploys = [(1, b'a'), (2, b'b')];
        let deploys = deploys.map(|(node, name)| scope.spawn(move || (name, deploy(node, name))));
        deploys.map(|deploy| deploy.join().unwrap())
    });
    let mut deployed = BTreeSet::new();
    for (name, answer) in answers {
        let mut answer = answer.unwrap();
        if answer.status != 200 {
            problem(&answer, 504, Unknown);
            answer = deploy(3, name).unwrap();
        }
        deployed.insert(body(&answer, 200)["module"].to_string());
    }
    assert_eq!(deployed.len(), 2);
    let is_one = |active: &BTreeSet<_>| active.len() == 1 && active.is_subset(&deployed);
    cluster
        .wait_for("one version", |cluster| Some(active_modules(cluster)).filter(is_one))
        .unwrap();
    assert!(is_open(&cluster, &firm));
}

fn roles(cluster: &Cluster) -> Value {
    let listed = crank(cluster, &["apps"]);
    let rows = listed["versions"].as_array().unwrap().iter();
    rows.map(|row| json!([row["version"], row["role"], row["kernels"]])).collect()
}

#[test]
fn tidewater_is_upgraded_and_rolled_back_under_load_and_the_history_replays() {
    let mut cluster =
        setup(3, 3).flags(CALM).flags(["--checkpoint-bytes", "200000"]).start().unwrap();
    let (trading, next) = (Trading::begin(&mut cluster), crank_forge::app_path("tidewater-next"));
    crank(&cluster, &["deploy", next.to_str().unwrap()]);
    assert_eq!(roles(&cluster), json!([["0.2.0", "active", 3], ["0.1.0", "previous", 3]]));
    trading.goes_on(&mut cluster);

    let first = crank(&cluster, &["rollback", "tidewater"])["module"].as_str().unwrap().to_owned();
    let repeat = cluster.crank().args(["rollback", "tidewater"]).output().unwrap();
    let said = String::from_utf8_lossy(&repeat.stderr);
    assert!(!repeat.status.success() && said.contains("rolled back already"), "{said}");
    crank(&cluster, &["rollback", "tidewater", "--to", &first]);
    assert_eq!(roles(&cluster), json!([["0.1.0", "active", 3], ["0.2.0", "previous", 3]]));
    trading.goes_on(&mut cluster);

    crank(&cluster, &["deploy", next.to_str().unwrap()]);
    trading.goes_on(&mut cluster);
    trading.finish();
    cluster.audit(&cluster.folder().join("export")).unwrap();
}

#[test]
fn a_module_that_does_not_fit_and_a_rollback_to_nowhere_are_refused() {
    let cluster = setup(3, 2).flags(CALM).start().unwrap();
    // Its state has a field by another name, and no migration.
    let mut misfit = std::fs::read(crank_forge::app_path("tidewater")).unwrap();
    while let Some(place) = misfit.windows(6).position(|text| text == b"seller") {
        misfit[place..place + 6].copy_from_slice(b"vendor");
    }
    let send = |path, body: Vec<u8>| cluster.http(1, (Method::POST, path), &[], body).unwrap();
    let refusal = problem(&send("/v1/apps", misfit), 409, Refused);
    let difference = "contract state at .terms.vendor: was absent, is now required";
    assert!(refusal.code == "incompatible" && refusal.detail.contains(difference), "{refusal:?}");

    let nowhere = json!({"module": "00".repeat(32)}).to_string();
    problem(&send("/v1/apps/tidewater/rollback", nowhere.into()), 409, Refused);
    assert_eq!(roles(&cluster), json!([["0.1.0", "active", 2]]));
}

#[test]
fn a_deploy_that_is_repeated_after_a_later_one_has_a_final_answer() {
    let mut cluster = setup(1, 2).shape(1, 2, 1).flags(CALM).start().unwrap();
    let mut deploy = |name: u8| {
        let key = format!("deploy-{name}");
        let send = |cluster: &Cluster| {
            let key = [("idempotency-key", &*key)];
            let answer = cluster.http(1, (Method::POST, "/v1/apps"), &key, version(name)).ok()?;
            serde_json::from_slice::<Value>(&answer.body).ok().filter(|_| answer.status < 500)
        };
        cluster.wait_for("a final answer", send).unwrap()["code"].clone()
    };
    assert_eq!(json!(b"aaba".map(&mut deploy)), json!([null, null, null, "overtaken"]));
    assert_eq!(role(&cluster, 1, &version(b'b')).unwrap(), "active");
}

/// The role of a module on a kernel, if it has that module.
fn role(cluster: &Cluster, kernel: u32, module: &[u8]) -> Option<String> {
    let listed = cluster.get(1, &format!("/v1/kernels/{kernel}/versions")).ok()?;
    let (listed, hash): (Value, _) = (listed.json().ok()?, Hash::of(module).to_string());
    let found = listed["versions"].as_array()?.iter().find(|it| it["module"] == hash)?;
    found["role"].as_str().map(str::to_owned)
}

/// Starts a deploy, and returns once the first kernel has logged the module.
fn begin_deploy(cluster: &mut Cluster, module: &[u8]) -> Child {
    let file = cluster.folder().join("next.wasm");
    std::fs::write(&file, module).unwrap();
    let mut deploy = cluster.crank();
    deploy.args(["deploy", "--timeout-ms", "180000"]).arg(file).stdout(Stdio::null());
    let deploy = deploy.spawn().unwrap();
    cluster.wait_for("the first kernel to have it", |it| role(it, 0, module)).unwrap();
    deploy
}

#[test]
fn a_deploy_outlives_its_client_and_can_be_repeated_after_a_crash_of_every_node() {
    const KERNELS: u32 = 48;
    let flags = ["--request-timeout-ms", "120000"];
    let mut cluster = setup(3, KERNELS).flags(flags).start().unwrap();
    let firm = open_firm_on(&cluster, KERNELS - 1);
    let is_active = |cluster: &Cluster, module: &[u8]| {
        (0..KERNELS).all(|kernel| role(cluster, kernel, module).as_deref() == Some("active"))
    };
    let end = |mut client: Child| client.kill().and_then(|()| client.wait()).unwrap();

    let (second, third) = (version(b'a'), version(b'b'));
    end(begin_deploy(&mut cluster, &second));
    cluster.wait_for("the deploy to end", |it| is_active(it, &second).then_some(())).unwrap();

    let client = begin_deploy(&mut cluster, &third);
    cluster.kill(&cluster.all()).unwrap();
    end(client);
    cluster.restart(&cluster.all()).unwrap();
    cluster.wait_until_serving().unwrap();
    assert!(is_open(&cluster, &firm));
    assert!(begin_deploy(&mut cluster, &third).wait().unwrap().success());
    cluster.wait_for("every kernel to say so", |it| is_active(it, &third).then_some(())).unwrap();
    assert!(is_open(&cluster, &firm));
}

#[test]
fn an_actor_of_a_type_that_was_rolled_back_can_be_paused_after_a_restart() {
    let mut cluster = setup(1, 1).shape(1, 1, 1).without_app().flags(CALM).start().unwrap();
    let (mut app, file) = (manifest("jar"), crate::archive::path(&cluster, "app.wasm"));
    for more in [Vec::new(), manifest("drip").types] {
        app.types.extend(more);
        std::fs::write(&file, module(&postcard(&app), "", "")).unwrap();
        crank(&cluster, &["deploy", &file]);
    }
    crank(&cluster, &["rollback", "jar"]);
    cluster.kill(&[1]).and_then(|()| cluster.restart(&[1])).unwrap();
    cluster.wait_until_serving().unwrap();
    crank(&cluster, &["vat", "pause", "drip/d"]);
}
