# A revoked token worked for ever where the revocation was not known (K114)

**Fixed.** [The lease on the map](k43-old-map-has-no-bound.md) bounds it.
