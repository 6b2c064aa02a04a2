//! Placing actors from outside. An actor's id decides its kernel, so a market is kept to some kernels
//! by passing over the ids that fall elsewhere.

use anyhow::{Result, ensure};
use crank_client::{Address, Client};

/// With a thousand kernels, this many ids in a row all miss one of them once in 10^43 tries.
const MISSES_MAX: u32 = 100_000;

/// How contracts are named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Ids {
    /// `FIRM:NAME`, which lives beside the smaller firm. A contract between two large firms has a plain id.
    Beside,
    /// Ids that say nothing of the firms.
    Plain,
}

/// The number in each actor's id. Without a list, it is the actor's own.
#[derive(Default)]
pub(crate) struct Names(Vec<u32>);

impl Names {
    /// Finds `count` numbers whose `id` lives on one of `kernels`.
    pub fn on(
        client: &Client,
        kernels: &[u32],
        actor_type: &str,
        id: impl Fn(u32) -> String,
        count: u32,
    ) -> Result<Self> {
        let (mut found, mut number) = (Vec::new(), 0);
        while !kernels.is_empty() && found.len() < count as usize {
            let kernel = client.known_kernel(Address { actor_type, id: &id(number) });
            if kernel.is_some_and(|kernel| kernels.contains(&kernel)) {
                found.push(number);
            }
            let misses = number - found.last().unwrap_or(&0);
            ensure!(misses < MISSES_MAX, "no {actor_type} lives on kernels {kernels:?}");
            number += 1;
        }
        Ok(Self(found))
    }

    pub fn of(&self, actor: u32) -> u32 {
        self.0.get(actor as usize).copied().unwrap_or(actor)
    }
}
