//! Whether a request is in the log, but still waits for the first crank that admits it.
//!
//! It is asked as a view with a reserved name. An older node refuses that, where it could not even decode a new kind of query.

use bytes::Bytes;
use crank_abi::Address;
use xxhash_rust::xxh3::xxh3_64;

use crate::messages::message::{Body, Lane, Manner, Sender, Start};
use crate::state::State;
use crate::{Answer, Fault, KeyDigest, Query, Request};

pub const VIEW: &str = "(is queued)";
/// CBOR's `false` and `true`.
const ANSWERS: [&[u8]; 2] = [&[0xf4], &[0xf5]];
/// What a look at one message counts for.
const MESSAGE_FUEL: u64 = 500;

impl Query {
    /// Whether a request with this principal, actor and key waits for its first crank.
    pub fn is_queued(request: &Request) -> Self {
        let (principal, actor) = (request.principal().into(), request.actor());
        let argument =
            postcard::to_extend(&request.digest(), Vec::new()).expect("a digest encodes");
        Self::View { principal, actor, view: VIEW.into(), argument: argument.into() }
    }
}

impl Answer {
    /// Whether this says yes to [`Query::is_queued`].
    pub fn says_queued(&self) -> bool {
        matches!(self, Self::View(Ok(result)) if result == ANSWERS[1])
    }
}

pub fn answer(
    state: &State,
    (principal, actor): (&str, Address<'_>),
    key: &[u8],
    fuel: &mut u64,
) -> Result<Answer, Fault> {
    let key: Option<KeyDigest> = postcard::from_bytes(key).ok();
    let from = Sender::Client(xxh3_64(principal.as_bytes()));
    let mut is_queued = false;
    let queued =
        state.apps.vat_of(actor).into_iter().flat_map(|to| state.mail.queued_in(Lane { to, from }));
    let roots = key.into_iter().flat_map(|key| state.txns.of_request(key));
    let roots = roots.filter_map(|it| it.root.as_ref());
    let behind_locks = roots.filter(|it| !it.is_admitted && it.message.lane.from == from);
    for message in queued.chain(behind_locks.map(|it| &it.message)) {
        *fuel += MESSAGE_FUEL;
        if let Body::Start(Start { manner: Manner::Request(_, claim, _), .. }) =
            message.open()?.body
        {
            is_queued |= Some(claim.digest) == key;
        }
    }
    Ok(Answer::View(Ok(Bytes::from_static(ANSWERS[usize::from(is_queued)]))))
}
