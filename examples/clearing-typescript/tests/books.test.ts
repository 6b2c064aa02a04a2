// The clearing house's books, in the simulator. Run these with `crank test`.

import { assert, type Cluster, type Failure, simulate } from "crankworks/test";
import type { Terms } from "../src/terms.ts";

const FIRMS = ["ada", "bob", "cy", "di"];
const [CASH, LIMIT, SHARES, FEE] = [300, 200, 6, 3];

// Funds are thin, so that many fail after one account has taken its posting.
simulate("trades, amendments and busts that race leave exactly the trades that stand", async (cluster) => {
  await open(cluster);
  const names = Array.from({ length: 12 }, (_, number) => `trade/t${number}`);
  const calls = names.flatMap((name, nth) => {
    const earlier = names[cluster.between(0, nth)], amendment = { qty: cluster.between(1, 5), price: 70 };
    const execution = cluster.call(`${name}/execute`, drawTerms(cluster));
    return [execution, cluster.pick([true, false]) ? cluster.call(`${earlier}/amend`, amendment) : cluster.call(`${earlier}/bust`)];
  });
  await Promise.all(calls.map((call) => call.catch((failure: Failure) => assert.equal(failure.outcome, "failed"))));
  const standing = await Promise.all(names.map((name) => cluster.read<Terms | null>(`${name}/terms`)));
  await checkBooks(cluster, standing.filter((terms) => terms !== null));
}, { seeds: 30 });

simulate("nothing is posted after a freeze is confirmed", async (cluster) => {
  await open(cluster);
  const purchase = terms("ada", "bob", 1, 10);
  const racing = cluster.call("trade/t/execute", purchase).then(() => [purchase], () => []);
  await cluster.call("account/bob/freeze", true);
  const frozen = await cluster.read("account/bob/statement");
  await assert.rejects(cluster.call("trade/u/execute", purchase), /is frozen/);
  await checkBooks(cluster, await racing);
  assert.deepEqual(await cluster.read("account/bob/statement"), frozen);
}, { seeds: 30 });

simulate("a sale takes the oldest lots", async (cluster) => {
  await open(cluster);
  await cluster.call("trade/1/execute", terms("ada", "bob", 3, 10));
  await cluster.call("trade/2/execute", terms("ada", "cy", 2, 20));
  await cluster.call("trade/3/execute", terms("di", "ada", SHARES + 1, 30));
  assert.deepEqual(await cluster.read("account/ada/lots", "ACME"), [{ qty: 2, price: 10 }, { qty: 2, price: 20 }]);
}, { seeds: 3 });

simulate("a cycle settles what no firm could afford alone, or settles nothing", async (cluster) => {
  await open(cluster);
  const ring = FIRMS.map((firm, nth) => terms(firm, FIRMS[(nth + 1) % 4], 100, 1000));
  await cluster.call("cycle/day/enter", ring);
  const tooDear = await cluster.call("cycle/day/enter", [terms("di", "ada", 1, 1000)]);
  await assert.rejects(cluster.call("cycle/day/settle"), /is over its limit|is short of/);
  await checkBooks(cluster, []);

  await cluster.call("cycle/day/withdraw", tooDear);
  const twice = await Promise.allSettled([cluster.call("cycle/day/settle"), cluster.call("cycle/day/settle")]);
  assert.deepEqual(twice.flatMap((it) => (it.status === "fulfilled" ? [it.value] : [])), [4]);
  await checkBooks(cluster, ring);
}, { seeds: 10 });

async function open(cluster: Cluster): Promise<void> {
  for (const firm of FIRMS) await cluster.call(`account/${firm}/open`, { cash: CASH, limit: LIMIT, holdings: { ACME: SHARES } });
}

function terms(buyer: string, seller: string, qty: number, price: number): Terms {
  return { buyer, seller, symbol: "ACME", qty, price };
}

function drawTerms(cluster: Cluster): Terms {
  const buyer = cluster.between(0, 3), seller = (buyer + cluster.between(1, 3)) % 4;
  return terms(FIRMS[buyer], FIRMS[seller], cluster.between(1, 5), cluster.between(50, 120));
}

/** Every account, the symbol and the house must show these trades and nothing else. */
async function checkBooks(cluster: Cluster, trades: Terms[]): Promise<void> {
  await cluster.settle();
  const sum = (of: (terms: Terms) => number) => trades.reduce((total, it) => total + of(it), 0);
  for (const firm of FIRMS) {
    const side = (it: Terms) => Number(it.buyer === firm) - Number(it.seller === firm);
    const cash = CASH - sum((it) => side(it) * it.qty * it.price + Math.abs(side(it)) * FEE), shares = SHARES + sum((it) => side(it) * it.qty);
    const statement = await cluster.read(`account/${firm}/statement`);
    assert.deepEqual([statement.cash, statement.holdings.ACME ?? 0], [cash, shares], firm);
    assert.ok(cash >= -LIMIT && shares >= 0, firm);
  }
  assert.deepEqual(await cluster.read("symbol/ACME/volume"), { qty: sum((it) => it.qty), notional: sum((it) => it.qty * it.price) });
  assert.equal(await cluster.read("house/main/fees"), 2 * FEE * trades.length);
}
