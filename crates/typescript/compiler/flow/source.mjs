// What the walk asks of the app's text and types.

import ts from "typescript";
import { isOurs } from "../actors.mjs";
import { SDK } from "../complaints.mjs";
import { within } from "../syntax.mjs";

const { SymbolFlags, TypeFlags } = ts;
export const REACTIONS = ["then", "catch", "finally"];

export class Source {
  #mentions = new Map();
  #answers = new Map();

  constructor(program, files, actors) {
    /** What runs when the app is built, other than declarations. */
    this.setUp = files.flatMap((file) => file.statements.filter((it) => !it.name && !ts.isVariableStatement(it)));
    this.program = program;
    this.checker = program.getTypeChecker();
    this.actors = new Set(actors.map((actor) => actor.node));
  }

  /** The declaration that a name stands for. Of overloads, it is the one with the body. */
  declarationOf(name) {
    const { checker } = this, isShorthand = ts.isShorthandPropertyAssignment(name.parent) && name.parent.name === name;
    const found = isShorthand ? checker.getShorthandAssignmentValueSymbol(name.parent) : checker.getSymbolAtLocation(name);
    const symbol = found?.flags & SymbolFlags.Alias ? checker.getAliasedSymbol(found) : found;
    return symbol?.declarations?.find((it) => it.body && ts.isFunctionDeclaration(it)) ?? symbol?.valueDeclaration;
  }

  /** Whose a declaration is: the "app"'s, the "sdk"'s, the "language"'s or a "package"'s. */
  ownerOf(declaration) {
    const file = declaration?.getSourceFile();
    if (file === undefined) return undefined;
    if (file.fileName.startsWith(SDK)) return "sdk";
    return this.program.isSourceFileDefaultLibrary(file) ? "language" : file.isDeclarationFile ? "package" : "app";
  }

  typeNameOf(node) {
    return this.checker.getTypeAtLocation(node).getNonNullableType().symbol?.name;
  }

  isPrimitive(node) {
    const type = this.checker.getTypeAtLocation(node), plain = TypeFlags.StringLike | TypeFlags.NumberLike | TypeFlags.BigIntLike | TypeFlags.BooleanLike;
    const isPlain = (it) => (it.isIntersection() ? it.types.some(isPlain) : it.flags & (plain | TypeFlags.VoidLike | TypeFlags.Null));
    return (type.isUnion() ? type.types : [type]).every(isPlain);
  }

  isFlag(node) {
    return (this.checker.getTypeAtLocation(node).getNonNullableType().flags & TypeFlags.BooleanLike) !== 0;
  }

  /** Whether a call has no result, or one that is thrown away, as those of a chain of calls that is a statement are. */
  isForEffect(call) {
    let user = call.parent;
    for (let used = call; user.expression === used && ts.isExpression(user) && !ts.isVoidExpression(user); user = user.parent) used = user;
    const isVoid = this.checker.getAwaitedType(this.checker.getTypeAtLocation(call))?.flags & TypeFlags.VoidLike;
    return isVoid || ts.isExpressionStatement(user) || ts.isVoidExpression(user);
  }

  /** Whether it is a text, a member of an enum, or a constant that holds one. */
  isLabel(node) {
    const declared = ts.isIdentifier(node.name ?? node) && this.declarationOf(node.name ?? node);
    const isConstant = declared && ts.isVariableDeclaration(declared) && declared.parent.flags & ts.NodeFlags.Const && declared.initializer;
    return ts.isStringLiteralLike(node) || (declared && ts.isEnumMember(declared)) || (isConstant && ts.isStringLiteralLike(isConstant));
  }

  /** Whether a function, or any code that it names, may go on in a later crank. */
  mayWait(node) {
    const isPromise = (it) => ts.isCallExpression(it) && (REACTIONS.includes(it.expression.name?.text) || this.typeNameOf(it) === "Promise");
    return this.#mayReach(node, "wait", (it) => ts.isAwaitExpression(it) || it.awaitModifier || isPromise(it));
  }

  /** Whether a function or a method neither waits nor names an actor or a table, nor a variable of a function around it. */
  isPlain(node) {
    const isState = (it) => {
      const { symbol } = this.checker.getTypeAtLocation(it).getNonNullableType();
      return this.actors.has(symbol?.valueDeclaration) || isOurs(symbol, "Table");
    };
    const usesState = (it) => (ts.isPropertyAccessExpression(it) || ts.isElementAccessExpression(it)) && isState(it.expression);
    return !ts.isClassLike(node) && !ts.findAncestor(node.parent, ts.isFunctionLike) && !this.mayWait(node) && !this.#mayReach(node, "state", usesState);
  }

  /** Whether a declaration is of a variable at the top of a file that may come to hold something else. */
  isShared(declared) {
    const isGlobal = ts.isVariableDeclaration(declared) && this.ownerOf(declared) === "app" && !ts.findAncestor(declared, ts.isFunctionLike);
    return isGlobal && !(declared.parent.flags & ts.NodeFlags.Const && (ts.isFunctionLike(declared.initializer) || this.isPrimitive(declared.name)));
  }

  mayShare(node) {
    return this.#mayReach(node, "shares", (it) => ts.isIdentifier(it) && this.declarationOf(it) !== undefined && this.isShared(this.declarationOf(it)));
  }

  #mayReach(node, kind, test) {
    const answers = this.#answers.get(node) ?? this.#answers.set(node, {}).get(node);
    return (answers[kind] ??= this.#search(node, kind, test));
  }

  #search(start, kind, test) {
    const found = new Set([start]);
    for (const node of found) {
      if (!this.#mentions.has(node)) {
        const declared = within(node, ts.isIdentifier, true).map((name) => this.declarationOf(name));
        this.#mentions.set(node, { named: new Set(declared.filter((it) => this.ownerOf(it) === "app" && !this.actors.has(it))) });
      }
      const known = this.#mentions.get(node);
      if ((known[kind] ??= within(node, test, true).length > 0)) return true;
      known.named.forEach((it) => found.add(it));
    }
    return false;
  }
}
