//! A forger who can write every file of an export, and run the kernel, but lacks a majority's keys.

#[path = "../../storage/tests/archive/script.rs"]
mod script;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use crank_audit::{
    Auditor, Endorsement, Export, Finding, Holders, IndexError, Keyring, NodeKey, Options, Origin,
    Progress, Signed, export,
};
use crank_kernel::{
    Batch, BatchIndex, Command, Hash, Input, Kernel, KernelId, Members, NodeId, RootSum, Time,
};
use crank_node::archive::{Checkpoint, Recorded};
use crank_storage::checkpoint::{MANIFEST, Manifest};
use crank_storage::segment::{Segment, Span};
use crank_storage::{MemoryStore, Reader, Signer, Statement, Store, Summary, envelope};
use script::{SANDBOX, SPAN, script, settings};
use serde_json::{Value, json};

const VICTIM: KernelId = KernelId(1);
const NOW: Time = Time(1_900_000_000_000);

/// Two kernels' batches. The group is nodes 1 to 3, until 4 takes the place of 1 at batch 17.
static HONEST: LazyLock<[Vec<Batch>; 2]> = LazyLock::new(|| {
    [0, 1].map(|kernel| {
        let recorded = script(KernelId(kernel), settings(2), 24, 3);
        let mut batches: Vec<_> =
            recorded.iter().map(|it| Batch::decode(&it.batch).unwrap()).collect();
        (batches[0].members, batches[16].members) = (group(&[1, 2, 3]), group(&[2, 3, 4]));
        batches
    })
});

fn group(nodes: &[u64]) -> Option<Members> {
    Some(Members::founders(&nodes.iter().copied().map(NodeId).collect::<Vec<_>>()))
}

fn signer(node: u64) -> Signer {
    Signer::new(NodeId(node), &[node as u8; 32])
}

/// Nodes that have run some batches, and sign for whatever came of that.
struct Nodes {
    signers: Vec<u64>,
    stores: Vec<MemoryStore>,
}

impl Nodes {
    fn run(logs: &[Vec<Batch>; 2], signers: &[u64]) -> Self {
        let keep = |(id, log): (KernelId, &Vec<Batch>)| {
            let (store, mut sum, mut summary) = <(MemoryStore, RootSum, Summary)>::default();
            let mut kernel = Kernel::new(id, settings(2), SANDBOX.clone());
            for batches in log.chunks(SPAN as usize) {
                let run = |batch: &Batch| {
                    let outputs = kernel.run(batch).unwrap();
                    Recorded { index: outputs.batch, batch: batch.encode(), hash: outputs.hash }
                };
                let recorded: Vec<_> = batches.iter().map(run).collect();
                kernel.checkpoint().seal(&mut sum);
                let segment = Segment::new(id, &mut summary, &recorded).unwrap();
                let (digest, root) = (summary.digest, sum.root());
                let sign =
                    |&node| signer(node).sign(&Statement::Checkpoint { kernel: id, digest, root });
                let segment = segment.attested(root, signers.iter().map(sign).collect());
                store.put(&segment.span().name(), segment.encode()).unwrap();
                // An export takes segments for history only as far as a checkpoint confirms them.
                let mut manifest = Manifest::genesis(id);
                manifest.checkpoint =
                    Checkpoint { batch: summary.batch, root, history: summary.fingerprint() };
                manifest.summary = summary.clone();
                store.put(MANIFEST, manifest.encode()).unwrap();
            }
            store
        };
        Self { signers: signers.into(), stores: (0..).map(KernelId).zip(logs).map(keep).collect() }
    }

    fn reader(&self, kernel: KernelId) -> Reader {
        Reader::new(kernel, settings(2), Arc::new(self.stores[kernel.0 as usize].clone()))
    }

    fn export(&self) -> MemoryStore {
        let store = MemoryStore::default();
        export(self, &store, &Progress::default()).unwrap();
        // These nodes' checkpoints hold no state, and an export needs none.
        let is_kept = |name: &str| !name.contains("checkpoints/");
        store.files().retain(|name, _| is_kept(name));
        edit_index(&store, |index| {
            for listing in index["kernels"].as_array_mut().unwrap() {
                listing["files"].as_object_mut().unwrap().retain(|name, _| is_kept(name));
            }
        });
        store
    }
}

