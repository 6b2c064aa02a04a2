//! What only an issuer can do, and how other nodes ask for it: one petition on a connection of its own.
//!
//! An issuer records nothing. It signs for a node or an admin only on a map that it has just had
//! [confirmed](super::Witnesses). The join secret needs no such map, since it would make a new node anyway.

use std::io;
use std::sync::Arc;

use crank_control::Map;
use crank_kernel::{Code, Problem};
use crank_node::NodeId;
use crank_trust::{Application, Authority, Holder, Role, Terms, Tls};
use rand::seq::SliceRandom;
use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::witnesses::Confirmed;
use super::{Caller, Revoked, Triggers, Trust, Witnesses, secure};
use crate::peer::Socket;
use crate::timeouts::trust_issuing::PETITION_LIMIT;

/// Several times what the longest token takes. Every caller on the peer port may hold this much.
const MESSAGE_BYTES_MAX: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(super) enum Petition {
    Certificate(Application),
    /// The admin's own token comes along, so that being a node is not enough to have tokens made.
    Token {
        admin: String,
        terms: Terms,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Issued {
    Certificate(Vec<Vec<u8>>),
    Token(String),
}

impl Trust {
    /// Has a token made, here or by a seed.
    pub async fn grant(&self, admin: &str, terms: Terms) -> Result<String, Problem> {
        if let Some(authority) = &self.authority {
            return self.grant_here(authority, self.confirm(None).await?, admin, terms);
        }
        let petition = Petition::Token { admin: admin.to_owned(), terms };
        if serde_json::to_vec(&petition).is_ok_and(|json| json.len() > MESSAGE_BYTES_MAX) {
            return Err(Problem::new(Code::BadArgument, "those terms are too long for a token"));
        }
        match self.petition(&self.tls.as_node, &petition).await? {
            Issued::Token(token) => Ok(token),
            Issued::Certificate(_) => Err(unavailable("a seed misunderstood")),
        }
    }

    /// Tries the seeds in any order, until one gives an answer that another would not better.
    pub(super) async fn petition(
        &self,
        shown: &ClientConfig,
        petition: &Petition,
    ) -> Result<Issued, Problem> {
        let mut config = shown.clone();
        config.alpn_protocols = vec![Tls::PETITION.into()];
        let (config, mut seeds, mut whys) = (Arc::new(config), self.seeds.clone(), Vec::new());
        seeds.shuffle(&mut rand::rng());
        // A petition takes as long as a question to a witness, and the seed then asks its own.
        let slow = self.witnesses.get().map(|it| 2 * it.patience());
        let limit = PETITION_LIMIT.max(slow.unwrap_or_default());
        for seed in seeds {
            let ask = async {
                let tcp = TcpStream::connect(&seed).await?;
                let mut socket = secure(&config, tcp, Tls::name_of(Holder::Issuer)).await?;
                write(&mut socket, petition).await?;
                read::<Result<Issued, Problem>>(&mut socket).await
            };
            let why = match timeout(limit, ask).await {
                Ok(Ok(Err(problem))) if problem.code == Code::Unavailable => problem.detail,
                Ok(Ok(verdict)) => return verdict,
                Ok(Err(error)) => error.to_string(),
                Err(_) => "it does not answer".to_owned(),
            };
            whys.push(format!("{seed}: {why}"));
        }
        whys.sort();
        Err(unavailable(&format!("no seed with the authority's key will do ({})", whys.join("; "))))
    }

    /// Answers one petition.
    pub(super) async fn hear(&self, socket: &mut Socket, caller: Caller) -> io::Result<()> {
        let verdict = self.judge(read(socket).await?, caller).await;
        write(socket, &verdict).await
    }

    async fn judge(&self, petition: Petition, caller: Caller) -> Result<Issued, Problem> {
        let authority = self.authority.as_ref().ok_or_else(|| unavailable("it has no key"))?;
        let must_belong = |map: &Map, node| match map.nodes().any(|(member, _)| member == node) {
            true => Ok(()),
            // Another seed may have heard of it sooner.
            false => Err(unavailable(&format!("the cluster has no node {node}"))),
        };
        match (petition, caller) {
            (_, Caller::Unwelcome(why)) => Err(Problem::new(Code::Forbidden, why)),
            (Petition::Certificate(application), _) => {
                let node = NodeId(application.node);
                let map = match caller {
                    Caller::Applicant => self.joined()?.map(),
                    _ if caller == Caller::Node(node) => self.confirm(Some(node)).await?.map,
                    _ => return Err(Problem::new(Code::Forbidden, "a node renews only itself")),
                };
                must_belong(&map, node)?;
                let chain = authority
                    .certify(&application, map.charter().id, self.lifetime)
                    .map_err(unfit)?;
                tracing::info!("certified node {node}, as {:?}", application.hosts);
                Ok(Issued::Certificate(chain))
            }
            (Petition::Token { admin, terms }, Caller::Node(node)) => {
                let confirmed = self.confirm(None).await?;
                must_belong(&confirmed.map, node)?;
                self.grant_here(authority, confirmed, &admin, terms).map(Issued::Token)
            }
            (Petition::Token { .. }, _) => Err(Problem::new(Code::Forbidden, "join first")),
        }
    }

    fn grant_here(
        &self,
        authority: &Authority,
        Confirmed { map, clocks }: Confirmed,
        admin: &str,
        terms: Terms,
    ) -> Result<String, Problem> {
        let admin = self.secret.tokens().check(admin).filter(|grant| {
            let is_good =
                clocks.late_ms / 1000 < grant.expires_s && !Triggers::of(grant).are_in(&map);
            is_good && grant.role == Role::Admin
        });
        let admin = admin.ok_or_else(|| {
            Problem::new(
                Code::Forbidden,
                "this needs an admin's token that the cluster itself has made",
            )
        })?;
        let issued_ms = Revoked::Principal(terms.principal.clone()).date(&map, clocks.early_ms);
        let (token, grant) = authority.grant_at(terms, clocks.late_ms, issued_ms).map_err(unfit)?;
        let (id, role, principal) = (grant.id, grant.role, &grant.principal);
        tracing::info!("{} made token {id} for {principal}, as {role}", admin.principal);
        Ok(token)
    }

    async fn confirm(&self, left_out: Option<NodeId>) -> Result<Confirmed, Problem> {
        let why =
            "too few of the control kernel's nodes have said what was removed or revoked lately";
        self.joined()?.confirm(left_out).await.ok_or_else(|| unavailable(why))
    }

    fn joined(&self) -> Result<&Arc<Witnesses>, Problem> {
        self.witnesses.get().ok_or_else(|| unavailable("it has yet to join"))
    }
}

fn unavailable(detail: &str) -> Problem {
    Problem::new(Code::Unavailable, detail)
}

fn unfit(error: crank_trust::TrustError) -> Problem {
    Problem::new(Code::BadArgument, error.to_string())
}

/// As JSON, after its length: nodes of different releases must be able to renew.
async fn write(socket: &mut Socket, message: &impl Serialize) -> io::Result<()> {
    let json = serde_json::to_vec(message)?;
    socket.write_all(&[&(json.len() as u32).to_be_bytes(), &json[..]].concat()).await?;
    socket.flush().await
}

async fn read<T: DeserializeOwned>(socket: &mut Socket) -> io::Result<T> {
    let length = socket.read_u32().await? as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut json = vec![0; length];
    socket.read_exact(&mut json).await?;
    Ok(serde_json::from_slice(&json)?)
}
