// Run these with `crank test`.

import { assert, simulate } from "crankworks/test";

// Runs a hundred times, each on another simulated cluster, with other faults and in another order.
simulate("no addition is lost", async (cluster) => {
  const amounts = Array.from({ length: 10 }, () => cluster.between(1, 9));
  await Promise.all(amounts.map((amount) => cluster.call("counter/visits/add", amount)));
  const sum = amounts.reduce((sum, amount) => sum + amount);
  assert.equal(await cluster.read("counter/visits/count"), sum);
});
