// The app, the SDK and whatever they import, as the one script that the engine runs.

import { SourceMap } from "node:module";
import { join, relative } from "node:path";
import * as esbuild from "esbuild";
import { goOnAtOnce } from "./awaits.mjs";
import { quit, SDK } from "./complaints.mjs";
import { inlineSmallFunctions } from "./inline.mjs";
import { findSharedParameter } from "./parameters.mjs";
import { markTailCalls } from "./tail-calls.mjs";
import { askWithoutSending } from "./thenables.mjs";

/** A function of what the glue hands over, which returns what the glue is to call. See `sdk/runtime/engine.ts`. */
const OPENING = `(function () { "use strict"; const __engine = [...arguments]; let __explain = String, __hooks, __sendIfCall, __sendInWorkflow, __unsent, __hasEnded, __outcome, __turns, __defaults, __secretsIn; try {\n`;
const CLOSING = `} catch (thrown) { throw __explain(thrown); } return __hooks;\n`;

/** `rewritten` has the text to use in place of some files, by their paths. */
export async function bundle(actors, rewritten) {
  const load = ({ path }) => (rewritten.has(path) ? { contents: rewritten.get(path), loader: "ts" } : undefined);
  const [sdk, quote] = [`./${relative(".", SDK)}/runtime`, JSON.stringify];
  const file = (actor) => `./${relative(".", actor.node.getSourceFile().fileName)}`;
  const splitting = actors.map((actor) => actor.description).filter((type) => type.splitAbove !== undefined);
  const entry = [
    `import "${sdk}/prelude.ts";`,
    `import { boot } from "${sdk}/boot.ts";`,
    `import { register } from "${sdk}/registry.ts";`,
    ...(splitting.length > 0 ? [`import { addEscrow } from "${sdk}/escrow.ts";`] : []),
    ...actors.map((actor, index) => `import { ${actor.exportedAs} as actor${index} } from ${quote(file(actor))};`),
    ...actors.map((actor, index) => `register(actor${index}, JSON.parse(${quote(quote(actor.description))}));`),
    ...splitting.map((type) => `addEscrow(${quote(type.name)});`),
    "__hooks = boot();",
  ];
  const { outputFiles } = await esbuild
    .build({
      stdin: { contents: entry.join("\n"), resolveDir: process.cwd() },
      tsconfig: join(SDK, "tsconfig.json"),
      alias: { crankworks: join(SDK, "index.ts") },
      plugins: [{ name: "rewritten", setup: (build) => build.onLoad({ filter: /\.ts$/ }, load) }],
      bundle: true,
      format: "iife",
      platform: "neutral",
      mainFields: ["module", "main"],
      // A path that leaves the project would make the script depend on where the project lies.
      preserveSymlinks: true,
      target: "es2023",
      supported: { "for-await": false },
      outfile: "script.js",
      sourcemap: "external",
      sourcesContent: false,
      write: false,
      logLevel: "error",
    })
    .catch(() => quit("the app cannot be bundled"));
  const [map, script] = [".map", ".js"].map((ending) => outputFiles.find((it) => it.path.endsWith(ending)).text);
  const sources = new SourceMap(JSON.parse(map)), shared = findSharedParameter(script);
  if (shared) {
    const { originalSource, originalLine } = sources.findEntry(shared.line, shared.character);
    quit(`${originalSource}:${originalLine + 1}:1: a function in a default value cannot share \`${shared.name}\`, which is assigned to: make that function in the body`);
  }
  const lines = `\n${sourceLines(script, sources)}`;
  const isSdk = (line) => sources.findEntry(line, Infinity).originalSource?.startsWith(relative(".", SDK));
  return `${OPENING}${goOnAtOnce(askWithoutSending(markTailCalls(inlineSmallFunctions(script, isSdk), isSdk)))}${CLOSING}function __sourceLines() { return ${quote(lines)}; } })`;
}

/** For each line of the script, the columns at which it passes to another line of the app's own source. */
function sourceLines(script, map) {
  const partsOf = (text, line) => {
    const parts = new Map();
    for (const { index } of text.matchAll(/\w+/g)) {
      const { generatedLine, originalSource, originalLine } = map.findEntry(line, index);
      const place = `${originalSource}:${originalLine + 1}`;
      if (generatedLine === line && !/^(\.crankworks|<stdin>)/.test(place) && !parts.has(place)) parts.set(place, index);
    }
    return [...parts].map(([place, column]) => `${column}:${place}`).join("\t");
  };
  return script.split("\n").map(partsOf).join("\n");
}
