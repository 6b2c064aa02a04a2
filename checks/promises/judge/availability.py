"""Promise 5: who must stay silent, and who must not."""

from .observed import observed, together


def shut(promise):
    """Nothing that was first sent during an outage is answered during it.

    A read with `min_batch`, or the repeat of an older key, may rest on what was committed before.
    """

    def rule(history):
        outages = [each for each in history.of["outage"] if each["promise"] == promise]
        for attempt in history.attempts if outages else []:
            if attempt["op"] == "poll" or "min_batch" in attempt or not attempt["status"]:
                continue
            start = history.requests[attempt["actor"], attempt["key"]].start if attempt["op"] == "call" else attempt["start"]
            # Only these answers prove a write on the actor's own kernel.
            result = attempt["body"].get("result") or {}
            has_written = attempt["op"] == "call" and (attempt["name"] in ("cry", "ask") and result or "sent" in result or result.get("status") == "settled")
            for outage in outages:
                if outage["start"] < start and attempt["end"] < outage["at"] and attempt["node"] in outage["nodes"] and history.kernel_of[attempt["actor"]] in outage["kernels"]:
                    leaked = has_written if outage["writes_only"] else "batch" in attempt["body"]
                    yield f"answered in an outage: {history.tell(attempt)}" if leaked else None
                    break

    return together(rule, observed(promise))


def only_diverged(history):
    for status in history.of["status"]:
        for kernel in status["kernels"]:
            for replica in kernel["replicas"]:
                if replica["state"] == "halted":
                    excused = history.was_made_to_diverge(replica["node"], kernel["id"], status["start"], status["at"])
                    yield None if excused else f"[{history.scene(status['at'])}] kernel {kernel['id']}: {replica}"


def _probes_before(history, time):
    """Tells a stuck cluster from a starved proxy. It excuses nothing."""
    took = [each["at"] - each["start"] for each in history.of["probe"] if time - 120 < each["at"] < time]
    return f"in the last two minutes {len(took)} probes passed the proxy, the slowest in {max(took, default=0):.2f} s"


def story_ends(history):
    for trouble in history.of["trouble"]:
        yield f"[{history.scene(trouble['at'])}] {trouble['what'].strip().splitlines()[-1]} ({_probes_before(history, trouble['at'])})"
    yield None if history.of["end"] else "the run did not reach its end"
