//! Outcomes by key, and events by recipient. `docs/guide/feeds.md` describes both for their users.
//!
//! ```text
//! follower ─▶ excerpts ─▶ recent (memory) ─▶ runs (disk) ◀─ a peer or a replay, for a gap
//!                              └──────┬───────┘
//!                                    view ─▶ a key's state
//!                                     └────▶ a page ─▶ merge, over all kernels ─▶ a feed
//! ```
//!
//! An [`Index`] is one node's, and holds each kernel apart. All that is in it follows from the history, and so does a
//! [`Cursor`]. So it is never synced or repaired: what is missing or damaged is [copied](Stretch) or computed again, and meanwhile
//! the index says that it [cannot answer](Unanswered). It has no thread. Whoever owns it calls [`Index::write`].

mod audience;
mod coverage;
mod cursor;
mod index;
mod key_search;
mod layout;
mod merge;
mod page;
mod recent;
mod run;
mod store;
mod stretch;
mod view;

pub use audience::Audience;
pub use cursor::{Cursor, Place, rfc3339};
pub use index::{Gap, Index};
pub use merge::{Forked, Merge};
pub use page::{Entry, Page};
pub use store::StoreError;
pub use stretch::{EarlierIndex, Edges, Stretch};
pub use view::{End, EndsAround};
pub use view::{KeyState, Unanswered};
