"""A follower of `/v1/events` whom an actor has let in still loses that actor's last event, in silence, if its node has restarted meanwhile.

Takes: one clean restart, or any other reconnection, between two events of a guarded actor whose last one destroys it.
Promises: D59 (each event once "through elections, restarts and moves"), N102 (the client's loop reconnects with no gap).
Cause: the fix of follower-misses-last-events keeps consents with the connection (crates/server/src/http/readership.rs), and the
client's loop opens another without a word. That one takes the verdict of the destroyed actor's default state for a refusal.
Control: the same without the restart.
"""

import signal

from _following import Follower
from _secure import Secure
from kit import built, end

SOURCE = """
import { actor, ctx, method, view } from "crankworks";
@actor export class Bell { @method ring(): void { ctx.emit("said", "bell"); } }
@actor export class Room {
  isOpen = false;
  @method open(): void { this.isOpen = true; ctx.emit("said", "opened"); }
  @method close(): void { ctx.emit("said", "settled"); ctx.destroy(); }
  @view authorize_feed(): boolean { return this.isOpen; }
}
"""
cluster = Secure("reconnect-last", built("lastrooms", SOURCE, "typescript"), nodes=1)
bob = Follower(cluster)


def last_words(room: str, *, restart: bool) -> list[str]:
    cluster.must(f"{room}/open")
    assert bob.news() == ["opened"]
    if restart:
        cluster.stop(1, sig=signal.SIGTERM)
        cluster.start(1)
        assert cluster.ready()
    assert bob.news() == [], "the follower is not connected"
    cluster.must(f"{room}/close")
    return bob.news()


assert last_words("room/a", restart=False) == ["settled"], "the control failed"
seen = last_words("room/b", restart=True)
end(int(seen != ["settled"]), f"at the room's end, the follower heard {seen}")
