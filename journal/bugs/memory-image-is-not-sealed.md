# A module's first instance failed now and then

**Fixed, by reading.** `post::a_request_is_not_sent_with_less_than_its_body_holds` failed once on a busy machine, with "cannot add seals to the memfd".

- **The cause.** Wasmtime writes a module's first memory to a file and seals that. Linux waits only briefly for pages that it holds itself, and then refuses. The error's number was not kept, so this is the likely cause and not a proven one.
- **The fix.** The sandbox tries three times, each with a new file. After that it is a shortage, as before.
- **The test.** None forces it. The fix costs one check for each instance.
