//! What an actor leaves behind for the readers of its feed.
//!
//! An actor's [guard](crate::FEED_GUARD) decides who reads its events, and those outlast it. So the `destroy` of a guarded actor emits
//! a hidden event, its *end*, with the state that it had. The events of its name up to there are its own, and its guard is asked about
//! them in that state. Later ones are a successor's. The end of an actor with no guard has no data, and only marks that border.

use std::collections::BTreeMap;

use crank_abi::{Address, Caller, MethodKind, home_id};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::actors::{ActorName, Place};
use crate::api::rules::BYTE_FUEL;
use crate::collections::encoding::decode;
use crate::crank::txn::reads::Overlay;
use crate::parts::rows::is_escrows;
use crate::state::State;
use crate::{EventLog, EventStamp, FEED_GUARD, Fault, VALUE_BYTES_MAX};

/// The data of an end.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastState {
    root: Option<ByteBuf>,
    /// Nothing if they were too large to keep. A guard that reads one then fails.
    rows: Option<Vec<(Place, ByteBuf)>>,
}

impl LastState {
    /// Emits the end of an actor that is about to be destroyed. Returns the fuel for that.
    pub fn emit(
        state: &State,
        (actor, name): (Address<'_>, &ActorName),
        (events, crank): (&mut EventLog, u64),
        stamp: Option<EventStamp>,
    ) -> Result<u64, Fault> {
        let guard =
            || state.resolve_public(Caller::Client(""), actor, FEED_GUARD, MethodKind::View);
        if home_id(actor.id) != actor.id {
            return Ok(0);
        } else if guard().is_err() {
            events.add_end((crank, stamp), actor, &[]);
            return Ok(0);
        }
        let root = state.actors.root(name)?.map(ByteBuf::from);
        let last = Self { root, rows: Self::rows_of(state, name)? };
        let data = postcard::to_extend(&last, Vec::new()).expect("our own types always encode");
        events.add_end((crank, stamp), actor, &data);
        Ok(BYTE_FUEL * data.len() as u64)
    }

    /// What has a view see the state in an end's data, and nothing that is stored now.
    pub fn overlay(data: &[u8]) -> Option<Overlay> {
        let Self { root, rows } = decode(data)?;
        let has_rows = rows.is_some();
        let values = rows.into_iter().flatten().chain(root.map(|root| (Place::Root, root)));
        let values = BTreeMap::from_iter(values.map(|(place, it)| (place, Some(it.into_vec()))));
        Some(Overlay::of_destroyed(values, has_rows))
    }

    fn rows_of(state: &State, name: &ActorName) -> Result<Option<Vec<(Place, ByteBuf)>>, Fault> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for place in state.actors.places(name) {
            if let Place::Row(row) = &place
                && !is_escrows(row.map())
                && let Some(value) = state.actors.get(name, &place)?
            {
                bytes += row.map().len() + row.map_and_key().1.len() + value.len();
                if bytes > VALUE_BYTES_MAX {
                    return Ok(None);
                }
                rows.push((place, ByteBuf::from(value)));
            }
        }
        Ok(Some(rows))
    }
}
