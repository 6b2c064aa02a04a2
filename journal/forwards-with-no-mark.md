# Forwards with no mark

A method that never waits must be one transaction with the method that it forwards to. But such methods also route requests to workflows, which no transaction can call, and those had to keep working.

| Option | Verdict |
|---|---|
| Make it a transaction, and have the build name the mark to add | The build cannot know the target. In Rust a `Call<T>` does not say what kind its method is, and in both languages the target may be chosen at run time, or belong to another app |
| Let any transaction commit and then forward to a workflow | An `#[atomic]` method could then stall, which rule 2 excludes |
| Hand over only if the method has changed nothing | A router that counts its requests would begin to fail at run time |
| Run it as before, and again as a transaction if it forwards to one | Each later run of that transaction must know, so the root's record grows |
| A kind of its own, which begins as a transaction and runs again as a workflow's first step if its forwards end at one | Built. Nothing is stored, and the guest's code is the same |

The first guess was that only the method's own target matters. But a forwarder may forward to another, on another kernel, which forwards to the workflow. So the last one fails with one fixed
failure, the others pass that on, and the root drops its attempt when it hears it. A chain of *n* forwarders that ends at a workflow therefore makes about *n*²/2 runs. `#[overlapping]`, which a method
that is not `async` can now have, avoids that.

A forwarder's request does not move to a busy callee's kernel, since it may yet have to begin a workflow where it is.
