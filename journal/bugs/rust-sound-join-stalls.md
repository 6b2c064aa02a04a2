# A Rust join that loses no update stalls half done

**Fixed.** An independent check of apps that follow the earlier manual found it. [The fix for K3](k3-join-loses-update.md) had caused it.

**How it showed.** In an isolated method, each arm read some field, waited, and then set its own member of a struct or its own item of an array, or added with `+=` in a helper. The second got `write_conflict`.

**Cause.** The SDK took every doubt for a conflict. Any read counted as one of all fields, a path counted as its first name, and a closure outside the marked method counted as overwriting everything.

**Fix.** A conflict now needs three things that are all known: this arm has read a place, another has changed it since this one's last read, and this one assigns to the whole of it.
`#[actor]` has the closures in all of the actor's functions say which paths they read, and notes each assignment as it runs. A closure that says nothing has no conflict (`sdk-macros/src/field_uses.rs`, `sdk/src/arms.rs`).

**Test.** `a_join_that_loses_no_update_goes_through` has nine kinds of join, which all stalled before. `a_helper_that_overwrites_a_changed_member_or_list_conflicts` holds the other side.

**Cost.** Some lost updates are no longer seen. K3's file lists them.
