//! A repeat gets its first answer, whatever has become of the files that hold its key.

use crank_storage::Store;
use crank_storage::checkpoint::{MANIFEST, Manifest};

use super::*;

const KERNEL: KernelId = KernelId(0);

impl Stage {
    /// A firm opens only once, so a second run of this call would fail.
    fn repeat_opening(&mut self, node: NodeId) {
        let open = call("firm/a", "open", serde_json::json!({"cash": 100}));
        assert_eq!(self.call(Node(node), open, Some("once".into())), "firm/a open: done");
    }

    /// Every replica has the opening's key on its disk, and no longer in memory.
    fn with_a_key_on_disk(nodes: u64) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let mut shape = Shape::new(nodes, 1, nodes as usize);
        (shape.settings.key_window_ms, shape.limits.checkpoint_bytes) = (80_000, 1_000);
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Self { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        stage.repeat_opening(NodeId(1));
        for number in 0..30 {
            let open = call(&format!("firm/{number}"), "open", serde_json::json!({"cash": 1}));
            stage.call(Node(NodeId(1)), open, None);
            stage.wait(ms(600));
        }
        stage
    }

    fn delete_files_of_keys(&self, node: NodeId) {
        let store = &self.world.machines[&node].stores[&KERNEL];
        let files =
            Manifest::decode(KERNEL, &store.get(MANIFEST).unwrap().unwrap()).unwrap().files();
        assert!(!files.is_empty());
        files.iter().for_each(|id| store.delete(&id.name()).unwrap());
    }
}

#[test]
fn replicas_that_cannot_read_a_key_mend_its_files_from_a_peer_or_their_history() {
    for (nodes, spoiled) in [(1, 1), (3, 1), (3, 3)] {
        let mut stage = Stage::with_a_key_on_disk(nodes);
        let leader = stage.world.leader(KERNEL).unwrap();
        let others = stage.world.shape.node_ids().filter(|&node| node != leader);
        let first = std::iter::once(leader).chain(others).take(spoiled);
        first.for_each(|node| stage.delete_files_of_keys(node));
        let open = call("firm/a", "open", serde_json::json!({"cash": 100}));
        let answer = stage.call(Node(leader), open, Some("once".into()));
        assert!(!answer.contains("failed"), "{answer}");
        stage.wait(ms(30_000));
        stage.repeat_opening(leader);
        assert_eq!(stage.status().matches("Serving").count() as u64, nodes, "{}", stage.status());
        stage.world.audit();
    }
}
