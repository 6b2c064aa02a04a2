// A made-up /v1/overview of 320 nodes in five zones, with five replicas of each of 64 kernels.

export function largeOverview(second, { down = [], halted = [], behind = [], stuck = [] } = {}) {
  const wobble = (seed) => Math.sin(seed * 12.9898 + second * 1.7) * Math.sin(second * 0.61 + seed);
  const rates = (calls, seed) => {
    const [p50_ms, p99_ms] = [14 + wobble(seed), 31 + 6 * wobble(seed + 1)];
    return { calls, reads: calls / 9, refused: 0, unknown: 0, p50_ms, p99_ms };
  };
  const nodes = Array.from({ length: 320 }, (_, place) => {
    const [id, zone] = [place + 1, `zone-${"abcde"[place % 5]}`];
    const up = !down.includes(id);
    const url = `https://node${id}.example:7401`;
    return { id, url, up, zone, standing: "active", rates: up ? rates(420, id) : null };
  });
  const kernel = (id, members) => {
    const pace = stuck.includes(id) ? 0 : 380 + ((id * 37) % 60);
    const first = 4_100_000 + 977 * id + second * pace;
    const replica = (node) => {
      if (down.includes(node)) return { node, state: "unreachable", batch: null, hash: null };
      const batch = first - (behind.includes(node) ? 5200 : node % 2);
      const hash = ((BigInt(batch) * 0x9e3779b97f4a7c15n) % 2n ** 64n).toString(16).repeat(4);
      const kept = { term: 3, checkpoint: first - 2100, history: first - 300, stored: first - 900 };
      const well = {
        node,
        state: "serving",
        answers: true,
        batch,
        committed: batch + 2,
        hash,
        ...kept,
      };
      if (!halted.includes(node)) return well;
      const reason = "its hash of batch 4131002 differs from the majority's";
      return {
        ...well,
        state: "halted",
        answers: false,
        batch: 4131001,
        diverged_at: 4131002,
        reason,
      };
    };
    const replicas = members.map(replica);
    const serving = replicas.filter((it) => it.answers);
    const leader = serving.length > 2 ? serving[id % serving.length].node : null;
    const hasHalted = members.some((node) => halted.includes(node));
    const serves = serving.length === members.length ? "well" : "weak";
    const condition = leader === null ? "lost" : hasHalted ? "halted" : serves;
    return { id, leader, replicas, joining: [], leaving: [], standbys: [], condition };
  };
  const five = (id) => [1, 2, 3, 4, 5].map((place) => 5 * id + place);
  return {
    name: "tidewater",
    node: 1,
    time_ms: Date.UTC(2027, 0, 4, 14, 30) + 1000 * second,
    concerns: halted.map(() => ({ grave: true, title: "1 replica halted", details: [] })),
    sites: [],
    shared_store: true,
    rates: rates(135_000 + 4000 * wobble(0), 0),
    nodes,
    kernels: Array.from({ length: 64 }, (_, id) => kernel(id, five(id))),
    control: kernel(64, five(0)),
  };
}

/** Has a tab's requests answered as that cluster would. `troubles` may be changed as it goes. */
export async function pretend(page, troubles = {}) {
  let second = 0;
  await page.route("**/v1/overview", (it) =>
    it.fulfill({ json: largeOverview(++second, troubles) }),
  );
  await page.route(/\/standing$/, (it) => it.fulfill({ json: { paused: [] } }));
  await page.route(/\/(stalled|dead-letters)$/, (it) =>
    it.fulfill({ json: { stalled: [], dead_letters: [] } }),
  );
}
