//! Finding out what others call this node, so that every node can be given the same command.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use tokio::net::lookup_host;

/// The seed that leads to this listener, if one does. Otherwise the address that it listens on or, if
/// it listens on all, the one from which this machine reaches the seeds.
pub async fn own_address(seeds: &[String], listening: SocketAddr) -> io::Result<String> {
    let mut resolved = Vec::new();
    for seed in seeds {
        let addresses = lookup_host(seed).await.into_iter().flatten();
        resolved.extend(addresses.map(|address| (seed, address)));
    }
    let is_here = |ip: IpAddr| match listening.ip().is_unspecified() {
        true => UdpSocket::bind((ip, 0)).is_ok(),
        false => ip == listening.ip(),
    };
    let ours = resolved.iter().find(|(_, it)| it.port() == listening.port() && is_here(it.ip()));
    if let Some((seed, _)) = ours {
        return Ok((*seed).clone());
    }
    if !listening.ip().is_unspecified() {
        return Ok(listening.to_string());
    }
    let facing = resolved.iter().find_map(|(_, seed)| facing(*seed).ok());
    let ip = facing.ok_or(io::Error::other("there is no route to any seed; give --advertise"))?;
    Ok(SocketAddr::new(ip, listening.port()).to_string())
}

/// Connecting a datagram socket only looks the route up. Nothing is sent.
fn facing(other: SocketAddr) -> io::Result<IpAddr> {
    let any =
        if other.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
    socket.connect(other)?;
    Ok(socket.local_addr()?.ip())
}

#[tokio::test]
async fn a_seed_knows_itself_by_its_name_and_any_other_node_by_its_route() {
    let seeds = ["192.0.2.1:7501", "localhost:7501"].map(str::to_owned);
    let own = async |seeds, at: &str| own_address(seeds, at.parse().unwrap()).await.unwrap();
    assert_eq!(own(&seeds, "0.0.0.0:7501").await, "localhost:7501");
    assert_eq!(own(&seeds, "127.0.0.1:7502").await, "127.0.0.1:7502");
    assert_eq!(own(&seeds[1..], "0.0.0.0:7502").await.rsplit(':').next(), Some("7502"));
}
