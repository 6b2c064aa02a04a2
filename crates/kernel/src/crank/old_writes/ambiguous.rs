//! A root value for which it matters whether old code has assigned to a field the value that it was shown.
//!
//! If `down` shows a trial as `enabled: false`, then `enabled = false` changes no byte, and yet may mean to end the trial. The
//! guest gets such a value in a [longer encoding](crank_abi::AMBIGUOUS_ROOT) than any SDK writes. So whatever it stores differs from
//! what it was given, and reaches the kernel: as a write if the SDK has seen an assignment, and as bookkeeping if it cannot tell.
//! Nobody knows then what was meant, so the crank is refused.

use std::collections::BTreeMap;

use crank_abi::{AMBIGUOUS_ROOT, AMBIGUOUS_SCALARS, Address, Direction, Failure, FailureKind};

use super::{Check, OUTLINE_BYTE_FUEL};
use crate::Fault;
use crate::actors::shape::{Shape, unmark};
use crate::apps::{fingerprints, members};
use crate::crank::lens::Lens;
use crate::guest::Halt;

impl Lens<'_> {
    /// If the root value is ambiguous, gives `shown` the longer encoding, and names the migration by the shape that it leads from.
    #[cold]
    pub fn mark_if_ambiguous(
        self,
        stored: &[u8],
        shown: &mut Vec<u8>,
        fuel: &mut u64,
    ) -> Result<Option<Shape>, Fault> {
        let ((shape, stored), own) = (unmark(stored), self.own_shape(None));
        if shape <= own {
            return Ok(None);
        }
        let Some(fields) = members(shown) else { return Ok(None) };
        let mut check = Check { lens: self, fuel, allows_removal: BTreeMap::new() };
        let from = match check.ambiguous_from(shown, stored, (own, shape)) {
            Ok(from) => from,
            // That must not stop code which only reads.
            Err(halt) => halt.into_failure().map(|_| Some(own))?,
        };
        if from.is_some() {
            let stored = members(stored).unwrap_or_default();
            let hides_nothing = |&[name, value]: &[&[u8]; 2]| {
                let own = fingerprints(value).pop();
                own.is_none()
                    || stored.iter().any(|it| it[0] == name && fingerprints(it[1]).pop() == own)
            };
            let head: &[u8] =
                if fields.iter().all(hides_nothing) { &AMBIGUOUS_SCALARS } else { &AMBIGUOUS_ROOT };
            *shown = [head, &(fields.len() as u16).to_be_bytes(), &fields.as_flattened().concat()]
                .concat();
        }
        Ok(from)
    }
}

impl Check<'_, '_> {
    /// The first migration at which it would change or lose something to write back what was shown.
    fn ambiguous_from(
        &mut self,
        shown: &[u8],
        stored: &[u8],
        shapes: (Shape, Shape),
    ) -> Result<Option<Shape>, Halt> {
        let (Lens { state, actor, .. }, mut before) = (self.lens, shown.to_vec());
        for (from, after) in self.after_each_migration(None, stored, shapes)? {
            *self.fuel += OUTLINE_BYTE_FUEL * after.len() as u64;
            let outlines = state.apps.outlines_of_migration(actor.actor_type, None, from);
            let direction = Direction::Merge { stored: &after };
            let mut again = self.lens.migrate(None, from, &before, direction, self.fuel)?;
            // If a migration without a `merge` only adds fields, old code sees its own as they are.
            if again.is_empty()
                && !outlines.is_some_and(|[old, new]| {
                    old.is_within(new) && old.look_alike([&before, &after])
                })
            {
                again = self.lens.migrate(None, from, &before, Direction::Up, self.fuel)?;
            }
            if !again.is_empty() && !self.are_same(None, from, [&after, &again])? {
                return Ok(Some(from));
            }
            before = after;
        }
        Ok(None)
    }
}

pub(super) fn refusal(Address { actor_type, id }: Address<'_>, from: Shape) -> Halt {
    let message = format!(
        "old code may have set a field of {actor_type}/{id} to the value that it was shown, which \
         stands for another that a newer version has stored; deploy a version that has this method, \
         or one in which the `merge` of its migration {} returns `stored` if `written` is what \
         `down` makes of that",
        u32::from(from.0) + 1
    );
    Halt::Failure(Failure::new(FailureKind::Migration, message))
}
