// Runs an app's script once, in the very engine that it will ship with, and saves the memory that it leaves.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { quit } from "./complaints.mjs";

const scratch = process.argv[2];
const pending = ["manifest.ask", "script.js"].map((name) => readFileSync(join(scratch, name)));
const memory = () => Buffer.from(instance.exports.memory.buffer);

/** See `crank_boot` in `glue.wat`. */
const crank = {
  take: (pointer) => void pending.shift().copy(memory(), pointer),
  ask: (pointer, length) => quit(`the app failed as it was loaded: ${memory().toString("utf8", pointer, pointer + length)}`),
};

const { instance } = await WebAssembly.instantiate(readFileSync(join(scratch, "engine.wasm")), { crank });
instance.exports.crank_boot(...pending.map((bytes) => bytes.length));
writeFileSync(join(scratch, "memory"), memory());
