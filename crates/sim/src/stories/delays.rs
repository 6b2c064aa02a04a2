//! Calls and commands that are held up between their node and the leader, while the world moves on.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{Answer, Command, Directive, KernelId, Key, Query, Request, Standing};
use crank_node::{Freshness, NodeId, Operation, Reply, Until};
use serde_json::json;

use super::{Node, PATIENCE, Stage, call, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);
const MEMBER: Node = Node(NodeId(1));
/// It has no replica.
const DOOR: Node = Node(NodeId(4));
const WINDOW_MS: u64 = 8_000;

impl Stage {
    fn with_a_door(app: &App, key_window_ms: u64) -> Self {
        let mut shape = Shape::new(4, 1, 3);
        shape.settings.key_window_ms = key_window_ms;
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        stage
    }

    /// Keys age only while their kernel is in use. Other answers that come meanwhile are dropped.
    fn keep_busy(&mut self, time: Duration) {
        let until = self.world.now() + time;
        while self.world.now() < until {
            self.keys += 1;
            let open = open(&format!("firm/f{}", self.keys));
            self.world.ask(MEMBER.0, KERNEL, open, PATIENCE);
            self.ignore_answers(ms(50));
        }
    }

    fn ignore_answers(&mut self, time: Duration) {
        let until = self.world.now() + time;
        while self.world.advance(until).is_some() {}
    }

    /// Gives the door an operation. After `head_start`, its traffic is held up for `delay`.
    fn hold_up(&mut self, operation: Operation, head_start: Duration, delay: Duration) {
        self.standing(DOOR);
        self.world.ask(DOOR.0, KERNEL, operation, PATIENCE);
        self.ignore_answers(head_start);
        self.world.network.clog(DOOR.0, self.world.now() + delay);
    }

    fn standing(&mut self, node: Node) -> Standing {
        match self.ask(node, KERNEL, Operation::Read(Query::Standing, Freshness::Linearizable)) {
            Reply::Read(Answer::Standing(standing), _) => standing,
            other => panic!("a kernel's standing is {other:?}"),
        }
    }
}

fn tidewater() -> App {
    App::new(crank_forge::app("tidewater"), Optimize::None).abridged()
}

fn open(firm: &str) -> Operation {
    let Call { actor, method, argument } = call(firm, "open", json!({"cash": 100}));
    let (key, argument) = (Key::Text("once".into()), encode(&argument));
    Operation::Call(Request::new("", &key, actor.address(), &method, &argument), Until::Finished)
}

fn directive(key: &str, command: Command) -> Operation {
    Operation::Directive(Box::new(Directive::new(Key::Text(key.into()), command)))
}

/// The judge finds a second admission.
#[test]
fn a_repeat_at_the_end_of_the_window_has_no_second_effect_whatever_its_delay_and_its_nodes_clock() {
    let app = tidewater();
    for (clock_ms, delay_ms) in [(0, 3_500), (3_500, 6_000), (20_000, 20_000)] {
        let mut stage = Stage::with_a_door(&app, WINDOW_MS);
        stage.world.set_clock(DOOR.0, clock_ms);
        assert!(matches!(stage.ask(MEMBER, KERNEL, open("firm/a")), Reply::Finished(_)));
        stage.keep_busy(ms(WINDOW_MS - 200));
        stage.hold_up(open("firm/a"), Duration::ZERO, ms(delay_ms));
        stage.keep_busy(ms(delay_ms + 1_000));
        stage.world.audit();
    }
}

#[test]
fn a_repeat_that_waited_at_a_paused_node_has_no_second_effect() {
    let app = tidewater();
    for is_suspended in [false, true] {
        let mut stage = Stage::with_a_door(&app, WINDOW_MS);
        stage.world.pause(DOOR.0, is_suspended);
        stage.world.ask(DOOR.0, KERNEL, open("firm/a"), PATIENCE);
        assert!(matches!(stage.ask(MEMBER, KERNEL, open("firm/a")), Reply::Finished(_)));
        stage.keep_busy(ms(2 * WINDOW_MS));
        stage.world.resume(DOOR.0);
        stage.keep_busy(ms(1_000));
        stage.world.audit();
    }
}

