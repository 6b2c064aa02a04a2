//! A kernel misses a release, or hears of it late.

use super::*;

#[test]
fn a_kernel_that_is_away_for_hours_in_the_middle_of_a_deploy_follows_the_release() {
    let (mut cluster, [a, _, c]) = stage(Calm, 0);
    cluster.command(&Command::Install { module: version(2).into() }).unwrap();
    cluster.network.cut_off = Some(KernelId(2));
    cluster.release_on(0, 2);
    cluster.time.0 += 3 * OFFER_MS;
    assert_eq!(cluster.deposit(&c, 0), "1");
    cluster.network.cut_off = None;
    cluster.drain();
    assert_eq!(cluster.kept(2), [(2, Active), (1, Previous)]);
    let payment = cluster.start(&a, "pay", &id(&c));
    assert_eq!(cluster.done_by(payment), "222");
}

#[test]
fn a_kernel_that_lacks_a_released_module_holds_back_its_messages_until_it_is_deployed() {
    let (mut cluster, [a, _, c]) = stage(Calm, 0);
    cluster.deploy(&crank_forge::app("probe")).unwrap();
    for kernel in 0..2 {
        cluster.direct(kernel, Command::Install { module: version(2).into() });
    }
    cluster.release_on(0, 2);
    let payment = cluster.start(&a, "pay", &id(&c));
    cluster.drain();
    assert!(cluster.fate(payment).is_open(), "a message from new code met old code");
    let [(pause, _)] = cluster.standing(2).paused.try_into().unwrap();
    assert!(pause.note.contains(&Hash::of(&version(2)).to_string()), "{pause:?}");
    let [here, there] = [0, 2].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    assert_eq!(cluster.tell(&here, &[Call(there, vec![Count])]), ["0"], "other apps go on");

    cluster.upgrade(2);
    assert_eq!(cluster.done_by(payment), "222");
    cluster.assert_replays(1);
}

#[test]
fn a_late_announcement_of_a_module_that_is_long_gone_holds_nothing_back() {
    let (mut cluster, [a, _, c]) = stage(Calm, 0);
    let modules = [b'a', b'b', b'c'].map(|name| [version(1), vec![0, 2, 1, name]].concat());
    for module in &modules {
        cluster.command(&Command::Install { module: module.clone().into() }).unwrap();
    }
    cluster.network.cut_off = Some(KernelId(2));
    modules.iter().for_each(|module| cluster.deploy(module).unwrap());
    assert_eq!(cluster.kept(2), [(1, Active), (1, Previous)]);
    cluster.network.cut_off = None;
    let payment = cluster.start(&a, "pay", &id(&c));
    assert_eq!(cluster.done_by(payment), "111");
}
