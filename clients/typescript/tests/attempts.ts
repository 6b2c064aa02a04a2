// Against a stand-in for a node, which fails at exactly the worst moments.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { type Call, Client, CrankError, newKey, type Read } from "crankworks-client";

type Reply = [status: number, body: string];

const HANG_UP: Reply = [0, ""];
const SILENCE: Reply = [1, ""];
const CALL = { type: "t", id: "i", method: "m" };

const problem = (status: number, outcome = "refused", more = {}): Reply => [
  status,
  JSON.stringify({ status, code: "c", outcome, detail: "", ...more }),
];
const line = (index: number) => `{"index":${index},"status":200,"result":1,"kernel":0,"batch":1}\n`;
const frame = (cursor: string) => `id: ${cursor}\ndata: {"cursor":"${cursor}"}\n\n`;

/** Gives these replies in turn, and notes what it got. */
async function serve(replies: Reply[], timeoutMs = 180_000, cluster = "a") {
  const got: { request: IncomingMessage; body: string }[] = [];
  const server = createServer(async (request, response) => {
    if (request.url === "/healthz") return void response.writeHead(200, { "crank-cluster": cluster }).end();
    const [status, body] = replies[got.push({ request, body: await text(request) }) - 1]!;
    if (status >= 200) response.writeHead(status, { connection: "crank-direct" }).end(body);
    else if (status === HANG_UP[0]) request.socket.destroy();
  });
  server.keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  server.on("connection", (socket) => socket.unref());
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { client: new Client({ urls, token: "secret", timeoutMs }), got };
}

async function expect(outcome: string, request: Call | Read, ...replies: Reply[]) {
  const { client, got } = await serve(replies);
  await assert.rejects(client.send(request), { outcome });
  assert.equal(got.length, replies.length);
  return got.map((it) => it.request.headers);
}

