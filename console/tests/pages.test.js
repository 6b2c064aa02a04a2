// What an operator and an auditor do in the console, on one cluster that trades all the while.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { pretend } from "./large.js";
import { app, CALM, Cluster, launch, panel, search, shows, until, visit } from "./stage.js";

const [browser, cluster] = await Promise.all([launch(), Cluster.start(...CALM)]);
after(() => (cluster.stop(), browser.close()));
await cluster.crank(["deploy", app("probe")]);
const { buyer, seller, contract, kernels } = await cluster.openMarket();
await cluster.trade();

/** From a settlement's waterfall to the buyer's past, and back and forth in that, by keyboard. */
async function follow(page) {
  const deliveries = page.getByRole("listbox", { name: "Deliveries" });
  const rows = deliveries.getByRole("option");
  await rows.first().waitFor();
  await shows(page.locator(".strip"), /"settled".*on 3 kernels/);
  const steps = [`${buyer} exchange`, `${seller} decide`, `${contract} settle`];
  for (const [place, step] of steps.entries()) await shows(rows, `kernel ${kernels[place]}${step}`);
  const texts = await rows.allTextContents();
  const commit = texts.findLastIndex((it) => it.includes(`${buyer} exchange`));
  for (let step = 0; step < commit; step++) {
    await deliveries.press("ArrowDown");
    await rows
      .nth(step + 1)
      .and(page.locator("[aria-selected=true]"))
      .waitFor();
  }
  await shows(page.locator(".crank tr"), /escrow\["cash"\]\.owned1000000998750 −1250/);

  await page.getByRole("link", { name: "Step through this actor" }).click();
  const [changes, chosen] = [
    page.getByRole("listbox", { name: "Changes" }),
    panel(page, "Chosen delivery"),
  ];
  await shows(chosen, /owned1000000998750/);
  await changes.press("ArrowLeft");
  await shows(chosen, /exchange.*escrow\["cash"\]\.outgoing.*1250/);
  await changes.press("ArrowRight");
  await chosen
    .filter({ hasText: /owned1000000998750/ })
    .getByRole("button", { name: "Show its maps" })
    .click();
  await shows(chosen.locator("tr"), /^escrow"shares\/ACME".*owned: 50\b/);
}

