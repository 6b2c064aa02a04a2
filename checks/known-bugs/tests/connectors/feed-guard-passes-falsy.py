#!/usr/bin/env python3
"""An `authorize_feed` that gives `undefined` for a stranger lets that stranger read the feed (N121).

`return this.readers.get(name)` builds and deploys, and only `false` itself refuses. Control: a row that holds `false`.
"""

import http.client, ssl, subprocess
from pathlib import Path

from _stage import judge, typescript_app
from lib import BIN, Cluster

SOURCE = """
import { actor, ctx, method, Table, view } from "crankworks";
@actor export class Club {
  readers = new Table<string, boolean>();
  @method bar(): void { this.readers.set(JSON.stringify(ctx.caller), false); }
  @method tell(): void { ctx.emit("news", "for members"); }
  @view authorize_feed(): boolean | undefined { return this.readers.get(JSON.stringify(ctx.caller)); }
}
"""


def story() -> str | None:
    app, keys = typescript_app("clubs", SOURCE), "target/bugs/keys"
    subprocess.check_output([BIN, "authority", "new", keys])
    admin, stranger = (
        subprocess.check_output(
            [BIN, "token", "new", "--authority", keys, "--principal", *flags], text=True
        ).strip()
        for flags in (
            ["admin", "--role", "admin"],
            ["eve", "--role", "client", "--scope", "club/*/*", "--scope", "club/*/@news"],
        )
    )
    c = Cluster(
        "target/bugs/secure", nodes=1, extra=["--join-secret", f"{keys}/join.secret", "--auto-init"]
    )

    def ask(
        method: str, path: str, body: bytes | None = None, token: str = admin, **_: object
    ) -> tuple[int, str]:
        try:
            link = http.client.HTTPSConnection(
                "127.0.0.1",
                c.port(1),
                timeout=30,
                context=ssl.create_default_context(cafile=f"{keys}/ca.pem"),
            )
            link.request(method, path, body, {"Authorization": f"Bearer {token}"})
            response = link.getresponse()
            return response.status, response.read().decode()
        except OSError as error:
            return 0, str(error)

    c.req = ask
    c.start()
    assert c.ready()
    status, text = ask("POST", "/v1/apps", Path(app).read_bytes())
    if status == 400 and "authorize_feed" in text:
        return None
    c.deploy(app)
    for path in "barred/bar", "barred/tell", "unlisted/tell":
        assert ask("POST", f"/v1/actors/club/{path}", token=stranger)[0] == 200
    barred, unlisted = (
        ask("GET", f"/v1/feeds/club/{it}?follow=false", token=stranger)
        for it in ("barred", "unlisted")
    )
    print(barred, unlisted, sep="\n")
    assert barred[0] == 403
    return (
        "a reader who is not in the table gets the feed" if "for members" in unlisted[1] else None
    )


judge(story)
