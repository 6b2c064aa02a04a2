//! What a part will do when it is told to commit. No guest runs then.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Fault;
use crate::actors::{ActorName, Actors, Place};
use crate::api::id::{Due, InVat};
use crate::api::rules::{ASK_FUEL, BYTE_FUEL};
use crate::checkpoint::stored::Stored;
use crate::collections::format_7;
use crate::messages::message::Message;
use crate::messages::txn::Dropped;
use crate::tasks::lives::CrankLife;
use crate::txn::holds::Sums;
use crate::txn::locks::Lock;

/// Each list is in the order in which its entries were made.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Prepared {
    pub writes: Vec<SavedWrite>,
    pub messages: Vec<Message>,
    pub alarms: Vec<(InVat<Due>, Option<Message>)>,
    /// Each as it is encoded, and whether it names recipients.
    pub events: Vec<(Stored, bool)>,
    pub lives: Vec<(ActorName, CrankLife)>,
    pub sums: Sums,
    /// The calls that it has served, each with where its changes begin.
    pub served: Served,
    /// The vats in which it has run handlers.
    #[serde(deserialize_with = "format_7::added")]
    pub vats: Vats,
    /// The actors that it has shown a time which had not come here.
    #[serde(deserialize_with = "format_7::added")]
    pub ahead: Vec<Lock>,
    /// The places of the messages that were delivered within the transaction.
    #[serde(deserialize_with = "format_7::added")]
    pub delivered: Vec<usize>,
}

pub(crate) type SavedWrite = (ActorName, Place, Option<Stored>);

pub(crate) type Vats = SmallVec<[VatId; 2]>;

pub(crate) type Served = SmallVec<[(u32, Savepoint); 1]>;

/// A position in a write set: how long each of its lists was.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Savepoint {
    pub writes: usize,
    pub messages: usize,
    pub alarms: usize,
    pub events: usize,
    pub lives: usize,
    pub sums: usize,
    pub served: usize,
    #[serde(deserialize_with = "format_7::added")]
    pub delivered: usize,
}

/// Makes a write again, and gives the fuel for that.
#[inline(always)]
pub(crate) fn make_write(actors: &mut Actors, write: &SavedWrite) -> Result<u64, Fault> {
    let (actor, place, value) = write;
    let value = value.as_ref().map(Stored::read).transpose()?;
    actors.write(actor, place.clone(), value.map(|it| &it[..]));
    Ok(ASK_FUEL + BYTE_FUEL * value.map_or(0, |it| it.len()) as u64)
}

/// Where the changes of the dropped calls begin. A handler that fails takes with it all that came after its start, so they are a tail.
pub(crate) fn start_of_dropped(
    served: &[(u32, Savepoint)],
    dropped: &Dropped,
) -> Option<Savepoint> {
    served.iter().rev().take_while(|it| dropped.contains(it.0)).last().map(|it| it.1)
}

impl Prepared {
    /// Leaves out what these calls have done.
    pub fn drop_calls(&mut self, dropped: &Dropped) {
        let Some(end) = start_of_dropped(&self.served, dropped) else { return };
        self.writes.truncate(end.writes);
        self.messages.truncate(end.messages);
        self.alarms.truncate(end.alarms);
        self.events.truncate(end.events);
        self.lives.truncate(end.lives);
        self.sums.truncate(end.sums);
        self.served.truncate(end.served);
        self.delivered.truncate(end.delivered);
    }

    /// Its changes to amounts, each with the numbers of its call and its hold.
    pub fn changes(&self) -> impl Iterator<Item = (u32, u32, i64)> {
        self.sums.changes().iter().enumerate().map(|(place, &(hold, change))| {
            let calls = &self.served[..self.served.partition_point(|it| it.1.sums <= place)];
            (calls.last().map_or(0, |it| it.0), hold, change)
        })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        const ENTRY_BYTES: usize = 128;
        (self.stored().map(|it| ENTRY_BYTES + it.len()).sum::<usize>() + 16 * self.sums.len())
            as u64
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.stored().try_for_each(Stored::check)
    }

    fn stored(&self) -> impl Iterator<Item = &Stored> {
        let alarms = self.alarms.iter().filter_map(|it| it.1.as_ref());
        let letters = self.messages.iter().chain(alarms).map(|it| &it.letter);
        let values = self.writes.iter().filter_map(|it| it.2.as_ref());
        values.chain(letters).chain(self.events.iter().map(|it| &it.0))
    }
}
