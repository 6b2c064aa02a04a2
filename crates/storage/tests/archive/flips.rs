//! What an archive puts to the vote covers its history, and it takes no other history from a peer.

use crank_kernel::{Batch, Era};
use crank_node::archive::{Order, Recorded};
use crank_storage::Store;
use crank_storage::checkpoint::{MANIFEST, Manifest};

use crate::group::{Group, KERNEL, SCRIPT};
use crate::script::SPAN;

#[test]
fn a_batch_or_a_hash_that_changed_after_it_ran_changes_the_vote() {
    let changes: [fn(&mut Recorded); 3] = [
        |_| {},
        |recorded| recorded.hash.0[9] ^= 1,
        |recorded| {
            let batch = Batch::decode(&recorded.batch).unwrap();
            recorded.batch = Batch { checkpoint: !batch.checkpoint, ..batch }.encode();
        },
    ];
    let mut group = Group::new(3);
    for (who, change) in changes.into_iter().enumerate() {
        let mut batches = SCRIPT[..SPAN as usize].to_vec();
        let kernel = group.members[who].kernel.as_mut().unwrap();
        batches.iter().for_each(|it| drop(kernel.run(&Batch::decode(&it.batch).unwrap())));
        change(&mut batches[1]);
        let delta = kernel.checkpoint();
        group.order(who, Order::Seal { delta, batches });
    }
    let [sound, others @ ..] = [0, 1, 2].map(|who| group.members[who].sealed.unwrap());
    assert!(others.iter().all(|other| other.root == sound.root && *other != sound));
}

#[test]
fn a_checkpoint_whose_summary_was_not_agreed_on_is_neither_loaded_nor_taken_from_a_peer() {
    let mut group = Group::new(2);
    group.keep_until(0, SPAN);
    let disk = group.members[0].disk.clone();
    let mut manifest = Manifest::decode(KERNEL, &disk.get(MANIFEST).unwrap().unwrap()).unwrap();
    manifest.summary.era = Era(1);
    disk.put(MANIFEST, manifest.encode()).unwrap();
    group.restart(0, SPAN);
    assert!(group.remarked(0, "unloadable"));
    group.restart(1, SPAN);
    group.until(|group| group.members[1].kept == SPAN);
    let taken = group.members[1].disk.get(MANIFEST).unwrap().unwrap();
    assert_eq!(Manifest::decode(KERNEL, &taken).unwrap().summary.era, Era(0));
}
