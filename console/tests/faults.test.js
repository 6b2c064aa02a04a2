// A real cluster is hurt while it trades, and the console must show it.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, launch, panel, shows, until, visit } from "./stage.js";

const browser = await launch();
after(() => browser.close());

async function trading(context) {
  const cluster = await Cluster.start();
  context.after(cluster.stop);
  await cluster.trade();
  return cluster;
}

const cell = (page, kernel, node) =>
  page.locator(`[data-kernel="${kernel}"] [data-node="${node}"]`);
const figure = (page, name) => panel(page, name).locator(".figure");

test("a leader is killed, another takes over, and a lost majority is an alarm", async (context) => {
  const cluster = await trading(context);
  await visit(browser, cluster.url(3), async (page) => {
    await shows(figure(page, "Throughput"), /^[1-9]/);
    await shows(figure(page, "Wait"), /\d m?s$/);
    await shows(cell(page, 0, 1), "leads");

    cluster.kill(1);
    await shows(cell(page, 0, 1), "unreachable");
    await shows(cell(page, 0, 2).or(cell(page, 0, 3)), "leads");
    await shows(figure(page, "Health"), "1 node down");
    await shows(page.locator(".news li"), /Kernels? 0\b.* now led by nodes? .*[23]/);

    cluster.kill(2);
    await shows(page.getByRole("alert"), /No majority.*Kernels 0, 1, 2, 3 and control/);
    await shows(figure(page, "Health"), "4 kernels stopped");
    await shows(figure(page, "Throughput"), /^0 /);
    await page.getByRole("link", { name: "Incidents" }).click();
    await shows(page.locator("main"), /did not answer.*None can be shown/);
    await page.getByRole("link", { name: "Overview" }).click();

    [1, 2].forEach((node) => cluster.restart(node));
    await shows(figure(page, "Health"), "All is well");
    await shows(figure(page, "Throughput"), /^[1-9]/);

    // What the console's own node last said must not pass for the present.
    cluster.kill(3);
    await shows(page.getByRole("alert"), "No contact");
    await page.locator(".stale .tiles").waitFor();
  });
});

test("a replica diverges, the alarm is on every page, and a repair ends it", async (context) => {
  const cluster = await trading(context);
  await visit(browser, cluster.url(3), async (page) => {
    const alarm = page.getByRole("alert").filter({ hasText: "Halted" });
    await shows(figure(page, "Health"), "All is well");
    assert.equal(await alarm.count(), 0);

    await cluster.crank(["fault", "diverge", "--node", "2", "--kernel", "1"]);
    await shows(alarm, /Kernel 1 on node 2 diverged from the majority at batch \d/);
    await shows(cell(page, 1, 2), "halted");
    await until("the tab's title", async () => (await page.title()).includes("HALTED"));

    await page.getByRole("link", { name: "Apps" }).click();
    await shows(page.locator(".types h3"), "contract");
    await alarm.getByRole("link", { name: "Inspect" }).click();
    await shows(panel(page, "Hottest vats").locator("td"), /firm\/|contract[#/]/);
    await page.locator("tr", { hasText: "Node 2" }).getByRole("button", { name: "Repair" }).click();
    await page.getByRole("dialog").getByRole("button", { name: "Repair" }).click();

    await page.getByRole("link", { name: "Overview" }).click();
    await shows(figure(page, "Health"), "All is well");
    assert.equal(await alarm.count(), 0);
  });
});
