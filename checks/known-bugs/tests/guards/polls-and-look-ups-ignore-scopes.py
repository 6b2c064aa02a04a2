"""A token reads the results of calls that its scopes do not take in, if a wider token of the same principal made them. It needs to know nothing:
/v1/tasks names the actor, the method and the request, and /v1/requests/ID then gives the result. /v1/keys gives any method's result to a token
that may use only one view, or hear only one topic, of that actor. A repeat of the call, and a cancel, are rightly refused with 403.

Promise: D101, docs/operations/security.md ("A `client` calls and reads actors within its scopes").
Takes: plain use. Two tokens of one principal, such as a firm's own and a narrow one for its dashboard. In Tidewater both must have the principal `firm/ID`.
Cause: `request` in crates/server/src/http/actors.rs checks no scope. `look_up` in http/lookup.rs uses `Pass::concerns`, which ignores the method.
`list` and `describe` in http/lists/tasks.rs hide a callee that is out of scope, but not the task itself."""

from _secure import *

c = Secure("scopes", guarded(), nodes=1, kernels=2)
wide, view, other, stranger = (
    c.token("ada", "account/ada/*"),
    c.token("ada", "account/ada/is_open"),
    c.token("ada", "shelf/s/count"),
    c.token("eve", "*/*/*"),
)
key = {"Idempotency-Key": "PO-1042"}
c.must("account/ada/deposit", 987654321, token=wide, headers=key)
status, saved = c.call(
    "account/ada/statement", 3000, token=wide, headers={"Prefer": "respond-async"}
)
assert status == 202
listed = [
    (it["actor"], it["method"], it["request"])
    for it in c.req("GET", "/v1/tasks", token=other)[1].get("tasks", [])
]
refused = [
    c.call("account/ada/deposit", 987654321, token=view, headers=key)[0],
    c.req("POST", f"/v1/requests/{saved['request']}/cancel", token=other)[0],
]
poll, look_up = f"/v1/requests/{saved['request']}", "/v1/keys/account/ada/PO-1042"


def result(path, token):
    return c.req("GET", path, token=token)[1].get("result")


assert until(lambda: result(poll, wide), 20)
if (
    refused != [403, 403]
    or not result(look_up, wide)
    or result(poll, stranger)
    or result(look_up, stranger)
):
    end(2, f"the control failed: {refused}")
polled, found = result(poll, other), result(look_up, view)
print(
    f"a token for shelf/s/count lists {listed}, and polls {polled}\na token for account/ada/is_open looks up {found}"
)
end(1, "tokens have read the results of calls outside their scopes") if polled or found else end(
    0, "scopes hold for polls and look-ups"
)
