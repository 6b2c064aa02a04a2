import { assert, simulate } from "crankworks/test";

// Each of these must fail, though none asserts anything.
simulate("a misspelt method", async (cluster) => cluster.send("trouble/t/ecko", 1));
simulate("a wrong argument", async (cluster) => cluster.send("trouble/t/echo", "one"));
simulate("a dead letter", async (cluster) => cluster.send("trouble/t/pester"));
simulate("a stalled task", async (cluster) => cluster.send("trouble/t/stall"));
simulate("no answer", async (cluster) => cluster.send("trouble/t/doze"));
simulate("no server", async (cluster) => cluster.send("trouble/t/rate"));

// And each of these must pass.
simulate("a stall that is expected", (cluster) => assert.rejects(cluster.call("trouble/t/stall"), { outcome: "stalled" }), {
  allowIncidents: true,
});

simulate("a long wait that is expected", async (cluster) => {
  const dozing = cluster.call("trouble/t/doze");
  await cluster.sleep(400_000);
  await dozing;
});

simulate("integers keep their digits", async (cluster) => {
  assert.equal(await cluster.call("trouble/t/echo", 2n ** 64n - 1n), 2n ** 64n - 1n);
  assert.equal(await cluster.call("trouble/t/echo", 7n), 7);
});

simulate("what JSON would alter is refused", async (cluster) => {
  for (const value of [NaN, new Map([[1, 2]])]) assert.throws(() => cluster.send("trouble/t/echo", value), /JSON/);
});

simulate("each callee's event is listed once", async (cluster) => {
  await cluster.call("trouble/t/chorus");
  await cluster.settle();
  assert.equal((await cluster.events()).map((it) => it.data).sort().join(""), "abcdefgh");
});

simulate("actors see who has signed in", async (cluster) => {
  await assert.rejects(cluster.call("trouble/ann/own"), { outcome: "refused", message: /not yours/ });
  cluster.signIn("ann");
  await cluster.call("trouble/ann/own");
});
