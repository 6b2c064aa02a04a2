# A damaged parcel panicked a restore, and a zone lost a byte

- **Found by** the fuzz targets `records` and `frames`, in the final check. Neither was shown on a real node.
- **The parcel.** A restore opens each parcel before it compares the checkpoint's root. One with more frames than numbers underflowed. It is now `Damaged`. A parcel whose frames do not decode may still panic there.
- **The zone.** A name that began with the separator lost it each time that it was read and written. An empty site is no longer split off. No flag can hold that character.
- **Tests.** Both inputs are in `crates/fuzzing/findings`.
