//! The scenarios in which a member is demoted.

use super::checks::{SEATS, canvass, exchange, group, replicate, roll_back};
use super::plan::Plan;
use super::replica::{Entry, Seat};
use super::{Fate, Opener, Scenario, Step};

/// A group whose last member is to be demoted, and then promoted.
pub fn absence(members: usize, budget: &str) -> Scenario {
    Scenario { plan: Plan::with_absence(&SEATS[..members]), ..group(members, budget) }
}

/// The leader demotes the last member, with the help of these.
fn demote(followers: &[Seat]) -> Vec<Step> {
    [2, 3].map(|length| [vec![Step::Change(0)], replicate(0, length, followers)].concat()).concat()
}

/// The member is not really away, and may stand for election at any stage of its demotion.
pub fn a_demotion() -> Scenario {
    Scenario { restarting: &[1], campaigning: &[2], ..absence(3, "mmrc") }
}

pub fn a_promotion() -> Scenario {
    let scenario = Scenario { opening: demote(&[1]), ..absence(3, "mmrc") };
    Scenario { restarting: &[1, 2], campaigning: &[1], ..scenario }
}

/// The demoted member is dead, and the two others restart on any disk, or together.
pub fn restarts_beside_a_dead_member() -> Scenario {
    let scenario = Scenario { opening: demote(&[1]), ..absence(3, "cprrb") };
    Scenario { restarting: &[0, 1], apart: &[(0, 2), (1, 2)], ..scenario }
}

/// A voter takes a new leader's entry for its floor, and then that leader may come back without the entry.
pub fn a_floor_that_the_other_voter_loses() -> Scenario {
    let election = vec![Step::Campaign(1), exchange(Opener::Solicit(1, 0))];
    let restart = [vec![Step::Restart(0, Fate::Kept)], canvass(0, &[1])].concat();
    let opening = [demote(&[1]), election, restart].concat();
    Scenario { opening, restarting: &[1], ..absence(3, "r") }
}

/// Only the leader has logged the demotion, and the others have committed without it. Then one of them forgets that.
pub fn a_demotion_overtaken() -> Scenario {
    let election = [vec![Step::Campaign(2)], vec![exchange(Opener::Solicit(2, 1)); 3]].concat();
    let opening = [vec![Step::Change(0)], election, replicate(2, 2, &[1]), roll_back(1)].concat();
    Scenario { opening, campaigning: &[0], apart: &[(0, 2), (1, 2)], ..absence(3, "cc") }
}

/// One of five is demoted. An entry is then sent to one follower, and both that hold it come back without it.
pub fn two_old_beside_a_demoted_member() -> Scenario {
    let sent = [vec![Step::Propose(0)], replicate(0, 4, &[1])].concat();
    let old = Fate::Old([0, 1, 2].map(|stage| Entry { term: 1, stage }).to_vec());
    let restarts = [0, 1].map(|seat| Step::Restart(seat, old.clone())).to_vec();
    let opening = [demote(&[1, 2, 3]), sent, restarts].concat();
    let apart = &[(0, 3), (0, 4), (1, 4), (2, 4), (3, 4)];
    Scenario { opening, campaigning: &[2], apart, checks_progress: false, ..absence(5, "c") }
}

/// The same, and they have heard the demoted member too. So only a smaller majority could lose the entry.
pub fn two_old_that_hear_the_demoted_member() -> Scenario {
    let scenario = two_old_beside_a_demoted_member();
    let opening = [scenario.opening, canvass(0, &[1, 2, 4]), canvass(1, &[0, 2, 4])].concat();
    Scenario { opening, ..scenario }
}

/// The same leader promotes the last member again, with the help of these.
fn promote(followers: &[Seat]) -> Vec<Step> {
    [4, 5].map(|length| [vec![Step::Change(0)], replicate(0, length, followers)].concat()).concat()
}

/// A replica comes back on a copy whose entries are of these stages.
fn restore(seat: Seat, stages: &[u8]) -> Step {
    Step::Restart(seat, Fate::Old(stages.iter().map(|&stage| Entry { term: 1, stage }).collect()))
}

/// What a group survives that demotes nobody. The scenarios below demand the same of one that does.
pub fn one_good_disk_of_three() -> Scenario {
    let opening = [vec![Step::Propose(0)], replicate(0, 2, &[1, 2]), roll_back(0)].concat();
    Scenario { opening, spares_one: true, restarting: &[1], campaigning: &[1], ..group(3, "rc") }
}

/// One voter comes back on a copy from during the demotion, and the other on any.
pub fn old_voters_after_a_promotion() -> Scenario {
    let opening = [demote(&[1]), promote(&[1, 2]), vec![restore(0, &[0, 1, 2])]].concat();
    let scenario = Scenario { opening, spares_one: true, ..absence(3, "rc") };
    Scenario { restarting: &[1], campaigning: &[1], ..scenario }
}

/// The same, while the member is still demoted. It is sent entries then too.
pub fn old_voters_during_a_demotion() -> Scenario {
    let entry = [vec![Step::Propose(0)], replicate(0, 4, &[1, 2])].concat();
    let opening = [demote(&[1]), entry, vec![restore(0, &[0, 1, 2])]].concat();
    Scenario { opening, ..old_voters_after_a_promotion() }
}

/// Of five, seat 3 has missed the promotion and has not restarted. So the word of one such voter is not enough.
pub fn old_voters_beside_one_that_was_cut_off() -> Scenario {
    let restarts = [0, 1, 2].map(|seat| restore(seat, &[0, 1, 2])).to_vec();
    let opening = [demote(&[1, 2, 3]), promote(&[1, 2, 4]), restarts].concat();
    let apart = &[(0, 4), (1, 4), (2, 4), (3, 4)];
    Scenario { opening, campaigning: &[3], apart, checks_progress: false, ..absence(5, "c") }
}

/// The leader logs the joint step that replaces the demoted member, and forgets it. A later leader commits
/// without that step. Then both voters come back on old copies, and one of those has the step.
pub fn old_voters_in_a_move() -> Scenario {
    let ask = |from, to| vec![exchange(Opener::Ask(from, to)); 3];
    let step = [demote(&[1, 2]), vec![Step::Change(0), restore(0, &[0, 1, 2])], ask(0, 1)];
    let election = [vec![Step::Campaign(1)], vec![exchange(Opener::Solicit(1, 0)); 3]];
    let restarts = vec![restore(0, &[0, 1, 2, 3]), restore(1, &[0, 1, 2])];
    let opening = [step.concat(), election.concat(), replicate(1, 4, &[0, 2]), restarts].concat();
    let (plan, apart) = (Plan::with_absentee_replaced(), &[(0, 2), (1, 2), (2, 3)]);
    Scenario { plan, opening, campaigning: &[0], apart, ..group(3, "c") }
}
