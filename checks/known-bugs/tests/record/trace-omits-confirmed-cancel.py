"""A cancel gets 200 and ends its request, but the request's trace has no cancel in it: not who gave it, nor its note.
The logbook never has cancels, so an auditor cannot see who stopped the payment.

Promise: N61 (a cancel shows in its request's trace) and D96. That a refused cancel is seldom shown is known; this one took effect.
It takes: no fault. The request waits for another server's answer when it is cancelled.
Cause: the task then ends in the crank of that answer (`cancel_after_reply` in crates/kernel/src/crank/cancel/task.rs). So
`Auditor::trace_from` in crates/audit/src/trace/mod.rs finds the outcome, and it looks for cancels only if it finds none.
"""

from kit import *
import http.server


class Slow(http.server.BaseHTTPRequestHandler):
    def do_GET(s):
        time.sleep(3)
        s.send_response(200)
        s.send_header("Content-Length", "0")
        s.end_headers()

    def log_message(*_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Slow)
threading.Thread(target=server.serve_forever, daemon=True).start()
URL = f"http://127.0.0.1:{server.server_port}"
SOURCE = """
import { actor, ctx, method, overlapping } from "crankworks";
@actor
export class Order {
  @method @overlapping async place(url: string): Promise<void> { if (url) await ctx.fetch(url); else await ctx.sleep(30_000); }
}
"""
c = Live(
    "trace-omits-cancel",
    built("orders", SOURCE, "typescript"),
    nodes=1,
    kernels=1,
    extra=["--allow-outbound", URL],
)


def is_shown(url):
    request = c.call("order/a/place", url, headers={"Prefer": "respond-async"})[1]["request"]
    r = c.req("POST", f"/v1/requests/{request}/cancel", {"note": "stopped by the desk"})
    assert r[0] == 200, r
    assert (
        c.req("GET", f"/v1/requests/{request}")[1]["code"] == "cancelled"
        and c.crank("history", "export", c.dir + "/export")[0] == 0
    )
    trace = subprocess.run(
        [BIN, "trace", c.dir + "/export", request], capture_output=True, text=True, check=True
    ).stdout
    print(trace)
    return "stopped by the desk" in trace


if not is_shown(""):
    end(2, "the control failed")
end(0, "the trace shows the cancel") if is_shown(URL) else end(
    1, "the trace of a cancelled request does not show its cancel"
)
