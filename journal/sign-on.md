# Sign-on with OpenID Connect

## The problem

A company has an identity provider, and does not want a second list of people and secrets. Nodes accepted only tokens that their own authority had signed, through hand-written JWT code.

## Decisions

- **A node checks the issuer's token itself.** The other way is to exchange it for one of ours. That needs a seed and the control plane for each sign-on, and every client would have to learn the exchange.
  A checked token becomes the same `Grant` as ours, so limits, revocations and expiry needed no new code, and a signature is still checked once for each token.
- **Each node fetches the keys, and keeps a copy on its disk.** In the control plane's map they would also reach a wiped node during an outage, but fetching would need a leader, and so would a rotation. A node that lacks a key says 503, so clients move on.
- **The copy never expires.** An expiry would let an outage stop valid tokens. The price is that whoever can keep a node from the issuer also delays a withdrawal there. The node logs that, and `crank token revoke` does not depend on the issuer.
- **An unknown key waits for a fetch that began after the token came,** for at most five seconds. Remembering that "the keys were fetched a moment ago" would refuse a good token just after a rotation. Fetches are a second apart, since anyone can ask for one.
- **An admin of the issuer's cannot make tokens.** One hour of access would become ten years.
- **`jsonwebtoken` runs on `ring`.** Its own providers bring a second library of cryptography: AWS's in C, or RustCrypto's RSA and curves. The provider is 60 lines, and has no HMAC.

## A trap

`jsonwebtoken` writes `typ` before `alg`. The program of format 6 compares a token's header byte for byte, and `crank upgrade` makes tokens for it. So `typ` is given as an extra member, which comes last.

## Tests

`security/sign_on.rs` runs the manual's file against `oidc-provider` from npm, over TLS on loopback. No hosted issuer has been tried.