test("a settlement is made from a form, and followed across three kernels, live and offline", async () => {
  let trace;
  await visit(browser, cluster.url(1), async (page) => {
    await search(page, contract);
    await page.getByLabel("Method").selectOption("settle");
    await page.getByLabel("qty").fill("50");
    await page.getByLabel("price").fill("25");
    await page.keyboard.press("Enter");
    await shows(page.locator("output"), "settled");
    await page.getByRole("link", { name: "Trace this request" }).click();
    trace = await until("its address", () => /#\/requests\/.*/.exec(page.url())?.[0]);
    await follow(page);
  });

  const offline = await cluster.openExport();
  await visit(browser, offline + trace, async (page) => {
    await follow(page);
    await search(page, `kernel ${kernels[0]}`);
    await panel(page, "Deliveries").getByRole("link").first().click();
    await page.getByRole("listbox", { name: "Deliveries" }).waitFor();
    assert.deepEqual(
      page.asked.filter((url) => /\/v1\/(?!token|history)/.test(url)),
      [],
    );
  });
  const headers = { Origin: "http://elsewhere.example" };
  assert.equal((await fetch(`${offline}v1/token`, { headers })).status, 403);
});

test("a split firm's page says so, and leads to its branches and back", async () => {
  await cluster.call("firm/wide", "open", { cash: 8000, holdings: {} });
  await visit(browser, `${cluster.url(1)}/#/actors/firm/wide`, async (page) => {
    await shows(panel(page, "State").locator("tr"), /"cash".*owned: 8000/);
    assert.equal(await panel(page, "Split").count(), 0);
    await cluster.call("firm/wide", "split", null);
    await page.reload();
    const changes = page.getByRole("listbox", { name: "Changes" }).getByRole("option");
    await changes
      .filter({ hasNotText: /branch \d: / })
      .last()
      .click();
    await page.getByRole("button", { name: "Show its maps" }).click();
    await shows(panel(page, "Chosen delivery"), /With its branches it owned.*cash: 8000/);
    assert.equal(await panel(page, "Split").getByRole("link").count(), 4);
    await shows(panel(page, "Split"), /With its branches it owns.*cash: 8000/);

    await panel(page, "Split").getByRole("link", { name: "Branch on kernel 2" }).click();
    await shows(page.locator(".heading"), /firm\/wide@branch-2.*on kernel 2.*a branch of/);
    // A branch has no account until it trades.
    await shows(panel(page, "State").locator("tr"), /generation: 1/);
    await page.locator(".heading").getByRole("link", { name: "firm/wide" }).click();
    await panel(page, "Split").waitFor();
  });
});

test("an actor's data is only ever text, and its integers keep every digit", async () => {
  const markup = `<img src=x onerror="document.title='owned'">`;
  const name = `puppet/${markup}/?#\u202e`;
  const script = `[{"Put": [18446744073709551615, ${JSON.stringify(markup)}]}, {"After": [3600000, []]}]`;
  await cluster.call(name, "perform", script);
  await visit(browser, cluster.url(2), async (page) => {
    await search(page, name);
    await shows(page.getByRole("heading"), `puppet/${markup}/?#\\u{202e}`);
    await shows(panel(page, "State").locator("tr"), /^18446744073709551615"<img src=x/);
    await shows(panel(page, "History"), "<img src=x");
    await shows(panel(page, "Timers").locator("td"), /^20\d\d-/);
    assert.equal(await page.locator("img").count(), 0);

    await page.getByLabel("Method").selectOption("perform");
    await page.getByLabel("argument").fill(`[{"Add": 9007199254740993}, "Count"]`);
    await page.keyboard.press("Enter");
    await shows(page.locator("output"), "9007199254740993");
  });
});

test("stepping back goes on past what was first fetched, to an actor's first change", async () => {
  for (let count = 0; count < 30; count++)
    await cluster.call("puppet/long", "perform", [{ Add: 1 }]);
  await visit(browser, `${cluster.url(2)}/#/actors/puppet/long`, async (page) => {
    for (let count = 30; count > 0; count--) {
      await shows(panel(page, "Chosen delivery"), `State after it{count: ${count},`);
      await page.getByRole("button", { name: "Back" }).click();
    }
    await shows(panel(page, "History"), "Nothing more changed it");
  });
});

test("a call whose answer is lost is applied once when it is sent again", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/once`, async (page) => {
    const lose = async (route) => (await route.fetch({ timeout: 0 }), route.abort());
    await page.route("**/perform", lose, { times: 1 });
    await page.getByLabel("Method").selectOption("perform");
    await page.getByLabel("argument").fill(`[{"Add": 7}, "Count"]`);
    const call = page.getByRole("button", { name: "Call perform" });
    await call.click();
    await shows(panel(page, "Call"), "it may have been saved");
    for (const count of ["7", "14"]) {
      await call.click();
      await shows(page.locator("output"), `["${count}"]`);
      await page.getByRole("button", { name: "New call" }).click();
    }
  });
});

/** Fills in the form of a puppet's page with a call that adds 7. */
async function prepareCall(page) {
  await page.getByLabel("Method").selectOption("perform");
  await page.getByLabel("argument").fill(`[{"Add": 7}, "Count"]`);
  return page.getByRole("button", { name: "Call perform" });
}

test("a second click or Enter after the answer is no second call", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/twice`, async (page) => {
    const call = await prepareCall(page);
    await call.click();
    await shows(page.locator("output"), `["7"]`);
    assert(await call.isDisabled());
    await call.click({ force: true });
    await page.getByLabel("argument").press("Enter");

    await page.getByLabel("argument").fill(`[{"Add": 100}, "Count"]`);
    await call.click();
    await shows(page.locator("output"), `["107"]`);
    assert.equal(page.asked.filter((url) => url.endsWith("/perform")).length, 2);
  });
});

