//! Whose events a reader wants.

use crank_kernel::ActorId;
use crank_node::excerpt::Tag;
use serde::{Deserialize, Serialize};

/// More actors than this are named by the first bits of their tags, which keeps a question within two kilobytes.
const EXACT_MAX: usize = 400;
const COARSE_SHIFT: u32 = 22;

/// A set of feeds. It may take in others too, so a reader must still check each event's recipients.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    shift: u32,
    /// Tags without their last `shift` bits, sorted.
    prefixes: Vec<u32>,
}

impl Audience {
    /// The feeds of these actors.
    pub fn of<'a>(
        actors: impl IntoIterator<Item = &'a ActorId, IntoIter: ExactSizeIterator>,
    ) -> Self {
        let actors = actors.into_iter();
        let shift = if actors.len() > EXACT_MAX { COARSE_SHIFT } else { 0 };
        let mut prefixes: Vec<_> =
            actors.map(|actor| Tag::of_actor(actor.address()).0 >> shift).collect();
        prefixes.sort_unstable();
        prefixes.dedup();
        Self { shift, prefixes }
    }

    /// All feeds.
    pub fn everyone() -> Self {
        Self { shift: u32::BITS - 1, prefixes: vec![0, 1] }
    }

    pub(crate) fn has(&self, tag: Tag) -> bool {
        self.first_from(tag) == Some(tag)
    }

    /// Its lowest tag that is not below the given one.
    pub(crate) fn first_from(&self, tag: Tag) -> Option<Tag> {
        let place = self.prefixes.partition_point(|&it| it < tag.0.wrapping_shr(self.shift));
        Some(Tag(self.prefixes.get(place)?.wrapping_shl(self.shift)).max(tag))
    }
}
