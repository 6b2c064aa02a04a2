//! The kernels' transactions have a serial order: in the first seeds, and in every interleaving of the written cases.

use std::fs;
use std::path::Path;

use crank_oracle::{App, Feature, Story, explore, shrink};

fn stories(folder: &str) -> Vec<(String, Story)> {
    let files =
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(folder)).unwrap();
    let read = |path: &Path| {
        (path.display().to_string(), fs::read_to_string(path).unwrap().parse().unwrap())
    };
    Vec::from_iter(files.map(|file| read(&file.unwrap().path())))
}

#[test]
fn the_first_seeds_have_a_serial_order() {
    check_seeds(&App::build(), 1_000, |story| story);
}

#[test]
fn so_have_they_in_typescript() {
    check_seeds(&App::build_typescript(), 200, |story| story);
}

#[test]
fn the_times_that_they_read_fit_that_order() {
    check_seeds(&App::build(), 400, Story::reading_the_time);
    check_seeds(&App::build_typescript(), 50, Story::reading_the_time);
}

fn check_seeds(app: &App, seeds: u64, change: fn(Story) -> Story) {
    for seed in 0..seeds {
        let story = change(Story::draw(seed, &Feature::all(), None));
        if let Err(violation) = story.run(app, false) {
            let (story, violation) = shrink((story, violation), |it| it.run(app, false));
            panic!("seed {seed} shrinks to this story:\n{story}\n{violation}");
        }
    }
}

#[test]
fn every_interleaving_of_each_case_has_a_serial_order() {
    let app = App::build();
    for (name, story) in stories("cases") {
        let states =
            explore(&app, &story).unwrap_or_else(|violation| panic!("{name}: {violation}"));
        assert!(states > 10, "{name} has only {states} states");
    }
}

#[test]
fn the_stories_that_once_failed_pass() {
    let app = App::build();
    for (name, story) in stories("stories") {
        story.run(&app, false).unwrap_or_else(|violation| panic!("{name}: {violation}"));
    }
}

#[test]
fn a_story_is_read_as_it_is_written() {
    for seed in 0..200 {
        let story = Story::draw(seed, &Feature::all(), None);
        assert_eq!(story.to_string().parse::<Story>().unwrap(), story);
    }
}
