//! A call that leaves a new actor as it began stores it all the same, so that no upgrade gives it other values.

use std::path::Path;

use crank_kernel::ActorId;
use probe_actors::Step::{Add, Count, Panic, Sleep};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;

fn is_stored(cluster: &Cluster, actor_type: &str, id: &str) -> bool {
    let actor = ActorId::new(actor_type, id);
    cluster.members[cluster.home(&actor)].kernel.actor_state(&actor, 0).unwrap().root.is_some()
}

#[test]
fn a_new_rust_actor_is_stored_as_it_began_and_that_needs_no_undo() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    assert_eq!((cluster.count(&a), is_stored(&cluster, "puppet", &a)), (0, false));
    for (id, step) in [(&a, Add(0)), (&b, Count)] {
        cluster.perform(id, &[step]).result::<Vec<String>>();
        assert!(is_stored(&cluster, "puppet", id));
    }
    cluster.perform(&c, &[Add(0), Sleep(1), Panic]).failure();
}

#[test]
#[allow(clippy::disallowed_methods, reason = "the test reads the module that it has built")]
fn a_new_typescript_actor_is_stored_as_it_began_and_that_needs_no_undo() {
    let project = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("typescript/tests/probe");
    let module = std::fs::read(crank_typescript::build(&project).unwrap()).unwrap();
    let mut cluster = Cluster::new(1, &[], Calm, 0);
    cluster.deploy(&module).unwrap();
    cluster.call("tally/a", "idle", &()).result::<()>();
    assert!(is_stored(&cluster, "tally", "a"));
    cluster.call("trouble/a", "crash", &true).failure();
}
