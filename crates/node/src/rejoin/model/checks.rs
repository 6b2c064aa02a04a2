//! The scenarios that are searched. Add `--nocapture` for their sizes and counterexamples, and
//! `--ignored` for the wide ones, which take minutes.

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

use super::absences::*;
use super::plan::Plan;
use super::replica::{Entry, Seat};
use super::rule::Rule;
use super::walk::Walker;
use super::{Budget, Fate, Opener, Scenario, Step};
use super::{COMMITS_KEPT, HEALS, NOT_OVERRATED, ONE_LEADER};

/// A search that takes more steps than this fails, before it can fill the machine's memory.
const MOST_STEPS: usize = 5_000_000;
const MOST_STEPS_WHEN_WIDE: usize = 400_000_000;

const WALK_STEPS: usize = 200;

/// The budget of a walk.
const ENDLESS: &str = "ccccccccppppppmmmmmmmmrrrrrrbssss";

pub const SEATS: &[Seat] = &[0, 1, 2, 3, 4, 5];

/// A working group in which anyone may restart or campaign, as far as `budget` allows. It holds a
/// letter for each campaign, proposal, change of members, restart, blackout and stray message.
pub fn group(members: usize, budget: &str) -> Scenario {
    moving(&[&SEATS[..members]], budget)
}

/// The same, for a group that is to become each of these in turn.
fn moving(groups: &[&[Seat]], budget: &str) -> Scenario {
    let count = |letter| budget.matches(letter).count() as u8;
    let plan = Plan::new(groups);
    let everyone = &SEATS[..plan.seats()];
    Scenario {
        plan,
        is_new: false,
        opening: Vec::new(),
        budget: Budget {
            campaigns: count('c'),
            proposals: count('p'),
            changes: count('m'),
            restarts: count('r'),
            blackouts: count('b'),
            strays: count('s'),
        },
        restarting: everyone,
        campaigning: everyone,
        exceeds_minority: false,
        spares_one: false,
        apart: &[],
        checks_progress: true,
        is_walk: false,
        broken: None,
    }
}

pub fn exchange(opener: Opener) -> Step {
    Step::Exchange { opener, held_up: None }
}

/// The leader writes a second entry, and sends it to these.
fn spread(followers: &[Seat]) -> Vec<Step> {
    let appends = followers.iter().map(|&to| exchange(Opener::Append(0, to, 2)));
    [Step::Propose(0)].into_iter().chain(appends).collect()
}

/// A replica comes back without the second entry.
pub fn roll_back(seat: Seat) -> Vec<Step> {
    vec![Step::Restart(seat, Fate::Old(vec![Entry { term: 1, stage: 0 }]))]
}

/// A replica meets these peers, and then hears them.
pub fn canvass(seat: Seat, peers: &[Seat]) -> Vec<Step> {
    peers.repeat(2).into_iter().map(|peer| exchange(Opener::Ask(seat, peer))).collect()
}

fn any_disk_of_three() -> Scenario {
    Scenario { restarting: &[0, 1], ..group(3, "cpr") }
}

fn two_elections() -> Scenario {
    Scenario { restarting: &[1], campaigning: &[0, 2], ..group(3, "ccr") }
}

fn a_stray_message() -> Scenario {
    Scenario { restarting: &[1], ..group(3, "prs") }
}

fn two_restarts() -> Scenario {
    group(3, "prr")
}

fn a_blackout() -> Scenario {
    group(3, "cpb")
}

/// An entry that only the leader holds sets everyone's floor.
fn a_floor_on_one_disk() -> Scenario {
    Scenario { opening: vec![Step::Propose(0), Step::Blackout], restarting: &[0], ..group(3, "r") }
}

fn a_new_group() -> Scenario {
    Scenario { is_new: true, campaigning: &[0], ..group(3, "cr") }
}

fn two_of_three_lost() -> Scenario {
    let opening = [spread(&[1]), vec![Step::Restart(1, Fate::Wiped)]].concat();
    Scenario { opening, exceeds_minority: true, campaigning: &[2], ..group(3, "cr") }
}

/// Of five, with one election to come, in which seat 4 stands.
fn five(opening: &[Vec<Step>], apart: &'static [(Seat, Seat)]) -> Scenario {
    let opening = opening.concat();
    Scenario { opening, apart, campaigning: &[4], checks_progress: false, ..group(5, "c") }
}

/// The leader has counted an acknowledgement, and does not hear that its giver has lost the entry.
fn an_unheard_leader() -> Scenario {
    five(&[spread(&[1]), roll_back(1)], &[(0, 1), (0, 3), (0, 4), (2, 4)])
}

