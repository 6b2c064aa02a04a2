//! How the scrub shares its pace.

use crate::group::Group;
use crank_storage::Store;

#[test]
fn large_checkpoints_do_not_keep_the_scrub_from_the_history() {
    const TICKS: usize = 20;
    let mut group = Group::sharing(1, std::sync::Arc::new(crank_storage::MemoryStore::default()));
    group.members[0].config.tuning.piece_bytes = 1 << 20;
    group.restart(0, 0);
    group.keep_until(0, 400);
    let (segments, disk) = (group.files(0, "history"), group.members[0].disk.clone());
    let bytes: usize = segments.iter().map(|name| disk.get(name).unwrap().unwrap().len()).sum();
    group.members[0].config.tuning.scrub_bytes_per_tick = 2 * bytes / TICKS;
    group.restart(0, 400);
    disk.flip(segments.last().unwrap());
    let ticks = group.until(|group| group.remarked(0, "file_damaged"));
    assert!(ticks <= TICKS + 1, "it took {ticks} ticks");
}
