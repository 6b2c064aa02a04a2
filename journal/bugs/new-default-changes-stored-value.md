# A deploy that changes how new Rust actors begin also changes a confirmed value of existing ones, if serde leaves that value out

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/new-default-changes-stored-value.py) is expected to fail.

A deploy that changes how new Rust actors begin also changes a confirmed value of existing ones, if serde leaves that value out.

A card has `#[serde(default)]`, and `limit: Option<u64>` with the usual `skip_serializing_if = "Option::is_none"`. A client lifts its limit, and gets 200.
Version 2 gives new cards a limit of 100. The deploy gets 200 with no migration, and the existing card now has that limit too. Nobody can lift it again.
The control is the same actor without `skip_serializing_if`, which keeps its `None`.

Promises: N85 (an actor keeps its stored values through upgrades), D52, D55, D121.
Takes: those two attributes, and a deploy that changes the default. No fault.
Cause: crates/kernel/src/apps/schema.rs counts `default` among the `ANNOTATIONS`. It looks at it only for a field that is being added
(`obstacle_to_adding`), and not for one that the old version may have left out.
