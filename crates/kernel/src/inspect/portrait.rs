//! All that a kernel holds for one actor, for an operator to look at. None of the actor's code runs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::actors::shape::unmark;
use crate::actors::{ActorName, Place, Span};
use crate::api::fault::decode_own;
use crate::api::id::{Due, InVat};
use crate::api::objection::{Objection, require};
use crate::apps::unknown_type;
use crate::parts::rows::{is_escrows, shown_value, stored_name};
use crate::state::State;
use crate::tasks::task::{Phase, Task, open_start};
use crate::{ActorId, Code, Fault, Hash, Invocation, NAME_BYTES_MAX, Problem, Time, Vat};

/// No further map is shown once the rows so far have this many bytes.
const ROWS_BYTES_MAX: usize = 1 << 20;
/// A larger argument is left empty.
const ARGUMENT_BYTES_MAX: usize = 4 << 10;

/// Which part of an actor to show.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framing {
    /// Only this map, from this key on. Otherwise the start of each.
    pub map: Option<(String, Bytes)>,
    /// How many rows of each map, and how many tasks and timers.
    pub most: u16,
}

/// One actor, between two batches.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portrait {
    /// Its vat.
    pub vat: Vat,
    /// How many branches it has. They are on the kernels below that number.
    pub branches: u32,
    /// Its root value, unless it has none stored.
    pub root: Option<Shaped>,
    /// The maps that the active module declares.
    pub maps: Vec<MapPage>,
    /// Its oldest tasks.
    pub tasks: Vec<WaitingTask>,
    /// How many it has in all.
    pub task_count: u64,
    /// Its oldest timers, with when each is due. One that waits in its lane has nothing more to show.
    pub timers: Vec<(Time, Option<Invocation>)>,
}

/// A value as it is stored: how many migrations it has been through, and its CBOR.
pub type Shaped = (u8, Bytes);

/// Some rows of one map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapPage {
    /// The map, with the schema by which to read its keys.
    pub map: crank_abi::Map,
    /// Keys and values.
    pub rows: Vec<(Bytes, Shaped)>,
    /// Whether there are rows after these.
    pub more: bool,
}

/// A handler between its cranks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingTask {
    /// What started it.
    pub invocation: Invocation,
    /// The code that it will go on with. Nothing if it has failed, and is being undone.
    pub module: Option<Hash>,
    /// How many replies it waits for.
    pub calls: u64,
    /// When a sleep of its next ends, or a call times out.
    pub wakes: Option<Time>,
    /// How many undo calls it has registered.
    pub undos: u64,
}

impl State {
    pub fn portray(&self, actor: &ActorId, framing: &Framing) -> Result<Portrait, Objection> {
        let (address, most) = (actor.address(), usize::from(framing.most));
        require(actor.id.len() <= NAME_BYTES_MAX, Code::TooLarge, "no actor has so long an id")?;
        let unknown = || Problem::unresolved(unknown_type(&actor.actor_type));
        let vat = self.apps.vat_of(address).ok_or_else(unknown)?;
        let (name, vat) = (ActorName::new(vat, address), self.apps.name_vat(vat, Some(address)));
        self.own(&vat)?;

        let tasks = self.tasks.at(&name).take(most).filter_map(|id| self.tasks.get(&id));
        let timers = self.actors.timers(&name).take(most).map(|timer| self.timer(&name, &timer));
        Ok(Portrait {
            vat,
            branches: self.escrow_status(address)?.map_or(0, |status| status.branches()),
            root: self.actors.root(&name)?.map(shaped),
            maps: self.pages(&actor.actor_type, &name, framing)?,
            tasks: tasks.map(|task| waiting(task)).collect::<Result<_, _>>()?,
            task_count: self.tasks.at(&name).count() as u64,
            timers: timers.collect::<Result<_, _>>()?,
        })
    }

    fn pages(
        &self,
        actor_type: &str,
        name: &ActorName,
        framing: &Framing,
    ) -> Result<Vec<MapPage>, Fault> {
        let active = self.apps.active_for(actor_type);
        let declared = active.and_then(|program| program.manifest.actor_type(actor_type));
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for map in declared.into_iter().flat_map(|it| &it.maps) {
            let from = match &framing.map {
                Some((wanted, _)) if *wanted != map.name => continue,
                Some((_, from)) => &from[..],
                None => &[],
            };
            let limit = if bytes < ROWS_BYTES_MAX { framing.most.into() } else { 0 };
            let has_escrow = declared.is_some_and(|it| it.escrow.is_some());
            let stored = if has_escrow { stored_name(&map.name) } else { &map.name };
            let span = Span { map: stored, from, until: None, reverse: false, limit };
            let found = self.actors.range(name, &span)?;
            bytes += found.rows.iter().map(|(_, value)| value.len()).sum::<usize>();
            let shown = |value| match is_escrows(stored) {
                true => (0, shown_value(stored, value)),
                false => shaped(value),
            };
            let row = |&(key, value)| (Bytes::copy_from_slice(key), shown(value));
            let rows = found.rows.iter().map(row).collect();
            pages.push(MapPage { map: map.clone(), rows, more: found.more });
        }
        Ok(pages)
    }

    fn timer(&self, name: &ActorName, timer: &Place) -> Result<(Time, Option<Invocation>), Fault> {
        let due: Due = decode_own(self.actors.get(name, timer)?.unwrap_or_default())?;
        let start = self.alarms.get(&InVat(due, name.vat())).map(open_start).transpose()?;
        Ok((due.0, start.map(|start| brief(start.envelope))))
    }
}

fn waiting(task: &Task) -> Result<WaitingTask, Fault> {
    Ok(WaitingTask {
        invocation: brief(open_start(&task.start)?.envelope),
        module: if let Phase::Waiting { module, .. } = task.phase { Some(module) } else { None },
        calls: task.calls.iter().filter(|call| call.wait.is_for_call()).count() as u64,
        wakes: task.calls.iter().filter_map(|call| Some(call.alarm?.0)).min(),
        undos: task.undos.list().len() as u64,
    })
}

fn brief(mut envelope: crank_abi::Envelope<'_>) -> Invocation {
    if envelope.argument.len() > ARGUMENT_BYTES_MAX {
        envelope.argument = &[];
    }
    envelope.into()
}

fn shaped(stored: &[u8]) -> Shaped {
    let (shape, value) = unmark(stored);
    (shape.0, Bytes::copy_from_slice(value))
}
