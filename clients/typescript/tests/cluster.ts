// Against a real secure cluster, which `crates/cli/tests/cluster/clients.rs` starts and harms.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { type Call, Client, CrankError, type Events, type Read } from "crankworks-client";

const timeoutMs = 180_000;
const client = new Client({ timeoutMs });

const perform = (id: string, ...args: unknown[]): Call => ({ type: "puppet", id, method: "perform", args });
const peek = (id: string, ...args: unknown[]): Read => ({ type: "puppet", id, view: "peek", args });

async function order(words: string) {
  console.log(words);
  await once(process.stdin.ref().resume(), "data");
  process.stdin.unref();
}

async function expect(client: Client, request: Call | Read, outcome: string, code: string) {
  await assert.rejects(client.send(request), { outcome, code });
  await assert.rejects(Promise.reject((await client.batch([request]))[0]), { outcome, code });
}

async function all(events: Events) {
  const heard = [];
  for await (const event of events) heard.push(event);
  return heard;
}

test("a burst of calls makes only a few handshakes", async ({ mock }) => {
  const fresh = new Client({ timeoutMs, urls: client.node }), connect = mock.method(tls, "connect");
  // The door refuses these for good, so none is sent again on a connection of its own.
  await Promise.all(Array.from({ length: 300 }, () => assert.rejects(fresh.send(perform("burst", 89014103211118510720n)), { code: "bad_json" })));
  assert(connect.mock.callCount() < 100, `${connect.mock.callCount()} handshakes`);
  fresh.close();
});

test("lists and snapshots", async () => {
  const saved = await client.submit(perform("listed/1", { Add: 1 }, { Emit: "hi" }, { Sleep: 3_600_000 }));
  const snapshot = await client.takeSnapshot({ close: true });
  const page = await client.logs({ type: "puppet", id: "listed/1" });
  await client.send(perform("listed/1", { Add: 1 }, { Emit: "again" }));
  const ids = [];
  for await (const id of client.actors("puppet", { prefix: "listed" })) ids.push(id);
  assert.deepEqual(ids, ["listed/1"]);
  const task = (await client.tasks()).tasks.find((it) => it.request === saved.request);
  assert.equal(task?.waits[0]?.for, "sleep");
  const later = await client.logs({ type: "puppet", id: "listed/1", after: page.next });
  assert.deepEqual([page.lines.length, later.lines.length], [1, 1]);
  assert.deepEqual((await client.readAt(snapshot.id, "puppet", "listed/1", "peek", ["Count"])).result, ["1"]);
  assert((await client.snapshots()).some((it) => it.id === snapshot.id && it.close));
});

test("integers, ids and keys arrive as they are", async () => {
  const largest = 2n ** 64n - 1n;
  for (const id of ["..", "a/b?c#d %2F+é\u2028"]) {
    const script = [{ Put: [largest, id] }, { Add: -(2n ** 63n) }, { Emit: id }, "Count"];
    const call = { ...perform(id, ...script), key: `clé ${id.length}` };
    const answer = await client.send(call);
    assert.deepEqual(answer.result, ["-9223372036854775808"]);
    assert.deepEqual(await client.lookUp("puppet", id, call.key), answer);
    assert.equal(await client.lookUp("puppet", id, call.key, { principal: "another" }), undefined);
    assert.equal((await client.trace(answer.request ?? "")).deliveries[0]?.request, answer.request);
    const feed = client.feed("puppet", id, { follow: false });
    assert.deepEqual((await all(feed)).map((it) => [it.topic, it.request]), [[id, answer.request]]);
    assert.deepEqual(await all(feed), []);
    assert.deepEqual(await client.batch([call]), [answer]);
    const read = await client.send({ ...peek(id, { Get: largest }), minBatch: answer.batch });
    assert.deepEqual(read.result, [id]);
    assert((await client.kernels()).includes(answer.kernel));
    const events = client.events(answer.kernel, { id, follow: false });
    assert.deepEqual(
      (await all(events)).map((event) => event.topic),
      [id],
    );
    assert.deepEqual(await all(events), []);
  }
  await expect(client, perform("i", { Add: 2 ** 53 + 1 }), "refused", "bad_argument");
});

test("a certificate is read however it was saved", async () => {
  const pem = "\ufeff" + readFileSync(process.env.CRANK_CA_CERT!, "utf8").replaceAll("\n", "\r\n");
  process.env.HOME = resolve(mkdtempSync("home"));
  for (const encoding of ["utf8", "utf16le"] as const) {
    writeFileSync(`${process.env.HOME}/ca.pem`, pem, encoding);
    assert.deepEqual(await new Client({ caCert: "~/ca.pem", timeoutMs: 180_000 }).kernels(), [0, 1]);
  }
});

test("a long batch keeps its order, and so do more reads than there are connections", async () => {
  const rows = Array.from({ length: 7 }, (_, n) => `${n}`.repeat(2000));
  await client.send(perform("b", ...rows.map((row, n) => ({ Put: [n, row] }))));
  const reads = Array.from({ length: 3000 }, (_, n) => peek("b", { Get: n % 7 }));
  const singly = await Promise.all(reads.slice(0, 300).map((read) => client.send<string[]>(read)));
  for (const [ends, length] of [
    [await client.batch<string[]>(reads), 3000],
    [singly, 300],
  ] as const) {
    assert.equal(ends.filter((end, n) => "result" in end && end.result[0] === rows[n % 7]).length, length);
  }
});

test("each call and event happens once while nodes are killed", async () => {
  const counts: number[] = [];
  const heard: string[] = [];
  const kernel = await client.kernelOf("puppet", "k");
  const quiet = new AbortController();
  let isStopped = false;

  async function work(atOnce: number) {
    // The sleep keeps most calls saved but unanswered, which is when a kill hurts.
    const call = perform("k", { Add: 1 }, "Count", { Emit: "added" }, { Sleep: 30 });
    while (!isStopped) {
      for (const end of atOnce > 1
        ? await client.batch(Array(atOnce).fill(call))
        : [await client.send(call)]) {
        if (end instanceof CrankError) throw end;
        counts.push(Number(end.result));
      }
    }
  }
  async function listen() {
    const events = client.events(kernel, { after: "0", id: "k", signal: quiet.signal });
    for await (const event of events) heard.push(event.cursor);
  }
  async function hear(enough: number) {
    for (const deadline = Date.now() + timeoutMs; heard.length < enough; await sleep(10)) {
      assert(Date.now() < deadline);
    }
  }
  async function harm() {
    for (let round = 0; round < 3; round++) {
      await hear(counts.length + 200);
      await order(`kill ${client.node}`);
      await hear(counts.length + 200);
      await order("restart");
    }
  }

  const listener = assert.rejects(listen(), { name: "AbortError" });
  try {
    await Promise.all([harm().finally(() => (isStopped = true)), ...[1, 1, 1, 1, 20].map(work)]);
    await hear(counts.length);
  } finally {
    quiet.abort();
  }
  await listener;
  assert.deepEqual(
    counts.toSorted((a, b) => a - b),
    counts.map((_, index) => index + 1),
  );
  assert.deepEqual((await client.read("puppet", "k", "peek", ["Count"])).result, [`${counts.length}`]);
  const emitted = await all(client.events(kernel, { id: "k", follow: false }));
  assert.deepEqual(
    heard,
    emitted.map((event) => event.cursor),
  );
  assert.equal(heard.length, counts.length);
});
