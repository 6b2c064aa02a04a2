//! The child's side.

use std::collections::VecDeque;
use std::io::{self, Read as _, Write};

use bytes::Bytes;
use crank_audit::{AuditError, Origin, SnapshotReader};
use crank_kernel::{ActorId, BranchBooks, KernelId, Sandbox};
use crank_node::{NodeId, Reply};
use serde::de::DeserializeOwned;

use super::{Read, Step, Unread, frame};
use crate::cluster::desk::Relayed;

/// A read that outlasts its client's try is answered from these when it comes again.
const ANSWERS_KEPT: usize = 64;

/// The cluster, as seen through the parent: the nodes that hold each kernel.
struct ThroughParent(Vec<Vec<NodeId>>);

/// Answers the reads that come on standard input, until that ends.
pub fn serve_past_reads(sandbox: Sandbox, memory_bytes: u64) -> io::Result<()> {
    let mut reader = SnapshotReader::new(sandbox, memory_bytes);
    let mut answers = VecDeque::<(Read, Reply)>::new();
    loop {
        let (read, holders): (Read, Vec<Vec<NodeId>>) = receive(&mut io::stdin().lock())?;
        let reply = match answers.iter().find(|(earlier, _)| *earlier == read) {
            Some((_, reply)) => Ok(reply.clone()),
            None => {
                let Read { snapshot, kernel, query } = &read;
                let mut read_from = |holders| {
                    reader.read(&ThroughParent(holders), snapshot, (*kernel, query), indexed)
                };
                // The snapshot's hashes vouch for the result, so one replica of each kernel will usually do.
                let nearest = holders.iter().map(|all| all.iter().copied().take(1).collect());
                let reply = read_from(nearest.collect()).or_else(|_| read_from(holders));
                reply.inspect(|reply| answers.push_front((read, reply.clone())))
            }
        };
        answers.truncate(ANSWERS_KEPT);
        send(&Step::Done(reply.map_err(|error| match error {
            AuditError::Absent(words) => Unread::Absent(words),
            other => Unread::Unavailable(other.to_string()),
        })))?;
    }
}

impl Origin for ThroughParent {
    fn kernels(&self) -> u32 {
        self.0.len() as u32
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        self.0[kernel.0 as usize].clone()
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        get(node, format!("/v1/node/kernels/{kernel}/history"))
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        get(node, format!("/v1/node/kernels/{kernel}/history/{name}"))
    }

    fn duplicate(&self) -> Option<Box<dyn Origin + Send>> {
        Some(Box::new(Self(self.0.clone())))
    }
}

fn indexed(actor: &ActorId, branches: u32) -> Vec<Option<BranchBooks>> {
    ask(&Step::Branches(actor.clone(), branches)).unwrap_or_default()
}

fn ask<T: DeserializeOwned>(step: &Step) -> io::Result<T> {
    // Whoever holds this has both pipes.
    let mut input = io::stdin().lock();
    send(step)?;
    receive(&mut input)
}

fn get(node: NodeId, path: String) -> io::Result<Bytes> {
    let Relayed { status, body, .. } = ask(&Step::Get(node, path))?;
    let kind = match status {
        200 => return Ok(body),
        404 => io::ErrorKind::NotFound,
        _ => io::ErrorKind::Other,
    };
    Err(io::Error::new(kind, String::from_utf8_lossy(body.trim_ascii())))
}

fn send(step: &Step) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(&frame(step)).and_then(|()| output.flush())
}

fn receive<T: DeserializeOwned>(input: &mut io::StdinLock<'_>) -> io::Result<T> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
