//! The store as a part of a kernel's checkpoint.

use super::*;

impl Part for Store {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.shelf.checkpoint(delta);
        self.large.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // How values are spread over pages changes no result, as long as each of them is found.
        let Self {
            index: _,
            values,
            branches,
            hasher: _,
            recent: _,
            busy: _,
            shelf,
            large,
            edits: _,
            scrubbed: _,
        } = self;
        shelf.list(listing);
        large.list(listing);
        listing.unsaved("the number of values that the indexes do not lead to", || {
            let count_lost = |(_, page): (_, Page<'_>)| {
                let actor = ActorName::of(page.actor);
                page.entries().filter(|it| self.get(&actor, it.path).is_none()).count()
            };
            shelf.pages(0).map(count_lost).sum::<usize>()
        });
        listing.unsaved(
            "whether Store::values has an entry for each value outside a first page",
            || {
                let others =
                    shelf.pages(0).filter(|(number, _)| shelf.slot(*number).first != *number);
                values.len() == others.map(|(_, page)| page.len()).sum::<usize>()
            },
        );
        listing.unsaved("the size of Store::branches", || branches.len());
    }
}
