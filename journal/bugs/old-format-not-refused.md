# Data of an older format was taken for damaged, or false

Reproduction: `old-format-not-refused`

Found by the review of `72f2b53`.

## How it showed

A build called a true export of an earlier build false, and called its sound logs damaged. In a rolling upgrade the app vanished while replicas said `serving`.

## Cause

Formats and results had changed while their numbers had not, and no test could notice. Raising the numbers would not have been enough. A folder's number was
compared only after its map had been taken for damaged, so the node waited to join for ever. The identity and the index were parsed before their numbers were read. The
shared store and the guest ABI had no number at all.

## Fix

- One number, `FORMAT`, covers all that is stored and every result. The peer protocol's version includes it. Both were raised.
- `envelope::check_format` reads only the number of an intact file. It comes first for a data folder (identity, map, and each kernel's manifest and first segment),
  a shared store and an export, so nothing else reads or changes them. A flipped bit is still damage, and never another format.
- A module ends its manifest with the version of the guest ABI, and one of another version is refused at deploy.
- A data folder, a shared store, an export and replicas' messages are recorded in the repository, and tests require that they are read exactly.

Builds of format 1 leave later data untouched, but we cannot improve their words: such a node calls its map damaged and waits. A log has no number of its own, so
one that is copied by hand into another folder counts as damaged there, as another node's would. The server's own messages (greetings and questions) are not recorded.

## Test

- `cluster`, `formats::`: what was recorded in this format is read exactly; what was recorded in format 1 is refused, and left byte for byte.
- `node`, `messages::`; `storage`, `a_folder_of_a_later_format_is_refused_as_that_whatever_its_identity_looks_like`; the kernel's table of bad modules.

The three tests of refusals failed with the checks taken out. The recorded history and the recorded messages each failed at a later change of format.

## Cost

This build reads no data of earlier builds, works with none of their nodes and runs none of their modules, and there is no conversion. The format went from 1 to 2, the
peer protocol from 2 to 3, and the guest ABI from none to 2. The recording of a format takes about 4 MB, most of it copies of one module.

## Independent check

The order of the checks in a data folder, a store and an export was read, and no way was found to change data of another format before it is refused. No older build was run.
