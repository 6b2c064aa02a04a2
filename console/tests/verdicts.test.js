// The console says of sites and of a sealed cluster what the commands say.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, launch, panel, shows, until, visit } from "./stage.js";

const browser = await launch();
after(() => browser.close());

const health = (page) => panel(page, "Health").locator(".figure");
const site = (page, name) =>
  panel(page, "Sites").locator("tr", { hasText: new RegExp(`^${name}`) });

/** Node 1 is in site a, node 2 in b, and so on in turn. */
async function start(context, flags) {
  const cluster = await Cluster.start("--kernels", "1", ...flags.split(" "));
  context.after(cluster.stop);
  return cluster;
}

test("without their standbys idle kernels are an alarm, and a promotion is a warning", async (context) => {
  const cluster = await start(context, "--sites 2 --nodes 6 --replicas 3");
  await cluster.crank(["policy", "--standby", "b"]);
  await visit(browser, cluster.url(1), async (page) => {
    await shows(health(page), "All is well");
    await shows(site(page, "a"), "by a promotion that loses nothing");
    await shows(site(page, "b"), "requests then wait for: crank sites lost b");

    [2, 4, 6].forEach(cluster.kill);
    await shows(page.getByRole("alert"), /waiting for standbys.*crank sites lost b/);
    await shows(panel(page, "Health"), /0 of 1kernels serve/);
    [2, 4, 6].forEach((node) => cluster.restart(node));
    await shows(health(page), "All is well");
    await shows(site(page, "a"), "by a promotion that loses nothing");
  });

  [1, 3, 5].forEach(cluster.kill);
  const recover = (...more) => cluster.crank(["recover", "--dead", "site:a", ...more]);
  const { hash } = await recover();
  await visit(browser, cluster.url(2), async (page) => {
    await shows(health(page), "Sealed");
    await shows(page.getByRole("alert"), /Sealed.*--accept/);
    await shows(page.locator('[data-kernel="0"] [data-node="2"]'), "sealed");
    assert.equal(await page.getByRole("alert").filter({ hasText: "No majority" }).count(), 0);

    await recover("--accept", hash);
    await shows(health(page), "No standbys");
    await shows(panel(page, "Health"), "start nodes with --site a");
    await site(page, "b").waitFor();
  });
});

test("a site that was declared lost is a warning, though its nodes answer", async (context) => {
  const cluster = await start(context, "--sites 3 --nodes 6 --replicas 3");
  await visit(browser, cluster.url(1), async (page) => {
    await shows(health(page), "All is well");
    [3, 6].forEach(cluster.kill);
    await shows(health(page), "Site c down");
    const lose = () => cluster.crank(["sites", "lost", "c"], { mayFail: true });
    await until("the order", async () => (await lose()).site);
    [3, 6].forEach((node) => cluster.restart(node));
    await shows(panel(page, "Health"), /Site c lost.*6 of 6nodes answer/);
    await shows(site(page, "c"), "crank sites back c");
  });
});
