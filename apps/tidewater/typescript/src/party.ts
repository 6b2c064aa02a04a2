// Who may do what. A firm's principal is `firm/ID`.

import { ctx } from "crankworks";

const EXCHANGE = ["", "exchange", "admin"];

/** The firm whose client has called, if one has. */
export function callingFirm(): string | undefined {
  const { caller } = ctx;
  return caller.kind === "client" && caller.principal.startsWith("firm/") ? caller.principal.slice("firm/".length) : undefined;
}

/** Refuses every client but the exchange and these firms. */
export function requireFirm(one?: string, other?: string): void {
  const { caller } = ctx;
  if (caller.kind !== "client" || EXCHANGE.includes(caller.principal)) return;
  const firm = callingFirm();
  if (firm === undefined || (firm !== one && firm !== other)) ctx.forbid(`this is not for \`${caller.principal}\``);
}
