//! An operator's pause of a vat, which covers the branches of its actors too.
//!
//! The command goes to the home's kernel alone. A paused home cannot split, so its status names every branch that it
//! has or that is about to open. Its kernel tells theirs in a frame of its own, which waits behind no vat's messages.
//! Streams lose nothing and keep their order, so every branch ends as the last command left the home, even if its kernel
//! was down meanwhile. The pause has taken effect once those kernels have received all that was sent them by then.
//!
//! A part of a transaction that has voted at the vat cannot refuse its `Commit`. So its root is told to start again, and then waits
//! for the vat like any other caller. The pause is confirmed only once all such parts have ended, one way or the other.

use crank_abi::{Address, VatId, branch_id, home_id};

use crate::actors::ActorName;
use crate::escrow::Status;
use crate::parts::rows::{Rows, status_row};
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{ActorId, Fault, KernelId, Pause, Vat};

impl State {
    /// Pauses one of this kernel's vats, and the branches of its actors.
    pub fn pause(&mut self, mut pause: Pause) -> Result<(), Fault> {
        for (actor, status) in self.homes_in(&pause.vat)? {
            for kernel in (0..status.branches()).map(KernelId) {
                let vat = self.branch_vat(&actor, kernel);
                let pause = Pause { vat, branches: 0, is_inherited: true, ..pause.clone() };
                match kernel == self.id {
                    true => self.pause_here(pause),
                    false => self.mail.streams.send(kernel, Frame::Pause(Box::new(pause))),
                }
            }
            pause.branches = pause.branches.max(status.branches());
        }
        self.announce_pause(&pause)?;
        self.pause_here(pause);
        Ok(())
    }

    fn pause_here(&mut self, pause: Pause) {
        let vat = pause.vat.id;
        self.mail.pause(pause);
        self.call_off_parts(vat);
    }

    /// Tells all kernels at once if the vat's type has an escrow, since trades with it would wait with their holds open.
    /// Of any other pause, a kernel hears when its first message arrives.
    fn announce_pause(
        &mut self,
        Pause { vat, principal, is_inherited, .. }: &Pause,
    ) -> Result<(), Fault> {
        let is_branch = *is_inherited || home_id(&vat.name) != vat.name;
        if principal.is_none() || is_branch {
            return Ok(());
        }
        let is_named = |(actor_type, id)| self.has_escrow(Address { actor_type, id });
        if vat.name.split_once(['/', '#']).is_some_and(is_named) || !self.homes_in(vat)?.is_empty()
        {
            self.mail.announce_pause(vat.id);
        }
        Ok(())
    }

    /// Frees a vat, and every branch that its actors have had.
    pub fn resume(&mut self, vat: &Vat) -> Result<(), Fault> {
        for (actor, _) in self.homes_in(vat)?.into_iter().filter(|(_, it)| it.has_split()) {
            for kernel in (0..self.mail.slots.kernels).map(KernelId) {
                let vat = self.branch_vat(&actor, kernel).id;
                match kernel == self.id {
                    true => self.mail.resume(vat),
                    false => self.mail.streams.send(kernel, Frame::Resume(vat)),
                }
            }
        }
        self.mail.resume(vat.id);
        Ok(())
    }

    /// The actors of a vat that have an escrow.
    fn homes_in(&self, vat: &Vat) -> Result<Vec<(ActorId, Status)>, Fault> {
        let mut homes = Vec::new();
        for name in self.candidates_in(vat) {
            if let Some(actor) = name.address().filter(|it| self.is_home_in(*it, vat.id))
                && let Some(status) = Rows::new(&self.actors, &name).status()?
            {
                homes.push((ActorId::new(actor.actor_type, actor.id), status));
            }
        }
        homes.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(homes)
    }

    /// A vat's name usually says which actor it has, or that none has an escrow. That spares a look at every actor.
    fn candidates_in(&self, Vat { id: vat, name }: &Vat) -> Vec<ActorName> {
        if let Some((actor_type, id)) = name.split_once(['/', '#'])
            && let Some(rule) = self.apps.vat_rule(actor_type)
        {
            let actor = Address { actor_type, id };
            if !self.has_escrow(actor) {
                return Vec::new();
            }
            if rule.vat_of(id) == *vat && rule.vat_name(actor) == *name && !id.ends_with(":*") {
                return vec![ActorName::new(*vat, actor)];
            }
        }
        self.actors.with_row(status_row())
    }

    fn is_home_in(&self, actor: Address<'_>, vat: VatId) -> bool {
        home_id(actor.id) == actor.id && self.apps.vat_of(actor) == Some(vat)
    }

    fn branch_vat(&self, home: &ActorId, kernel: KernelId) -> Vat {
        let id = branch_id(&home.id, kernel.0);
        let rule = self.apps.vat_rule(&home.actor_type).expect("the home has a vat");
        Vat { id: rule.vat_of(&id), name: rule.vat_name(Address { id: &id, ..home.address() }) }
    }
}
