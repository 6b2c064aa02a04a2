# `crank incidents call --key` with a corrected amount paid both amounts

**Fixed.** An independent check of the manual gave the lead.

- **The cause.** A repeat was known by its key and its call together. The argument was also parsed on its way, which hid a member that was named twice.
- **The fix.** Under rules 3 another call under that key gets `key_conflict`, unless the first has failed. Arguments and results go as they were typed.
- **The test.** The repair of a stalled task in `cluster/incidents.rs`.
- **The cost.** None.
