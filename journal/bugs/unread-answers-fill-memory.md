# Answers that nobody read filled a node's memory

Reproduction: `unread-answers-fill-memory`

Found by the review of `72f2b53`.

## How it showed

One firm sent 1.7 MB of reads of its own balance, and took no answers. The node grew by 2.5 GB.

## Cause

An allowance counted only the bytes of requests. A stream stopped reading at 1 MiB of answers, but every line that it had read was still answered into
its buffer. Single requests had the same fault, with 4,096 on one HTTP/2 connection.

## Fix

Every answer of over 512 bytes to a call or a read counts against its principal until it has left (`server/src/http/guard/allowance.rs`). One that would go beyond 64 MiB
is withheld. A read is then refused with 429. A call has run, so it gets 504 `unknown`, which names the request. Admins, and everybody in an open cluster,
have 256 MiB for each connection.

## Test

`security::limits::a_principal_has_only_so_many_bytes_of_answers_unread`. Without the limit, no answer was ever withheld.

## Cost

A client that asks for more large answers at once than that must ask again for some. One allocation for each chunk of a stream, and two for each large answer.

## Independent check

The fix was read, and the reproduction says gone.

`tidewater load` with 30,000 firms, 2,000 symbols and skewed reads ran at 5,000 requests a second on a secure cluster, with a client's token whose rate was 200,000.
This limit refused nothing. The peak was not tried.