#[test]
fn a_repeat_that_waited_through_a_freeze_which_no_clock_shows_has_no_second_effect() {
    let app = tidewater();
    for waits_at_the_door in [true, false] {
        let mut stage = Stage::with_a_door(&app, WINDOW_MS);
        assert!(matches!(stage.ask(DOOR, KERNEL, open("firm/a")), Reply::Finished(_)));
        stage.world.pause(DOOR.0, true);
        if waits_at_the_door {
            stage.world.ask(DOOR.0, KERNEL, open("firm/a"), PATIENCE);
        }
        stage.keep_busy(ms(2 * WINDOW_MS));
        stage.world.set_clock(DOOR.0, -2 * WINDOW_MS as i64);
        stage.world.resume(DOOR.0);
        if !waits_at_the_door {
            // The door hears the kernel's time before it comes to the repeat.
            stage.ask(DOOR, KERNEL, open("firm/b"));
            let late = stage.ask(DOOR, KERNEL, open("firm/a"));
            assert!(matches!(late, Reply::Refused(_)), "{late:?}");
        }
        stage.keep_busy(ms(1_000));
        stage.world.audit();
    }
}

#[test]
fn a_resume_that_is_held_up_does_not_lift_a_later_pause() {
    resume_is_held_up(0);
}

/// The door's clock is ahead by less than the delay, so its date would look true.
#[test]
fn a_fast_clock_does_not_let_a_resume_lift_a_later_pause() {
    resume_is_held_up(1_500);
}

/// The head starts put the delay before, between and after the door's tries.
fn resume_is_held_up(clock_ms: i64) {
    let app = tidewater();
    let vat = app.vat(&call("firm/a", "", json!(null)).actor);
    for head_start_ms in 0..6 {
        let mut stage = Stage::with_a_door(&app, 900_000);
        stage.world.set_clock(DOOR.0, clock_ms);
        stage.hold_up(
            directive("resume", Command::Resume(vat.clone())),
            ms(head_start_ms),
            ms(2_000),
        );
        stage.ignore_answers(ms(1_000));
        let paused = stage.ask(MEMBER, KERNEL, directive("pause", Command::Pause(vat.clone())));
        assert!(matches!(paused, Reply::Done(_)), "{paused:?}");
        stage.ignore_answers(PATIENCE);
        assert_eq!(stage.standing(MEMBER).paused.len(), 1, "after {head_start_ms} ms");
        stage.world.audit();
    }
}

/// The clocks of all replicas are set by less than the delay, before or after the pause. The door's is not.
#[test]
fn a_step_of_the_kernels_time_does_not_let_a_resume_lift_a_later_pause() {
    let app = tidewater();
    let vat = app.vat(&call("firm/a", "", json!(null)).actor);
    let steps = [(-1_000, 0), (0, 1_000)];
    let head_starts = (0..8).map(|step| Duration::from_micros(200 * step));
    for (head_start, (before_ms, after_ms)) in head_starts.flat_map(|at| steps.map(|it| (at, it))) {
        let mut stage = Stage::with_a_door(&app, 900_000);
        let resume = directive("resume", Command::Resume(vat.clone()));
        stage.hold_up(resume, head_start, ms(1_200));
        let set_clocks = |stage: &mut Stage, error_ms| {
            (1..=3).for_each(|node| stage.world.set_clock(NodeId(node), error_ms));
        };
        set_clocks(&mut stage, before_ms);
        stage.ignore_answers(ms(600));
        let paused = stage.ask(MEMBER, KERNEL, directive("pause", Command::Pause(vat.clone())));
        assert!(matches!(paused, Reply::Done(_)), "{paused:?}");
        set_clocks(&mut stage, before_ms + after_ms);
        stage.ignore_answers(PATIENCE);
        let paused = stage.standing(MEMBER).paused.len();
        assert_eq!(paused, 1, "after {head_start:?}, with steps of {before_ms} and {after_ms}");

        let resumed = stage.ask(DOOR, KERNEL, directive("anew", Command::Resume(vat.clone())));
        assert!(matches!(resumed, Reply::Done(_)), "{resumed:?}");
        stage.world.audit();
    }
}

#[test]
fn a_command_does_not_take_effect_after_its_node_has_given_up() {
    let app = tidewater();
    let vat = app.vat(&call("firm/a", "", json!(null)).actor);
    for head_start_ms in 0..6 {
        let mut stage = Stage::with_a_door(&app, 900_000);
        stage.hold_up(
            directive("pause", Command::Pause(vat.clone())),
            ms(head_start_ms),
            2 * PATIENCE,
        );
        stage.ignore_answers(PATIENCE + ms(1_000));
        let when_given_up = stage.standing(MEMBER).paused.len();
        stage.ignore_answers(2 * PATIENCE);
        assert_eq!(stage.standing(MEMBER).paused.len(), when_given_up, "after {head_start_ms} ms");
        stage.world.audit();
    }
}

