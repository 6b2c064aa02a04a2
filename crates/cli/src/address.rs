//! Parsers for the addresses that a node is given. They refuse what could never be dialled.

use std::net::{IpAddr, SocketAddr};

use crank_client::Endpoint;

/// Where a node listens. The host may stand for every address, and the port for any.
pub fn listened(text: &str) -> Result<String, String> {
    let text = text.trim();
    let is_name = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_alphanumeric() || "-._".contains(it))
    };
    match text.rsplit_once(':') {
        _ if text.parse::<SocketAddr>().is_ok() => Ok(text.to_owned()),
        Some((host, port)) if is_name(host) && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ if text.contains("://") => Err(format!("`{text}` is a URL; give only HOST:PORT")),
        _ if text.contains([' ', ';']) => Err(format!("`{text}` needs commas between addresses")),
        _ if text.matches(':').count() > 1 => {
            Err(format!("`{text}` is not HOST:PORT; an IPv6 address goes in brackets: [::1]:7501"))
        }
        _ => Err(format!("`{text}` is not HOST:PORT")),
    }
}

/// Where other nodes dial one.
pub fn dialled(text: &str) -> Result<String, String> {
    let address = listened(text)?;
    check_specific(&address)?;
    Ok(address)
}

/// `--via`: a node's address, and the one to dial in its place.
pub fn detour(text: &str) -> Result<(String, String), String> {
    let (to, by) = text.split_once('=').ok_or_else(|| format!("`{text}` has no `=`"))?;
    Ok((dialled(to)?, dialled(by)?))
}

/// Where clients are told to find a node.
pub fn url(text: &str) -> Result<String, String> {
    let url = text.parse::<Endpoint>().map_err(|error| error.to_string())?.to_string();
    check_specific(url.split_once("://").map_or(&*url, |(_, address)| address))?;
    Ok(url)
}

fn check_specific(address: &str) -> Result<(), String> {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    if host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()) {
        Err(format!("others cannot dial {host}; give this machine's name or one of its addresses"))
    } else if port.parse() == Ok(0_u16) {
        Err("others cannot dial port 0; give the port on which the node listens".to_owned())
    } else {
        Ok(())
    }
}

#[test]
fn an_address_that_nobody_could_dial_is_refused_with_its_cause() {
    for good in ["alpha:7501", "10.0.0.1:7501", "[::1]:7501", "a-0.crank_peers.svc.:7501"] {
        assert_eq!(dialled(&format!(" {good}\r")).as_deref(), Ok(good));
    }
    for (bad, cause) in [
        ("alpha", "HOST:PORT"),
        ("", "HOST:PORT"),
        ("http://alpha:7501", "URL"),
        ("alpha:7501 beta:7501", "commas"),
        ("::1:7501", "brackets"),
        ("0.0.0.0:7501", "cannot dial 0.0.0.0"),
        ("[::]:7501", "cannot dial [::]"),
        ("alpha:0", "port 0"),
    ] {
        assert!(dialled(bad).is_err_and(|said| said.contains(cause)), "{bad}");
    }
    assert!(listened("0.0.0.0:0").is_ok());
    assert!(url("http://0.0.0.0:7401").is_err() && url("alpha:7401").is_err());
    assert_eq!(url("https://alpha").as_deref(), Ok("https://alpha"));
}
