//! Incidents, what operators have set, the logbook, the cluster map, and what is remembered of forced recoveries.

use bytes::Bytes;
use crank_abi::{Address, Envelope, VatId};
use crank_format_5::{self as format_5, admin as old, section};

use super::apps::{app_had_escrow, check_route};
use super::message::MessageConverter;
use super::records::OldRecords;
use super::values::{origin, unchanged};
use super::{Obstacle, Obstacles};
use crate::admin::incident::Kind;
use crate::admin::logbook::Decision;
use crate::api::id::ModuleTag;
use crate::messages::lineage::Lineage;
use crate::outside::restores::{Restores, Withholding};
use crate::state::State;
use crate::{
    BatchIndex, Command, Fault, Finished, Hash, Incident, Invocation, LogbookEntry, OpenHold,
    Quotas, Repair, Revision, Time, Versioned,
};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    messages: &MessageConverter,
    obstacles: &mut Obstacles,
) -> Result<(), Fault> {
    for (section, kind) in
        [(section::DEAD_LETTERS, Kind::DeadLetter), (section::STALLED, Kind::Stalled)]
    {
        for (number, old) in records.sorted(section)? {
            let incident = incident(state, old, messages)?;
            let letter = incident.invocation.iter().filter(|_| kind == Kind::DeadLetter);
            for call in letter.chain(&incident.undos) {
                obstacles.extend(check_route(
                    &state.apps,
                    incident.module_for(kind, call),
                    call.envelope(),
                ));
            }
            state.incidents.set(kind, number, Some(incident));
        }
    }
    import_levers(state, records)?;
    import_logbook(state, records)?;
    import_registry(state, records)?;
    import_eras(state, records, obstacles)
}

fn incident(
    state: &State,
    old: old::Incident,
    messages: &MessageConverter,
) -> Result<Incident, Fault> {
    let call = |it| invocation(it, messages);
    let calls = |all: Vec<_>| all.into_iter().map(call).collect::<Result<Vec<_>, _>>();
    let repair = |old::Repair { principal, invocation, outcome, stamp, command }| {
        let (invocation, outcome) = (call(invocation)?, outcome.map(Into::into));
        Ok(Repair {
            principal,
            invocation,
            outcome,
            stamp: unchanged(&stamp)?,
            command: Hash(command),
        })
    };
    Ok(Incident {
        number: old.number,
        delivery: old.delivery.into(),
        time: Time(old.time),
        has_changed_escrow: old
            .invocation
            .iter()
            .any(|it| app_had_escrow(&state.apps, &it.actor.actor_type)),
        invocation: old.invocation.map(call).transpose()?,
        failure: old.failure,
        old_undos: (0..old.undos.len()).collect(),
        undos: calls(old.undos)?,
        has_unsent_undos: false,
        failed_undos: calls(old.failed_undos)?,
        sender: old.sender.map(Into::into),
        request: old.request.map(Into::into),
        repairs: old.repairs.into_iter().map(repair).collect::<Result<_, Fault>>()?,
        holds: old.holds.into_iter().map(|(name, row)| OpenHold { name, row }).collect(),
        dropped: old.dropped,
        origin: origin(old.origin)?,
        has_delivery: old.has_delivery,
        is_timer: old.is_timer,
        lineage: Lineage::from_bytes(old.lineage),
        attempts: old.attempts,
        owner: unchanged(&old.owner)?,
        vat: old.vat,
        written_for: ModuleTag(old.written_for),
        undos_written_for: old.undos_written_for.into_iter().map(ModuleTag).collect(),
    })
}

fn invocation(old: old::Invocation, messages: &MessageConverter) -> Result<Invocation, Fault> {
    let to = Address { actor_type: &old.actor.actor_type, id: &old.actor.id };
    let envelope = Envelope { to, method: &old.method, argument: &old.argument };
    // With no argument it can only be discarded.
    let (method, argument) =
        messages.call(envelope)?.unwrap_or((envelope.method, Vec::new().into()));
    Ok(Envelope { to, method, argument: &argument }.into())
}

