//! Finding out what others call this node, so that every node can be given the same command, and
//! refusing addresses at which it could never join.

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

/// Fails if the seeds are on other machines, and those could never dial this node at its address. Gives a warning if that depends on their resolvers.
pub async fn check_reachable<'a>(
    own: &str,
    listening: SocketAddr,
    seeds: impl IntoIterator<Item = &'a str>,
) -> Result<Option<String>, String> {
    let resolve = async |address| Vec::from_iter(lookup_host(address).await.into_iter().flatten());
    // A machine's own name often stands for loopback there, and for a real address everywhere else.
    let is_own_name = own.parse::<SocketAddr>().is_err() && !own.starts_with("localhost:");
    let ours = resolve(own).await;
    let is_loopback = !ours.is_empty() && ours.iter().all(|it| it.ip().is_loopback());
    if !is_loopback {
        return Ok(None);
    }
    for seed in seeds {
        let theirs = resolve(seed).await;
        let is_here = |it: &SocketAddr| UdpSocket::bind((it.ip(), 0)).is_ok();
        if !theirs.is_empty() && !theirs.iter().any(is_here) {
            if is_own_name && !listening.ip().is_loopback() {
                return Ok(Some(format!(
                    "{own} is only a loopback address here, so the seed {seed} cannot reach this node \
                     unless that name means another address there; if it does not, change --advertise"
                )));
            }
            return Err(format!(
                "the seed {seed} is on another machine, and cannot reach this node at {own}, which \
                 is a loopback address; give --peer-listen 0.0.0.0:{}, and no --advertise or one \
                 that other machines can dial",
                listening.port()
            ));
        }
    }
    Ok(None)
}

/// Fails if a caller on another machine gives an address that stands only for loopback here too.
pub async fn check_newcomer(address: &str, caller: IpAddr) -> Result<(), String> {
    if UdpSocket::bind((caller.to_canonical(), 0)).is_ok() {
        return Ok(());
    }
    let found = Vec::from_iter(lookup_host(address).await.into_iter().flatten());
    match !found.is_empty() && found.iter().all(|it| it.ip().is_loopback()) {
        true => {
            Err(format!("{address} is only a loopback address at this seed; change --advertise"))
        }
        false => Ok(()),
    }
}

/// Fails if a seed's address is the one on which this node serves clients.
pub async fn check_not_http(seeds: &[String], http: SocketAddr) -> Result<(), String> {
    match own_address(seeds, http).await {
        Ok(seed) if seeds.contains(&seed) => Err(format!(
            "the seed {seed} is this node's --http address; --seeds takes the ports for peers"
        )),
        _ => Ok(()),
    }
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

/// These checks only look at this machine's own addresses. Nothing is sent.
#[tokio::test]
async fn addresses_that_cannot_work_together_are_refused() {
    let check = async |own, at: &str, seed| check_reachable(own, at.parse().unwrap(), [seed]).await;
    let (near, far) = ("127.0.0.1:7502", "192.0.2.1:7501");
    assert_eq!(check("127.0.0.1:7501", "127.0.0.1:7501", near).await, Ok(None));
    assert_eq!(check("192.0.2.2:7501", "127.0.0.1:7501", far).await, Ok(None), "behind a proxy");
    for (own, at) in [("127.0.0.1:7501", "127.0.0.1:7501"), ("localhost:7501", "0.0.0.0:7501")] {
        assert!(check(own, at, far).await.unwrap_err().contains("--peer-listen"));
    }
    // Like a machine's name, this form is known only to the resolver.
    assert!(check("127.1:7501", "0.0.0.0:7501", far).await.unwrap().is_some());
    let [here, elsewhere] = ["127.0.0.1", "192.0.2.1"].map(|it| it.parse().unwrap());
    assert!(check_newcomer("127.1:7501", elsewhere).await.is_err());
    assert!(check_newcomer("127.1:7501", here).await.is_ok());
    assert!(check_newcomer("192.0.2.2:7501", elsewhere).await.is_ok());
    let http = "127.0.0.1:7401".parse().unwrap();
    assert!(check_not_http(&["localhost:7401".into()], http).await.is_err());
    assert!(check_not_http(&["localhost:7501".into()], http).await.is_ok());
}