impl Origin for Nodes {
    fn kernels(&self) -> u32 {
        2
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        self.signers.iter().copied().map(NodeId).collect()
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(self.reader(kernel).inventory(Vec::new()).unwrap())
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        Ok(self.reader(kernel).file(name).unwrap().unwrap())
    }

    fn endorse(
        &self,
        node: NodeId,
        kernel: KernelId,
        batch: BatchIndex,
        cut: Hash,
    ) -> io::Result<Endorsement> {
        match self.reader(kernel).cut_statement(Vec::new(), (batch, cut), NOW).unwrap() {
            Some(it @ Statement::Cut { as_of, .. }) => {
                Ok(Endorsement { as_of, signature: signer(node.0).sign(&it) })
            }
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

fn honest() -> MemoryStore {
    Nodes::run(&HONEST, &[1, 2, 3, 4]).export()
}

/// Both kernels, as an auditor sees them in one version of the map.
fn holders(nodes: &[u64], version: u64) -> BTreeSet<Holders> {
    let nodes: BTreeSet<_> = nodes.iter().copied().map(NodeId).collect();
    let of = |kernel| Holders {
        kernel: KernelId(kernel),
        nodes: nodes.clone(),
        version,
        until_ms: None,
    };
    [0, 1].map(of).into()
}

fn keyring(trusted: &[u64], groups: BTreeSet<Holders>) -> Keyring {
    let keys = trusted.iter().map(|&node| NodeKey { node: NodeId(node), key: signer(node).key() });
    Keyring { replicas: 3, keys: keys.collect(), groups, ..Keyring::default() }
}

fn verify(store: &MemoryStore, trusted: &[u64]) -> Vec<Result<Signed, Finding>> {
    verify_with(store, &keyring(trusted, &holders(&[1, 2, 3], 0) | &holders(&[2, 3, 4], 0)))
}

fn verify_with(store: &MemoryStore, keyring: &Keyring) -> Vec<Result<Signed, Finding>> {
    match Export::open(Arc::new(store.clone())) {
        Ok(export) => export.check_signatures(keyring, &Progress::default()),
        Err(IndexError::Incomplete(finding)) => vec![Err(finding)],
        Err(error) => panic!("{error}"),
    }
}

#[track_caller]
fn assert_named(store: &MemoryStore, batch: u64, words: &str) {
    let findings: Vec<_> =
        verify(store, &[1, 2, 3, 4]).into_iter().filter_map(Result::err).collect();
    let [finding] = &findings[..] else { panic!("{findings:?}") };
    assert_eq!((finding.kernel, finding.batch.0), (VICTIM, batch), "{finding}");
    assert!(finding.error.contains(words), "{finding}");
}

fn name(first: u64) -> String {
    let span = Span { first: BatchIndex(first), last: BatchIndex(first + SPAN - 1) };
    format!("kernels/{VICTIM}/{}", span.name())
}

fn segment(store: &MemoryStore, first: u64) -> Segment {
    Segment::decode(VICTIM, &store.files()[&name(first)]).unwrap()
}

fn edit_index(store: &MemoryStore, edit: impl FnOnce(&mut Value)) {
    let mut index: Value = envelope::unwrap_json(&store.files()["index.json"]).unwrap();
    edit(&mut index);
    store.put("index.json", envelope::wrap_json(&index)).unwrap();
}

/// Makes the index agree with whatever files there are now, and end where they do.
fn reindex(store: &MemoryStore) {
    let (folder, files) = (format!("kernels/{VICTIM}/"), store.files().clone());
    let listed = files.iter().filter_map(|(name, file)| Some((name.strip_prefix(&folder)?, file)));
    let last = Segment::decode(VICTIM, listed.clone().next_back().unwrap().1).unwrap();
    edit_index(store, |index| {
        let (listing, end) = (&mut index["kernels"][1], last.span().last);
        listing["files"] = listed.map(|(name, file)| (name, Hash::of(file).to_string())).collect();
        listing["batch"] = json!(end);
        listing["hash"] = last.hash(end).unwrap().unwrap().to_string().into();
        listing["digest"] = last.digest().to_string().into();
    });
}

/// Runs another history for the victim, and puts that in its place with every hash and root right.
/// Each segment has the signatures that the true one had, or none.
fn rerun(keeps_signatures: bool, change: impl FnOnce(&mut Vec<Batch>)) -> MemoryStore {
    let (store, mut logs) = (honest(), HONEST.clone());
    change(&mut logs[1]);
    let forged = Nodes::run(&logs, &[1]).export();
    for first in (1..24).step_by(SPAN as usize) {
        let (real, forged) = (segment(&store, first), segment(&forged, first));
        let keeps = keeps_signatures || real.digest() == forged.digest();
        let signatures = real.signatures().unwrap().1.iter().filter(|_| keeps).copied().collect();
        let root = forged.root().unwrap();
        store.put(&name(first), forged.attested(root, signatures).encode()).unwrap();
    }
    reindex(&store);
    let export = Export::open(Arc::new(store.clone())).unwrap();
    let options = Options { kernel: None, until: None, from_start: true, from: None };
    assert!(Auditor::new(&export, &SANDBOX, &Progress::default()).replay(&options).ok);
    store
}

#[test]
fn a_true_history_is_signed_throughout_by_the_members_of_the_time() {
    let store = honest();
    let checkpoints = |trusted| verify(&store, trusted).remove(1).map(|it| it.checkpoints).ok();
    assert_eq!(checkpoints(&[1, 2, 3, 4]), Some(6));
    // The first four were signed for by node 1, whose key was lost. The end covers them.
    assert_eq!(checkpoints(&[2, 4]), Some(2));
    assert_eq!(checkpoints(&[1, 2]), None, "node 1 has left");
    assert_eq!(checkpoints(&[3]), None);
    assert_eq!(verify(&store, &[2, 3]).remove(0).unwrap().as_of, NOW);
}

#[test]
fn a_changed_segment_is_named() {
    let store = honest();
    let mut file = store.files()[&name(9)].to_vec();
    file[200] ^= 1;
    store.put(&name(9), file.into()).unwrap();
    assert_named(&store, 9, "was changed");
    reindex(&store);
    assert_named(&store, 9, "checksum");
}

#[test]
fn a_missing_segment_is_named() {
    let store = honest();
    store.delete(&name(9)).unwrap();
    assert_named(&store, 9, "missing");
    reindex(&store);
    assert_named(&store, 9, "no segment");
}

#[test]
fn reordered_segments_are_named() {
    let store = honest();
    let [one, other] = [9, 13].map(|first| store.files()[&name(first)].clone());
    store.files().extend([(name(9), other), (name(13), one)]);
    reindex(&store);
    assert_named(&store, 9, "other batches");

    let swap = |batches: &mut Vec<Batch>| (8..12).for_each(|at| batches.swap(at, at + 4));
    assert_named(&rerun(true, swap), 9, "not the one that node 1 signed");
}

#[test]
fn a_segment_that_was_hashed_anew_is_named_though_it_replays() {
    let drop_a_trade = |batches: &mut Vec<Batch>| drop(batches[9].inputs.pop());
    assert_named(&rerun(true, drop_a_trade), 9, "up to batch 12 is not the one");
    assert_named(&rerun(false, drop_a_trade), 9, "changed or cut off");

    // Or it alone is replaced, and those after it are left as they were.
    let store = honest();
    store.put(&name(9), rerun(false, drop_a_trade).files()[&name(9)].clone()).unwrap();
    reindex(&store);
    assert_named(&store, 9, "does not follow");
}

#[test]
fn a_swapped_module_is_named() {
    let swap = |batches: &mut Vec<Batch>| {
        let Input::Command(Command::Install { module }) = &batches[0].inputs[0] else { panic!() };
        // An empty custom section makes it another module that does the same.
        let module = Bytes::from([&module[..], &[0, 2, 1, b'x']].concat());
        batches[0].inputs[1] = Input::Command(Command::Activate { module: Hash::of(&module) });
        batches[0].inputs[0] = Input::Command(Command::Install { module });
    };
    assert_named(&rerun(true, swap), 1, "signed");
}

#[test]
fn a_tail_that_was_cut_off_is_named_though_a_majority_signed_that_far() {
    let store = honest();
    store.delete(&name(21)).unwrap();
    reindex(&store);
    assert_named(&store, 21, "changed or cut off");
}

#[test]
fn a_replica_that_is_asked_to_sign_an_old_end_says_how_old() {
    let reader = Nodes::run(&HONEST, &[1]).reader(VICTIM);
    for batch in [0, 7, 8] {
        let statement = reader.cut_statement(Vec::new(), (BatchIndex(batch), Hash::default()), NOW);
        let Ok(Some(Statement::Cut { as_of, .. })) = statement else { panic!("{statement:?}") };
        assert_eq!(as_of, HONEST[1][batch as usize].time);
    }
}

#[test]
fn one_stolen_key_cannot_sign_for_a_group_of_one() {
    let mut logs = HONEST.clone();
    logs.iter_mut().for_each(|log| log[16].members = group(&[1]));
    let results = verify(&Nodes::run(&logs, &[1]).export(), &[1, 2, 3, 4]);
    assert!(results.iter().all(Result::is_err), "{results:?}");
}

/// A history whose group is each of these in turn, for two checkpoints.
fn moving(groups: [&[u64]; 3], signers: &[u64]) -> MemoryStore {
    let mut logs = HONEST.clone();
    for (log, (epoch, nodes)) in (0..2).flat_map(|log| (0..).zip(groups).map(move |it| (log, it))) {
        logs[log][8 * epoch as usize].members = group(nodes).map(|it| Members { epoch, ..it });
    }
    Nodes::run(&logs, signers).export()
}

fn passes(store: &MemoryStore, keyring: &Keyring) -> bool {
    verify_with(store, keyring).iter().all(Result::is_ok)
}

#[test]
fn nodes_that_never_held_a_kernel_cannot_sign_for_it() {
    let keyring = keyring(&[1, 2, 3, 4, 5], holders(&[1, 2, 3], 0));
    for signers in [&[4, 5][..], &[3, 4, 5]] {
        for groups in [[&[3, 4, 5][..]; 3], [&[1, 2, 3], &[2, 3, 4], &[3, 4, 5]]] {
            let results = verify_with(&moving(groups, signers), &keyring);
            let is_caught = |it: &Result<_, Finding>| it.as_ref().is_err_and(|it| it.batch.0 == 1);
            assert!(results.iter().all(is_caught), "{results:?}");
        }
    }
}

#[test]
fn a_group_hands_a_kernel_on_by_signing_a_checkpoint_that_names_the_next() {
    let groups = [&[1, 2, 3][..], &[2, 3, 4], &[3, 4, 5]];
    let (store, last) = (moving(groups, &[2, 3, 4, 5]), moving(groups, &[4, 5]));
    let ends: Value = envelope::unwrap_json(&last.files()["index.json"]).unwrap();
    edit_index(&store, |index| {
        for kernel in 0..2 {
            index["kernels"][kernel]["endorsements"] =
                ends["kernels"][kernel]["endorsements"].clone();
        }
    });
    assert!(passes(&store, &keyring(&[1, 2, 3, 4, 5], holders(&[1, 2, 3], 0))));
    // The auditor knows that nodes 1 to 3 had it after that.
    assert!(!passes(&store, &keyring(&[1, 2, 3, 4, 5], holders(&[1, 2, 3], 3))));
}

#[test]
fn former_members_sign_only_for_an_export_from_before_the_auditor_saw_them_gone() {
    let store = moving([&[1, 2, 3]; 3], &[1, 2]);
    for (seen_gone, is_good) in [(Time(NOW.0 + 1), true), (NOW, false)] {
        let mut keyring = keyring(&[1, 2, 3, 4, 5], holders(&[1, 2, 3], 0));
        keyring.note(holders(&[3, 4, 5], 9), seen_gone);
        assert_eq!(passes(&store, &keyring), is_good);
    }
}

#[test]
fn former_members_cannot_sign_for_later_batches_by_backdating_the_end() {
    let mut logs = HONEST.clone();
    logs[1].last_mut().unwrap().time = Time(NOW.0 + 9);
    let store = Nodes::run(&logs, &[2, 3]).export();
    let mut keyring = keyring(&[1, 2, 3, 4, 5], holders(&[1, 2, 3], 0));
    assert!(passes(&store, &keyring));
    keyring.note(holders(&[1, 4, 5], 9), Time(NOW.0 + 1));
    assert!(!passes(&store, &keyring));
}

#[test]
fn replaced_keys_sign_only_for_batches_and_an_end_from_before_the_auditor_saw_their_successors() {
    let mut logs = HONEST.clone();
    logs[1].last_mut().unwrap().time = Time(NOW.0 + 9);
    let (honest, backdated) = (honest(), Nodes::run(&logs, &[2, 3]).export());
    let replaced_at = |time| {
        let mut keyring = keyring(&[1, 2, 3, 4], &holders(&[1, 2, 3], 0) | &holders(&[2, 3, 4], 0));
        for node in 1..=4 {
            keyring.note_key(NodeKey { node: NodeId(node), key: signer(node + 10).key() }, time);
        }
        [&honest, &backdated].map(|store| passes(store, &keyring))
    };
    let verdicts = [0, 1, 10].map(|later_ms| replaced_at(Time(NOW.0 + later_ms)));
    assert_eq!(verdicts, [[false, false], [true, false], [true, true]]);
}

#[test]
fn a_later_group_signs_for_an_end_from_before_it_held_the_kernel() {
    let store = moving([&[1, 2, 3]; 3], &[4, 5]);
    for (version, is_good) in [(3, true), (2, false)] {
        assert_eq!(passes(&store, &keyring(&[3, 4, 5], holders(&[3, 4, 5], version))), is_good);
    }
    assert!(!passes(&moving([&[1, 2, 3]; 3], &[4]), &keyring(&[4], holders(&[4], 3))));
}

#[test]
fn an_export_that_adds_nothing_keeps_the_signatures() {
    let store = honest();
    let copy = Export::open(Arc::new(honest())).unwrap();
    assert!(export(&copy, &store, &Progress::default()).unwrap().unsigned.is_empty());
    assert!(verify(&store, &[1, 2, 3, 4]).iter().all(Result::is_ok));
}

#[test]
fn other_settings_are_not_what_was_signed() {
    let store = honest();
    edit_index(&store, |index| index["settings"]["key_window_ms"] = json!(1));
    assert!(verify(&store, &[1, 2, 3, 4]).iter().all(Result::is_err));
}

/// A node signs whatever hash it is given for the cut, and an auditor's token is enough to ask.
#[test]
fn a_kernel_cannot_be_left_out_by_having_the_others_ends_signed_again() {
    let nodes = Nodes::run(&HONEST, &[2, 3, 4]);
    let signed_again = |kernels: u32| {
        let store = nodes.export();
        edit_index(&store, |index| {
            index["settings"] = json!(settings(kernels));
            let listings = index["kernels"].as_array_mut().unwrap();
            listings.truncate(kernels as usize);
            let ends: Vec<_> = listings.iter().map(|it| it["digest"].clone()).collect();
            let cut = Hash::of(&envelope::wrap_json(&(settings(kernels), ends)));
            for (kernel, listing) in (0..).map(KernelId).zip(listings) {
                let endorse = |node| nodes.endorse(NodeId(node), kernel, BatchIndex(24), cut);
                listing["endorsements"] = json!([2, 3, 4].map(|node| endorse(node).unwrap()));
            }
            index["cut"] = cut.to_string().into();
        });
        verify(&store, &[2, 3, 4])
    };
    assert!(signed_again(2).iter().all(Result::is_ok));
    let results = signed_again(1);
    assert!(results[0].is_err(), "{results:?}");
}
