// Bundles the tests of the project in the current folder, as one program for Node.js in the folder given.

import { join } from "node:path";
import * as esbuild from "esbuild";
import ts from "typescript";
import { quit, SDK } from "./complaints.mjs";

const files = ts.sys.readDirectory(".", [".ts"], [], ["src/**/*.test.ts", "tests/**/*.test.ts"]).sort();
if (files.length === 0) quit("there is no test: write one in tests/NAME.test.ts");

await esbuild
  .build({
    stdin: { contents: files.map((file) => `import ${JSON.stringify(`./${file}`)};`).join("\n"), resolveDir: process.cwd() },
    tsconfig: join(SDK, "tsconfig.json"),
    alias: { "crankworks/test": join(SDK, "../kit/index.mjs") },
    bundle: true,
    format: "esm",
    platform: "node",
    outfile: join(process.argv[2], "tests.mjs"),
    sourcemap: "inline",
    logLevel: "error",
  })
  .catch(() => quit("the tests cannot be bundled"));
