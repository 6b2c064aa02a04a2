// The console on Tidewater, whose trade is one transaction.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { app, CALM, Cluster, launch, panel, search, shows, visit } from "./stage.js";

const [browser, cluster] = await Promise.all([
  launch(),
  Cluster.start(...CALM, "--app", app("tidewater")),
]);
after(() => (cluster.stop(), browser.close()));

/** Settles 50 shares at 25, and returns what the console says of each of that request's deliveries. */
async function trace(page, contract) {
  const { request } = await cluster.call(contract, "settle", { qty: 50, price: 25 });
  await search(page, request);
  await shows(page.locator(".strip"), "settled");
  const said = [];
  for (const row of await page.getByRole("option").all()) {
    await row.click();
    const id = (await row.getAttribute("id")).replace("delivery-", "");
    said.push(await panel(page, `Delivery ${id}`).textContent());
  }
  return said.join("\n");
}

test("every step of a trade across three kernels is shown", async () => {
  const { buyer, seller, contract } = await cluster.openMarket();
  await visit(browser, cluster.url(1), async (page) => {
    const said = await trace(page, contract);
    for (const words of ["a transaction: ", `${buyer} make`, `${seller} make`]) {
      assert(said.includes(words), `no "${words}" in ${said}`);
    }
  });
});

test("a trade on one kernel shows its calls, and whose rows it changed", async () => {
  let home;
  const open = async (stem, argument) => {
    for (let number = 1; ; number++) {
      const { kernel } = await cluster.call(stem + number, "open", argument);
      if (kernel === (home ??= kernel)) return stem + number;
    }
  };
  const buyer = await open("firm/ada", { cash: 2000, holdings: {} });
  const seller = await open("firm/bob", { cash: 0, holdings: { ACME: 70 } });
  const terms = { buyer: buyer.slice(5), seller: seller.slice(5), symbol: "ACME" };
  const contract = await open("contract/near", terms);
  await visit(browser, cluster.url(1), async (page) => {
    assert.match(await trace(page, contract), new RegExp(`Called.*${buyer} make.*${seller} make`));
    await shows(page.locator(".crank tr"), `${buyer} escrow["cash"].owned2000750`);
    await shows(page.locator(".crank tr"), `${seller} escrow["shares/ACME"].owned7020`);
  });
});