/// Seat 3 has been elected, and one of its voters, who never hears from it again, has forgotten.
fn a_forgotten_vote() -> Scenario {
    let ballots = [1, 1, 2, 2].map(|voter| exchange(Opener::Solicit(3, voter)));
    let opening = [vec![Step::Campaign(3)], ballots.to_vec(), roll_back(1)];
    five(&opening, &[(0, 2), (0, 3), (1, 3), (2, 3), (2, 4), (3, 4)])
}

/// Two of the three that committed an entry have lost it.
fn two_of_five_old() -> Scenario {
    five(&[spread(&[1, 2]), roll_back(1), roll_back(2)], &[(0, 1), (0, 2), (0, 3), (0, 4)])
}

/// The same, but one of them has joined already.
fn a_witness_behind() -> Scenario {
    let opening = [spread(&[1, 2]), roll_back(2), canvass(2, &[0, 3, 4]), roll_back(1)];
    five(&opening, &[(0, 1), (0, 3), (0, 4), (2, 4)])
}

/// All three that committed an entry lose it, but never more than two at once, and the first is
/// asking questions all the while.
fn bad_disks_in_turn() -> Scenario {
    let catch_up = vec![exchange(Opener::Append(0, 2, 2)); 2];
    let before = [spread(&[1, 2]), roll_back(1), roll_back(2), canvass(1, &[2])];
    let after = [canvass(2, &[0, 3, 4]), catch_up, roll_back(0)];
    five(&[before.concat(), after.concat()], &[(0, 2), (0, 3), (0, 4), (2, 4)])
}

/// A leader sends its first `length` entries to these, often enough to be heard.
pub fn replicate(leader: Seat, length: usize, followers: &[Seat]) -> Vec<Step> {
    followers.repeat(3).into_iter().map(|to| exchange(Opener::Append(leader, to, length))).collect()
}

/// One of three is replaced, while the leader or the newcomer restarts on any disk.
fn a_replacement() -> Scenario {
    let scenario = moving(&[&[0, 1, 2], &[0, 1, 3]], "mmrc");
    Scenario { restarting: &[0, 3], campaigning: &[2], apart: &[(2, 3)], ..scenario }
}

fn one_becomes_three() -> Scenario {
    Scenario { restarting: &[1], campaigning: &[2], ..moving(&[&[0], &[0, 1, 2]], "mmrc") }
}

fn three_become_one() -> Scenario {
    Scenario { restarting: &[1], campaigning: &[1, 2], ..moving(&[&[0, 1, 2], &[0]], "mmrc") }
}

/// Seats 1 and 2 have given way to 3 and 4, and an entry is committed since. Then the leader comes back on
/// a disk from before all that, and finds the old members first.
fn a_forgotten_change() -> Scenario {
    let joint = [vec![Step::Change(0)], replicate(0, 2, &[1, 3])].concat();
    let settled = [vec![Step::Change(0)], replicate(0, 3, &[3, 4])].concat();
    let opening = [joint, settled, vec![Step::Propose(0)], replicate(0, 4, &[3]), roll_back(0)];
    let scenario = moving(&[&[0, 1, 2], &[0, 3, 4]], "c");
    Scenario { opening: opening.concat(), campaigning: &[4], apart: &[(3, 4)], ..scenario }
}

/// The same change has reached only the newcomers, and the old members have committed without it. Then one
/// of them forgets that.
fn a_change_overtaken() -> Scenario {
    let joint = [vec![Step::Change(0)], replicate(0, 2, &[3, 4])].concat();
    let election = [vec![Step::Campaign(2)], vec![exchange(Opener::Solicit(2, 1)); 3]].concat();
    let opening = [joint, election, replicate(2, 2, &[1]), roll_back(1), canvass(1, &[0])];
    let scenario = moving(&[&[0, 1, 2], &[0, 3, 4]], "cc");
    let apart = &[(0, 2), (2, 3), (2, 4)];
    Scenario {
        opening: opening.concat(),
        campaigning: &[0],
        apart,
        checks_progress: false,
        ..scenario
    }
}

