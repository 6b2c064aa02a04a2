//! Shows that progress is within reach of a state, by stopping the faults and getting there.

use super::group::{Group, Letter};
use super::replica::{Replica, Seat, node};

/// Enough for a group to form, lower its floors, learn the highest term and use a caretaker.
const ROUNDS: usize = 8;

/// A message may be refused once for each direction's introductions.
const ATTEMPTS: usize = 3;

/// Who takes part in healing.
pub struct Healing {
    /// The replicas that can be reached.
    pub up: Vec<Seat>,
    /// One that stores entries and votes, but whose leading is no progress.
    pub halted: Option<Seat>,
    /// Whether the halted one may stand when no other can win.
    pub has_caretaker: bool,
}

impl Healing {
    /// Whether all catch up, fall silent, and commit a new entry under a replica that is not halted.
    pub fn succeeds(&self, group: &mut Group) -> bool {
        for _ in 0..ROUNDS {
            self.ask_around(group);
            let mut sound = self.up.iter().filter(|&&seat| Some(seat) != self.halted);
            if let Some(&leader) = sound.find(|&&seat| self.elect(group, seat)) {
                // Those that were removed go on asking until they are dismissed, which is left out here.
                let members = group.replica(leader).members();
                let up: Vec<_> =
                    self.up.iter().copied().filter(|&it| members.contains(node(it))).collect();
                if up.iter().all(|&seat| group.replica(seat).rejoin.is_caught_up()) {
                    let members = Self { up, ..*self };
                    // One that has just read of new members greets them, once.
                    if !group.replica(leader).plan.is_fixed() {
                        members.ask_around(group);
                    }
                    return !members.ask_around(group);
                }
            } else if let Some(halted) = self.halted.filter(|_| self.has_caretaker) {
                self.elect(group, halted);
            }
        }
        false
    }

    /// Forms a new group, in which all have met, and has seat 0 commit an entry.
    pub fn found(&self, group: &mut Group) {
        // A seat that is no member yet goes on asking until it is named.
        let is_silent = (0..ROUNDS).any(|_| !self.ask_around(group));
        assert!(is_silent || !group.replica(0).plan.is_fixed(), "the group does not fall silent");
        assert!(self.elect(group, 0), "the group does not form");
        (0..ROUNDS).find(|_| !self.ask_around(group));
    }

    /// Gives each replica a tick for each peer, and says whether any of them spoke.
    fn ask_around(&self, group: &mut Group) -> bool {
        let mut spoke = false;
        for &from in &self.up {
            group.act(from, Replica::wait);
            for to in self.peers(from) {
                if let Some(message) = group.act(from, |replica| replica.ask(to)) {
                    group.exchange(Letter { from, to, message }, None);
                    spoke = true;
                }
            }
        }
        spoke
    }

    /// Whether `from` can win an election and commit its log.
    fn elect(&self, group: &mut Group, from: Seat) -> bool {
        if !group.replica(from).may_campaign() {
            return false;
        }
        group.act(from, Replica::campaign);
        // Once for votes, once for entries.
        self.address_all(group, from);
        self.address_all(group, from);
        let replica = group.replica(from);
        replica.leads() && replica.saved.committed == replica.saved.entries.len()
    }

    fn address_all(&self, group: &mut Group, from: Seat) {
        for to in self.peers(from).flat_map(|peer| [peer; ATTEMPTS]) {
            let replica = group.replica(from);
            let Some(message) = replica.address(to, replica.saved.entries.len()) else { continue };
            group.exchange(Letter { from, to, message }, None);
        }
    }

    fn peers(&self, seat: Seat) -> impl Iterator<Item = Seat> {
        self.up.iter().copied().filter(move |&peer| peer != seat)
    }
}
