// What the language's types offer of locales and time zones, and the engine lacks.

import ts from "typescript";
import { within } from "./syntax.mjs";

const ADVICE = "actors have no locales and no time zone but UTC: return the number or the time for the client to format, or use `toFixed`, `toISOString` or `getUTCDate`";

/**
 * Refuses `Intl`, and a locale or options that are given to a built-in method. `sdk/runtime/ambient.ts` does so in packages.
 *
 * @param {ts.Program} program
 * @param {ts.SourceFile[]} files
 * @param {import("./complaints.mjs").Complaints} complaints
 */
export function findLocales(program, files, complaints) {
  for (const name of files.flatMap((file) => within(file, asksForLocale, true))) {
    const declarations = program.getTypeChecker().getSymbolAtLocation(name)?.declarations ?? [];
    if (declarations.some((it) => program.isSourceFileDefaultLibrary(it.getSourceFile()))) complaints.add(name, ADVICE);
  }
}

/** @param {ts.Node} node */
function asksForLocale(node) {
  if (!ts.isIdentifier(node)) return false;
  if (node.text === "Intl") return !ts.isQualifiedName(node.parent) && !ts.isTypeOfExpression(node.parent);
  const call = node.parent.parent;
  if (!ts.isCallExpression(call) || call.expression !== node.parent) return false;
  return node.text.startsWith("toLocale") ? call.arguments.length > 0 : node.text === "localeCompare" && call.arguments.length > 1;
}