test("a call whose answer and node are lost is applied once through another node", async () => {
  const onNode = (node) => (url) => url.origin === cluster.url(node);
  await visit(
    browser,
    `${cluster.url(1)}/#/actors/puppet/moved`,
    async (page) => {
      await shows(page.locator(".where"), "node 1");
      const lose = async (route) => (await route.fetch({ timeout: 0 }), route.abort());
      await page.route("**/perform", lose, { times: 1 });
      await (await prepareCall(page)).click();
      await shows(panel(page, "Call"), "it may have been saved");
      await page.route(onNode(1), (route) => route.abort());
      await page.getByRole("link", { name: "Use node 2" }).click();

      await shows(page.locator(".where"), "node 2");
      assert.equal(page.url(), `${cluster.url(2)}/#/actors/puppet/moved`);
      await (await prepareCall(page)).click();
      assert.match(await page.locator("output").innerText(), /\["7"\]/);

      // The first node's storage still has the key.
      await page.unrouteAll();
      await page.goto(`${cluster.url(1)}/#/actors/puppet/moved`);
      const call = await prepareCall(page);
      await shows(panel(page, "Call"), /not heard the outcome of a call with \[\{"Add": 7/);
      await call.click();
      await shows(panel(page, "Call"), /No new call was made.*The earlier call/);
      await page.getByRole("button", { name: "New call" }).click();
      await call.click();
      await shows(page.locator("output"), /^\["14"\]/);
    },
    { alsoAsks: cluster.url(2) },
  );
});

test("once a lost answer is found by its key, the same values make a new call", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/found`, async (page) => {
    const lose = async (route) => (await route.fetch({ timeout: 0 }), route.abort());
    await page.route("**/perform", lose, { times: 1 });
    await (await prepareCall(page)).click();
    await shows(panel(page, "Call"), "it may have been saved");
    await page.locator(".sent").getByRole("link").click();
    await shows(page.locator(".strip"), `["7"]`);
    await page.goBack();
    await (await prepareCall(page)).click();
    assert.match(await page.locator("output").innerText(), /^\["14"\]/);
  });
});

test("an answer stands beside what was sent, though the form has changed since", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/slow`, async (page) => {
    const change = async (route) => {
      await page.getByLabel("argument").fill(`[{"Add": 100}]`);
      await route.continue();
    };
    await page.route("**/perform", change);
    await (await prepareCall(page)).click();
    await shows(page.locator("output"), `["7"]`);
    assert.match(await panel(page, "Call").innerText(), /Sent \[\{"Add": 7\}, "Count"\]/);
  });
});

test("a refresh renews a map's second page", async () => {
  const put = (key, value) => ({ Put: [key, value] });
  await cluster.call(
    "puppet/paged",
    "perform",
    Array.from({ length: 12 }, (_, key) => put(key, "old")),
  );
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/paged`, async (page) => {
    await page.getByRole("button", { name: "Next rows" }).click();
    await shows(panel(page, "State").locator("tr"), /^11"old"/);
    await cluster.call("puppet/paged", "perform", [put(11, "new")]);
    await page.getByRole("button", { name: "Refresh" }).click();
    await shows(panel(page, "State").locator("tr"), /^11"new"/);
  });
});

test("a call's key is shown, can be given, and finds the call", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/keyed`, async (page) => {
    await (await prepareCall(page)).click();
    await shows(page.locator("output"), `["7"]`);
    await panel(page, "Call")
      .getByRole("link", { name: /^\w{8}-\w{4}-7/ })
      .click();
    await shows(page.locator(".strip"), `["7"]`);

    await search(page, "puppet/keyed");
    const call = await prepareCall(page);
    await page.getByLabel("Idempotency key").fill("PO 3 of 7");
    await call.click();
    await shows(page.locator("output"), `["14"]`);
    await search(page, "puppet/keyed key PO 3 of 7");
    await shows(page.getByRole("heading"), "Key PO 3 of 7");
    await shows(page.locator(".strip"), `["14"]`);

    await search(page, "puppet/keyed key PO 4");
    await shows(page.locator(".empty"), "Only your own keys were searched");
  });
});

