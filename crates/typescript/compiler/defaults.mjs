// Finds the expressions that take defaults from a new object: `{ ...new Wallet(), ...before }` and `Object.assign(new Wallet(), before)`.
//
// `sdk/runtime/defaults.ts` says what a migration does with them. A class whose constructor has a body is left alone, since that
// could see a first value that is unknown.

import ts from "typescript";
import { within } from "./syntax.mjs";

/**
 * Gives what to insert in each file.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile[]} files
 * @param {{ description: { migrations: unknown[] } }[]} actors
 */
export function markDefaults(checker, files, actors) {
  /** @type {Map<ts.SourceFile, [place: number, text: string][]>} */
  const insertions = new Map(files.map((file) => [file, []]));
  if (actors.every((actor) => actor.description.migrations.length === 0)) return insertions;
  /** @type {(node: ts.Node, before: string, after: string) => void} */
  const wrap = (node, before, after) => void insertions.get(node.getSourceFile())?.push([node.getStart(), before], [node.end, after]);

  /** @type {Set<ts.ClassDeclaration>} */
  const classes = new Set();
  for (const made of files.flatMap((file) => within(file, ts.isNewExpression, true))) {
    const merge = mergeAround(made), declared = checker.getTypeAtLocation(made).symbol?.valueDeclaration;
    if (merge === undefined || made.arguments?.length || !declared || !isPlainClass(declared) || !insertions.has(declared.getSourceFile())) continue;
    classes.add(declared);
    wrap(merge, "__defaults.whole(", ")");
    wrap(made, "__defaults.of(() => ", ")");
  }
  for (const { name, initializer } of [...classes].flatMap((it) => it.members.filter(ts.isPropertyDeclaration))) {
    if (initializer === undefined || ts.isFunctionLike(initializer) || !ts.isIdentifier(name)) continue;
    const uses = within(initializer, (/** @type {ts.Node} */ it) => it.kind === ts.SyntaxKind.ThisKeyword, true).map((it) => fieldOf(checker, it.parent));
    wrap(initializer, `__defaults.first(${JSON.stringify(name.text)}, ${JSON.stringify(uses)}, () => (`, "))");
  }
  return insertions;
}

/**
 * The expression that copies other members over this new object's.
 *
 * @param {ts.NewExpression} made
 */
function mergeAround(made) {
  const { parent } = made;
  if (ts.isSpreadAssignment(parent)) return parent.parent;
  return ts.isCallExpression(parent) && parent.expression.getText() === "Object.assign" && parent.arguments.includes(made) ? parent : undefined;
}

/**
 * Whether nothing but its fields' first values runs as it is constructed.
 *
 * @param {ts.Node} node
 * @returns {node is ts.ClassDeclaration}
 */
function isPlainClass(node) {
  if (!ts.isClassDeclaration(node) || node.heritageClauses?.some((it) => it.token === ts.SyntaxKind.ExtendsKeyword)) return false;
  const runsCode = (/** @type {ts.ClassElement} */ it) =>
    ts.isConstructorDeclaration(it) ? Boolean(it.body?.statements.length) : ts.isPropertyDeclaration(it) && !ts.isIdentifier(it.name);
  return !node.members.some(runsCode);
}

/**
 * The field that a use of `this` reads, or "" if it may be any.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.Node} use
 */
function fieldOf(checker, use) {
  return ts.isPropertyAccessExpression(use) && (checker.getSymbolAtLocation(use)?.flags ?? 0) & ts.SymbolFlags.Property ? use.name.text : "";
}
