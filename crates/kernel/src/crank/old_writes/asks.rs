//! Where a run meets the rule for old writes.

use std::collections::BTreeMap;

use crank_abi::{Ask, Caller, Cause, Envelope, Failure, MethodKind, Rows};

use super::copies::{Read, note_row};
use super::replies::rows_in;
use super::{Check, check_old_writes, has_newer_root, outline_of};
use crate::Fault;
use crate::actors::{Place, RowName};
use crate::api::fault::decode_own;
use crate::api::id::{InVat, TaskId};
use crate::collections::encoding::{decode, encode};
use crate::crank::lens::Lens;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::message::{Body, Handle, Waiter};
use crate::tasks::shown::Shown;

impl Lens<'_> {
    /// Notes the rows in the answer to an ask, if this is old code for their map. Returns the fuel for that.
    pub fn note_rows(
        self,
        ask: &Ask<'_>,
        answer: &[u8],
        shown: &mut Option<Box<Shown>>,
    ) -> Result<u64, Halt> {
        let Self { state, actor, .. } = self;
        let (Ask::Get { map, .. } | Ask::Range { map, .. }) = *ask else { return Ok(0) };
        if !state.apps.has_old_writes() {
            return Ok(0);
        }
        if state.apps.latest_shape(actor.actor_type, map) <= Some(self.own_shape(Some(map)))
            && outline_of(self, Some(map)).is_none()
        {
            return Ok(0);
        }
        let rows = match *ask {
            Ask::Get { key, .. } => {
                Vec::from_iter(decode_own::<Option<&[u8]>>(answer)?.map(|value| (key, value)))
            }
            _ => decode_own::<Rows<'_>>(answer)?.rows,
        };
        let Shown { rows: read, places, .. } = &mut **shown.get_or_insert_default();
        places.extend(rows.iter().map(|(key, _)| Place::Row(RowName::new(map, key))));
        rows.into_iter().map(|(key, shown)| note_row(read, self, (map, key), shown)).sum()
    }

    /// A view's result for a handler, with the notes that a method's would have.
    #[cold]
    pub fn annotate_view(
        self,
        task: InVat<TaskId>,
        shown: &Shown,
        result: Vec<u8>,
        fuel: &mut u64,
    ) -> Result<Result<Vec<u8>, Failure>, Fault> {
        let read = Read { in_crank: shown, earlier: &self.state.tasks.rows_in_hand, task };
        let mut spent = 0;
        let reply = Check { lens: self, fuel: &mut spent, allows_removal: BTreeMap::new() }
            .annotate(read, &result);
        *fuel += spent;
        match reply {
            Ok(reply) => Ok(Ok(reply.unwrap_or(result))),
            Err(halt) => halt.into_failure().map(Err),
        }
    }
}

impl Writer<'_, '_> {
    pub fn shown(&mut self) -> &mut Shown {
        self.crank.work.effects.shown.get_or_insert_default()
    }

    /// An SDK also stores fields that its handler has not changed. That must not overwrite what a newer version has stored.
    #[inline]
    pub fn keeps_newer_root(&mut self) -> Result<bool, Halt> {
        let is_kept = self.crank.state.apps.has_migrations()
            && self.crank.work.effects.undos.is_bookkeeping()
            && has_newer_root(self.lens())?;
        if is_kept {
            self.shown().is_root_given_back = true;
        }
        Ok(is_kept)
    }

    /// The arguments of the run's messages, but for those to views, which store nothing.
    fn sent_to_actors(&self) -> Result<Vec<&[u8]>, Halt> {
        let (effects, mut sent) = (&self.crank.work.effects, Vec::new());
        let is_for_view = |Envelope { to, method, .. }: Envelope<'_>| {
            let target = self.crank.state.apps.resolve(Some(Caller::Actor(self.actor)), to, method);
            let own =
                self.program.manifest.actor_type(to.actor_type).and_then(|it| it.method(method));
            // Either the active version or the sender's own may run it.
            target.is_ok_and(|it| it.kind == MethodKind::View)
                && own.is_none_or(|it| it.kind == MethodKind::View)
        };
        for message in &effects.messages {
            if let Body::Start(start) = message.open()?.body
                && !is_for_view(start.envelope)
            {
                sent.push(start.envelope.argument);
            }
        }
        // After a forward, a view could return its argument to a handler that knows nothing of the row.
        let is_awaited = matches!(self.task.handle, Some(Handle { waiter: Waiter::Task(..), .. }));
        if let Some(Ask::Forward(envelope)) = decode(&effects.answer)
            && (is_awaited || !is_for_view(envelope))
        {
            sent.push(envelope.argument);
        }
        Ok(sent)
    }

    /// Fails a run that would lose what a newer version has stored, and stores what the migrations merge.
    #[cold]
    pub fn check_old_writes(&mut self, cause: &Cause<'_>) -> Result<(), Halt> {
        let Self { program, actor, name, .. } = *self;
        let (lens, mut fuel) = (Lens { state: self.crank.state, program, actor, name }, 0);
        for (fingerprint, places) in rows_in(lens, cause, &mut fuel)? {
            let shown = self.crank.work.effects.shown.get_or_insert_default();
            shown.rows.entry(fingerprint).or_default().extend(places);
        }
        self.crank.fuel += std::mem::take(&mut fuel);
        let effects = &self.crank.work.effects;
        let nothing = Shown::default();
        let in_crank = effects.shown.as_deref().unwrap_or(&nothing);
        let read =
            Read { in_crank, earlier: &lens.state.tasks.rows_in_hand, task: self.task.name() };
        let merged = check_old_writes(lens, read, &self.sent_to_actors()?, &mut fuel);
        let reply = match (self.task.handle, decode(&effects.answer)) {
            (Some(Handle { waiter: Waiter::Task(..), .. }), Some(Ask::Return(result)))
                if merged.is_ok() =>
            {
                Check { lens, fuel: &mut fuel, allows_removal: BTreeMap::new() }
                    .annotate(read, result)
            }
            _ => Ok(None),
        };
        self.crank.fuel += fuel;
        if let Some(reply) = reply? {
            encode(&mut self.crank.work.effects.answer, &Ask::Return(&reply));
        }
        // A merge only completes a write of the handler's, so it is no effect of its own.
        for (place, value) in merged? {
            self.crank.state.actors.write(name, place, Some(&value));
        }
        Ok(())
    }
}
