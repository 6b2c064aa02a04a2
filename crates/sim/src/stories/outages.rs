//! One kernel is down, and the others go on with all that has no need of it.

use std::collections::BTreeMap;

use crank_kernel::{KernelId, Key, Query, Request};
use crank_node::{Freshness, NodeId, Operation, Reply, Until};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Death, Optimize, Shape};

const HEALTHY: KernelId = KernelId(0);
const DOWN: KernelId = KernelId(1);
const PLACES: usize = 8;

impl Stage {
    fn drill_on(&self, kernel: KernelId) -> String {
        let is_there =
            |id: &String| self.home(&call(&format!("drill/{id}"), "", Value::Null)) == kernel;
        (0..).map(|number| format!("d{number}")).find(is_there).expect("ids are spread")
    }

    /// A call that comes in at the healthy kernel, and goes on to the given one.
    fn relay(&self, to: KernelId, key: &str) -> Operation {
        let first = format!("drill/{}", self.drill_on(HEALTHY));
        let Call { actor, method, argument } =
            call(&first, "relay", json!({"path": [self.drill_on(to)]}));
        let (key, argument) = (Key::Text(key.into()), encode(&argument));
        let request = Request::new("", &key, actor.address(), &method, &argument);
        Operation::Call(request, Until::Finished)
    }
}

#[test]
fn calls_that_wait_for_a_dead_kernel_leave_room_at_the_door_and_so_do_their_repeats() {
    let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
    let mut shape = Shape::new(2, 2, 1);
    shape.limits.operations = PLACES;
    let [door, away]: [NodeId; 2] = [HEALTHY, DOWN].map(|it| shape.placement.group(it)[0]);
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(shape);
    stage.world.stop(away, Death::Killed);

    // A repeat need not go unanswered first: it is known at once to be running.
    for (round, wait) in [ms(1_000), ms(50)].into_iter().enumerate() {
        for key in 0..PLACES {
            stage.world.ask(door, HEALTHY, stage.relay(DOWN, &key.to_string()), PATIENCE);
        }
        stage.wait(wait);
        stage.world.ask(door, HEALTHY, stage.relay(HEALTHY, &format!("near {round}")), PATIENCE);
        let until = stage.world.now() + 2 * PATIENCE;
        let replies: Vec<_> = std::iter::from_fn(|| stage.world.advance(until)?.1).collect();
        assert!(
            matches!(
                (round, &replies[..2]),
                (0, [Reply::Unknown(_), Reply::Finished(_)])
                    | (1, [Reply::Saved(..), Reply::Finished(_)])
            ),
            "in round {round}: {replies:?}"
        );
    }

    // Once a request is known to be repeated, its repeats take no room in the log.
    let repeat = |stage: &mut Stage| {
        stage.world.ask(door, HEALTHY, stage.relay(DOWN, "0"), PATIENCE);
        stage.wait(ms(20));
        stage.ask(Node(door), HEALTHY, Operation::Read(Query::Ping, Freshness::Linearizable))
    };
    let batches: Vec<_> = (0..PLACES - 1).map(|_| repeat(&mut stage)).collect();
    assert_eq!(batches[2], batches[PLACES - 2]);

    stage.world.start(away);
    let until = stage.world.now() + PATIENCE;
    let replies: Vec<_> = std::iter::from_fn(|| stage.world.advance(until)?.1).collect();
    assert!(replies.iter().all(|reply| matches!(reply, Reply::Finished(_))), "{replies:?}");
    let first = stage.ask(Node(door), HEALTHY, stage.relay(DOWN, "0"));
    assert!(matches!(first, Reply::Finished(_)), "{first:?}");
    stage.world.audit();
}
