// A real OpenID provider on loopback, for the tests of sign-on. It prints its URL, and then takes orders on standard input:
//
//     token CLAIMS   prints an access token with these further claims, which it gets from itself as a client would
//     rotate ALG     signs with a new key from now on
//     withdraw       stops publishing all but that key
//     down, up       fails every request, and stops doing so

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createInterface } from "node:readline";
import Provider from "oidc-provider";

const KINDS = { RS256: ["rsa", { modulusLength: 2048 }], PS512: ["rsa", { modulusLength: 2048 }], ES256: ["ec", { namedCurve: "P-256" }], ES384: ["ec", { namedCurve: "P-384" }], ES512: ["ec", { namedCurve: "P-521" }], EdDSA: ["ed25519"] };
let keys = [];
let serve;
let isUp = true;
let claims = {};

const tls = { key: readFileSync("key.pem"), cert: readFileSync("issuer.pem") };
const server = createServer(tls, (request, response) => (isUp ? serve(request, response) : request.destroy()));
await once(server.listen(0, "127.0.0.1"), "listening");
const url = `https://127.0.0.1:${server.address().port}`;

function publish(published) {
  keys = published;
  const [{ alg, kid }] = keys;
  const client = { client_id: "desk", client_secret: "secret", grant_types: ["client_credentials"], redirect_uris: [], response_types: [], id_token_signed_response_alg: alg };
  const resource = { scope: "", audience: "crankworks", accessTokenFormat: "jwt", jwt: { sign: { alg, kid } } };
  serve = new Provider(url, {
    clients: [client],
    jwks: { keys },
    enabledJWA: { idTokenSigningAlgValues: Object.keys(KINDS) },
    ttl: { ClientCredentials: 3600 },
    formats: { customizers: { jwt: (_context, _token, jwt) => Object.assign(jwt.payload, claims) } },
    features: {
      clientCredentials: { enabled: true },
      devInteractions: { enabled: false },
      resourceIndicators: { enabled: true, defaultResource: () => "urn:crankworks", getResourceServerInfo: () => resource },
    },
  }).callback();
}

function rotate(alg) {
  const { privateKey } = generateKeyPairSync(...KINDS[alg]);
  publish([{ ...privateKey.export({ format: "jwk" }), alg, use: "sig", kid: randomUUID() }, ...keys]);
}

async function token(further) {
  claims = JSON.parse(further);
  const headers = { authorization: `Basic ${btoa("desk:secret")}` };
  const body = new URLSearchParams({ grant_type: "client_credentials" });
  const answer = await (await fetch(`${url}/token`, { method: "POST", headers, body })).json();
  return answer.access_token ?? JSON.stringify(answer);
}

const ORDERS = { token, rotate, withdraw: () => publish(keys.slice(0, 1)), down: () => (isUp = false), up: () => (isUp = true) };
console.info = console.error;
rotate("RS256");
console.log(url);
for await (const line of createInterface({ input: process.stdin })) {
  const [order] = line.split(" ");
  console.log(String(await ORDERS[order](line.slice(order.length + 1))));
}
process.exit();
