// Run this with `crank test`.

import { assert, simulate } from "crankworks/test";

simulate("an order takes stock, money and a courier, or none of them", async (cluster) => {
  // The partners' books, by URL. One request in four is declined or unreachable, or is carried out and its answer lost.
  const books = new Set<string>();
  cluster.serve(({ method, url, body }) => {
    if (method === "DELETE") {
      books.delete(url);
      return { status: 204 };
    }
    const fate = cluster.between(1, 4) === 1 ? cluster.pick(["declined", "unreachable", "lost"] as const) : "answered";
    if (fate === "declined") return { status: 402, text: "declined" };
    if (fate === "unreachable") return fate;
    const { order, amount } = JSON.parse(body);
    books.add(`${url}/${order}`);
    return fate === "lost" ? fate : { json: { amount, tracking: `parcel-${order}` } };
  });

  await cluster.call("item/tea/restock", { count: 8, price: 450 });
  const wish = { item: "tea", count: 2, card: "visa", address: "Quay 4" };
  const orders = ["1", "2", "3", "4", "5", "6"];
  const outcomes = await Promise.allSettled(orders.map((id) => cluster.call(`order/${id}/place`, wish)));
  await cluster.settle();

  const placed = orders.filter((_, index) => outcomes[index].status === "fulfilled");
  const partners = await cluster.read("shop/main/partners");
  assert.deepEqual(books, new Set(placed.flatMap((id) => [`${partners}/charges/${id}`, `${partners}/shipments/${id}`])));
  assert.equal(await cluster.read("item/tea/left"), 8 - 2 * placed.length);
});
