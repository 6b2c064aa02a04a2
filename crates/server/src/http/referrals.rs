//! Tells the client of a `/v1/batch` stream who leads the kernels that it has sent to the wrong node, if it asks for that.
//!
//! A lead moves because its machine has become slow. Until a client knows, its requests all still pass through that machine.

use axum::http::HeaderMap;
use crank_kernel::KernelId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::runtime::leaders::Leaders;
use crate::timeouts::http_referrals::PAUSE;

/// When each kernel's leader may be named again. There is no table for a client that has not asked.
pub struct Referrals(Option<FxHashMap<KernelId, Instant>>);

impl Referrals {
    pub fn asked_for_in(headers: &HeaderMap) -> Self {
        Self(headers.contains_key("crank-referrals").then(FxHashMap::default))
    }

    /// Appends a line that names the leader of a kernel which has just answered, if one is due.
    pub fn write(&mut self, out: &mut Vec<u8>, kernel: KernelId, leaders: &Leaders, now: Instant) {
        if let Some(table) = &mut self.0
            && let Some(leader) = leaders.elsewhere(kernel)
            && table.get(&kernel).is_none_or(|&due| due <= now)
        {
            table.insert(kernel, now + PAUSE);
            out.extend(format!("{{\"kernel\":{kernel},\"leader\":{leader}}}\n").bytes());
        }
    }
}

#[test]
fn only_a_client_that_asks_is_told_of_another_leader_and_not_with_every_answer() {
    let (leaders, now) = (Leaders::new(2), Instant::now());
    leaders.note(KernelId(1), Some(crank_node::NodeId(7)));
    let told = |header: &str| {
        let headers = HeaderMap::from_iter([(header.parse().unwrap(), 1.into())]);
        let (mut referrals, mut out) = (Referrals::asked_for_in(&headers), Vec::new());
        for (kernel, at) in [(0, now), (1, now), (1, now), (1, now + PAUSE), (2, now)] {
            referrals.write(&mut out, KernelId(kernel), &leaders, at);
        }
        String::from_utf8(out).unwrap()
    };
    assert_eq!(told("accept"), "");
    assert_eq!(told("crank-referrals"), "{\"kernel\":1,\"leader\":7}\n".repeat(2));
}
