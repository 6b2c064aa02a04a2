"""A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster.

It joins a job that sleeps 3 s with two callees that poll that job. The cancel is never decided (K64), and the job, which has agreed, never gets its wake.

Promise: N55, N58, D23 (a sleep fires). Takes: plain use, one cancel.
Cause: crates/kernel/src/crank/cancel/task.rs: `kept_back` wakes are given back only by a decision or a release, and an undecided poll has no time limit.
"""

from _leads import *

c = Leads("stuck-cancel")


def attempt(id, watchers, cancels):
    request = c.begin(f"deal/{id}/run", watchers)
    time.sleep(0.5)
    answer = cancels and c.req("POST", f"/v1/requests/{request}/cancel", "{}", timeout=40)[0]
    status = c.outcome(request, 40)[0]
    print(f"{watchers} watchers, cancel {answer}: the request says {status}", flush=True)
    return status


if (attempt("a", 2, False), attempt("b", 1, True)) != (200, 422):
    end(2, "the control failed")
status = attempt("c", 2, True)
assert c.ready(5)
print(c.crank("tasks")[1])
end(int(status == 202), f"a request of 3 s says {status}, up to 50 s after one cancel")
