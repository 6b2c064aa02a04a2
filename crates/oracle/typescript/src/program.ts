// The language of programs. `../../actors/src/program.rs` says what each step does.

/** One step. Its body stays text, since that is what a callee is given. */
export interface Step {
  path: string;
  isConditional: boolean;
  isCaught: boolean;
  op: string;
  /** The actor's id, the key, the amount or the delay that follows it. */
  operand: string;
  legs: { from: string; to: string; amount: bigint }[];
  waitMs: number | undefined;
  body: string;
}

const WITH_OPERAND = new Set("row swap insert remove scan open call near plain view forward send timer add hold work stage".split(" "));
const WAITING = new Set("open call near plain view join arms add hold work transfer".split(" "));

/** The steps of a run that has this path. */
export function parse(program: string, path: string): Step[] {
  const words = program.split(" ").filter((word) => word !== ""), steps: Step[] = [];
  let next = 0;
  const takes = (word: string) => words[next] === word && ++next > 0;
  while (next < words.length) {
    const isConditional = takes("maybe"), isCaught = takes("try"), op = words[next++];
    const operand = WITH_OPERAND.has(op) ? words[next++] : "", legs = [];
    while (takes("leg")) legs.push({ from: words[next++], to: words[next++], amount: BigInt(words[next++]) });
    const waitMs = takes("wait") ? Number(words[next++]) : undefined;
    let body = "";
    if (takes("{")) {
      const first = next;
      for (let depth = 1; depth > 0; next++) depth += Number(words[next] === "{") - Number(words[next] === "}");
      body = words.slice(first, next - 1).join(" ");
    }
    steps.push({ path: `${path}.${steps.length}`, isConditional, isCaught, op, operand, legs, waitMs, body });
  }
  return steps;
}

/** Whether a step needs an `async` method. */
export function waits(step: Step): boolean {
  return WAITING.has(step.op);
}
