//! A kernel's part in a consistent cut through all kernels, by the colouring of Lai and Yang.
//!
//! Cuts are numbered, and every packet names its sender's last. A kernel that meets a higher number in a batch, in a
//! [command](Command::Cut) or in a packet, takes that cut just *before* the batch. So nothing that was sent after a cut is
//! received before it, and nobody waits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::inspect::in_flight::Wanted;
use crate::state::State;
use crate::{BatchIndex, Command, Fault, Hash, InFlight, Input, KernelId, StreamPosition, Time};

/// How many of the open trades that lie on one kernel are named.
const NAMED_MAX: usize = 16;

/// Where one kernel stood at a cut.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutEnd {
    /// The cut's number.
    pub number: u64,
    /// The kernel's last batch before it.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    pub hash: Hash,
    /// The time of the batch after it.
    pub time: Time,
    streams: Vec<StreamPosition>,
    /// Some of those that lie here, and the last that was sent to each peer. They have no arguments.
    open_trades: Vec<InFlight>,
}

impl CutEnd {
    /// Some of the trades that are open at a cut, and none only if none is. It takes every kernel's end, in order.
    pub fn open_trades(ends: &[Self]) -> impl Iterator<Item = &InFlight> {
        (0..).map(KernelId).zip(ends).flat_map(move |(from, end)| {
            let streams_of = move |to: KernelId| &ends[to.0 as usize].streams[..];
            end.open_trades.iter().filter(move |work| !work.has_arrived(from, streams_of))
        })
    }
}

impl State {
    /// Takes the cut that the inputs of the next batch call for, if any does.
    #[inline]
    pub fn cut_before(&mut self, inputs: &[Input], time: Time) -> Result<(), Fault> {
        let named = |input: &Input| match input {
            Input::Packet(packet) => packet.cut,
            Input::Command(Command::Cut { number }) => *number,
            _ => 0,
        };
        match inputs.iter().map(named).max() {
            Some(number) if number > self.head.cut => self.take_cut(number, time),
            _ => Ok(()),
        }
    }

    #[cold]
    fn take_cut(&mut self, number: u64, time: Time) -> Result<(), Fault> {
        let (mut open_trades, mut last_sent) = (Vec::new(), BTreeMap::new());
        self.visit_in_flight(Wanted::OpenTrades, &mut |mut work| {
            work.invocation.iter_mut().for_each(|it| it.argument = Default::default());
            match work.sent {
                Some((peer, _)) => _ = last_sent.insert(peer, work),
                None if open_trades.len() < NAMED_MAX => open_trades.push(work),
                None => {}
            }
        })?;
        open_trades.extend(last_sent.into_values());
        self.head.cut = number;
        let (batch, hash, time) = (self.head.batch, self.head.hash, time.max(self.head.time));
        let streams = self.mail.streams.positions();
        self.last_cut = Some(Box::new(CutEnd { number, batch, hash, time, streams, open_trades }));
        Ok(())
    }
}
