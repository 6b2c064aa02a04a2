// A restored cluster withholds a call to the outside, and an operator decides on it in the console.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { app, CALM, Cluster, launch, shows, until, visit } from "./stage.js";

const browser = await launch();
after(() => browser.close());

test("a withheld call is retried with consent, and each remedy says what it does", async (context) => {
  let posts = 0;
  const outside = createServer((_, response) => (posts++, response.end())).listen(0, "127.0.0.1");
  await once(outside, "listening");
  context.after(() => (outside.close(), outside.closeAllConnections()));
  const origin = `http://127.0.0.1:${outside.address().port}`;
  const shape = ["--nodes", "1", "--kernels", "1", "--replicas", "1", "--app", app("probe")];
  const cluster = await Cluster.start(...shape, ...CALM, "--allow-outbound", origin);
  context.after(cluster.stop);

  const folder = join(cluster.folder, "export");
  await cluster.crank(["history", "export", folder]);
  await cluster.restore(folder);
  const script = JSON.stringify([{ Fetch: ["POST", origin, 3_600_000] }]);
  await cluster.crank(["call", "puppet/p", "perform", script, "--key", "PO-1", "--async"]);

  await visit(browser, `${cluster.url(1)}/#/incidents`, async (page) => {
    const incident = (hasText) => page.locator(".incident", { hasText });
    const verbs = (of) => of.getByRole("button").allTextContents();
    const [call, dialog] = [incident("that was not sent"), page.getByRole("dialog")];
    await call.waitFor();
    assert.deepEqual(await verbs(call), ["Retry", "Succeed", "Fail", "Discard"]);
    assert.deepEqual(await verbs(incident("withholds each call")), ["Retry", "Discard"]);
    for (const verb of ["Succeed", "Fail", "Discard"]) {
      await call.getByRole("button", { name: verb }).click();
      await shows(dialog, "its task goes on");
      await dialog.getByRole("button", { name: "Cancel" }).click();
    }

    await call.getByRole("button", { name: "Retry" }).click();
    await dialog.getByRole("button", { name: "Retry" }).click();
    await dialog.getByRole("checkbox").check();
    assert.equal(posts, 0);
    await dialog.getByRole("button", { name: "Retry" }).click();
    await until("the call", () => posts === 1);
  });
});
