//! The escrow's rows and messages in format 5, when a library in the guest kept them.
//!
//! They are [converted](crate::import) once. But a task that was waiting then still runs that library, so it is shown today's rows
//! in the old layout, and what it writes is converted too. That is exact for a whole actor, whose arithmetic has not changed.
//! The protocol between the parts has, so such a task fails if it finds its actor split.

use crank_abi::{Failure, FailureKind, home_id};
use crank_format_5::escrow as old;

use crate::Fault;
use crate::actors::{ActorName, Actors};
use crate::api::id::TaskId;
use crate::crank::parts::asks::Part;
use crate::crank::reader::check_row;
use crate::crank::writer::Writer;
use crate::escrow::{Account, Heard, Held, Page, Status};
use crate::guest::{Halt, check_size};
use crate::parts::claims::Claims;
use crate::parts::rows::{
    ACCOUNTS, EMPTY_ACCOUNTS, HEARD, LEFT_HOLDS, MOVED, NAMES, PAGES, Rows, STATUS, damaged,
    read_account, read_value,
};
use crate::parts::to_cbor;

fn convert(map: &str, row: &[u8], home: Option<&Status>) -> Result<Option<Vec<u8>>, Fault> {
    Ok(Some(match map {
        old::ACCOUNTS | old::EMPTY_ACCOUNTS => match Account::from_old(read_value(row)?, home) {
            account if account == Account::default() => return Ok(None),
            account => account.write(&mut [0; _]).to_vec(),
        },
        old::STATUS => Status::from_old(read_value(row)?).write(&mut [0; _]).to_vec(),
        old::HEARD => {
            let old::Heard { split, ended } = read_value(row)?;
            to_cbor(&Heard { split, ended })
        }
        old::PAGES => {
            let old::Page { generation, number, holds, owned } = read_value(row)?;
            to_cbor(&Page { generation, number, holds, owned })
        }
        old::HOLDS => {
            let old::Held { changes, recovery } = read_value(row)?;
            to_cbor(&Held { changes, recovery })
        }
        old::MOVED => to_cbor(&read_value::<i64>(row)?),
        old::NAMES => to_cbor(&read_value::<u32>(row)?),
        _ => return Err(damaged()),
    }))
}

fn new_map(old: &str) -> Result<&'static str, Fault> {
    Ok(match old {
        old::ACCOUNTS => ACCOUNTS,
        old::EMPTY_ACCOUNTS => EMPTY_ACCOUNTS,
        old::STATUS => STATUS,
        old::HEARD => HEARD,
        old::PAGES => PAGES,
        old::HOLDS => LEFT_HOLDS,
        old::MOVED => MOVED,
        old::NAMES => NAMES,
        _ => return Err(damaged()),
    })
}

/// Whether an old task has a hold open. Its library keeps each as a row from the start.
pub(crate) fn has_holds(actors: &Actors, name: &ActorName, task: TaskId) -> bool {
    let prefix = format!("{:016x}", task.0);
    Rows::new(actors, name).scan(LEFT_HOLDS, prefix.as_bytes(), prefix.len()).next().is_some()
}

/// Reads a row for an old task's library.
pub(crate) fn get(
    writer: &Writer<'_, '_>,
    (map, key): (&str, &[u8]),
) -> Result<Option<Vec<u8>>, Halt> {
    check_row(map, key)?;
    let status = whole_status(writer)?;
    let row = writer.crank.state.actors.row(writer.name, new_map(map)?, key)?;
    Ok(match map {
        old::STATUS => Some(to_cbor(&status.to_old())),
        old::ACCOUNTS | old::EMPTY_ACCOUNTS => {
            row.map(read_account).transpose()?.map(|it| to_cbor(&it.to_old()))
        }
        _ => row.map(<[u8]>::to_vec),
    })
}

/// Writes one.
pub(crate) fn put(
    writer: &mut Writer<'_, '_>,
    (map, key): (&str, &[u8]),
    row: Option<&[u8]>,
) -> Result<(), Halt> {
    check_row(map, key)?;
    check_size("a stored value", row.unwrap_or_default(), crate::VALUE_BYTES_MAX)?;
    writer.crank.lock_any_asset(writer.name)?;
    let status = whole_status(writer)?;
    // These bytes are the guest's, so they must not stop the replica.
    let malformed = |_| Halt::violation(format!("a row of `{map}` is not the escrow's"));
    let row = match (map, row) {
        (old::STATUS, Some(row)) => {
            let written: old::Status = read_value(row).map_err(malformed)?;
            Some(status.with_holds(written.holds).write(&mut [0; _]).to_vec())
        }
        (old::ACCOUNTS | old::EMPTY_ACCOUNTS | old::HOLDS, row) => {
            crate::parts::rows::text_of(key).map_err(malformed)?;
            row.map(|row| convert(map, row, Some(&status)))
                .transpose()
                .map_err(malformed)?
                .flatten()
        }
        _ => return Err(needs_whole_actor()),
    };
    let mut account = None;
    if matches!(map, old::ACCOUNTS | old::EMPTY_ACCOUNTS) {
        let asset = crate::parts::rows::text_of(key)?;
        let mut part = Part::new(writer).expect("its program has an escrow");
        account = Some((part.home().free_here(&asset), asset));
        writer.crank.fuel += part.finish()?;
    }
    let (actors, effects) = (&mut writer.crank.state.actors, &mut writer.crank.work.effects);
    actors.write_row(writer.name, (new_map(map)?, key), row.as_deref());
    effects.undos.note_deposit();
    if map == old::HOLDS {
        let has_holds = has_holds(actors, writer.name, writer.task.id);
        *effects.claims.edit(&writer.task.claims) =
            if has_holds { Claims::left_behind() } else { Claims::default() };
    } else if let Some((free, asset)) = account {
        let mut part = Part::new(writer).expect("its program has an escrow");
        part.home().restore_line(&asset, free);
        writer.crank.fuel += part.finish()?;
    }
    Ok(())
}

fn whole_status(writer: &Writer<'_, '_>) -> Result<Status, Halt> {
    let status = Rows::new(&writer.crank.state.actors, writer.name).status()?.unwrap_or_default();
    let is_whole = home_id(writer.actor.id) == writer.actor.id && status.branches() == 0;
    if is_whole { Ok(status) } else { Err(needs_whole_actor()) }
}

pub(crate) fn needs_whole_actor() -> Halt {
    let words = "this code was built before `crank upgrade`, so it can use the escrow only while its actor is not split";
    Halt::failure(Failure::new(FailureKind::Error, words))
}
