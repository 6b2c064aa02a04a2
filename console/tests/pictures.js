// Takes a picture of every page, to be looked at: `node tests/pictures.js FOLDER`.
//
// The script and the style come from `dist`, so a change needs only `npm run build`.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { pretend } from "./large.js";
import { app, Cluster, launch, open, shows } from "./stage.js";

const [folder] = process.argv.slice(2);
const [browser, cluster] = await Promise.all([launch(), Cluster.start("--kernels", "6")]);

async function tab(url, { prepare, ...options } = {}) {
  const built = (route) => {
    const name = new URL(route.request().url()).pathname;
    return route.fulfill({ path: fileURLToPath(new URL(`../dist${name}`, import.meta.url)) });
  };
  const both = async (page) => (await page.route("**/console.{js,css}", built), prepare?.(page));
  return open(browser, url, { ...options, prepare: both });
}

async function take(page, name, hash) {
  if (hash) await page.evaluate((hash) => (location.hash = hash), hash);
  await sleep(500);
  await page.waitForFunction(() => !document.querySelector(".loading"));
  await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
  if (page.faults[0]) console.error(name, page.faults.splice(0));
}

const dark = { colorScheme: "dark", viewport: { width: 1440, height: 720 } };
const wall = { viewport: { width: 1920, height: 1080 } };
const troubles = {};
const large = await tab(cluster.url(1), {
  ...wall,
  colorScheme: "dark",
  prepare: (it) => pretend(it, troubles),
});

await cluster.crank(["deploy", app("probe")]);
const { buyer, seller, contract } = await cluster.openMarket();
await cluster.trade("--firms 300 --contracts 3000 --rate 1000");
const [front, page] = [await tab(cluster.url(3), dark), await tab(cluster.url(3))];
await take(page, "no-incidents", "#/incidents");
const { request } = await cluster.call(contract, "settle", { qty: 50, price: 25 });
await cluster.call(contract, "settle", { qty: 20, price: 26 });
await cluster.call("puppet/a", "perform", [{ Send: ["b", ["Panic"]] }, { After: [3600000, []] }]);
await cluster.call("puppet/a", "perform", [{ Call: ["b", [{ Add: -5 }]] }, "Panic"], {
  mayFail: true,
});

await take(page, "request", `#/requests/${request}`);
await page
  .getByRole("option")
  .filter({ hasText: `${buyer} exchange` })
  .last()
  .click();
await page.setViewportSize({ width: 1440, height: 720 });
await take(page, "request");
await take(page, "actor", `#/actors/${buyer}`);
await page.getByLabel("Method").selectOption("open");
await take(page, "actor");
await cluster.call(seller, "split", null);
await take(page, "split-actor", `#/actors/${seller}`);
await take(page, "branch", `#/actors/${seller}@branch-1`);
await take(page, "actor-with-timer", "#/actors/puppet/a");
await take(page, "no-actor", "#/actors/nothing/here");
const waits = JSON.stringify([{ Emit: "waiting" }, { Call: ["d", [{ Sleep: 3600000 }]] }]);
await cluster.crank(["call", "puppet/c", "perform", waits, "--async"]);
for (const list of ["tasks", "logs"]) await take(page, list, `#/${list}`);
await cluster.crank(["call", contract, "settle", '{"qty": 1, "price": 9}', "--key", "PO-1042"]);
await take(page, "key", `#/keys/${contract}/PO-1042`);
await take(page, "actors", "#/actors/firm");
await take(page, "incidents", "#/incidents");
await page.getByRole("button", { name: "Make a call" }).click();
await take(page, "remedy");
await cluster.crank(["deploy", app("tidewater-next")]);
await take(page, "apps", "#/apps");
await take(page, "overview", "#/");
await take(large, "large");

Object.assign(troubles, { halted: [158], down: [48, 222], behind: [272] });
const offline = await tab(await cluster.openExport());
await take(offline, "export");
await take(offline, "export-kernel", "#/kernels/1");
await take(offline, "export-actor", `#/actors/${buyer}`);

await cluster.crank(["fault", "diverge", "--node", "2", "--kernel", "1"]);
await shows(front.getByRole("alert"), "Halted");
await take(front, "overview-halted");
await take(page, "kernel", "#/kernels/1");
await take(page, "hot-actor", await page.locator("a[href*=actors]").first().getAttribute("href"));
await take(page, "node", "#/nodes/2");
await take(large, "large-halted");
await large.emulateMedia({ colorScheme: "light" });
await large.setViewportSize({ width: 1440, height: 900 });
troubles.down.push(46, 47);
await shows(large.getByRole("alert"), "No majority");
await take(large, "large-lost");
await take(large, "large-kernel", "#/kernels/9");
cluster.kill(3);
await shows(front.getByRole("alert"), "No contact");
await take(front, "no-contact");
const secure = await Cluster.start("--secure");
await take(await tab(secure.url(1)), "sign-in");
await browser.close();