test("history follows a call and a refresh, and Back returns to the same change", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/fresh`, async (page) => {
    const chosen = panel(page, "Chosen delivery");
    await shows(panel(page, "History"), "Nothing changed it");
    await (await prepareCall(page)).click();
    await shows(chosen, "State after it{count: 7,");
    await cluster.call("puppet/fresh", "perform", [{ Add: 1 }]);
    await page.getByRole("button", { name: "Refresh" }).click();
    await shows(chosen, "State after it{count: 8,");

    await page.getByRole("button", { name: "Back" }).click();
    await shows(chosen, /20\d\d-\d\d-\d\d.*State after it{count: 7,/);
    await page.getByRole("link", { name: "Trace its request" }).click();
    await page.getByRole("listbox", { name: "Deliveries" }).waitFor();
    await page.goBack();
    await shows(chosen, "State after it{count: 7,");
  });
});

test("a call stays unknown, and keeps its key, whatever is done before it is sent again", async () => {
  await visit(browser, `${cluster.url(1)}/#/actors/puppet/doubt`, async (page) => {
    const call = async (answer) => {
      if (answer) await page.route("**/perform", answer, { times: 1 });
      await page.getByLabel("Method").selectOption("peek");
      await page.getByLabel("Method").selectOption("perform");
      await page.getByLabel("argument").fill(`[{"Add": 7}, "Count"]`);
      await page.getByRole("button", { name: "Call perform" }).click();
    };
    const told = async () => {
      const said = panel(page, "Call").locator("output, .trouble + p");
      return said.first().innerText();
    };
    const tell = (status, json) => (route) => route.fulfill({ status, json });
    const refuse = (code) => tell(409, { code, outcome: "refused", detail: "no" });

    await call(refuse("paused"));
    assert.match(await told(), /^Refused/);
    // The browser may have sent it to another node first.
    await call(tell(503, { code: "unavailable", outcome: "refused", detail: "no" }));
    assert.match(await told(), /^Unknown/);
    await call(async (route) => (await route.fetch({ timeout: 0 }), route.abort()));
    assert.match(await told(), /^Unknown/);
    await call();
    assert.match(await told(), /"7"/);

    // A proxy's answer says nothing of the outcome.
    await call(async (route) => (await route.fetch({ timeout: 0 }), tell(502, {})(route)));
    assert.match(await told(), /^Unknown/);
    await page.reload();
    await call(refuse("paused"));
    assert.match(await told(), /^Unknown/);
    await call();
    assert.match(await told(), /"14"/);

    // A call that still runs has no result yet, and keeps its key.
    const running = tell(202, { request: "r", batch: 1 });
    await call(async (route) => (await route.fetch({ timeout: 0 }), running(route)));
    assert.match(await told(), /^Running/);
    await call();
    assert.match(await told(), /"21"/);

    // A key that does not carry its age would be applied again once it is forgotten.
    const sent = page.waitForRequest("**/perform");
    await call(tell(200, { result: null, result_cbor: "a1800a", batch: 1 }));
    assert.match(await told(), /cbor a1800a/);
    assert.match(
      (await sent).headers()["idempotency-key"],
      /^\w{8}-\w{4}-7\w{3}-[89ab]\w{3}-\w{12}$/,
    );
  });
});

