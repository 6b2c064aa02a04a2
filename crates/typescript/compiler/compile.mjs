// Checks the project in the current folder, and writes its manifest and its script to the folder given.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import ts from "typescript";
import { describeActors, manifestOf } from "./actors.mjs";
import { advise } from "./advice.mjs";
import { bundle } from "./bundle.mjs";
import { Complaints, quit, SDK } from "./complaints.mjs";
import { markDefaults } from "./defaults.mjs";
import { sendListsInOrder } from "./lists.mjs";
import { findLocales } from "./locales.mjs";
import { findMistakes } from "./mistakes.mjs";
import { signRollBacks } from "./roll-backs.mjs";
import { convertSecrets } from "./secrets.mjs";
import { withInsertions } from "./syntax.mjs";

const scratch = process.argv[2];
const { name, version = "0.0.0" } = JSON.parse(ts.sys.readFile("package.json"));
if (!/^[a-z][a-z0-9_-]*$/.test(name ?? "")) {
  quit("package.json: the app takes its `name` from here, which must be lower-case letters, digits, `-` and `_`");
}

// The options are the SDK's and not the project's, so that every app is built alike.
const settings = JSON.parse(readFileSync(join(SDK, "tsconfig.json"), "utf8"));
const { options } = ts.convertCompilerOptionsFromJson(settings.compilerOptions, SDK);
const sources = existsSync("src") ? ts.sys.readDirectory(resolve("src"), [".ts"], ["**/*.test.ts"]).sort() : [];
const entries = ["runtime/prelude.ts", "runtime/boot.ts", "runtime/escrow.ts"].map((it) => join(SDK, it));
const program = ts.createProgram([...sources, ...entries], { ...options, pathsBasePath: SDK });

const complaints = new Complaints();
for (const diagnostic of ts.getPreEmitDiagnostics(program)) {
  const words = ts.flattenDiagnosticMessageText(diagnostic.messageText, "\n");
  complaints.addAt(diagnostic.file, diagnostic.start, diagnostic.length, advise(words));
}
complaints.quitIfAny();

const files = sources.map((source) => program.getSourceFile(source));
const actors = describeActors(program.getTypeChecker(), files, complaints);
findMistakes(program, files, actors, complaints);
findLocales(program, files, complaints);
const allFiles = program.getSourceFiles().filter((file) => !file.isDeclarationFile && !file.fileName.startsWith(SDK));
const rewritten = new Map(), defaults = markDefaults(program.getTypeChecker(), allFiles, actors);
for (const file of allFiles) {
  const insertions = [
    ...sendListsInOrder(program.getTypeChecker(), file, complaints),
    ...(defaults.get(file) ?? []),
    ...signRollBacks(program.getTypeChecker(), file, actors),
    ...convertSecrets(program.getTypeChecker(), file, complaints),
  ];
  if (insertions.length > 0) rewritten.set(file.fileName, withInsertions(file.text, insertions));
}
complaints.quitIfAny();
if (actors.every((actor) => actor.description.isForeign)) {
  quit("there is no actor in src/: export a class, and mark it `@actor`");
}

writeFileSync(join(scratch, "manifest.json"), JSON.stringify(manifestOf(name, version, actors)));
writeFileSync(join(scratch, "script.js"), await bundle(actors, rewritten));
