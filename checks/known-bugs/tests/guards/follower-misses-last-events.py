"""A follower of `/v1/events` whom an actor has let in never gets that actor's last event. If the actor has a constructor, the stream ends for good.

Takes: plain use. A guarded actor emits and destroys itself, as a contract does when it settles. Its guard reads its state.
With no constructor the event is left out in silence. With one, the client's loop raises, and other actors' later events do not come.
Promises: D59, N102. A follower got these events while a stream kept each actor's first verdict.
Cause: `pass_on` in crates/server/src/http/events/mod.rs asks each guard anew for each page, when the actor is already gone.
Control: the same event from an actor that stays.
"""

from _secure import *

sys.path.insert(0, "clients/python/src")
import crankworks

BODY = """
  @view authorize_feed(): boolean { return this.isOpen; }
  @method say(words: string): void { ctx.emit("said", words); }
  @method close(words: string): void { ctx.emit("said", words); ctx.destroy(); }
"""
SOURCE = """
import { actor, ctx, method, view } from "crankworks";
@actor export class Bell { @method ring(): void { ctx.emit("said", "bell"); } }
@actor export class Room { isOpen = false; @method open(): void { this.isOpen = true; } BODY }
@actor export class Deal {
  constructor(public isOpen: boolean) {}
  @method static open(): Deal { return new Deal(true); }
  BODY
}
"""
c = Secure("last-events", built("deals", SOURCE.replace("BODY", BODY), "typescript"), nodes=1)


def heard_of(actor: str, last_method: str) -> list[str]:
    client = crankworks.Client(
        [f"https://127.0.0.1:{c.port(1)}"],
        token=c.token("bob", "*/*/@said"),
        ca_cert=f"{c.keys}/ca.pem",
    )
    events = client.events(0, after="now")
    heard: list[str] = []

    def follow() -> None:
        try:
            for event in events:
                heard.append(event.data)
        except crankworks.Error as error:
            heard.append(f"error {error.code}")

    follower = threading.Thread(target=follow, daemon=True)
    follower.start()
    assert until(lambda: events.cursor != "now", 20)
    c.must(f"{actor}/open")
    c.must(f"{actor}/say", "opened")
    assert until(lambda: heard == ["opened"], 20), heard
    c.must(f"{actor}/{last_method}", "settled")
    c.must("bell/b/ring")
    assert until(lambda: "bell" in heard or not follower.is_alive(), 40), heard
    return list(heard)


ALL = ["opened", "settled", "bell"]
assert heard_of("room/a", "say") == heard_of("deal/a", "say") == ALL, "the control failed"
seen = {kind: heard_of(f"{kind}/b", "close") for kind in ("room", "deal")}
end(int(any(it != ALL for it in seen.values())), f"the followers heard {seen}")
