use std::collections::HashSet;
use std::net::TcpListener;

use serde_json::json;
use tokio::time::Instant;

use super::*;
use crate::Request;

const NODES: u64 = 20;

/// Twenty nodes that have all been reached, and hang up on every caller. Nodes 0 to 2 hold the only kernel.
struct Scene {
    routes: Routes,
    endpoints: Vec<Endpoint>,
}

impl Scene {
    fn new() -> Self {
        let serve = |_| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            std::thread::spawn(move || listener.incoming().for_each(drop));
            url.parse().unwrap()
        };
        let endpoints: Vec<Endpoint> = (0..NODES).map(serve).collect();
        let answering = Vec::from_iter(endpoints.iter().map(|it| (it.clone(), Probe::direct())));
        let scene = Self { routes: Routes::new(&answering, &[], crate::PACKETS_PER_S), endpoints };
        scene.describe(Some(0), &[], &[]);
        scene
    }

    fn describe(&self, leader: Option<u64>, down: &[u64], behind: &[u64]) {
        let url = |id| self.endpoints[id as usize].to_string();
        let node = |id| json!({"id": id, "url": url(id), "up": !down.contains(&id)});
        let replica = |node| {
            let answers = !down.contains(&node) && !behind.contains(&node);
            json!({"node": node, "state": "catching_up", "answers": answers})
        };
        let kernel = json!({
            "id": 0, "leader": leader, "replicas": ([0, 1, 2].map(replica)), "size": 3, "wanted": [],
            "joining": [], "leaving": [], "standbys": [], "pinned": false,
        });
        let cluster = json!({"nodes": Vec::from_iter((0..NODES).map(node)), "kernels": [kernel]});
        let cluster = serde_json::from_value(cluster).unwrap();
        assert_eq!(self.routes.take_up(cluster, &self.endpoints[0]), View::Wide);
    }

    async fn lose(&self, node: u64) {
        let link = self.routes.table.read().nodes[&node].clone();
        let deadline = Instant::now() + Duration::from_secs(600);
        link.attempt(&Request::view("firm", "f1", "cash"), deadline).await.unwrap_err();
        assert!(!link.is_up());
    }

    /// The nodes that a thousand attempts would go to.
    fn chosen(&self) -> HashSet<usize> {
        let place = |link: Arc<Link>| self.endpoints.iter().position(|it| it == link.endpoint());
        (0..1_000).filter_map(|failures| place(self.routes.choose(Some(0), failures))).collect()
    }
}

#[tokio::test]
async fn when_all_replicas_are_lost_other_nodes_are_asked_only_once_they_have_had_their_say() {
    let scene = Scene::new();
    for node in 0..3 {
        scene.lose(node).await;
    }
    assert_eq!(scene.chosen(), [0].into());
    scene.describe(Some(0), &[], &[]);
    assert!(scene.chosen().iter().all(|&node| node > 2));
}

#[tokio::test]
async fn a_replica_that_catches_up_is_not_asked_while_another_answers() {
    let scene = Scene::new();
    scene.describe(Some(0), &[], &[2]);
    assert_eq!(scene.chosen(), [0, 1].into());
    scene.describe(None, &[], &[0, 1, 2]);
    assert_eq!(scene.chosen(), [0, 1, 2].into());
}

#[tokio::test]
async fn a_kernel_that_one_node_has_missed_keeps_its_route_while_its_leader_is_well() {
    let scene = Scene::new();
    scene.describe(None, &[0, 1, 2], &[]);
    assert_eq!(scene.chosen(), [0, 1, 2].into());
    scene.lose(0).await;
    scene.describe(None, &[0, 1, 2], &[]);
    assert!(scene.chosen().len() > 3);
}

#[tokio::test]
async fn the_same_few_nodes_are_asked_for_routes_until_they_fail() {
    let (scene, mut informants) = (Scene::new(), Informants::default());
    let mut asked = |fails| {
        let ask = |_| {
            let link = informants.choose(&scene.routes.table.read().links).unwrap();
            if fails {
                informants.dismiss(&link);
            }
            link.endpoint().to_string()
        };
        (0..1_000).map(ask).collect::<HashSet<_>>().len()
    };
    assert_eq!([asked(false), asked(true)], [3, NODES as usize]);
}
