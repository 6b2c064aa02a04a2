// Carries out the orders of `clients/cases.json`, which come as lines on standard input.

import { type Call, Client, CrankError } from "crankworks-client";

type Order = Record<string, any>;

const shared = new Client({ timeoutMs: 180_000 });

function request({ type, id, method, view, args, key, min_batch }: Order) {
  return view ? { type, id, view, args, minBatch: min_batch } : ({ type, id, method, args, key } as Call);
}

async function carryOut(order: Order): Promise<unknown> {
  const client = order.timeout_ms ? new Client({ timeoutMs: order.timeout_ms }) : shared;
  const { type, id, after, topic, until } = order;
  if (order.do === "send") return client.send(request(order));
  if (order.do === "submit") return client.submit(request(order) as Call);
  if (order.do === "wait") return client.wait(order.request);
  if (order.do === "cancel") return client.cancel(order.request);
  if (order.do === "look_up") return client.lookUp(type, id, order.key);
  if (order.do === "batch") return client.batch(order.requests.map(request));
  const events = [];
  for await (const event of client.feed(type, id, { after, topic, follow: until !== undefined })) {
    if (event.topic === until) break;
    events.push(event);
  }
  return events;
}

// JSON's own functions know no bigint, so one passes through them as a string that ends in "n".
function parse(line: string): Order {
  const marked = line.replace(/"(?:[^"\\]|\\.)*"|-?\d{16,}/g, (it) => (it[0] === '"' ? it : `"${it}n"`));
  return JSON.parse(marked, (_, it) => (typeof it === "string" && /^-?\d+n$/.test(it) ? BigInt(it.slice(0, -1)) : it));
}

function report(_: string, value: unknown) {
  if (value instanceof CrankError) return { outcome: value.outcome, code: value.code, compensated: value.problem.compensated ?? false };
  return typeof value === "bigint" ? `${value}n` : value;
}

// Not `readline`, which also ends a line at U+2028.
let unread = "";
for await (const chunk of process.stdin.setEncoding("utf8")) {
  const lines = (unread + chunk).split("\n");
  unread = lines.pop() ?? "";
  for (const order of lines.map(parse)) {
    void carryOut(order)
      .catch((error) => (error instanceof CrankError ? error : String(error)))
      .then((end) => console.log(JSON.stringify([order.number, end], report).replace(/"(-?\d+)n"/g, "$1")));
  }
}
process.exit();
