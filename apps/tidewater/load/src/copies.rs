//! Several generators sharing one run.
//!
//! Each copy opens and trades its own share of the contracts, so it can check those alone. Firms
//! are common to all. The copies know nothing of each other's addresses: they meet in the cluster,
//! where each opens a firm whose holdings are its message to the rest.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use crank_client::Client;
use crank_client::api::Outcome;

use crate::actors::{self, Balance};
use crate::crew::PATIENCE;
use crate::market::{Asset, Market, symbol_name};

/// How long a copy waits for the slowest of the others to open or to finish trading.
const MEETING_LIMIT: Duration = Duration::from_secs(600);
/// A prime. Every sum below it is an amount that a firm may hold.
const MODULUS: i128 = (1 << 61) - 1;

/// One copy's part: the numbers that leave `copy` when divided by `copies`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Share {
    pub copy: u32,
    pub copies: u32,
}

/// Changes to firms' accounts, each times a random weight and summed by group of firms.
///
/// The sums of separate copies add up to the sum of all their trades, in a few kilobytes however
/// many there were. Books that differ have the same fingerprint about once in 2^61 tries.
#[derive(Debug, Default)]
pub(crate) struct Fingerprint(BTreeMap<u32, i128>);

impl Share {
    pub const WHOLE: Self = Self { copy: 0, copies: 1 };

    pub fn is_whole(self) -> bool {
        self.copies == 1
    }

    pub fn has(self, number: u32) -> bool {
        number % self.copies == self.copy
    }

    /// Waits until every copy has come to the same `place`, and sums what they all brought.
    pub async fn meet(
        self,
        client: &Client,
        market: &Market,
        place: &str,
        brought: &Fingerprint,
    ) -> Result<Fingerprint> {
        let client = client.with_timeout(PATIENCE);
        let marker = |copy| format!("{}-{place}{copy}", market.prefix);
        let sums = brought.0.iter().filter(|&(_, &sum)| sum != 0);
        let message = sums.map(|(&group, &sum)| (symbol_name(group), sum as u64)).collect();
        client.send(&actors::open_firm(&marker(self.copy), 0, &message)).await?;

        let (mut all, deadline) = (Fingerprint::default(), Instant::now() + MEETING_LIMIT);
        for copy in 0..self.copies {
            let message: Balance = loop {
                match client.send(&actors::balance(marker(copy))).await {
                    Ok(answer) => break answer.decode()?,
                    Err(error) if error.outcome() != Outcome::Failed => return Err(error.into()),
                    Err(_) if Instant::now() > deadline => bail!("copy {copy} has not {place}"),
                    Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            };
            for (name, sum) in message.holdings {
                let group = crate::market::symbol_named(&name).context("a garbled message")?;
                all.add_to(group, sum.into());
            }
        }
        Ok(all)
    }
}

impl Fingerprint {
    /// Few enough for one `open`, and enough to point near the firm that is wrong.
    pub const GROUPS: u32 = 512;

    pub fn group_of(firm: u32) -> u32 {
        firm % Self::GROUPS
    }

    pub fn add(
        &mut self,
        market: &Market,
        firm: u32,
        changes: impl Iterator<Item = (Asset, i128)>,
    ) {
        for (asset, change) in changes {
            let purpose = match asset {
                Asset::Cash => 2,
                Asset::Shares(symbol) => symbol.wrapping_add(3),
            };
            let weight = i128::from(market.draw(firm, purpose)) % MODULUS;
            self.add_to(Self::group_of(firm), weight * change);
        }
    }

    /// The groups in which two fingerprints differ.
    pub fn differences(&self, other: &Self) -> impl Iterator<Item = u32> {
        (0..Self::GROUPS)
            .filter(|group| self.0.get(group).unwrap_or(&0) != other.0.get(group).unwrap_or(&0))
    }

    fn add_to(&mut self, group: u32, term: i128) {
        let sum = self.0.entry(group).or_default();
        *sum = (*sum + term).rem_euclid(MODULUS);
    }
}