test("the nodes of the first address's site are tried first, and again", async () => {
  const asked: string[] = [];
  const urlIn = async (site: string) => {
    const server = createServer((request, response) => {
      if (site === "dead") return void request.socket.destroy();
      if (request.method === "GET") return void response.writeHead(200, { "crank-cluster": "a", "crank-site": site }).end();
      const [status, body] = problem(site === "near" ? 503 : 401);
      asked.push(site);
      response.writeHead(status, { connection: "crank-direct" }).end(body);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    server.on("connection", (socket) => socket.unref());
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  };
  const urls = await Promise.all(["near", "far", "near", "far"].map(urlIn));
  for (let turn = 0; turn < 5; turn++) {
    await assert.rejects(new Client({ urls, timeoutMs: 180_000 }).send(CALL), { outcome: "refused" });
    assert.deepEqual(asked.splice(0), ["near", "near", "far"]);
  }
  for (const given of [urls, [await urlIn("dead"), ...urls]]) {
    const client = new Client({ urls: given, timeoutMs: 180_000 });
    await assert.rejects(client.send(CALL));
    for (asked.length = 0; !asked.includes("near"); ) await assert.rejects(client.send(CALL));
  }
});

test("a call is refused only if every attempt was", async () => {
  await expect("refused", CALL, problem(503), problem(429), problem(401));
  for (const doubt of [HANG_UP, problem(504, "unknown"), [502, "{}"], [200, '{"resu']] as Reply[]) {
    // Once on a new connection, and once on one that has been used.
    await expect("unknown", CALL, problem(503), doubt, problem(401));
    const headers = await expect("unknown", CALL, doubt, problem(503), problem(401));
    const keys = new Set(headers.map((it) => it["idempotency-key"]));
    assert.match([...keys].join(), /^\w{8}-\w{4}-7\w{3}-[89ab]\w{3}-\w{12}$/);
    assert.equal(headers[0]!.authorization, undefined);
  }
  await expect("failed", CALL, HANG_UP, problem(422, "failed"));
  await expect("stalled", CALL, problem(500, "stalled"));
  await expect("revoked", CALL, problem(410, "revoked"));
  await expect("refused", { type: "t", id: "i", view: "v" }, HANG_UP, problem(401));
});

test("a call that still runs is sent again under its key, and errors name it", async () => {
  const saved: Reply = [202, '{"request":"r","kernel":0,"batch":1}'];
  const { client, got } = await serve([saved, HANG_UP, problem(503), [200, line(0)]]);
  assert.equal((await client.send(CALL)).result, 1);
  assert.equal(new Set(got.map((it) => it.request.headers["idempotency-key"])).size, 1);
  const lines = await serve([[200, `{"index":0,"status":202,${saved[1].slice(1)}\n`], [200, line(0)]]);
  assert.deepEqual(await lines.client.batch([CALL]), [{ result: 1, kernel: 0, batch: 1 }]);
  await assert.rejects((await serve([saved, problem(401)])).client.send(CALL), { outcome: "unknown", request: "r" });
});

test("a refusal says nothing of another send with the same key", async () => {
  const again = { ...CALL, key: newKey() };
  const expired = problem(409, "refused", { code: "key_expired" });
  await expect("refused", CALL, expired);
  await expect("unknown", again, expired);
  await expect("unknown", again, problem(503), problem(401));
  await assert.rejects((await serve([expired])).client.submit(again), { outcome: "unknown" });
  const ends = await (await serve([problem(401)])).client.batch([CALL, again]);
  assert.deepEqual(ends.map((end) => (end as CrankError).outcome), ["refused", "unknown"]);
  await expect("refused", again, problem(400, "refused", { code: "bad_argument" }));
});

test("every request names the cluster, and one that another refused goes on", async () => {
  const { client, got } = await serve([problem(409, "refused", { code: "wrong_cluster" }), [200, line(0)]]);
  await client.send(CALL);
  assert.deepEqual(got.map((it) => it.request.headers["crank-cluster"]), ["a", "a"]);
});

test("addresses of two clusters are refused", async (context) => {
  const both = await Promise.all(["a", "b"].map((name) => serve([[200, line(0)]], undefined, name)));
  const client = new Client({ urls: both.map((it) => it.client.node) });
  // So that neither answer can be late.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  await assert.rejects(client.send(CALL), { outcome: "refused", code: "mixed_clusters" });
});

/** A node that answers no probe until `go` is called. It lists the paths that it got. */
async function slowToProbe(cluster: string) {
  const paths: string[] = [];
  let go = () => {};
  const released = new Promise<void>((resolve) => (go = resolve));
  const server = createServer(async (request, response) => {
    paths.push(request.url!);
    await released;
    response.writeHead(200, { "crank-cluster": cluster }).end('{"request":"r","result":1}');
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  server.on("connection", (socket) => socket.unref());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, go, paths };
}

test("a probe outlives the requests that cannot wait for it", async () => {
  const { url, go, paths } = await slowToProbe("a");
  const client = new Client({ urls: url, timeoutMs: 180_000 });
  for (let count = 0; count < 3; count++) {
    await assert.rejects(client.wait("r", { timeoutMs: 50 }), { code: "unreachable" });
  }
  go();
  assert.equal((await client.wait("r")).result, 1);
  assert.deepEqual(paths, ["/healthz", "/v1/requests/r"]);
});

test("an address that names another cluster late stops the client", { timeout: 180_000 }, async () => {
  const [quick, slow] = await Promise.all([slowToProbe("a"), slowToProbe("b")]);
  quick.go();
  const client = new Client({ urls: [quick.url, slow.url], timeoutMs: 180_000 });
  await client.read("t", "i", "v");
  slow.go();
  const readOn = async () => {
    for (;;) await client.read("t", "i", "v");
  };
  await assert.rejects(readOn, { code: "mixed_clusters" });
});

test("a silent address is sent no call", async () => {
  const server = createServer().on("connection", (socket) => socket.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const silent = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const urls = [silent, (await serve([problem(401)])).client.node];
  let client = new Client({ urls });
  while (client.node !== silent) client = new Client({ urls });
  await assert.rejects(client.send(CALL), { outcome: "refused", code: "c" });
});

test("a silent node is given up on, and a closed client makes no more attempts", async () => {
  await assert.rejects((await serve([SILENCE, SILENCE], 50)).client.read("t", "i", "v"), CrankError);
  const { client, got } = await serve([SILENCE]);
  const call = client.send(CALL);
  while (got.length === 0) await new Promise((wake) => setTimeout(wake, 5));
  client.close();
  await assert.rejects(call, { outcome: "unknown" });
});

test("neither streams nor stuck calls keep a call from ending", { timeout: 120_000 }, async () => {
  const untilSeen = async (got: unknown[]) => {
    while (got.length < 128) await new Promise((wake) => setTimeout(wake, 5));
  };
  const streaming = await serve([...Array(128).fill(SILENCE), [200, line(0)]]);
  for (let count = 0; count < 128; count++) {
    streaming.client.events(0)[Symbol.asyncIterator]().next().catch(() => {});
  }
  await untilSeen(streaming.got);
  assert.equal((await streaming.client.send(CALL)).result, 1);
  assert(streaming.got.slice(0, 128).every((it) => !it.request.socket.destroyed));
  streaming.client.close();

  // The calls keep every connection for longer than the poll may take.
  const { client, got } = await serve(Array(1000).fill(SILENCE));
  let ended = 0;
  for (let count = 0; count < 128; count++) client.send(CALL).catch(() => ended++);
  await untilSeen(got);
  await assert.rejects(client.wait("r", { timeoutMs: 50 }), { code: "unreachable" });
  assert.equal(ended, 0);
  client.close();
});

/** A node that answers each call, alone or in a batch, with what `answer` makes of its id. It counts HTTP requests. */
async function answering(answer: (id: string) => object, timeoutMs = 180_000) {
  const counts = { requests: 0 };
  const server = createServer(async (request, response) => {
    const body = await text(request);
    if (request.url === "/healthz") return void response.end();
    counts.requests++;
    if (request.url !== "/v1/batch") {
      const alone = answer(request.url!.split("/")[4]!) as { status: number };
      return void response.writeHead(alone.status).end(JSON.stringify(alone));
    }
    const lines = body.trim().split("\n").map((it, index) => ({ index, ...answer(JSON.parse(it).id) }));
    response.end(lines.reverse().map((it) => JSON.stringify(it) + "\n").join(""));
  });
  server.keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  server.on("connection", (socket) => socket.unref());
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { client: new Client({ urls, timeoutMs }), counts };
}

test("many calls at once share requests, and each has its own end and its own retries", async () => {
  const seen = new Set<string>();
  const { client, counts } = await answering((id) => {
    if (id === "500") return JSON.parse(problem(422, "failed")[1]);
    if (id === "600" && seen.size < seen.add(id).size) return JSON.parse(problem(503)[1]);
    return { status: 200, result: id };
  });
  const ids = Array.from({ length: 1000 }, (_, index) => `${index}`);
  const call = (id: string) => client.call("t", id, "m").then((it) => it.result, (error) => error.outcome);
  assert.deepEqual(await Promise.all(ids.map(call)), ids.map((id) => (id === "500" ? "failed" : id)));
  assert(counts.requests < 200, `${counts.requests} requests`);
});

test("many calls that still run share requests", async () => {
  const turns = new Map<string, number>();
  const { client, counts } = await answering((id) => {
    turns.set(id, (turns.get(id) ?? 0) + 1);
    return turns.get(id) === 1 ? { status: 202, request: id } : { status: 200, result: id };
  });
  const ids = Array.from({ length: 1000 }, (_, id) => `${id}`);
  const answers = await Promise.all(ids.map((id) => client.call("t", id, "m")));
  assert.deepEqual(answers.map((it) => it.result), ids);
  assert(counts.requests < 300, `${counts.requests}`);
});

test("a lasting overload is not multiplied by retries", async () => {
  let attempts = 0;
  // Without the throttle, each would be sent four or five times.
  const { client } = await answering(() => (attempts++, JSON.parse(problem(429)[1])), 3000);
  await Promise.all(Array.from({ length: 2000 }, () => assert.rejects(client.send(CALL), CrankError)));
  assert(attempts < 3 * 2000, `${attempts} attempts`);
});

test("a timeout is followed by as long a pause as overload is", async () => {
  // No pause of that length fits in the time, however fast or slow the machine is.
  const late = problem(504, "unknown", { code: "timeout" });
  const { client, got } = await serve(Array(100).fill(late), 200);
  await assert.rejects(client.send(CALL), CrankError);
  assert(got.length <= 1, `${got.length} attempts`);
});

test("bytes are sent as a list, and are never left out", async () => {
  const { client, got } = await serve([[200, line(0)]]);
  await client.call("t", "i", "m", [Buffer.of(1, 2), { more: Uint8Array.of(3) }]);
  assert.equal(got[0]!.body, '[[1,2],{"more":[3]}]');
  await assert.rejects(async () => client.call("t", "i", "m", new ArrayBuffer(1)), TypeError);
});

test("nothing that JSON cannot see into is sent empty", async () => {
  const { client, got } = await serve([[200, line(0)]]);
  const foreign: unknown = runInNewContext("[Uint8Array.of(1), {}]");
  await client.call("t", "i", "m", [foreign, Int16Array.of(-2), BigUint64Array.of(2n ** 63n), new Date(0), new (class {})()]);
  assert.equal(got[0]!.body, '[[[1],{}],[-2],[9223372036854775808],"1970-01-01T00:00:00.000Z",{}]');
  const hollow = [new Blob(["a"]), new SharedArrayBuffer(1), Promise.resolve(1), [1].values(), runInNewContext("new Map([[1, 2]])"), new Date(NaN)];
  for (const value of hollow) await assert.rejects(async () => client.call("t", "i", "m", { value }), TypeError);
});

test("a refused poll says nothing of the call", async () => {
  await assert.rejects((await serve([problem(404)])).client.wait("r"), { outcome: "unknown" });
});

test("a batch sends again only what is unsettled", async () => {
  const busy = (index: number) => problem(503, "refused", { index })[1] + "\n";
  const first = line(1) + busy(3) + line(0).slice(0, -9);
  const { client, got } = await serve([[200, first], [200, line(1) + busy(2)], problem(401)]);
  const ends = await client.batch(Array(4).fill(CALL));
  const outcomes = ends.map((end) => (end instanceof CrankError ? end.outcome : end.result));
  assert.deepEqual(outcomes, ["unknown", 1, 1, "refused"]);
  const lines = got[0]!.body.split("\n");
  assert.equal(new Set(lines).size, 4 + 1);
  assert.equal(got[2]!.body, `${lines[0]}\n${lines[3]}\n`);
});

test("events resume after the last whole frame", async () => {
  const error = (status: number) => `event: error\ndata: ${problem(status)[1]}\n\n`;
  const first = frame("1") + ":\n\nid: 5\n\n" + frame("6").slice(0, -1);
  const { client, got } = await serve([
    [200, first],
    [200, frame("6") + error(503)],
    [200, error(410)],
  ]);
  const cursors: string[] = [];
  await assert.rejects(async () => {
    for await (const event of client.events(0)) cursors.push(event.cursor);
  }, CrankError);
  assert.deepEqual(cursors, ["1", "6"]);
  assert.deepEqual(
    got.map((it) => it.request.url!.match(/after=(\d+)/)?.[1]),
    [undefined, "5", "6"],
  );
});

test("events end only when the node says that they are complete", async () => {
  const { client } = await serve([
    [200, frame("1")],
    [200, frame("2") + ": end\n\n"],
  ]);
  const cursors: string[] = [];
  for await (const event of client.events(0, { follow: false })) cursors.push(event.cursor);
  assert.deepEqual(cursors, ["1", "2"]);
});

test("no integer is rounded, and nothing else is taken for one", async () => {
  const json = String.raw`[9007199254740991,9007199254740992,-9223372036854775808,1.2345678901234567,1e+300,"\\","\" 12345678901234567890",{"__proto__":18446744073709551615}]`;
  const { client, got } = await serve(Array(2).fill([200, `{"result":${json}}`]));
  const { result } = await client.send<unknown[]>(CALL);
  assert.deepEqual(result.slice(0, 5), [2 ** 53 - 1, 2n ** 53n, -(2n ** 63n), 1.2345678901234567, 1e300]);
  await client.send({ ...CALL, args: result });
  assert.equal(got[1]!.body, json);
  await assert.rejects(client.send({ ...CALL, args: [NaN] }), TypeError);
});

async function listen(respond: RequestListener): Promise<string> {
  const server = createServer(respond).on("connection", (socket) => socket.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("refusals do not lead back to a silent node", async () => {
  let hangUps = 0;
  const silent = await listen((request, response) => {
    if (request.method === "POST") hangUps++;
    if (hangUps > 0) request.socket.destroy();
    else response.writeHead(200, { "crank-cluster": "a" }).end();
  });
  const busy = await serve([...Array<Reply>(5).fill(problem(503)), [200, line(0)]]);
  await new Client({ urls: [silent, silent, busy.client.node], timeoutMs: 180_000 }).send(CALL);
  assert.equal(hangUps, 1);
});

test("a running call at its deadline does not cut short those that share its batch", async () => {
  const { Gatherer } = await import(new URL("gatherer.js", import.meta.resolve("crankworks-client")).href);
  const nodes = {
    blame() {},
    async *attempt(_message: unknown, limitMs: number) {
      assert(limitMs > 60_000);
      await hurried;
      yield line(0);
    },
  };
  const gatherer = new Gatherer(nodes);
  const patient = gatherer.attempt("", 180_000, true);
  const hurried: Promise<void> = assert.rejects(gatherer.attempt("", 1, true));
  assert.equal((await patient).result, 1);
});

test("no call is too large for a proxy because of the calls beside it", async () => {
  const server = createServer(async (request, response) => {
    const body = await text(request);
    if (Buffer.byteLength(body) > 1 << 20) return void response.writeHead(413).end();
    const answers = body.trimEnd().split("\n").map((_, index) => line(index));
    response.writeHead(200, { "crank-cluster": "a" }).end(answers.join(""));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  server.on("connection", (socket) => socket.unref());
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client({ urls, timeoutMs: 180_000 });
  const sizes = [...Array<number>(900).fill(1000), 150_000, 1, 330_000];
  const calls = () => sizes.map((size) => ({ ...CALL, args: "€".repeat(size) }));
  assert.equal((await client.batch(calls())).filter((end) => end instanceof CrankError).length, 0);
  await Promise.all(calls().map((call) => client.send(call)));
});
