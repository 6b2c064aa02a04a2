//! Who can join and who can speak on the peer port, and how members keep their identities.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use crank_harness::Cluster;
use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{dial, dial_with, start, trusting};
use crate::stage::{Trading, crank, replica};

/// Whether a node says anything in its own protocol. It tells any caller of another version its own.
fn gets_a_word(mut socket: impl Read + Write) -> bool {
    let mut answer = [0; 6];
    let _ = socket.write_all(b"crank\0\xff\xff");
    socket.read_exact(&mut answer).is_ok() && answer == *b"crank\0"
}

fn showing(cluster: &Cluster, file: &Path) -> ClientConfig {
    let chain = CertificateDer::pem_file_iter(file).unwrap().map(Result::unwrap).collect();
    let key = PrivateKeyDer::from_pem_file(file).unwrap();
    trusting(cluster).with_client_auth_cert(chain, key).unwrap()
}

/// The command of a node that has never joined, on a port of its own.
fn newcomer(cluster: &Cluster, secret: Option<&Path>) -> Command {
    let seeds: Vec<_> = (1..=3).map(|seed| cluster.node(seed).peer.clone()).collect();
    let name = cluster.node(1).command.iter().skip_while(|word| *word != "--cluster").nth(1);
    let mut command = cluster.crank();
    command.args([
        "node",
        "--kernels",
        "2",
        "--seeds",
        &seeds.join(","),
        "--cluster",
        name.unwrap(),
    ]);
    command.args(["--http", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--data-dir"]);
    command.arg(cluster.folder().join("newcomer"));
    command.args(secret.into_iter().flat_map(|file| ["--join-secret".as_ref(), file]));
    command
}

fn refusal_of(command: &mut Command) -> String {
    let status = if command.get_args().next().unwrap() == "node" { 2 } else { 1 };
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(status), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn authority(cluster: &Cluster, order: &str, folder: &Path) {
    assert!(cluster.crank().args(["authority", order]).arg(folder).status().unwrap().success());
}

#[test]
fn a_stranger_can_neither_speak_on_the_peer_port_nor_join() {
    let mut cluster = start(4, &[]);
    let (ours, theirs) = (cluster.folder().join("authority"), cluster.folder().join("theirs"));
    authority(&cluster, "new", &theirs);
    fs::remove_file(theirs.join("authority.key")).unwrap();
    let foreign = theirs.join("join.secret");
    for node in [1, 4] {
        let port = &cluster.node(node).peer;
        assert!(!gets_a_word(dial(port)));
        assert!(!gets_a_word(dial_with(port, trusting(&cluster).with_no_client_auth())));
        assert!(!gets_a_word(dial_with(port, showing(&cluster, &foreign))));
        let member = showing(&cluster, &cluster.node(4).data_dir.join("identity.pem"));
        let port = port.clone();
        let speaks = |_: &Cluster| gets_a_word(dial_with(&port, member.clone())).then_some(());
        cluster.wait_for("a member to be answered", speaks).unwrap();
    }

    assert!(refusal_of(&mut newcomer(&cluster, None)).contains("it speaks TLS"));
    assert!(refusal_of(&mut newcomer(&cluster, Some(&foreign))).contains("UnknownIssuer"));
    let copy = cluster.folder().join("join.secret");
    authority(&cluster, "rotate-secret", &ours);
    assert!(refusal_of(&mut newcomer(&cluster, Some(&copy))).contains("has been replaced"));
    assert_eq!(cluster.describe().unwrap().nodes.len(), 4);

    fs::copy(ours.join("join.secret"), &copy).unwrap();
    let mut welcome = newcomer(&cluster, Some(&copy)).spawn().unwrap();
    let joined = |cluster: &Cluster| cluster.describe().ok()?.nodes.get(4)?.up.then_some(());
    cluster.wait_for("the newcomer", joined).unwrap();
    welcome.kill().and_then(|()| welcome.wait()).unwrap();
}

#[test]
fn strangers_on_the_peer_port_cannot_use_up_a_nodes_open_files() {
    const FILES: usize = 512;
    let mut cluster = start(3, &["--checkpoint-bytes", "200000"]);
    cluster.terminate(&[1]).unwrap();
    cluster.limit_open_files(1, FILES as u32).and_then(|()| cluster.restart(&[1])).unwrap();
    cluster.wait_until_serving().unwrap();
    let trading = Trading::begin(&mut cluster);

    // The node writes files for each checkpoint. Every look renews the silent connections.
    let checkpoint = |cluster: &Cluster| replica(cluster, 0, 1)?.checkpoint;
    let (port, mut strangers) = (cluster.node(1).peer.clone(), Vec::new());
    for _ in 0..3 {
        let before = checkpoint(&cluster);
        let is_further = |cluster: &Cluster| {
            strangers = (0..FILES).filter_map(|_| TcpStream::connect(&port).ok()).collect();
            (checkpoint(cluster) > before).then_some(())
        };
        cluster.wait_for("another checkpoint", is_further).unwrap();
    }
    assert_eq!(strangers.len(), FILES);
    trading.finish();
    cluster.check_alive().unwrap();
}

#[test]
fn a_node_will_not_be_open_beyond_loopback_unless_it_is_told_to() {
    let cluster = start(3, &[]);
    for port in ["--http", "--peer-listen"] {
        let mut command = cluster.crank();
        command.args(["node", "--kernels", "1", "--seeds", "127.0.0.1:1", port, "0.0.0.0:0"]);
        command.env("CRANK_HTTP", "127.0.0.1:0").env("CRANK_PEER_LISTEN", "127.0.0.1:0");
        command.arg("--data-dir").arg(cluster.folder().join("exposed"));
        assert!(refusal_of(&mut command).contains("--insecure"));
    }
}

#[test]
fn certificates_are_renewed_under_load_and_one_that_has_expired_is_replaced() {
    let mut cluster = start(5, &["--certificate-lifetime", "9s"]);
    let trading = Trading::begin(&mut cluster);
    let file = cluster.node(5).data_dir.join("identity.pem");
    let kept = cluster.folder().join("kept.pem");
    fs::copy(&file, &kept).unwrap();
    let (port, first) = (cluster.node(1).peer.clone(), showing(&cluster, &kept));
    let is_refused = |_: &Cluster| (!gets_a_word(dial_with(&port, first.clone()))).then_some(());
    cluster.wait_for("the first certificate to expire", is_refused).unwrap();
    trading.goes_on(&mut cluster);
    assert_ne!(fs::read(&file).unwrap(), fs::read(&kept).unwrap());

    // Every connection to it is new, and it starts from the certificate that no longer counts.
    cluster.terminate(&[5]).unwrap();
    fs::copy(&kept, &file).unwrap();
    cluster.restart(&[5]).unwrap();
    cluster.wait_until_serving().unwrap();
    trading.goes_on(&mut cluster);
    trading.finish();
}

#[test]
fn seeds_that_have_all_lost_their_disks_find_the_cluster_again() {
    let mut cluster = start(6, &[]);
    let founded = |cluster: &Cluster| cluster.log(1).unwrap().matches("founding").count();
    let seeds = [1, 2, 3, 4, 5];
    cluster.kill(&seeds).unwrap();
    seeds.into_iter().for_each(|seed| cluster.wipe(seed).unwrap());
    // Only the survivor can tell the first who it is, and it holds no key of the authority's.
    cluster.restart(&[1]).unwrap();
    let dialled =
        |cluster: &Cluster| cluster.get(6, "/v1/cluster").and(cluster.get(1, "/healthz")).ok();
    cluster.wait_for("the first seed", dialled).unwrap();
    cluster.restart(&seeds[1..]).unwrap();
    let is_back =
        |cluster: &Cluster| cluster.describe().ok()?.nodes.iter().all(|it| it.up).then_some(());
    cluster.wait_for("the seeds", is_back).unwrap();
    assert_eq!(founded(&cluster), 1);
}

/// As a company would have it: an RSA root, and an intermediate that is made for the cluster.
#[test]
fn an_existing_authority_can_be_used() {
    let mut cluster = start(4, &[]);
    let script = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out root.pem &&
        openssl req -x509 -newkey rsa:2048 -nodes -subj /O=firm/CN=crank -keyout own.key -out own.pem \
            -CA root.pem -CAkey root.key -addext basicConstraints=critical,CA:true";
    let folder = cluster.folder().to_owned();
    assert!(
        Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap().success()
    );
    cluster.terminate(&cluster.all()).unwrap();
    fs::remove_dir_all(folder.join("authority")).unwrap();
    let adopt = ["authority", "new", "authority", "--cert", "own.pem", "--key", "own.key"];
    assert!(cluster.crank().args(adopt).current_dir(&folder).status().unwrap().success());
    let old_token = cluster.credentials().token.clone().unwrap();
    cluster.reopen().unwrap();

    let show = |token: &str| {
        let mut command = cluster.crank();
        command
            .args(["token", "show", "--token", token, "--ca-cert", "root.pem"])
            .current_dir(&folder);
        command.output().unwrap()
    };
    assert!(show(cluster.credentials().token.as_ref().unwrap()).status.success());
    assert!(String::from_utf8_lossy(&show(&old_token).stderr).contains("bad_token"));
}

#[test]
fn a_node_whose_certificate_has_expired_shows_the_join_secret_that_it_has_now() {
    let mut cluster = start(4, &["--certificate-lifetime", "9s"]);
    let keys = cluster.folder().join("authority");
    cluster.kill(&[1, 2, 3]).unwrap();
    authority(&cluster, "rotate-secret", &keys);
    fs::copy(keys.join("join.secret"), cluster.folder().join("join.secret")).unwrap();
    let has_expired = |cluster: &Cluster| {
        let mut door = super::connect(cluster, 4);
        door.conn.complete_io(&mut door.sock).err().filter(|it| it.to_string().contains("expired"))
    };
    cluster.wait_for("its certificate to expire", has_expired).unwrap();
    cluster.restart(&[1, 2, 3]).unwrap();
    cluster.wait_for("a new certificate", |cluster| cluster.get(4, "/healthz").ok()).unwrap();
}

#[test]
fn the_last_seed_with_the_authoritys_key_is_not_removed() {
    let mut cluster = start(6, &[]);
    cluster.expect_to_end(&[1, 2]);
    let remove = |nodes: &[&str]| {
        let mut command = cluster.crank();
        command.args(["nodes", "remove"]).args(nodes).env("CRANK_URL", &cluster.node(6).url);
        command
    };
    assert!(remove(&["1", "2"]).status().unwrap().success());
    for words in [&["3"][..], &["3", "--force"]] {
        assert!(refusal_of(&mut remove(words)).contains("no certificate would be renewed"));
    }
}

#[test]
fn a_seed_that_has_become_the_last_with_the_key_while_it_drained_stays_until_there_is_another() {
    let mut cluster = start(4, &[]);
    let folder = cluster.folder().to_owned();
    let restart_with = |cluster: &mut Cluster, seed, secret: &str| {
        cluster.kill(&[seed]).unwrap();
        cluster.set_flag(seed, "--join-secret", folder.join(secret).to_str().unwrap()).unwrap();
        cluster.restart(&[seed]).unwrap();
    };
    // Until this one is back, the replicas have nowhere to go.
    cluster.wait_until_serving().and_then(|_| cluster.kill(&[4])).unwrap();
    cluster.expect_to_end(&[1]);
    crank(&cluster, &["nodes", "remove", "--no-wait", "1"]);
    [2, 3].into_iter().for_each(|seed| restart_with(&mut cluster, seed, "join.secret"));
    cluster.restart(&[4]).unwrap();

    let is_decided = |cluster: &Cluster| {
        let said = |words| (1..=4).any(|node| cluster.log(node).unwrap().contains(words));
        let is_gone = cluster.describe().is_ok_and(|it| it.nodes.iter().all(|node| node.id != 1));
        (is_gone || said("no certificate would be renewed")).then_some(is_gone)
    };
    assert!(!cluster.wait_for("a decision", is_decided).unwrap(), "the last issuer was removed");
    restart_with(&mut cluster, 2, "authority/join.secret");
    cluster.wait_until_ended(1).unwrap();
}

#[test]
fn the_status_warns_of_a_certificate_that_nobody_renews() {
    let mut cluster = start(4, &["--certificate-lifetime", "40s"]);
    let status = |cluster: &Cluster| {
        let mut command = cluster.crank();
        let output = command.arg("status").env("CRANK_URL", &cluster.node(4).url).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    cluster.kill(&[1, 2, 3]).unwrap();
    let warns = |cluster: &Cluster| {
        status(cluster).contains("the certificate of node 4 expires in").then_some(())
    };
    cluster.wait_for("a warning", warns).unwrap();
    cluster.restart(&[1, 2, 3]).unwrap();
    let is_calm = |cluster: &Cluster| {
        Some(status(cluster)).filter(|it| it.contains("4 of 4") && !it.contains("certificate"))
    };
    cluster.wait_for("the renewal", is_calm).unwrap();
}

/// Node 4 has a good certificate and an old secret, just as a node that was removed has.
#[test]
fn a_wiped_seed_takes_its_map_only_from_a_holder_of_the_key_or_the_current_secret() {
    let mut cluster = start(4, &[]);
    let keys = cluster.folder().join("authority");
    cluster.kill(&[1, 2, 3]).and_then(|()| cluster.wipe(1)).unwrap();
    authority(&cluster, "rotate-secret", &keys);
    cluster.restart(&[1]).unwrap();
    let has_joined = |cluster: &Cluster| {
        let declines = cluster.log(1).ok()?.contains("it has shown neither");
        if declines { Some(false) } else { cluster.get(1, "/healthz").ok().map(|_| true) }
    };
    assert!(!cluster.wait_for("the seed to hear node 4", has_joined).unwrap());

    fs::copy(keys.join("join.secret"), cluster.folder().join("join.secret")).unwrap();
    cluster.wait_for("the seed to join", |cluster| cluster.get(1, "/healthz").ok()).unwrap();
}

/// The guarantees assume that this cannot happen, so the test is expected to fail. See `journal/bugs/k44-removed-machine-poses-as-its-host.md`.
#[test]
#[should_panic(expected = "a client has sent its token to a removed machine")]
fn a_client_does_not_speak_to_a_removed_machine() {
    let mut cluster = start(4, &[]);
    cluster.wait_until_serving().and_then(|_| cluster.kill(&[4])).unwrap();
    crank(&cluster, &["nodes", "remove", "4", "--force"]);
    cluster.kill(&[1, 2, 3]).unwrap();
    cluster.restart(&[4]).unwrap();
    let url = cluster.node(4).url.clone();
    let listens =
        |_: &Cluster| std::net::TcpStream::connect(url.trim_start_matches("https://")).ok();
    cluster.wait_for("its door", listens).unwrap();
    let answer = cluster.http(4, (crank_client::Method::GET, "/v1/token"), &[], "");
    assert!(answer.is_err(), "a client has sent its token to a removed machine");
}
