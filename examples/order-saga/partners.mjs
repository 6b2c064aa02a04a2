// Stands in for a payment provider and a courier: `node partners.mjs [PORT]`. `GET /` shows their books.
//
// The card "declined" and the address "nowhere" are turned down. So that there is something to retry, the answer to
// the first attempt of every request is lost.

import { createServer } from "node:http";
import { text } from "node:stream/consumers";

const books = { charges: {}, shipments: {} };
/** A request may still be on its way when its undo arrives, so a revoked order is remembered. */
const revoked = new Set();
const answers = new Map();

function carryOut(method, path, body) {
  const [, collection, id] = path.split("/").map(decodeURIComponent);
  if (!Object.hasOwn(books, collection)) return [404, '"no such collection"'];
  if (method === "DELETE") {
    revoked.add(`${collection}/${id}`);
    delete books[collection][id];
    return [200, "null"];
  }
  const { order, card, address } = JSON.parse(body);
  if (revoked.has(`${collection}/${order}`)) return [410, '"revoked"'];
  if (card === "declined") return [402, '"declined"'];
  if (address === "nowhere") return [422, '"no such address"'];
  books[collection][order] = (books[collection][order] ?? 0) + 1;
  return [201, collection === "charges" ? body : JSON.stringify({ tracking: `parcel-${order}` })];
}

const server = createServer(async (request, response) => {
  if (request.method === "GET") return response.end(JSON.stringify(books));
  const [key, body] = [request.headers["idempotency-key"], await text(request).catch(() => null)];
  if (body === null) return;
  if (!answers.has(key)) {
    answers.set(key, carryOut(request.method, request.url, body));
    return request.socket.destroy();
  }
  const [status, answer] = answers.get(key);
  response.writeHead(status, { "content-type": "application/json" }).end(answer);
});
server.listen(Number(process.argv[2] ?? 8090), "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
