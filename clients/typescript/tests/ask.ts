// Asks one thing of some addresses, for the table of cases that all clients share.

import { Client } from "crankworks-client";

const [urls, what] = process.argv.slice(2);
const client = new Client({ urls, ...(what === "feed" && { timeoutMs: 5000 }) });
try {
  if (what === "call") await client.call("t", "i", "m");
  else if (what === "long read") await client.read("t", "i", "v", "x".repeat(70_000));
  else if (what === "feed") await client.feed("t", "i")[Symbol.asyncIterator]().next();
  else if (what === "trace") await client.trace("r");
  else if (what === "close") await client.takeSnapshot({ close: true });
  else await client.cancel("r");
} catch (error) {
  console.error(String(error));
}
client.close();
