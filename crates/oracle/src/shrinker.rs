//! Makes a failing story as short as it can be.

use oracle_actors::{Op, Program, Step};
use rayon::prelude::*;

use crate::story::Action;
use crate::{Story, Violation};

/// A smaller story interleaves differently, so each is tried on so many networks.
const NETWORKS: u64 = 24;

/// A story that breaks the same rule of `check`, and of which no part can be left out.
pub fn shrink(
    (mut story, mut violation): (Story, Violation),
    check: impl Fn(&Story) -> Result<(), Violation> + Sync,
) -> (Story, Violation) {
    for networks in [1, NETWORKS] {
        let (mut next, mut tried_in_vain) = (0, 0);
        loop {
            let candidates = smaller_stories(&story);
            if tried_in_vain >= candidates.len() {
                break;
            }
            next %= candidates.len();
            let fails = |offset| {
                let candidate = &candidates[next];
                let candidate =
                    Story { network_seed: candidate.network_seed + offset, ..candidate.clone() };
                let found = check(&candidate).err().filter(|it| it.rule == violation.rule);
                found.map(|found| (candidate, found))
            };
            match (0..networks).into_par_iter().find_map_first(fails) {
                Some(found) => ((story, violation), tried_in_vain) = (found, 0),
                None => (next, tried_in_vain) = (next + 1, tried_in_vain + 1),
            }
        }
    }
    (story, violation)
}

fn smaller_stories(story: &Story) -> Vec<Story> {
    let mut stories = Vec::new();
    let mut add = |change: &dyn Fn(&mut Story)| {
        let mut smaller = story.clone();
        change(&mut smaller);
        stories.extend((smaller != *story).then_some(smaller));
    };
    story.conditions.iter().for_each(|condition| add(&|it| _ = it.conditions.remove(condition)));
    add(&|it| it.kernels = (it.kernels - 1).max(1));
    add(&|it| it.actions.truncate(it.actions.len() / 2));
    (0..story.actions.len()).rev().for_each(|index| add(&|it| _ = it.actions.remove(index)));
    for (index, (_, action)) in story.actions.iter().enumerate() {
        let Action::Request(request) = action else { continue };
        for program in smaller_programs(&request.program) {
            let request = crate::Request { program, ..request.clone() };
            add(&|it| it.actions[index].1 = Action::Request(request.clone()));
        }
    }
    let first = story.actions.first().map_or(0, |action| action.0);
    add(&|it| it.actions.iter_mut().for_each(|action| action.0 -= first));
    add(&|it| it.actions.iter_mut().for_each(|action| action.0 /= 2));
    let text = Vec::from_iter(story.actions.iter().map(|it| it.1.to_string())).join(" ");
    let is_named = |id: &String| text.split(' ').any(|word| word == id);
    add(&|it| {
        it.population.cells.retain(is_named);
        it.population.purses.retain(|id, _| is_named(id));
    });
    stories
}

fn smaller_programs(program: &Program) -> Vec<Program> {
    let mut programs = Vec::new();
    for (index, step) in program.0.iter().enumerate() {
        let mut replacements = vec![Vec::new()];
        if matches!(step.op, Op::Join | Op::Arms) {
            replacements.push(step.body.0.clone());
        }
        replacements.extend(smaller_steps(step).into_iter().map(|step| vec![step]));
        for steps in replacements {
            programs.push(Program([&program.0[..index], &steps, &program.0[index + 1..]].concat()));
        }
    }
    programs
}

fn smaller_steps(step: &Step) -> Vec<Step> {
    let ops = match &step.op {
        Op::Add(amount, Some(_)) => vec![Op::Add(*amount, None)],
        Op::Stage(id, Some(_)) => vec![Op::Stage(id.clone(), None)],
        Op::Transfer(legs, wait_ms) => {
            let fewer =
                |index| Op::Transfer([&legs[..index], &legs[index + 1..]].concat(), *wait_ms);
            let fewer = (0..legs.len()).filter(|_| legs.len() > 1).map(fewer);
            fewer.chain([Op::Transfer(legs.clone(), None)]).collect()
        }
        _ => Vec::new(),
    };
    let unmarked =
        [Step { is_conditional: false, ..step.clone() }, Step { is_caught: false, ..step.clone() }];
    let bodies = smaller_programs(&step.body).into_iter().map(|body| Step { body, ..step.clone() });
    let ops = ops.into_iter().map(|op| Step { op, ..step.clone() });
    bodies.chain(ops).chain(unmarked).filter(|it| it != step).collect()
}
