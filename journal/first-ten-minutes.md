# The first ten minutes

Can somebody who has read only the README, and what it links, write an app? One who had not seen the code tried it, and noted each
stumble before looking for its cause.

## What was built

| | Seat reservations, in Rust | A lending library, in TypeScript |
|---|---|---|
| Actors | `show`, `wallet` | `book`, `member` |
| A call between them | Buying a held seat charges a wallet | Borrowing asks the member, who may hold two books |
| A timer, and events | A hold expires | A loan falls due |
| A migration, while it ran | A wallet gains `spent` | A member gains `fines` |
| The invariant in `crank test` | What is left and what was sold add up | No more copies are out than there are |

Both went through `crank new`, reloads, `curl`, an export, `crank replay` and `crank trace`. The Python client called the library
and followed its events at the first try; the TypeScript client was not tried.

Each app was written with a check before an await and its change after. `crank test` caught both, at seeds 2 and 0, with a story that
showed the cause, and both passed once the change came first and had an undo.

## Stumbles that were mended

| The stumble | What was said | Now |
|---|---|---|
| `@internal("Book")`, for the type `book` | Nothing. It built and was deployed, naming a caller that does not exist | The build fails, and lists the app's types |
| Putting other actors in the template's place, in both languages | That `counter` is gone, and how to start afresh. Its test then fails too | The tutorial warns of both |
| A new field | That it needs a migration. The only advice was to delete the state, and `crank dev` gave that after *any* failed deploy | It says where a migration is listed, and advises deleting only when the module does not fit |
| `Err("..".into())` | A trait error. The guide knew only `ensure!` | The guide names `bail!` and `Error::new` |
| `use serde_json::json` in a test | No such crate | The guide says that the kit exports it |
| `-d ada`, or `crank call .. ada` | `expected value at line 1 column 1` | A string needs its quotes |
| `dueOf?member=ada` | `expected a string, found null` | The argument goes in `?args=` |
| `give_back` for `giveBack`, or a `GET` of a method | What was wrong, but not where to look or which verb to use | It points to `/openapi.json`, and the guides say how names are spelled |
| `/v1/events?type=book&id=dune` | `Failed to deserialize query string` | Add `kernel=K`, and where to find K |
| `crank call book/dune/giveBack '"ada"'`, pasted from a URL | That `book` has no method `"ada"` | The name comes after a space |
| `crank status`, with the cluster on another port | `Connection refused` | It names `--url`, `CRANK_URL` and `crank dev` |
| Finding `crank events`, `crank trace` and the clients | The tutorial had none of them | It has |

The advice is added by the server and by `crank`, not by the kernel. A failure's words can reach an actor, and are then part of
the history, which is no place for the names of routes.

Five other mistakes in TypeScript were each caught at their line, with the remedy: a call that is never sent, a `Date` in the state,
`setTimeout`, two arguments, and a view that writes.

## Stumbles that remain

- **Starting afresh is three steps**: stop, delete `.crank`, start. Nearly everyone will need it once, on replacing the template. A flag would
  save little, and `crank dev` should not drop state unasked.
- `book/dune does not exist` does not name the constructor. The guides now explain it. Apps pass those words on to their own
  callers, as Tidewater does, so they were left.
- In an app's folder, `crank` does not look in `.crank/cluster.json` for the port, and `crank trace` wants a source even with `CRANK_URL` set.
- To follow one actor's events with `curl` takes two requests, since the first must find its kernel.
