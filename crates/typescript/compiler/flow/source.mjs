// What the walk asks of the app's text and types.

import ts from "typescript";
import { SDK } from "../complaints.mjs";
import { within } from "../syntax.mjs";

const { SymbolFlags, TypeFlags } = ts;
export const REACTIONS = ["then", "catch", "finally"];

export class Source {
  #mentions = new Map();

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

  /** Whether a function, or any code that it names, may go on in a later crank. */
  mayWait(node) {
    const isPromise = (it) => ts.isCallExpression(it) && (REACTIONS.includes(it.expression.name?.text) || this.typeNameOf(it) === "Promise");
    return this.#mayReach(node, "wait", (it) => ts.isAwaitExpression(it) || it.awaitModifier || isPromise(it));
  }

  /** Whether it works on nothing but what it is given and the app's globals. */
  isSelfContained(node) {
    const isActor = (it) => this.actors.has(this.checker.getTypeAtLocation(it).getNonNullableType().symbol?.valueDeclaration);
    const isTop = !ts.findAncestor(node.parent, (it) => ts.isFunctionLike(it) || ts.isClassLike(it));
    const isShared = (it) => {
      const declared = ts.isIdentifier(it) && this.declarationOf(it);
      const isGlobal = declared && ts.isVariableDeclaration(declared) && this.ownerOf(declared) === "app" && !ts.findAncestor(declared, ts.isFunctionLike);
      return isGlobal && !ts.isFunctionLike(declared.initializer) && !(declared.parent.flags & ts.NodeFlags.Const && this.isPrimitive(declared.name));
    };
    return isTop && !this.mayWait(node) && !this.#mayReach(node, "state", (it) => isShared(it) || (ts.isPropertyAccessExpression(it) && isActor(it.expression)));
  }

  #mayReach(start, kind, test) {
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
