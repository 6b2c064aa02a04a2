"""A request gets 200 and a read shows its charge of 100. Two seconds later the kernel refunds that charge.

The handler gives up waiting for a call and a hold after 200 ms, goes on, and succeeds. The call ends after it.
The control has no hold: the charge then stays.

Promise: N22 (dropping a future does not stop the call), the rule for undo (only a handler that fails sends undos), B2. Takes: no fault; a `select` over a hold and a call.
Cause: crates/kernel/src/crank/commit.rs, `conclude`, fails a task that has answered, to release its unheard hold. It then drains its open calls, and sends their undos too.
"""

from _leads import *

c = Leads("undo-after-success")


def attempt(id, holds, funds):
    c.must(f"wallet/{id}/refund", 100)
    listed = c.incidents()
    request = c.begin(f"firm/{id}/order", holds)
    time.sleep(0.7)
    if funds:
        c.must(f"firm/{id}/deposit", 5)
    status = c.outcome(request)[0]
    first = c.read(f"wallet/{id}/cash")
    time.sleep(4)
    last = c.read(f"wallet/{id}/cash")
    print(
        f"hold {holds}, funds {funds}: {status}; the wallet has {first}, later {last}; the request says {c.poll(request)[0]}; {c.incidents() - listed} incidents",
        flush=True,
    )
    return status, first, last


if {attempt("a", False, True)} != {(200, 0, 0)}:
    end(2, "the control failed")
seen = attempt("c", True, False)
print(c.crank("incidents")[1])
end(
    int(seen[0] == 200 and seen[2] != 0),
    f"the request got {seen[0]}; its wallet had {seen[1]}, and later {seen[2]}",
)
