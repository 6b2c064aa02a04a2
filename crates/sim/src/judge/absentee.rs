//! What the judge knows of a process that stands still while another runs as its node.

use std::collections::BTreeSet;

use crank_node::{NodeId, Ticket};

use super::Judge;
use super::contact::Listener;
use super::replicas::Halts;

#[derive(Default)]
pub(crate) struct Absentee {
    /// The operations that it has yet to answer.
    pub open: BTreeSet<Ticket>,
    listener: Option<Listener>,
    halts: Halts,
}

impl Judge {
    /// The absentee runs from now on, and the node's other process becomes the absentee.
    pub fn change_places(&mut self, node: NodeId, absentee: &mut Absentee) {
        absentee.open = self.clients.replace_open(node, std::mem::take(&mut absentee.open));
        absentee.listener = self.contact.replace(node, absentee.listener.take());
        absentee.halts = self.replicas.replace_halts(node, std::mem::take(&mut absentee.halts));
    }
}
