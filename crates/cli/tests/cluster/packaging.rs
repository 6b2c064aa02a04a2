//! What is shipped beside the program, checked as far as it can be with no Docker, Kubernetes or systemd.

use std::fs;
use std::process::Command;

use crank_forge::{DEPLOY_CHECKERS, pypi_programs, run};
use crank_harness::Cluster;

use crate::monitoring::{deploy, words};
use crate::stage::{hosts, setup};

const CRANK: &str = env!("CARGO_BIN_EXE_crank");

#[test]
fn the_dockerfile_and_the_manifests_pass_their_checkers() {
    let programs = pypi_programs(DEPLOY_CHECKERS).unwrap();
    let checks = [
        ("hadolint", "--no-color", "Dockerfile"),
        ("kubernetes-validate", "--strict", "kubernetes/crank.yaml"),
    ];
    for (program, flag, file) in checks {
        let output = Command::new(programs.join(program)).arg(flag).arg(deploy(file)).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    }
}

/// A variable that the node does not read would be ignored without a word.
#[test]
fn every_setting_that_is_shipped_exists() {
    let help = run(Command::new(CRANK).args(["node", "--help"])).unwrap();
    for file in ["Dockerfile", "kubernetes/crank.yaml"] {
        let text = fs::read_to_string(deploy(file)).unwrap();
        assert!(words(&text, "CRANK_").is_subset(&words(&help, "CRANK_")), "{file}");
    }
    let settings: toml::Table =
        fs::read_to_string(deploy("systemd/node.toml")).unwrap().parse().unwrap();
    for key in settings.keys() {
        assert!(help.contains(&format!("--{key} <")), "{key}");
    }
}

#[test]
fn a_pod_stays_in_service_while_one_kernel_is_leaderless() {
    let manifest = fs::read_to_string(deploy("kubernetes/crank.yaml")).unwrap();
    let probes = manifest.split("readinessProbe:").skip(1);
    let paths: Vec<_> =
        probes.filter_map(|it| it.split("path: ").nth(1)?.split(',').next()).collect();
    let probe = paths[0];
    assert_eq!(paths, [probe; 2]);
    let expect = |cluster: &mut Cluster, node, path: &str, status: u16| {
        let answers = |it: &Cluster| it.get(node, path).ok().filter(|it| it.status == status);
        cluster.wait_for(&format!("{status} from {path}"), answers).unwrap();
    };

    // Find a node, and two others that are a majority of one of its kernels but not of another.
    let mut cluster = setup(4, 4).without_app().start().unwrap();
    let groups: Vec<_> = cluster.wait_until_serving().unwrap().kernels.iter().map(hosts).collect();
    let outsider = cluster.all().into_iter().find(|node| !groups[0].contains(node)).unwrap();
    let other_group = groups.iter().find(|group| group.contains(&outsider)).unwrap();
    let pod = *groups[0].iter().find(|node| other_group.contains(node)).unwrap();
    let majority: Vec<_> = groups[0].iter().copied().filter(|&node| node != pod).collect();

    expect(&mut cluster, pod, "/readyz", 200);
    cluster.kill(&majority).unwrap();
    let is_leaderless =
        |it: &Cluster| it.describe().ok()?.kernels[0].leader.is_none().then_some(());
    cluster.wait_for("kernel 0 to have no leader", is_leaderless).unwrap();
    expect(&mut cluster, pod, "/readyz", 503);
    expect(&mut cluster, pod, probe, 200);

    // A pod that can serve nothing is taken out.
    cluster.kill(&[outsider]).unwrap();
    expect(&mut cluster, pod, probe, 503);
}

#[test]
fn the_version_names_the_commit_and_the_format() {
    let commit = run(Command::new("git").args(["rev-parse", "HEAD"])).unwrap();
    let (release, format) = (env!("CARGO_PKG_VERSION"), crank_kernel::FORMAT);
    assert_eq!(
        run(Command::new(CRANK).arg("--version")).unwrap(),
        format!("crank {release} (commit {commit:.12}, format {format})")
    );
}

#[test]
fn bash_completes_commands_and_flags() {
    let script = r#"eval "$("$0" completions bash)"
        COMP_WORDS=(crank stat) COMP_CWORD=1; _crank crank stat crank; echo "${COMPREPLY[@]}"
        COMP_WORDS=(crank status --wa) COMP_CWORD=2; _crank crank --wa status; echo "${COMPREPLY[@]}""#;
    let offered = run(Command::new("bash").args(["-c", script, CRANK])).unwrap();
    assert!(words(&offered, "").is_superset(&["status", "watch"].into()), "{offered}");
}
