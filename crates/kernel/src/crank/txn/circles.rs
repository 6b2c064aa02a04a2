//! Transactions that block their lanes, and wait for each other's.
//!
//! All other waits for messages are for older ones. Only a message that is [delivered within its transaction](super::sends) waits for younger
//! ones too, and those may in turn wait for the lane that this transaction blocks. No order then keeps every promise.
//!
//! So a root that blocks a lane and falls asleep behind another starts a [`Search`], which goes from each awaited lane to the root that
//! blocks it. It ends at one that does not wait for messages. If it comes round, none of those can ever go on, and the oldest fails:
//! that one waits for a younger message. The last to fall asleep closes a circle, so its search finds that.

use crank_abi::{Failure, FailureKind};

use crate::Fault;
use crate::crank::Crank;
use crate::messages::txn::{Search, Setback, TxnMessage};
use crate::txn::record::Record;

const IN_CIRCLE: &str = "a call must follow a message that its transaction has sent to the same actor, but earlier \
                         ones on that path are waiting for this transaction to end; send that after the call";

impl Crank<'_> {
    /// Follows a root's falling asleep.
    pub(super) fn begin_search(&mut self, root: &Record) -> Result<(), Fault> {
        let Some(link) = root.link() else { return Ok(()) };
        let (mark, oldest) = (root.terms.id, (link.sent, root.terms.id));
        let search = Search { lane: link.awaited, until: link.until, mark, oldest, steps: 1 };
        self.signal(search.lane.to, &TxnMessage::Search(Box::new(search)))
    }

    /// Takes a search one step further, on the kernel of its lane.
    pub(super) fn take_search(&mut self, mut search: Box<Search>) -> Result<(), Fault> {
        let blocker = self.state.txns.waiting_blocker_of(search.lane);
        let found = blocker.and_then(|root| Some((root.terms.id, root.link()?)));
        let Some((id, link)) = found.filter(|(_, link)| link.sent < search.until) else {
            return Ok(());
        };
        if id == search.mark {
            let (_, oldest) = search.oldest;
            let why = Setback::Failed(Failure::new(FailureKind::Error, IN_CIRCLE));
            return self.signal(oldest.txn.vat, &TxnMessage::Report(oldest, why));
        }
        (search.lane, search.until) = (link.awaited, link.until);
        search.steps = search.steps.wrapping_add(1);
        search.oldest = search.oldest.min((link.sent, id));
        if search.steps.is_power_of_two() {
            (search.mark, search.oldest) = (id, (link.sent, id));
        }
        self.signal(search.lane.to, &TxnMessage::Search(search))
    }
}