/// A rule, a scenario that needs it, and what goes wrong without it.
type Need = (Rule, fn() -> Scenario, &'static str);

const NEEDS: [Need; 22] = [
    (Rule::Abstain, any_disk_of_three, COMMITS_KEPT),
    (Rule::HearEnough, any_disk_of_three, COMMITS_KEPT),
    (Rule::AdoptTerm, any_disk_of_three, COMMITS_KEPT),
    (Rule::CountAsVoted, a_forgotten_vote, ONE_LEADER),
    (Rule::VoteByFloor, any_disk_of_three, COMMITS_KEPT),
    (Rule::CampaignByFloor, any_disk_of_three, COMMITS_KEPT),
    (Rule::CheckStamps, a_stray_message, NOT_OVERRATED),
    (Rule::ForgetOnMeeting, any_disk_of_three, NOT_OVERRATED),
    (Rule::ForgetOnHearsay, an_unheard_leader, COMMITS_KEPT),
    (Rule::CountOnlyJoined, two_of_five_old, COMMITS_KEPT),
    (Rule::InheritFloors, a_witness_behind, COMMITS_KEPT),
    (Rule::AskAfresh, bad_disks_in_turn, COMMITS_KEPT),
    (Rule::LowerFloor, a_floor_on_one_disk, HEALS),
    (Rule::StayShut, two_of_three_lost, COMMITS_KEPT),
    (Rule::MarkFirst, a_new_group, HEALS),
    (Rule::Caretaker, a_blackout, HEALS),
    (Rule::FollowMembers, a_forgotten_change, COMMITS_KEPT),
    (Rule::HearIncoming, a_forgotten_change, COMMITS_KEPT),
    (Rule::HearOutgoing, a_change_overtaken, COMMITS_KEPT),
    (Rule::DemoteJointly, a_demotion_overtaken, COMMITS_KEPT),
    (Rule::KeepQuorum, two_old_that_hear_the_demoted_member, COMMITS_KEPT),
    (Rule::HearDemoted, old_voters_after_a_promotion, COMMITS_KEPT),
];

/// Declares a test for each scenario, that searches all of it and finds nothing wrong.
macro_rules! holds {
    ($($(#[$attribute:meta])* $name:ident: $scenario:expr, $most_steps:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            search(stringify!($name), $scenario, $most_steps);
        }
    )*};
}

holds! {
    holds_alone: Scenario { is_new: true, ..group(1, "ccpprrr") }, MOST_STEPS;
    holds_for_any_disk_of_three: any_disk_of_three(), MOST_STEPS;
    holds_for_two_elections: two_elections(), MOST_STEPS;
    holds_for_a_stray_message: a_stray_message(), MOST_STEPS;
    holds_for_two_restarts: two_restarts(), MOST_STEPS;
    holds_for_a_blackout: a_blackout(), MOST_STEPS;
    holds_for_a_floor_on_one_disk: a_floor_on_one_disk(), MOST_STEPS;
    holds_for_a_forgotten_vote: a_forgotten_vote(), MOST_STEPS;
    holds_for_a_new_group: a_new_group(), MOST_STEPS;
    holds_for_two_of_three_lost: two_of_three_lost(), MOST_STEPS;
    holds_for_an_unheard_leader: an_unheard_leader(), MOST_STEPS;
    holds_for_two_of_five_old: two_of_five_old(), MOST_STEPS;
    holds_for_a_witness_behind: a_witness_behind(), MOST_STEPS;
    holds_for_bad_disks_in_turn: bad_disks_in_turn(), MOST_STEPS;
    holds_for_a_replacement: a_replacement(), MOST_STEPS;
    holds_for_one_becoming_three: one_becomes_three(), MOST_STEPS;
    holds_for_three_becoming_one: three_become_one(), MOST_STEPS;
    holds_for_a_forgotten_change: a_forgotten_change(), MOST_STEPS;
    holds_for_a_change_overtaken: a_change_overtaken(), MOST_STEPS;
    holds_for_a_demotion: a_demotion(), MOST_STEPS;
    holds_for_a_promotion: a_promotion(), MOST_STEPS;
    holds_for_restarts_beside_a_dead_member: restarts_beside_a_dead_member(), MOST_STEPS;
    holds_for_a_floor_that_the_other_voter_loses: a_floor_that_the_other_voter_loses(), MOST_STEPS;
    holds_for_a_demotion_overtaken: a_demotion_overtaken(), MOST_STEPS;
    holds_for_two_old_beside_a_demoted_member: two_old_beside_a_demoted_member(), MOST_STEPS;
    holds_for_one_good_disk_of_three: one_good_disk_of_three(), MOST_STEPS;
    holds_for_old_voters_after_a_promotion: old_voters_after_a_promotion(), MOST_STEPS;
    holds_for_old_voters_during_a_demotion: old_voters_during_a_demotion(), MOST_STEPS;
    holds_for_old_voters_beside_one_that_was_cut_off: old_voters_beside_one_that_was_cut_off(), MOST_STEPS;
    holds_for_old_voters_in_a_move: old_voters_in_a_move(), MOST_STEPS;
    #[ignore = "wide"]
    wide_one_good_disk_of_three: Scenario { spares_one: true, restarting: &[0, 1], campaigning: &[1], ..group(3, "prrc") }, MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_one_good_disk_in_an_absence: Scenario { spares_one: true, restarting: &[0, 1], campaigning: &[1], ..absence(3, "mmmmrrc") }, MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_absence: absence(3, "mmmmrc"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_replacement: moving(&[&[0, 1, 2], &[0, 1, 3]], "mmrc"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_two_restarts_and_an_election: group(3, "cprr"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_stray_message: group(3, "cprs"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_two_elections: group(3, "ccpr"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_blackout_and_restart: group(3, "cprb"), MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_new_group: Scenario { is_new: true, campaigning: &[0], ..group(3, "crr") }, MOST_STEPS_WHEN_WIDE;
    #[ignore = "wide"]
    wide_five: Scenario { restarting: &[0, 1], ..group(5, "pr") }, MOST_STEPS_WHEN_WIDE;
}

#[test]
fn every_rule_is_needed() {
    for (rule, scenario, property) in NEEDS {
        let scenario = Scenario { broken: Some(rule), ..scenario() };
        let opening = scenario.opening.len();
        let until = HasDiscoveries::AnyOf([property].into());
        let checker = Scenario { checks_progress: property == HEALS, ..scenario }.checker();
        let checker = checker.finish_when(until).target_state_count(MOST_STEPS / 5);
        let checker = checker.spawn_bfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("{rule:?} is not missed"));
        let (steps, states) = (path.into_actions(), checker.unique_state_count());
        println!("without {rule:?}: {opening} + {} steps, {states} states: {steps:?}", steps.len());
    }
}

#[test]
fn holds_on_random_walks() {
    walks(50_000);
}

#[test]
#[ignore = "wide"]
fn wide_random_walks() {
    walks(5_000_000);
}

/// A walk is worth only as much as it would notice.
#[test]
#[ignore = "wide"]
fn wide_random_walks_notice_broken_rules() {
    // The first two take too long a run of luck, and the last needs a majority of bad disks.
    let beyond = [Rule::ForgetOnHearsay, Rule::AskAfresh, Rule::StayShut];
    for (rule, scenario, harm) in NEEDS {
        if harm == HEALS || beyond.contains(&rule) || !scenario().plan.is_fixed() {
            continue;
        }
        let scenario = Scenario { broken: Some(rule), checks_progress: false, ..endless(5) };
        let checker = walk(scenario, 3_000_000);
        assert!(!checker.discoveries().is_empty(), "no walk misses {rule:?}");
        println!("walks without {rule:?}: harm after {} steps", checker.state_count());
    }
}

fn endless(members: usize) -> Scenario {
    Scenario { is_walk: true, ..group(members, ENDLESS) }
}

fn walks(steps: usize) {
    let fixed = [(3, false), (3, true), (5, false), (5, true)];
    let fixed = fixed.map(|(members, is_new)| Scenario { is_new, ..endless(members) });
    let moves: [&[&[Seat]]; 3] = [
        &[&[0, 1, 2], &[0, 1, 3], &[1, 3, 4]],
        &[&[0, 1, 2], &[3, 4, 5], &[0, 1, 2]],
        &[&[0, 1, 2], &[0, 1, 2, 3, 4], &[0, 3, 4]],
    ];
    let moves = moves.map(|groups| Scenario { is_walk: true, ..moving(groups, ENDLESS) });
    let absences = [(3, false), (3, true), (5, false), (5, true)].map(|(members, spares_one)| {
        Scenario { is_walk: true, spares_one, ..absence(members, ENDLESS) }
    });
    for scenario in fixed.into_iter().chain(moves).chain(absences) {
        // Checking progress costs as much as a hundred steps.
        for (checks_progress, steps) in [(false, steps), (true, steps / 20)] {
            let checker = walk(Scenario { checks_progress, ..scenario.clone() }, steps);
            assert_sound(&checker);
        }
    }
}

fn walk(scenario: Scenario, steps: usize) -> impl Checker<Scenario> {
    let checker = until_failure(scenario, steps).target_max_depth(WALK_STEPS);
    checker.spawn_simulation(0, Walker).join()
}

fn search(name: &str, scenario: Scenario, most_steps: usize) {
    let threads = if most_steps > MOST_STEPS { 3 } else { 1 };
    let checker = until_failure(scenario, most_steps).threads(threads).spawn_dfs().join();
    let (states, steps) = (checker.unique_state_count(), checker.state_count());
    println!("{name}: {states} states, {steps} steps");
    assert_sound(&checker);
    assert!(steps < most_steps, "the search was cut short");
}

fn until_failure(scenario: Scenario, most_steps: usize) -> CheckerBuilder<Scenario> {
    scenario.checker().finish_when(HasDiscoveries::AnyFailures).target_state_count(most_steps)
}

fn assert_sound(checker: &impl Checker<Scenario>) {
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        panic!("\"{property}\" fails in {:?} after {:?}", checker.model(), path.into_actions());
    }
}
