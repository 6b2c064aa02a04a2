// What a run has read, which is its result. It must be written just as in `../../actors/src/notes.rs`.

import type { u8 } from "crankworks";
import type { Step } from "./program.ts";

/** The argument of every method that runs a program. */
export interface Job {
  path: string;
  program: string;
  carry?: u8;
  notes?: string;
}

export class Notes {
  text: string;
  private carried: number;

  constructor(job: Job) {
    this.text = job.notes ?? "";
    this.carried = job.carry ?? 0;
  }

  note(step: Step, value: unknown): void {
    this.append(`${step.path}=${value ?? "none"}`);
  }

  append(notes: string): void {
    this.text += this.text !== "" && notes !== "" ? ` ${notes}` : notes;
  }

  get isOdd(): boolean {
    return this.digest() % 2 === 1;
  }

  carry(): void {
    this.carried = this.digest();
  }

  /** What a step writes. */
  value(step: Step): string {
    return this.carried === 0 ? step.path : `${step.path}~${this.carried}`;
  }

  /** The job that a step gives to a callee. */
  job(step: Step): Job {
    return { path: step.path, program: step.body, carry: this.carried, notes: "" };
  }

  asFailure(): string {
    return `<<${this.text}>>`;
  }

  private digest(): number {
    let hash = 0x811c_9dc5;
    for (let at = 0; at < this.text.length; at++) hash = Math.imul(hash ^ this.text.charCodeAt(at), 0x0100_0193);
    return (hash >>> 13) & 0xff;
  }
}
