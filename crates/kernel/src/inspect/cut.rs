//! A kernel's part in a consistent cut through all kernels, by the colouring of Lai and Yang.
//!
//! Cuts are numbered, and every packet names its sender's last. A kernel that meets a higher number in a batch, in a
//! [command](Command::Cut) or in a packet, takes that cut just *before* the batch. So nothing that was sent after a cut is
//! received before it, and nobody waits.

use std::collections::BTreeMap;

use crate::api::in_flight::CutEnd;

use crate::inspect::in_flight::{NAMED_MAX, Wanted};
use crate::state::State;
use crate::{Command, Fault, Input, Time};

impl State {
    /// Takes the cut that the inputs of the next batch call for, if any does.
    #[inline]
    pub fn cut_before(&mut self, inputs: &[Input], time: Time) -> Result<(), Fault> {
        self.cut_in(inputs).map_or(Ok(()), |number| self.take_cut(number, time))
    }

    #[inline]
    pub(super) fn cut_in(&self, inputs: &[Input]) -> Option<u64> {
        let named = |input: &Input| match input {
            Input::Packet(packet) => packet.cut,
            Input::Command(Command::Cut { number }) => *number,
            _ => 0,
        };
        inputs.iter().map(named).max().filter(|number| *number > self.head.cut)
    }

    #[cold]
    fn take_cut(&mut self, number: u64, time: Time) -> Result<(), Fault> {
        let (mut named, mut last_sent) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        self.visit_in_flight(Wanted::ForClose, &mut |mut work| {
            work.invocation.iter_mut().for_each(|it| it.argument = Default::default());
            let of_its_kind = named.entry(work.bearing).or_default();
            match work.sent {
                Some((peer, _)) => _ = last_sent.insert((peer, work.bearing), work),
                None if of_its_kind.len() < NAMED_MAX => of_its_kind.push(work),
                None => {}
            }
        })?;
        let work = named.into_values().flatten().chain(last_sent.into_values()).collect();
        self.head.cut = number;
        let (batch, hash, time) = (self.head.batch, self.head.hash, time.max(self.head.time));
        let streams = self.mail.streams.positions();
        let imbalance = Some(*self.imbalance);
        self.last_cut =
            Some((Box::new(CutEnd { number, batch, hash, time, streams, work }), imbalance));
        Ok(())
    }
}