test("a dead letter is discarded, and a stalled task is mended and closed", async () => {
  await cluster.call("puppet/a", "perform", [{ Send: ["b", ["Panic"]] }]);
  const half = [{ Call: ["b", [{ Add: -5 }]] }, "Panic"];
  await cluster.call("puppet/a", "perform", half, { mayFail: true });
  await visit(browser, `${cluster.url(1)}/#/incidents`, async (page) => {
    const [stalled, letters] = [panel(page, "Stalled tasks"), panel(page, "Dead letters")];
    const remedy = async (list, name, fields) => {
      await list.getByRole("button", { name }).click();
      const dialog = page.getByRole("dialog");
      for (const [label, text] of Object.entries(fields)) await dialog.getByLabel(label).fill(text);
      await dialog.getByRole("button", { name }).click();
      await dialog.waitFor({ state: "detached" });
    };
    await shows(page.getByRole("navigation"), "Incidents 2");

    // Only a recovery makes a kernel refuse this way, so the first answer is made up.
    const json = { code: "may_repeat", outcome: "refused", detail: "puppet/c perform stands" };
    await page.route("**/resolve", (route) => route.fulfill({ status: 409, json }), { times: 1 });
    await letters.getByRole("button", { name: "Retry" }).click();
    const warning = page.getByRole("dialog");
    await warning.getByRole("button", { name: "Retry" }).click();
    await shows(warning, "perform stands");
    await warning.getByRole("checkbox").check();
    await warning.getByRole("button", { name: "Retry" }).click();
    await shows(letters, /Repairs.*failed/s);

    await remedy(letters, "Discard", {});
    await shows(letters, "There are no dead letters");

    // Cut at its last letter, this name would be the actor puppet/puppets.
    await stalled.getByRole("button", { name: "Make a call" }).click();
    const mistyped = page.getByRole("dialog");
    await mistyped.getByLabel("Actor").fill("puppets");
    await mistyped.getByLabel("Method").fill("perform");
    await mistyped.getByLabel("Argument").fill(`[{"Add": 5}]`);
    await mistyped.getByRole("button", { name: "Make a call" }).click();
    await shows(mistyped, "“puppets” is no actor");
    await mistyped.getByRole("button", { name: "Cancel" }).click();
    await mistyped.waitFor({ state: "detached" });

    await remedy(stalled, "Make a call", {
      Actor: "puppet/c",
      Method: "perform",
      Argument: `[{"Add": 5}]`,
    });
    await shows(stalled, /puppet\/c perform.*returned/);
    await remedy(stalled, "Succeed", { Result: `["by hand"]`, Note: "ticket 41" });
    await shows(stalled, "No task has stalled");
  });
  assert.deepEqual((await cluster.crank(["read", "puppet/c", "peek", `["Count"]`])).result, ["5"]);
  const { logbook } = await cluster.crank(["logbook"]);
  assert(logbook.some((it) => it.command === "decide" && it.note === "ticket 41"));
  const accepted = logbook.filter((it) => it.of.accept_repeat).map((it) => it.command);
  assert.deepEqual(accepted, ["retry"]);
});

test("a stalled task shows its open holds, and each remedy says what becomes of them", async () => {
  await cluster.call("puppet/a", "perform", [{ Call: ["b", [{ Add: -5 }]] }, "Panic"], {
    mayFail: true,
  });
  await visit(browser, `${cluster.url(1)}/#/incidents`, async (page) => {
    // A puppet has no escrow, so its hold is made up.
    await page.route("**/stalled*", async (route) => {
      const text = await (await route.fetch()).text();
      const body = text.replace('"holds":[]', '"holds":[{"cents":-70}]');
      await route.fulfill({ contentType: "application/json", body });
    });
    await page.reload();
    const [stalled, dialog] = [panel(page, "Stalled tasks"), page.getByRole("dialog")];
    await shows(stalled, /Open holds.*cents.*-70/s);
    for (const [name, words] of [
      ["Succeed", "holds are committed"],
      ["Fail", "holds are released"],
    ]) {
      await stalled.getByRole("button", { name }).click();
      await shows(dialog, words);
      await page.keyboard.press("Escape");
      await dialog.waitFor({ state: "detached" });
    }
    assert.equal(await stalled.getByRole("button", { name: "Discard" }).count(), 0);
    await page.unrouteAll({ behavior: "wait" });
    await page.reload();
    await stalled.getByRole("button", { name: "Discard" }).click();
    await dialog.getByRole("button", { name: "Discard" }).click();
    await shows(stalled, "No task has stalled");
  });
});

test("a paused vat is resumed, and an upgrade is rolled back", async () => {
  await cluster.crank(["vat", "pause", buyer, "--note", "default declared"]);
  await cluster.crank(["deploy", app("tidewater-next")]);
  await visit(browser, `${cluster.url(1)}/#/kernels/${kernels[0]}`, async (page) => {
    const confirm = async (name) => {
      await page.getByRole("button", { name }).click();
      const sent = page.waitForRequest((request) => request.method() === "POST");
      await page.getByRole("dialog").getByRole("button", { name }).click();
      assert((await sent).headers()["idempotency-key"], `${name} could take effect twice`);
      await page.getByRole("dialog").waitFor({ state: "detached" });
    };
    await search(page, buyer);
    await shows(page.locator(".heading"), "paused: default declared");
    await page.goBack();
    await shows(panel(page, "Paused and parked vats"), "default declared");
    await confirm("Resume");
    await shows(panel(page, "Paused and parked vats"), "Every vat gets its turn");
    await page.getByRole("link", { name: "Apps" }).click();
    await shows(page.locator("tr"), /^0\.2\.0active.*4 of 4/);
    await confirm("Roll back");
    await shows(panel(page, "tidewater 0.1.0").locator("tr"), /^0\.2\.0previous.*4 of 4/);
  });
});

