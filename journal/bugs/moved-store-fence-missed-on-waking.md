# A cluster that woke from a freeze did not look for the fence at its store's former place

**Fixed.** An independent check of the operator's tools found it.

Former places were only polled, so the old cluster confirmed calls for a moment after its successor had begun. A node that wakes now looks at all places, side by side, within the same second.

The test is `a_node_that_wakes_looks_for_a_fence_at_the_stores_former_places_too`.
