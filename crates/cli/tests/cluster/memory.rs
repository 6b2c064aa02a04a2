//! A node under a limit on its memory.

use crate::events::{emit, puppets};

#[test]
fn a_node_serves_under_a_limit_that_is_just_over_a_gigabyte() {
    let mut cluster = puppets(1, 1).shape(1, 1, 1).start().unwrap();
    cluster.terminate(&[1]).and_then(|()| cluster.ulimit(1, "-d 1065000")).unwrap();
    cluster.restart(&[1]).and_then(|()| cluster.wait_until_serving()).unwrap();
    emit(&cluster, "p", "served");
}
