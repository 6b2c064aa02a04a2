//! Format 5 comes by way of the program of format 6, which leaves it under earlier rules and with its old modules.

use std::path::{Path, PathBuf};
use std::process::Command;

use crank_forge::OldRelease;
use crank_harness::{Cluster, Setup};
use serde_json::{Value, json};

use super::{NEW, OLD, PATIENT, new_setup, passes, upgrade};
use crate::events::perform;
use crate::stage::crank;

fn setup(program: PathBuf) -> Setup {
    Setup::new(program).inside(env!("CARGO_TARGET_TMPDIR")).shape(1, 2, 1)
}

pub(super) fn format_5() -> Setup {
    setup(OldRelease::of_format_5().unwrap().crank())
}

/// Starts what a stopped cluster of format 5 has left.
pub(super) fn upgrade_to_format_6(oldest: &Cluster) -> Cluster {
    let convert = |folder: &Path| {
        let (mut command, first) = (Command::new(OLD.crank()), OldRelease::of_format_5().unwrap());
        oldest.enclose(&mut command).args(["upgrade", "--json", "--old"]).arg(first.crank());
        passes(command.args(PATIENT).args([oldest.folder(), folder]));
    };
    setup(OLD.crank()).start_after(convert).unwrap()
}

#[test]
fn a_task_of_format_5_ends_after_two_upgrades_and_the_whole_history_replays() {
    let first = OldRelease::of_format_5().unwrap();
    let mut oldest = format_5().app(first.app("probe")).start().unwrap();
    let [caller, paused] = [0, 1].map(|kernel| oldest.id_on(kernel, "puppet", "p").unwrap());
    crank(&oldest, &["vat", "pause", &format!("puppet/{paused}")]);
    let script = json!([{"Add": 30}, {"Call": [paused, [{"Add": 7}, "Count"]]}, "Count"]);
    let waiting = perform(&caller, script).key("waiting");
    oldest.send(&waiting.clone().until_saved()).unwrap();
    oldest.close().unwrap();

    let mut old = upgrade_to_format_6(&oldest);
    old.close().unwrap();
    let prepare = |folder: &Path| _ = passes(&mut upgrade(&old, old.folder(), folder));
    let new = new_setup(1, 2).start_after(prepare).unwrap();
    crank(&new, &["vat", "resume", &format!("puppet/{paused}")]);
    let result = new.result::<Value>(&waiting).unwrap().to_string();
    assert!(result.contains('7') && result.contains("30"), "{result}");

    // As in an installed release, the program of format 6 finds its own predecessor beside it.
    let [export, programs] = ["export", "installed"].map(|name| new.folder().join(name));
    std::fs::create_dir(&programs).unwrap();
    for (release, name) in [(&*OLD, "crank-format-6"), (&first, "crank-format-5")] {
        std::fs::copy(release.crank(), programs.join(name)).unwrap();
    }
    crank(&new, &["history", "export", export.to_str().unwrap()]);
    let mut replay = Command::new(NEW);
    new.enclose(&mut replay)
        .args(["replay", "--json", "--old"])
        .arg(programs.join("crank-format-6"));
    let replayed = passes(replay.arg(export));
    assert!(replayed["kernels"].as_array().unwrap().iter().all(|it| it["from"] == 0), "{replayed}");
}
