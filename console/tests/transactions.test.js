// The console on Tidewater, whose trade is one transaction.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { app, CALM, Cluster, launch, panel, search, shows, until, visit } from "./stage.js";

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
    await page
      .getByRole("option")
      .filter({ hasText: `${buyer} make` })
      .first()
      .click();
    await page.getByRole("link", { name: "Step through this actor" }).click();
    await shows(page.getByRole("heading"), buyer);
  });
});

test("a firm's history tells a rejected trade from a settled one", async () => {
  const { buyer, contract } = await cluster.openMarket("apart");
  await cluster.call(contract, "settle", { qty: 50, price: 1 });
  const { result } = await cluster.call(contract, "settle", { qty: 9000, price: 1 });
  assert.equal(result.status, "rejected");
  await until("the hold's release", async () => {
    const { deliveries } = await cluster.crank(["changes", cluster.url(1), buyer]);
    return deliveries.filter((it) => /commit/.test(it.message.step)).length === 2;
  });
  await visit(browser, `${cluster.url(1)}/#/actors/${buyer}`, async (page) => {
    const changes = page.getByRole("listbox", { name: "Changes" }).getByRole("option");
    await shows(changes, /roll back call/);
    assert.equal(await changes.filter({ hasText: "commit" }).count(), 1);
    await changes.filter({ hasText: "roll back" }).click();
    await shows(panel(page, "Chosen delivery"), "a transaction: roll back call");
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

test("a split firm's history goes on through its branches, and can be entered at a time", async () => {
  await cluster.call("firm/wide", "open", { cash: 9000, holdings: {} });
  await cluster.call("firm/other", "open", { cash: 0, holdings: { ACME: 900 } });
  await cluster.call("firm/wide", "split", null);
  const settle = async (number) => {
    const contract = `contract/wide${number}`;
    await cluster.call(contract, "open", { buyer: "wide", seller: "other", symbol: "ACME" });
    await cluster.call(contract, "settle", { qty: 100 + number, price: 1 });
  };
  for (let number = 1; number <= 3; number++) await settle(number);
  const between = Date.now();
  for (let number = 4; number <= 6; number++) await settle(number);

  await visit(browser, `${cluster.url(1)}/#/actors/firm/wide`, async (page) => {
    const changes = page.getByRole("listbox", { name: "Changes" }).getByRole("option");
    const trade = (number) => new RegExp(`(?<![.\\d])10${number}\\b`);
    await shows(panel(page, "Split"), /With its branches it owns.*cash: 8379/);
    for (let number = 1; number <= 6; number++) await shows(changes, trade(number));
    await shows(changes, /^20\d\d-\d\d-\d\d .*branch \d/);

    const time = new Date(between).toISOString().replace("Z", "");
    await page.getByLabel("Time (UTC)").evaluate((input, time) => (input.value = time), time);
    await page.getByRole("button", { name: "Go there" }).click();
    await until("the earlier page", () => page.url().endsWith(String(between)));
    await changes
      .filter({ hasText: trade(6) })
      .first()
      .waitFor({ state: "detached" });
    await shows(changes, trade(3));
    assert.equal(await changes.filter({ hasText: trade(4) }).count(), 0);
    await page.getByRole("button", { name: "Forward" }).click();
    await shows(changes, trade(6));
  });
});

test("stepping through a split firm's history under load skips no change", async () => {
  await cluster.call("firm/hub", "open", { cash: 1_000_000, holdings: {} });
  await cluster.call("firm/spoke", "open", { cash: 0, holdings: { ACME: 900 } });
  await cluster.call("firm/hub", "split", null);
  const trade = async (number, times) => {
    const contract = `contract/hub${number}`;
    await cluster.call(contract, "open", { buyer: "hub", seller: "spoke", symbol: "ACME" });
    while (times-- > 0) await cluster.call(contract, "settle", { qty: 1, price: 1 });
  };
  const began = Date.now();
  await Promise.all([trade(0, 70), trade(1, 3), trade(2, 30), trade(3, 9)]);
  const names = [
    "firm/hub",
    ...(await cluster.crank(["state", cluster.url(1), "firm/hub"])).branches.map((it) => it.actor),
  ];
  const pages = await Promise.all(
    names.map((it) => cluster.crank(["changes", cluster.url(1), it, "--limit", "1000"])),
  );
  const unseen = new Set(
    pages
      .flatMap((it) => it.deliveries)
      .filter((it) => it.time_ms > began)
      .map((it) => it.id),
  );
  assert(unseen.size > 0);

  await visit(browser, `${cluster.url(1)}/#/actors/firm/hub/@${began}`, async (page) => {
    const chosen = panel(page, "History").getByRole("option", { selected: true });
    while (unseen.size > 0) {
      const id = await chosen.getAttribute("id");
      unseen.delete(id.replace("delivery-", ""));
      if (unseen.size === 0) break;
      await page.getByRole("button", { name: "Forward" }).click();
      await until("the next change", async () => {
        assert.doesNotMatch(
          await panel(page, "History").innerText(),
          /Nothing more/,
          [...unseen].join(),
        );
        return (await chosen.getAttribute("id")) !== id;
      });
    }
  });
});

test("a paused firm is on the overview, and a trade with it is told so", async () => {
  await cluster.call("firm/still", "open", { cash: 50, holdings: {} });
  await cluster.call("firm/busy", "open", { cash: 0, holdings: { ACME: 5 } });
  await cluster.call("contract/still", "open", { buyer: "still", seller: "busy", symbol: "ACME" });
  await cluster.crank(["vat", "pause", "firm/still", "--note", "default declared"]);
  await visit(browser, cluster.url(1), async (page) => {
    await shows(panel(page, "Health"), /1 vat paused.*Paused: firm/);
    await search(page, "contract/still");
    await page.getByLabel("Method").selectOption("settle");
    await page.getByLabel("qty").fill("1");
    await page.getByLabel("price").fill("1");
    await page.keyboard.press("Enter");
    await shows(page.locator("main"), /is paused/);
  });
  await cluster.crank(["vat", "resume", "firm/still"]);
});

test("a trade is found by its key in an export on S3", async () => {
  await cluster.crank(["call", "firm/keyed", "open", '{"cash": 7}', "--key", "PO 3 of 7"]);
  await visit(
    browser,
    await cluster.openExport(`${await cluster.startBucket()}/export`),
    async (page) => {
      await search(page, "firm/keyed key PO 3 of 7");
      await shows(page.getByRole("listbox", { name: "Deliveries" }), "firm/keyed open");
      await search(page, "firm/keyed key never");
      await shows(page.locator("main"), /no request to firm\/keyed has the key/);
    },
  );
});
