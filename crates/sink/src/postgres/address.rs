//! A `postgres://` URL, and how to connect to it.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use crank_client::Credentials;
use percent_encoding::percent_decode_str;
use tokio::task::JoinSet;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::explain;
use crate::Error;

const CONNECT_LIMIT: Duration = Duration::from_secs(10);
/// The library knows only some of their values.
const OWN_PARAMETERS: [&str; 3] = ["sslmode=", "sslrootcert=", "target_session_attrs="];

/// It has no `Debug`, since it holds a password.
pub struct Address {
    config: Config,
    tls: MakeRustlsConnect,
}

/// Dropping it closes the socket, which ends any open transaction.
pub struct Connection {
    pub client: Client,
    _driver: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Address {
    /// Unless the URL says otherwise, any other machine must show a certificate that is trusted.
    pub fn parse(url: &str) -> Result<Self, Error> {
        let unfit = |why: &str| Error::Usage(format!("the Postgres URL {why}"));
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        // The rest of such a password would be taken for a name, and errors show names.
        let authority = base.split('/').nth(2).unwrap_or_default();
        if url.matches('@').count() > usize::from(authority.contains('@')) {
            return Err(unfit("has a stray @; percent-encode any @, / or ? in a name or password"));
        }
        let value = |name| {
            let value = query.split('&').find_map(|pair| pair.strip_prefix(name))?;
            Some(percent_decode_str(value).decode_utf8_lossy())
        };
        let is_ours = |pair: &&str| OWN_PARAMETERS.iter().any(|name| pair.starts_with(name));
        let rest = Vec::from_iter(query.split('&').filter(|pair| !is_ours(pair)));
        let parsed = format!("{base}?{}", rest.join("&")).parse::<Config>();
        let mut config = parsed.map_err(|error| Error::Usage(explain(&error)))?;
        if config.get_hosts().is_empty() {
            return Err(unfit("names no host; write postgres://USER@HOST/DATABASE"));
        }
        let (authorities, is_local) = (value("sslrootcert="), is_local(&config));
        config.ssl_mode(match value("sslmode=").as_deref() {
            Some("disable") => SslMode::Disable,
            None if is_local && authorities.is_none() => SslMode::Disable,
            None | Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some(_) => return Err(unfit("may have sslmode=verify-full or sslmode=disable")),
        });
        match value("target_session_attrs=").as_deref() {
            None | Some("any" | "primary" | "read-write") => {
                config.target_session_attrs(TargetSessionAttrs::ReadWrite)
            }
            Some(_) => return Err(unfit("asks for a server to which the sink could not write")),
        };
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("crank sink");
        }
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_LIMIT);
        }
        let trust = Credentials::new(None, authorities.as_deref().map(Path::new));
        let trust = trust.map_err(|error| Error::Usage(error.to_string()))?;
        Ok(Self { config, tls: MakeRustlsConnect::new(trust.tls_config().clone()) })
    }

    pub async fn connect(&self) -> Result<Connection, Error> {
        let connected = self.config.connect(self.tls.clone()).await;
        let (client, connection) = connected.map_err(|error| match error.into() {
            Error::Passing(words) => Error::Absent(words),
            error => error,
        })?;
        let mut driver = JoinSet::new();
        driver.spawn(connection);
        Ok(Connection { client, _driver: driver })
    }
}

fn is_local(config: &Config) -> bool {
    let is_here = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_here) && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machine_is_trusted_without_a_certificate() {
        let mode = |url| Address::parse(url).map(|it| it.config.get_ssl_mode()).ok();
        assert_eq!(mode("postgres://u@127.0.0.1/d"), Some(SslMode::Disable));
        assert_eq!(mode("postgres://u@localhost/d?sslmode=verify-full"), Some(SslMode::Require));
        assert_eq!(mode("postgres://u@localhost,db.example/d"), Some(SslMode::Require));
        assert_eq!(mode("postgres://u@db.example/d?sslmode=disable"), Some(SslMode::Disable));
        assert_eq!(mode("postgres://u@db.example/d?sslmode=prefer"), None);
    }

    #[test]
    fn of_several_servers_it_takes_one_that_can_write() {
        for query in ["", "?target_session_attrs=primary", "?target_session_attrs=any"] {
            let address = Address::parse(&format!("postgres://u@a,b/d{query}")).unwrap();
            assert_eq!(address.config.get_target_session_attrs(), TargetSessionAttrs::ReadWrite);
        }
        assert!(Address::parse("postgres://u@a,b/d?target_session_attrs=standby").is_err());
    }

    #[test]
    fn no_error_shows_a_password() {
        for password in ["se@cret", "se/cret", "se?cret=1", "secret@h/d?nonsense=1&x"] {
            let error = Address::parse(&format!("postgres://u:{password}@h/d")).err().unwrap();
            assert!(!error.to_string().contains("cret"), "{error}");
        }
    }
}
