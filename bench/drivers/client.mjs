// Settles trades with the TypeScript client whose built entry point is named first.

import assert from "node:assert/strict";
import { pathToFileURL } from "node:url";

const [entry = "", json = ""] = process.argv.slice(2);
const { Client } = await import(pathToFileURL(entry).href);
const orders = JSON.parse(json);
const client = new Client({ urls: orders.urls });

const [beganMs, cpu] = [performance.now(), process.cpuUsage()];
/** @type {number[]} */
const waitsMs = [];
let settled = 0;

function trade() {
  const id = `c${Math.floor(Math.random() * orders.contracts)}`;
  return { type: "contract", id, method: "settle", args: { qty: 2, price: 10 } };
}

/** @param {() => Promise<{ result?: { status: string } }[]>} send */
async function keepOn(send) {
  while (performance.now() < beganMs + 1000 * orders.seconds) {
    const sentMs = performance.now();
    const ends = await send();
    waitsMs.push(performance.now() - sentMs);
    for (const end of ends) assert(end.result?.status === "settled", "a trade did not settle");
    settled += ends.length;
  }
}

const many = { length: orders.in_flight };
if (orders.way === "batches") await keepOn(() => client.batch(Array.from(many, trade)));
else await Promise.all(Array.from(many, () => keepOn(async () => [await client.send(trade())])));

const { user, system } = process.cpuUsage(cpu);
const seconds = (performance.now() - beganMs) / 1000;
console.log(JSON.stringify({ settled, seconds, cpu_s: (user + system) / 1e6, waits_ms: waitsMs }));
client.close();
