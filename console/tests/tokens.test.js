// On a secure cluster, the console can do just what its user's token can.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { CALM, Cluster, launch, panel, search, shows, visit } from "./stage.js";

const [browser, cluster] = await Promise.all([launch(), Cluster.start("--secure", ...CALM)]);
after(() => (cluster.stop(), browser.close()));

const grant = (role) => cluster.crank(["token", "new", "--principal", role, "--role", role]);

async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

test("it asks for a token, keeps to its role, and lets go when it is revoked", async () => {
  await cluster.call("firm/f1", "open", { cash: 4321, holdings: {} });
  const [auditor, operator] = [await grant("auditor"), await grant("operator")];
  await visit(browser, cluster.url(1), async (page) => {
    await signIn(page, "a.b.c");
    await shows(page.getByRole("status"), "bad_token");

    await signIn(page, `Bearer ${operator.token}`);
    await shows(panel(page, "Health"), "All is well");
    await search(page, "firm/f1");
    await shows(panel(page, "History"), "needs a token of role auditor or admin");
    await page.getByRole("button", { name: "Sign out" }).click();

    await signIn(page, auditor.token);
    await shows(panel(page, "History"), "owned: 4321");
    await page.getByRole("button", { name: "Read balance" }).waitFor();
    assert.deepEqual(await page.getByLabel("Method").locator("option").allTextContents(), [
      "balance (view)",
      "cash (view)",
      "authorize_feed (view)",
    ]);
    assert.deepEqual(await page.context().cookies(), []);
    assert(!page.asked.some((url) => url.includes(auditor.token) || url.includes(operator.token)));

    await cluster.crank(["token", "revoke", auditor.id]);
    await shows(page.getByRole("status"), "token_revoked");
    assert.doesNotMatch(await page.locator("body").innerText(), /4321/);
    assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  });
});

test("a list of tasks that a token narrows says so", async () => {
  await visit(browser, `${cluster.url(1)}/#/tasks`, async (page) => {
    await signIn(page, (await grant("monitor")).token);
    await shows(page.locator("main"), "only the handlers of your own requests");
    assert.doesNotMatch(await page.locator("main").innerText(), /No handler waits/);
  });
});