test("320 nodes fit one screen, and one halted replica among them is an alarm", async () => {
  const troubles = {};
  const steps = async (page) => {
    await shows(panel(page, "Health"), /All is well.*64 of 64.*320 of 320/);
    Object.assign(troubles, { halted: [158], down: [11, 12, 13], stuck: [40] });
    await shows(page.getByRole("alert"), "Kernel 31 on node 158 diverged");
    await shows(page.getByRole("alert"), /No majority.*Kernel 2 /);
    await shows(page.locator('[data-kernel="31"] .halted'), "158");
    await shows(page.locator('[data-kernel="40"]'), "Stuck");
    const { y, height } = await page.locator(".cards").boundingBox();
    assert(y + height <= 1080, `the last kernel ends at ${y + height}`);
  };
  const prepare = (page) => pretend(page, troubles);
  await visit(browser, cluster.url(1), steps, { viewport: { width: 1920, height: 1080 }, prepare });
});

test("a phone's screen does not scroll sideways", async () => {
  const steps = async (page) => {
    const width = () => page.evaluate(() => document.documentElement.scrollWidth);
    await panel(page, "Health").waitFor();
    assert.equal(await width(), 390);
    await search(page, contract);
    await panel(page, "Chosen delivery").waitFor();
    assert.equal(await width(), 390);
  };
  await visit(browser, cluster.url(1), steps, { viewport: { width: 390, height: 844 } });
});

test("actors, tasks and log lines are listed", async () => {
  const script = JSON.stringify([{ Call: ["callee", [{ Sleep: 3_600_000 }]] }]);
  await cluster.crank(["call", "puppet/caller", "perform", script, "--async"]);
  await visit(browser, `${cluster.url(1)}/#/actors/firm`, async (page) => {
    await page.getByRole("button", { name: "Next" }).click();
    await shows(page.locator(".ids"), seller.slice(5));
    await page.getByRole("link", { name: seller.slice(5), exact: true }).click();
    await panel(page, "History").waitFor();
    await page.goBack();
    await shows(page.locator(".ids"), seller.slice(5));
    await page.getByLabel("Id begins with").fill("harb");
    await page.keyboard.press("Enter");
    await shows(page.locator(".ids"), /^(harbour\d+)+$/);

    await page.getByRole("link", { name: "Tasks" }).click();
    await shows(page.locator("tr"), /puppet\/caller.*puppet\/callee perform running/);

    await page.getByRole("link", { name: "Logs" }).click();
    await panel(page, "Lines, newest first").locator(".loaded").waitFor();
    await cluster.call("puppet/speaker", "perform", [{ Emit: "just now" }]);
    await shows(page.locator("tr"), /puppet\/speaker.*just now/);
  });
});

test("the search box finds a trade by its key", async () => {
  await cluster.crank(["call", contract, "settle", '{"qty": 1, "price": 1}', "--key", "PO 7/a"]);
  await visit(browser, cluster.url(2), async (page) => {
    await search(page, `${contract}  Key  PO 7/a`);
    await shows(page.getByRole("listbox", { name: "Deliveries" }), `${seller} decide`);
  });
});

test("the page of a running call shows its end", async () => {
  const script = JSON.stringify([{ Sleep: 3_600_000 }]);
  const { request } = await cluster.crank(["call", "puppet/sleeper", "perform", script, "--async"]);
  await visit(browser, `${cluster.url(1)}/#/requests/${request}`, async (page) => {
    await shows(page.locator(".strip"), "None yet");
    await cluster.crank(["cancel", request]);
    await shows(page.locator(".strip"), "failed");
  });
});
