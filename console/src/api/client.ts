// The console's only way to the server. The token lives in this tab alone, and travels in a header.

const TOKEN = "token";
/** A node gives a replay 30 seconds, but an export has no limit. */
const PATIENCE_MS = 600_000;

/** The cluster that this page first heard from. Any other refuses its requests. */
let cluster: string | null = null;

/** Why a request has no answer. Status 0 means that nothing was heard at all. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    readonly code: string,
    detail: string,
    readonly outcome = "refused",
    readonly request?: string,
    readonly compensated = false,
  ) {
    super(detail);
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (text: string) => sessionStorage.setItem(TOKEN, text),
  forget: () => sessionStorage.removeItem(TOKEN),
};

/** Hears whenever the server turns the token away. */
export const lapses = new EventTarget();

/** A path, in which each part that is put in stays one part whatever it holds. */
export function path(fixed: TemplateStringsArray, ...parts: (string | number | bigint)[]): string {
  return String.raw(fixed, ...parts.map((part) => encodeURIComponent(String(part))));
}

export function get<T>(to: string, signal?: AbortSignal, patienceMs = PATIENCE_MS): Promise<T> {
  const limit = AbortSignal.timeout(patienceMs);
  return exchange(to, { signal: signal ? AbortSignal.any([signal, limit]) : limit }, {});
}

/** The body is JSON text, so that no integer passes through a float. */
export function post<T>(to: string, body: string, key?: string): Promise<T> {
  return exchange(to, { method: "POST", body }, key ? { "Idempotency-Key": key } : {});
}

/** A UUIDv7. It carries its age, so once it is forgotten it is refused, never applied again. */
export function freshKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  const digit = () => (crypto.getRandomValues(new Uint8Array(1))[0]! % 16).toString(16);
  return `${time.slice(0, 8)}-${time.slice(8)}-` + "7xxx-8xxx-xxxxxxxxxxxx".replace(/x/g, digit);
}

async function exchange<T>(to: string, init: RequestInit, headers: Record<string, string>) {
  // A browser resolves these even when they are escaped, and would reach another route.
  if (/\/\.\.?(\/|\?|$)/.test(to)) {
    throw new Problem(400, "bad_request", "a browser cannot ask for . or ..; use crank");
  }
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  if (cluster) headers["Crank-Cluster"] = cluster;
  let response, answer;
  try {
    response = await fetch(to, { ...init, headers, credentials: "omit", cache: "no-store" });
    cluster ??= response.headers.get("Crank-Cluster");
    answer = JSON.parse(await response.text(), keepDigits);
  } catch {
    throw new Problem(0, "no_answer", "the node did not answer", "unknown");
  }
  if (response.ok) return answer as T;
  // Only a node says what the outcome is. A proxy may answer after the request has gone through.
  const { code = "no_answer", detail, outcome = "unknown", request, compensated } = answer ?? {};
  if (code === "wrong_cluster") {
    throw new Problem(409, code, "this address now leads to another cluster; reload to see it");
  }
  const problem = new Problem(response.status, code, detail, outcome, request, compensated);
  // A token that may not even ask about itself is good for nothing.
  const hasLapsed = response.status === 401 || (response.status === 403 && to === "/v1/token");
  if (hasLapsed) lapses.dispatchEvent(new CustomEvent("lapse", { detail: problem }));
  throw problem;
}

/** Amounts have up to 64 bits, and a number holds 53. */
function keepDigits(_name: string, value: unknown, context?: { source?: string }) {
  if (typeof value !== "number" || Number.isSafeInteger(value)) return value;
  return /^-?\d+$/.test(context?.source ?? "") ? BigInt(context!.source!) : value;
}
