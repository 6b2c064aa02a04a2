"""What every answer owes, whatever it says."""

import re

OUTCOMES = dict.fromkeys((400, 401, 403, 404, 405, 409, 413, 429, 503), "refused") | {422: "failed", 500: "stalled", 504: "unknown"}
# A batch's time may trail the truth by a pause or an outage. A jumped clock is hours out.
CLOCK_SLACK_MS = 30 * 60 * 1000
# The nodes' limit is 3 s, and none is ever full.
WAIT_S = 2.9


def _flaw(history, attempt):
    status, body, is_read = attempt["status"], attempt["body"], attempt["op"] == "read"
    if status in (200, 202):
        if ("result" in body) != (status == 200):
            return "`result` belongs to a 200 alone"
        if status == 202 and attempt["op"] == "poll":
            return None
        if status == 202 and not attempt.get("async") and (is_read or attempt["end"] - attempt["start"] < WAIT_S):
            return "202 was not asked for, and came before the time limit"
        if body.get("kernel") != history.kernel_of[attempt["actor"]] or "batch" not in body:
            return "it does not name the actor's kernel and a batch"
        return None if is_read or body.get("request") and re.fullmatch("[0-9a-f]+", body.get("hash", "")) else "it is no receipt"
    if body.get("outcome") != OUTCOMES.get(status, "") or not body.get("code") or not body.get("detail"):
        return "its outcome, code or detail is wrong"
    if status not in (422, 429, 503, 504):
        return "a sound request got this"
    if is_read and status == 504:
        return "a read is never unknown"
    if status in (429, 503) and ("retry_after" not in body or not attempt.get("batched") and not attempt["retry_after"]):
        return "it lacks Retry-After"
    return None if attempt.get("batched") or attempt["content_type"] == "application/problem+json" else "its content type is wrong"


def shape(history):
    for attempt in history.attempts:
        if attempt["status"]:
            flaw = _flaw(history, attempt)
            yield flaw and f"{flaw}: {history.tell(attempt)}"


def no_silence(history):
    """Clients wait forty times the nodes' limit. Only a pause of that node excuses it."""
    pauses = [each for each in history.of["fault"] if each["what"] == "resume"]
    for attempt in history.attempts:
        if attempt["broken"] == "silent":
            was_paused = any(each["node"] == attempt["node"] and each["at"] > attempt["start"] + 60 for each in pauses if each["at"] < attempt["end"])
            yield None if was_paused else f"no answer: {history.tell(attempt)}"
        elif attempt["status"] in (503, 504):
            yield None


def times(history):
    for begin in history.of["begin"]:
        for request in history.requests.values():
            if request.name == "nap" and request.result:
                wall_ms = lambda time: (begin["wall_s"] + time - begin["at"]) * 1000
                began, ended = request.result["from_ms"], request.result["until_ms"]
                is_right = ended - began >= request.args["ms"] and wall_ms(request.start) - CLOCK_SLACK_MS < began and ended < wall_ms(request.answer["end"]) + CLOCK_SLACK_MS
                yield None if is_right else f"{request.args}: {history.tell(request.answer)}"