fn import_levers(state: &mut State, records: &OldRecords) -> Result<(), Fault> {
    if let Some(quotas) = records.only::<Option<old::Quotas>>(section::QUOTAS)? {
        let old::Quotas {
            vat_backlog,
            kernel_backlog,
            runaway_backlog,
            window_messages,
            window_bytes,
            result_bytes,
        } = quotas;
        state.mail.set_quotas(Quotas {
            vat_backlog,
            kernel_backlog,
            runaway_backlog,
            window_messages,
            window_bytes,
            result_bytes,
        });
    }
    for (vat, limit) in
        records.sorted::<VatId, (format_5::id::Vat, u64)>(section::VAT_LIMITS)?.into_values()
    {
        state.mail.limit_vat(&vat.into(), Some(limit));
    }
    for pause in records.sorted::<VatId, old::Pause>(section::PAUSES)?.into_values() {
        state.mail.pause(pause.into());
    }
    // The code and the rules are new, so what was held back is tried again.
    state.mail.resume_held_back();
    Ok(())
}

fn import_logbook(state: &mut State, records: &OldRecords) -> Result<(), Fault> {
    for old in records.sorted::<format_5::id::Attempt, _>(section::LOGBOOK)?.into_values() {
        let old::LogbookEntry { attempt, time, principal, note, command, decision } = old;
        let command = match command {
            old::Command::Resolve { incident, key, remedy } => Command::Resolve {
                incident,
                key,
                remedy: unchanged(&remedy)?,
                accept_repeat: false,
            },
            other => unchanged(&other)?,
        };
        let entry =
            LogbookEntry { attempt: attempt.into(), time: Time(time), principal, note, command };
        let Some(old::Decision { owner, request, batch, hash, outcome }) = decision else {
            state.logbook.add(entry, None);
            continue;
        };
        let finished = Finished {
            request: request.into(),
            batch: BatchIndex(batch),
            hash: Hash(hash),
            outcome: outcome.into(),
        };
        state.logbook.add(entry, Some(Decision { owner: unchanged(&owner)?, finished }));
        state.logbook.finish_batch(Hash(hash));
    }
    Ok(())
}

/// The control plane's values, such as the nodes and the revocations, have kept their layouts.
fn import_registry(state: &mut State, records: &OldRecords) -> Result<(), Fault> {
    let values = records.sorted::<Bytes, (u64, Bytes)>(section::REGISTRY)?.into_iter();
    let values = values.map(|(key, (version, value))| Versioned { key, version, value }).collect();
    let revised = state.registry.revise(&Revision { after: 0, values });
    revised.map_err(|problem| super::records::damaged(&problem.detail))
}

fn import_eras(
    state: &mut State,
    records: &OldRecords,
    obstacles: &mut Obstacles,
) -> Result<(), Fault> {
    let mut eras: format_5::recovery::Eras<'_> = records.only(section::ERAS)?;
    // These name messages by their old bytes.
    let has_messages = !eras.orphans.is_empty() || !eras.evidence.displaced.is_empty();
    if has_messages || eras.ask_at.is_some() || eras.roll_call.is_some() {
        obstacles.insert(Obstacle::RecoveryUnderWay);
        return Ok(());
    }
    let has_lost_batches = eras.mark != 0 || !eras.recoveries.is_empty() || !eras.peers.is_empty();
    let withholding = if has_lost_batches { Withholding::On } else { Withholding::Off };
    // Nothing marks a request that a vouch has lost and that is sent again, so its calls could not be withheld.
    let vouched = eras.recoveries.last().map_or(0, |recovery| recovery.time);
    eras.keys_lost_until = eras.keys_lost_until.max(vouched);
    *state.restores = Restores {
        era: unchanged(&eras.own)?,
        keys_lost_until: crate::Time(eras.keys_lost_until),
        mark: eras.mark,
        restored_by: crate::Time(eras.restored_by),
        withholding,
        ..Restores::default()
    };
    Ok(())
}
