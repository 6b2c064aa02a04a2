//! The client against stand-ins for nodes, which are slow or refuse at chosen moments.

mod connecting;
mod retrying;
mod sites;
mod stand_in;

use std::time::Duration;

use crank_client::Request;

/// Longer than anything takes, however busy the machine is.
const PATIENCE: Duration = Duration::from_secs(180);

fn read() -> Request {
    Request::view("firm", "f1", "cash")
}
