// Writes the SDK's smallest functions out where they are called, since a call costs the interpreter as much as ten bytecodes.
//
// Such a function begins with the directive `"inline"`. It may have only constants, expressions, `if` without `else`, and `return`,
// and cannot assign to a parameter. The bundler has given each variable a name that hides no other, so the text can be moved.

import ts from "typescript";
import { within } from "./syntax.mjs";

const DIRECTIVE = "inline";

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 * @param {(line: number) => boolean} isSdk
 */
export function inlineSmallFunctions(script, isSdk) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  const isOwn = (/** @type {ts.Node} */ node) => isSdk(file.getLineAndCharacterOfPosition(node.getStart()).line);
  /** @type {Map<string, any>} */
  const marked = new Map(within(file, isMarked, true).filter(isOwn).map((it) => [it.name.text, it]));

  /**
   * A node's text, with the calls in it written out.
   *
   * @param {any} node
   * @param {Place} place
   * @returns {string}
   */
  function text(node, place) {
    if (ts.isIdentifier(node) && /** @type {any} */ (node.parent).name !== node) return place.names.get(node.text) ?? node.getText();
    const callee = ts.isCallExpression(node) && ts.isIdentifier(node.expression) && marked.get(node.expression.text);
    if (callee && place.frame && isOwn(node)) return writtenOut(callee, node, place);
    // Parameters and the members of a class have no body in which to declare a variable.
    if (ts.isFunctionLike(node) || ts.isClassLike(node)) place = { ...place, frame: undefined };
    const frame = ts.isBlock(node) && ts.isFunctionLike(node.parent) && !isMarked(node.parent) ? { count: 0 } : undefined;
    let [written, passed] = ["", node.getStart()];
    ts.forEachChild(node, (child) => {
      written += script.slice(passed, child.getStart()) + text(child, frame ? { names: place.names, frame, used: 0 } : place);
      passed = child.end;
    });
    written += script.slice(passed, node.end);
    return frame?.count ? `{ var ${Array.from({ length: frame.count }, (_, nth) => `__t${nth}`)};${written.slice(1)}` : written;
  }

  /**
   * @param {any} callee
   * @param {ts.CallExpression} call
   * @param {Place} outer
   */
  function writtenOut(callee, call, outer) {
    const frame = /** @type {{ count: number }} */ (outer.frame), inner = { names: new Map(), frame, used: outer.used };
    const bind = (/** @type {any} */ name, /** @type {string} */ value) => {
      inner.names.set(name.text, `__t${inner.used++}`);
      frame.count = Math.max(frame.count, inner.used);
      return `${inner.names.get(name.text)} = ${value}, `;
    };
    /** @returns {string} */
    const rest = (/** @type {any[]} */ [first, ...others]) => {
      if (first === undefined) return "void 0";
      if (ts.isReturnStatement(first)) return first.expression ? text(first.expression, inner) : "void 0";
      if (ts.isExpressionStatement(first)) return `${text(first.expression, inner)}, ${rest(others)}`;
      if (ts.isVariableStatement(first)) {
        return first.declarationList.declarations.map((it) => bind(it.name, text(it.initializer, inner))).join("") + rest(others);
      }
      if (!ts.isIfStatement(first) || first.elseStatement) throw new Error(`\`${callee.name.text}\` cannot be inlined`);
      const [test, then] = [text(first.expression, inner), /** @type {any} */ (first.thenStatement)];
      return ts.isReturnStatement(then) ? `(${test}) ? (${rest([then])}) : (${rest(others)})` : `(${test}) && (${text(then.expression, inner)}), ${rest(others)}`;
    };
    const given = callee.parameters.map((/** @type {any} */ { name }, /** @type {number} */ nth) => {
      const argument = call.arguments[nth], value = argument ? text(argument, { ...outer, used: inner.used }) : "void 0";
      return argument && !ts.isLiteralExpression(argument) ? bind(name, value) : (inner.names.set(name.text, `(${value})`), "");
    });
    const written = `(${given.join("")}${rest(callee.body.statements.slice(1))})`;
    return written.replaceAll("\n", " ") + "\n".repeat(call.getText().split("\n").length - 1);
  }

  return script.slice(0, file.getStart()) + text(file, { names: new Map(), frame: undefined, used: 0 });
}

/**
 * @typedef {object} Place
 * @property {Map<string, string>} names What stands for each variable of the function that is being written out.
 * @property {{ count: number } | undefined} frame How many variables the function around it must declare.
 * @property {number} used How many of those are in use here.
 */

/** @param {any} node */
function isMarked(node) {
  return ts.isFunctionDeclaration(node) && /** @type {any} */ (node.body?.statements[0])?.expression?.text === DIRECTIVE;
}
