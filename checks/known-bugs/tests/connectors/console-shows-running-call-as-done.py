#!/usr/bin/env python3
"""The console takes a 202 for a result (N115, N6).

A call that outlasts the time limit and then fails is shown as a success, `null as of batch N`, just like one that
succeeded. Its key is forgotten too. Control: the same failure within the limit. Needs chromium and the package playwright.
"""

import shutil

from _stage import cluster, judge, typescript_app

SOURCE = """
import { actor, ctx, ensure, method, overlapping } from "crankworks";
@actor export class Till {
  @method @overlapping async pay({ ms, cents }: { ms: number; cents: number }): Promise<void> {
    await ctx.sleep(ms);
    ensure(cents <= 100, "too little cash");
  }
}
"""
FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


def story() -> str | None:
    from playwright.sync_api import sync_playwright

    app, c = typescript_app("shop", SOURCE), cluster()
    c.deploy(app)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=FLAGS
        ).new_page()
        page.goto(c.url() + "/#/actors/till/t")

        def pay(ms: int, cents: int) -> str:
            page.get_by_label("ms", exact=True).fill(str(ms))
            page.get_by_label("cents", exact=True).fill(str(cents))
            page.get_by_role("button", name="Call pay").click()
            page.wait_for_timeout(ms + 3000)
            shown = page.locator("form.form").inner_text()
            print(ms, cents, repr(shown))
            return shown

        assert "null\nas of batch" in pay(10, 5)
        assert "Failed" in pay(10, 500)
        shown = pay(11000, 500)
        request = (
            page.get_by_role("link", name="Trace this request")
            .get_attribute("href")
            .rsplit("/", 1)[1]
        )
    assert c.req("GET", f"/v1/requests/{request}")[1]["outcome"] == "failed"
    return (
        "the console shows a call that has failed as a success"
        if "null\nas of batch" in shown
        else None
    )


judge(story)
