//! The protocol's rules, and how the model breaks each to show that it is needed.
//!
//! The production code has no switches. Most rules are broken by not doing what it asks (see
//! `replica.rs`), and the rest by meddling with what it hears, here.

use std::sync::Arc;

use crate::rejoin::verdict::{furthest_tip, highest_term};
use crate::rejoin::{Disk, Hello, Log, Rejoin, Testimony, Tip};
use crate::{Members, NodeId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Rule {
    /// Take no part in Raft before joining. Without this, it is plain Raft.
    Abstain,
    /// Hear from more peers than make a bare majority with oneself.
    HearEnough,
    /// Join in the highest term heard.
    AdoptTerm,
    /// Join as having voted in that term.
    CountAsVoted,
    /// Vote for no log behind the floor.
    VoteByFloor,
    /// Do not campaign from behind the floor.
    CampaignByFloor,
    /// Drop Raft messages whose stamp is out of date.
    CheckStamps,
    /// Forget the promises of a peer on meeting a new boot of it.
    ForgetOnMeeting,
    /// Forget the promises of a peer when another's roster casts doubt on it.
    ForgetOnHearsay,
    /// Among three of four, count only witnesses that have joined.
    CountOnlyJoined,
    /// Among three of four, take on the witnesses' floors.
    InheritFloors,
    /// Void all answers on meeting a new boot.
    AskAfresh,
    /// Lower a floor that no log reaches.
    LowerFloor,
    /// Stay shut when a majority of disks are blank or damaged.
    StayShut,
    /// Let no member of a new group join until all have marked their disks.
    MarkFirst,
    /// Let a halted replica lead for as long as it takes to pass on its log.
    Caretaker,
    /// Hear the members that the furthest log names, and not those that one's own does.
    FollowMembers,
    /// In a joint group, hear enough of the voters to come.
    HearIncoming,
    /// And enough of those from before.
    HearOutgoing,
    /// Demote a voter through a joint step, and not by one entry.
    DemoteJointly,
    /// Demote only so far that a majority takes as many as before.
    KeepQuorum,
    /// Hear a demoted member, unless enough voters have joined.
    HearDemoted,
}

/// What a replica tells [`Rejoin`] of its members, with the `broken` rule undone.
pub fn members(broken: Option<Rule>, members: Arc<Members>) -> Arc<Members> {
    match broken {
        Some(Rule::HearIncoming) if members.is_joint() => {
            Members::founders(&members.outgoing).into()
        }
        Some(Rule::HearOutgoing) if members.is_joint() => Members::founders(&members.voters).into(),
        Some(Rule::HearDemoted) => Members { demoted: None, ..Members::clone(&members) }.into(),
        _ => members,
    }
}

/// Hands `hello` to `rejoin`, with the `broken` rule undone.
pub fn handle(broken: Option<Rule>, rejoin: &mut Rejoin, from: NodeId, mut hello: Hello, log: Log) {
    let nothing = Tip::default();
    let is_founding = log.term == 0
        && rejoin.roster.testimonies().iter().all(|(_, witness)| witness.log.term == 0);
    let testimony = &mut hello.testimony;
    match broken {
        Some(Rule::CountOnlyJoined) => testimony.floor = testimony.floor.take().or(Some(nothing)),
        Some(Rule::InheritFloors) => testimony.floor = testimony.floor.take().and(Some(nothing)),
        Some(Rule::FollowMembers) if log.members.is_known() => {
            testimony.log.members = Arc::clone(&log.members)
        }
        Some(Rule::StayShut) => testimony.disk = Disk::Whole,
        Some(Rule::MarkFirst) if testimony.log.term == 0 && is_founding => {
            testimony.disk = Disk::Whole
        }
        Some(Rule::AskAfresh) => {
            rejoin.answer(from, &hello);
            return rejoin.roster.hear(from, &hello);
        }
        Some(Rule::LowerFloor) if rejoin.has_joined() => return rejoin.answer(from, &hello),
        _ => {}
    }
    rejoin.handle(from, &hello, &log);
    let mut heard = rejoin.roster.testimonies();
    let is_bare_majority = heard.len() >= log.members.voters.len() / 2;
    if broken == Some(Rule::HearEnough) && !rejoin.has_joined() && is_bare_majority {
        heard.push((rejoin.roster.me(), rejoin.testimony(&log)));
        rejoin.join(highest_term(&heard), furthest_tip(&heard, Testimony::tip));
    }
}
