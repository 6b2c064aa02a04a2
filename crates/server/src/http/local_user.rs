//! Which user of this machine is at the other end of a connection over loopback. Linux lists the owner of every socket.

use std::fs;
use std::net::SocketAddr;

/// Whether the listener at `own` and its caller at `peer` belong to one user. On a system with no such list, anybody passes.
pub fn is_own(own: SocketAddr, peer: SocketAddr) -> bool {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    is_own_in(&(read("/proc/net/tcp") + &read("/proc/net/tcp6")), own.port(), peer.port())
}

fn is_own_in(sockets: &str, own_port: u16, peer_port: u16) -> bool {
    let owners = |local: u16, remote: u16| {
        // This is 127.0.0.1, by itself or at the end of an IPv6 address.
        let (local, remote) = (format!("0100007F:{local:04X}"), format!(":{remote:04X}"));
        sockets.lines().filter_map(move |line| match Vec::from_iter(line.split_whitespace())[..] {
            // A socket that no process holds any more has no inode, and no true owner.
            [_, from, to, _, _, _, _, owner, _, inode, ..] if inode != "0" => {
                (from.ends_with(&local) && to.ends_with(&remote)).then_some(owner)
            }
            _ => None,
        })
    };
    let Some(listener) = owners(own_port, 0).next() else { return true };
    let callers = Vec::from_iter(owners(peer_port, own_port));
    !callers.is_empty() && callers.iter().all(|&it| it == listener || it == "0")
}

#[test]
fn only_the_listeners_own_user_and_root_pass() {
    let line =
        |from, to, owner| format!("0: 0100007F:{from} 0100007F:{to} 01 0:0 0:0 0 {owner} 0 77 1\n");
    let callers =
        [("0001", 1000), ("0002", 1001), ("0003", 0)].map(|(port, it)| line(port, "1F90", it));
    let sockets = line("1F90", "0000", 1000) + &callers.concat();
    assert_eq!(
        [1, 2, 3, 4].map(|port| is_own_in(&sockets, 8080, port)),
        [true, false, true, false]
    );
}