#[test]
fn a_command_that_is_held_up_is_not_overtaken_by_one_that_came_before_it() {
    let app = tidewater();
    let vat = app.vat(&call("firm/a", "", json!(null)).actor);
    // One of the head starts holds up the answer in which the leader tells the time.
    for head_start in (0..20).map(|step| Duration::from_micros(100 * step)) {
        let mut stage = Stage::with_a_door(&app, 900_000);
        let paused = stage.ask(MEMBER, KERNEL, directive("pause", Command::Pause(vat.clone())));
        assert!(matches!(paused, Reply::Done(_)), "{paused:?}");
        let resume = directive("resume", Command::Resume(vat.clone()));
        stage.hold_up(resume, head_start, ms(600));
        stage.ignore_answers(PATIENCE);
        assert_eq!(stage.standing(MEMBER).paused.len(), 0, "after {head_start:?}");
        stage.world.audit();
    }
}

/// The two that fall silent close no connection, so only timeouts tell of them.
#[test]
fn refusals_begin_within_two_seconds_of_losing_the_majority() {
    let app = tidewater();
    let pairs = [(1, 1), (1, DOOR.0.0), (2, 2), (2, DOOR.0.0)];
    for ((survivor, door), phase_ms) in
        pairs.into_iter().flat_map(|it| [(it, 0), (it, 30), (it, 70)])
    {
        let mut stage = Stage::with_a_door(&app, 900_000);
        stage.ignore_answers(ms(phase_ms));
        stage.standing(Node(NodeId(door)));
        (1..=3).filter(|&it| it != survivor).for_each(|it| stage.world.pause(NodeId(it), false));
        let lost = stage.world.now();
        'asking: for number in 0.. {
            stage.world.ask(NodeId(door), KERNEL, open(&format!("firm/f{number}")), PATIENCE);
            let until = stage.world.now() + ms(20);
            while let Some((_, reply)) = stage.world.advance(until) {
                if matches!(reply, Some(Reply::Refused(_))) {
                    break 'asking;
                }
            }
        }
        let waited = stage.world.now() - lost;
        assert!(waited <= ms(2_000), "{waited:?} at node {door}, with node {survivor} left");
    }
}

/// The leader refuses only at the moment when it resigns, and the door's search for another begins after that.
#[test]
fn refusals_begin_within_two_seconds_also_if_no_call_meets_the_leaders_resignation() {
    let app = tidewater();
    let pairs = [(1, DOOR), (1, Node(NodeId(1))), (2, DOOR), (2, Node(NodeId(2)))];
    for (survivor, door) in pairs {
        for call_ms in [1_100, 1_450] {
            let mut stage = Stage::with_a_door(&app, 900_000);
            stage.standing(door);
            let others = (1..=3).filter(|&it| it != survivor);
            others.for_each(|node| stage.world.pause(NodeId(node), false));
            let lost = stage.world.now();
            stage.ignore_answers(ms(call_ms));
            let reply = stage.ask(door, KERNEL, open("firm/a"));
            assert!(matches!(reply, Reply::Refused(_)), "{reply:?}");
            let waited = stage.world.now() - lost;
            let what = format!("node {survivor} is left, and node {} is called", door.0);
            assert!(waited <= ms(2_000), "the first refusal came after {waited:?}: {what}");
        }
    }
}

/// Node 3 has long had no leader. The others have one, which is silent only for a moment.
#[test]
fn a_door_does_not_refuse_on_the_word_of_a_follower_that_is_cut_off() {
    let app = tidewater();
    for (door, pause_ms) in [(DOOR, 0), (DOOR, 650), (Node(NodeId(3)), 0)] {
        let mut stage = Stage::with_a_door(&app, 900_000);
        let cut = [(3, 1), (1, 3), (3, 2), (2, 3)].map(|(from, to)| (NodeId(from), NodeId(to)));
        let links = if door.0 == DOOR.0 { &cut[..] } else { &cut[..2] };
        stage.world.cut(&links.iter().copied().collect());
        stage.ignore_answers(ms(5_000));
        stage.world.pause(MEMBER.0, false);
        stage.world.ask(door.0, KERNEL, open("firm/a"), PATIENCE);
        let until = stage.world.now() + ms(pause_ms);
        let mut replies = Vec::from_iter(std::iter::from_fn(|| stage.world.advance(until)));
        stage.world.resume(MEMBER.0);
        replies.extend(std::iter::from_fn(|| stage.world.advance(until + PATIENCE)));
        let replies = Vec::from_iter(replies.into_iter().filter_map(|(_, reply)| reply));
        assert!(matches!(replies[..], [Reply::Finished(_)]), "{replies:?} at node {}", door.0);
    }
}
