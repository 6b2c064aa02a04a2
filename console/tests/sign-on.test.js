// The console takes an issuer's token, and keeps to the role that the rules give it.

import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { CALM, Cluster, launch, panel, search, shows, visit } from "./stage.js";

const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const server = createServer((request, response) => {
  const keys = [{ ...publicKey.export({ format: "jwk" }), kid: "k" }];
  const answer = request.url === "/keys" ? { keys } : { issuer, jwks_uri: `${issuer}/keys` };
  response.end(JSON.stringify(answer));
});
await once(server.listen(0, "127.0.0.1").unref(), "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;

const folder = mkdtempSync(join(tmpdir(), "sign-on-"));
process.env.CRANK_SIGN_ON = join(folder, "sign-on.toml");
writeFileSync(
  process.env.CRANK_SIGN_ON,
  `issuer = "${issuer}"
  audience = "crank"
  rule = [{ when = { groups = "audit" }, principal = "staff/{sub}", role = "auditor" }]`,
);
const [browser, cluster] = await Promise.all([launch(), Cluster.start("--secure", ...CALM)]);
after(
  () => (
    cluster.stop(),
    server.closeAllConnections(),
    rmSync(folder, { recursive: true }),
    browser.close()
  ),
);

function tokenFor(groups) {
  const iat = Math.floor(Date.now() / 1000);
  const claims = { iss: issuer, aud: "crank", sub: "ada", iat, exp: iat + 3600, groups };
  const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
  const signed = [{ alg: "EdDSA", kid: "k" }, claims].map(encode).join(".");
  return `${signed}.${sign(null, Buffer.from(signed), privateKey).toString("base64url")}`;
}

test("a user whom no rule names is kept out, and an auditor reads the history", async () => {
  await cluster.call("firm/f1", "open", { cash: 4321, holdings: {} });
  await visit(browser, cluster.url(1), async (page) => {
    const signIn = async (groups) => {
      await page.getByLabel("Token").fill(tokenFor(groups));
      await page.keyboard.press("Enter");
    };
    await signIn(["guests"]);
    await shows(page.getByRole("status"), /rule/);
    await signIn(["audit"]);
    await shows(page.getByRole("button"), "Sign out auditor");
    await search(page, "firm/f1");
    await shows(panel(page, "History"), "owned: 4321");
  });
});
