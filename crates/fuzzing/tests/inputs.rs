//! Keeps the targets working, and what they found fixed, without libFuzzer.

use std::fs;
use std::path::Path;

use crank_fuzzing::{TARGETS, run};

#[test]
fn every_target_passes_on_some_fixed_inputs() {
    for (name, _) in TARGETS {
        for seed in 0..20 {
            let mut input = vec![0; 50 * seed as usize];
            fastrand::Rng::with_seed(seed).fill(&mut input);
            println!("{name}, seed {seed}");
            run(name, &input);
        }
    }
}

/// A finding is named `TARGET.what-it-broke`.
#[test]
fn every_finding_stays_fixed() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("findings")).unwrap() {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        run(path.file_stem().unwrap().to_str().unwrap(), &fs::read(&path).unwrap());
    }
}
