//! Moving amounts among several escrows at once. The kernel carries it out, and this file only asks it.

use std::pin::Pin;

use crank_abi::{Address, Ask, CallId, EscrowAsk, FailureKind, Progress};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::task::Reply;
use crate::{Actor, Branch, host};

/// An amount that goes from one actor's escrow to another's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leg {
    from: (&'static str, String),
    to: (&'static str, String),
    asset: String,
    amount: u64,
}

/// Legs that are all made, or none. [`Context::transfer`](crate::Context::transfer) writes one.
///
/// Each escrow needs only the sum of its legs. In a transaction they commit with it. Should a workflow fail after they have
/// committed, the opposite transfer is made. If that is refused, the request stalls.
#[must_use = "a transfer does nothing until it is awaited"]
pub struct Transfer {
    legs: Vec<u8>,
    deadline_ms: Option<u64>,
}

/// Why a transfer has moved nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TransferRefusal {
    /// The type of an actor that cannot make the sum of its legs.
    pub actor_type: String,
    /// Its id.
    pub id: String,
    /// Why not, or nothing if it does not exist.
    pub refusal: Option<PartyRefusal>,
}

/// Why a party to a transfer has not made the sum of its legs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PartyRefusal {
    /// It has too little of this asset.
    Short(String),
    /// This asset would pass 2^63 - 1.
    Overflow(String),
    /// It had not answered by the transfer's deadline.
    Late,
}

impl Leg {
    /// A leg between two actors of one type, which are named by their ids.
    pub fn new<A: Actor>(from: &str, to: &str, asset: &str, amount: u64) -> Self {
        Self::between::<A, A>(from, to, asset, amount)
    }

    /// The same between two types.
    pub fn between<From: Actor, To: Actor>(from: &str, to: &str, asset: &str, amount: u64) -> Self {
        let (from, to) = ((From::NAME, from.into()), (To::NAME, to.into()));
        Self { from, to, asset: asset.into(), amount }
    }

    fn borrow(&self) -> crank_abi::Leg<'_> {
        let [from, to] = [&self.from, &self.to].map(|(actor_type, id)| Address { actor_type, id });
        crank_abi::Leg { from, to, asset: &self.asset, amount: self.amount }
    }
}

impl Transfer {
    pub(crate) fn new(legs: impl IntoIterator<Item = Leg>) -> Self {
        let write = |(count, list): (u64, _), leg: Leg| {
            (count + 1, postcard::to_extend(&leg.borrow(), list).expect("a leg can be encoded"))
        };
        let (count, list) = legs.into_iter().fold((0, Vec::new()), write);
        let count = postcard::to_extend(&count, Vec::new()).expect("so can a number");
        Self { legs: [count, list].concat(), deadline_ms: None }
    }

    /// Has it wait for what its escrows lack, behind older changes that do, until the batch time reaches the deadline.
    /// It holds nothing meanwhile.
    pub fn until(self, deadline_ms: u64) -> Self {
        Self { deadline_ms: Some(deadline_ms), ..self }
    }

    async fn make(self) -> Result<(), TransferRefusal> {
        let Some(call) = ask(EscrowAsk::Transfer(self.deadline_ms, &self.legs))? else {
            return Ok(());
        };
        drop(self);
        // No handler may go on after a failure of this call, since it could not know what became of its legs.
        if let Err(error) = Reply::expect(call).await {
            host::fail(FailureKind::Error, error.message());
        }
        ask(EscrowAsk::Resume(call)).map(drop)
    }
}

impl IntoFuture for Transfer {
    type Output = Result<(), TransferRefusal>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output>>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.make())
    }
}

impl Branch for Transfer {}

impl std::fmt::Display for TransferRefusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{} ", self.actor_type, self.id)?;
        match &self.refusal {
            Some(PartyRefusal::Short(asset)) => write!(formatter, "has too little {asset}"),
            Some(PartyRefusal::Overflow(asset)) => write!(formatter, "would have too much {asset}"),
            Some(PartyRefusal::Late) => formatter.write_str("had not answered by the deadline"),
            None => formatter.write_str("does not exist"),
        }
    }
}

impl std::error::Error for TransferRefusal {}

/// Gives the call to await, if there is one.
fn ask(ask: EscrowAsk<'_>) -> Result<Option<CallId>, TransferRefusal> {
    let answer = host::ask(&Ask::Escrow(ask));
    let (Address { actor_type, id }, refusal) = match host::parse(&answer) {
        Progress::Done => return Ok(None),
        Progress::Wait(call) => return Ok(Some(call)),
        Progress::PartyShort(party, asset) => (party, Some(PartyRefusal::Short(asset.into()))),
        Progress::PartyOverflow(party, asset) => {
            (party, Some(PartyRefusal::Overflow(asset.into())))
        }
        Progress::PartyAbsent(party) => (party, None),
        Progress::Late(party) => (party, Some(PartyRefusal::Late)),
        _ => unreachable!("a transfer has no other answer"),
    };
    Err(TransferRefusal { actor_type: actor_type.into(), id: id.into(), refusal })
}
