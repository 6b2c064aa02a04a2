# A TypeScript method that waits behind `any`, or inside a package, builds with no mark

**Open.** An independent check of awaits found it, and no fix has landed.

K81. Such a method is isolated, so it loses no update to another delivery, but it may fail with `write_conflict`. The build goes by types, and these hide the wait.
