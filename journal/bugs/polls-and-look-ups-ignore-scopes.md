# A token reads the results of calls that its scopes do not take in, if a wider token of the same principal made them

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/polls-and-look-ups-ignore-scopes.py) is expected to fail.

A token reads the results of calls that its scopes do not take in, if a wider token of the same principal made them. It needs to know nothing:
/v1/tasks names the actor, the method and the request, and /v1/requests/ID then gives the result. /v1/keys gives any method's result to a token
that may use only one view, or hear only one topic, of that actor. A repeat of the call, and a cancel, are rightly refused with 403.

Promise: D101, docs/operations/security.md ("A `client` calls and reads actors within its scopes").
Takes: plain use. Two tokens of one principal, such as a firm's own and a narrow one for its dashboard. In Tidewater both must have the principal `firm/ID`.
Cause: `request` in crates/server/src/http/actors.rs checks no scope. `look_up` in http/lookup.rs uses `Pass::concerns`, which ignores the method.
`list` and `describe` in http/lists/tasks.rs hide a callee that is out of scope, but not the task itself.
