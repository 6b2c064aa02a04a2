# A removed node was heard for ever where the removal was not known (K115)

**Fixed.** [The lease on the map](k43-old-map-has-no-bound.md) bounds it.
