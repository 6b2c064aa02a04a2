// Finds the marked classes, and reads from their types all that the manifest and the SDK need to know.

import ts from "typescript";
import { Mistake, SDK } from "./complaints.mjs";
import { docsOf, keySchemaOf, schemaOf, schemaOfFields, UNDEFINED } from "./schema.mjs";
import { within } from "./syntax.mjs";

const { ModifierFlags, SymbolFlags } = ts;

/** How many changes a second split an actor, unless its type says otherwise. */
const SPLIT_ABOVE = 1000;
/** The maps that a type gains with an escrow. */
const ESCROW_NAMES = ["escrow", "escrow_status", "escrow_pages", "escrow_moved", "escrow_holds", "escrow_empty", "escrow_names", "escrow_heard", "escrow_shares"];
/** `crank_abi::FUEL_FACTOR_MAX`. */
const FUEL_FACTOR_MAX = 64;
/** The marks that say what kind of method it is. */
const KINDS = ["atomic", "isolated", "overlapping"];

/** Each has its class's `node`, its `fields`, the SDK's `description` of it, and its part of the `manifest`. */
export function describeActors(checker, files, complaints) {
  const classes = files.flatMap((file) => file.statements.filter(ts.isClassDeclaration));
  const actors = classes.map((node) => complaints.about(node, () => describeClass(checker, node, complaints)));
  const names = new Set();
  for (const { node, description } of actors.filter(Boolean)) {
    if (names.has(description.name)) complaints.add(node, `another actor type is named \`${description.name}\` too`);
    names.add(description.name);
  }
  // A class with a mistake is left out, and would be taken for missing.
  if (complaints.isEmpty) {
    const own = actors.filter((actor) => actor && !actor.description.isForeign);
    checkCallers(own, complaints);
    placeBeside(own, complaints);
    nameMovers(own, complaints);
  }
  return actors.filter(Boolean);
}

/** A misspelled caller would otherwise show only when the real one is turned away. */
function checkCallers(actors, complaints) {
  const names = actors.map((actor) => actor.description.name);
  for (const { node, manifest } of actors.flatMap((actor) => actor.methods)) {
    const unknown = manifest.access.Only?.find((name) => !names.includes(name));
    if (unknown === undefined) continue;
    complaints.add(node, `\`@internal\` names "${unknown}", but this app's types of actor are "${names.join('", "')}"`);
  }
}

/** Names in each type's manifest the type that it is placed beside, which its mark may give as a class. */
function placeBeside(actors, complaints) {
  for (const { node, beside, manifest } of actors.filter((actor) => actor.beside !== undefined)) {
    const other = actors.find((other) => other.node === beside || other.description.name === beside);
    if (other !== undefined && other.beside === undefined) manifest.beside = other.description.name;
    else complaints.add(node, "`beside` must be a type of this app that is not itself placed beside another");
  }
}

/** The same for the types that may move its amounts. */
function nameMovers(actors, complaints) {
  for (const { node, movedBy, manifest } of actors) {
    const movers = movedBy.map((mover) => actors.find((other) => other.node === mover || other.description.name === mover));
    if (movers.includes(undefined)) complaints.add(node, "`movedBy` must list types of this app");
    else if (movers.length > 0 && manifest.escrow === null) complaints.add(node, "only an escrow can be moved: add `split: true`");
    else manifest.moved_by = movers.map((mover) => mover.description.name);
  }
}

/** `crank_abi::Manifest`, as serde reads it. */
export function manifestOf(name, version, actors) {
  return { name, version, types: actors.filter((actor) => !actor.description.isForeign).map((actor) => actor.manifest) };
}

/** Whether a symbol is the SDK's of that name, and not something of the author's that is named alike. */
export function isOurs(symbol, name) {
  return symbol?.name === name && symbol.declarations?.[0].getSourceFile().fileName.startsWith(SDK);
}

/** The arguments of the mark of that name on a declaration, if it has one. */
function markOn(checker, node, name) {
  for (const { expression } of ts.getDecorators(node) ?? []) {
    const [callee, given] = ts.isCallExpression(expression) ? [expression.expression, expression.arguments] : [expression, []];
    const symbol = checker.getSymbolAtLocation(callee);
    if (isOurs(symbol?.flags & SymbolFlags.Alias ? checker.getAliasedSymbol(symbol) : symbol, name)) return [...given];
  }
}

/** The value of an expression that is a constant, or an array or object of those. A class gives its declaration. */
function constant(checker, node) {
  if (ts.isArrayLiteralExpression(node)) return node.elements.map((element) => constant(checker, element));
  if (ts.isObjectLiteralExpression(node)) {
    return Object.fromEntries(node.properties.map((it) => [it.name?.text, constant(checker, it.initializer ?? it.name ?? it)]));
  }
  const type = checker.getTypeAtLocation(node);
  if (type.isLiteral()) return type.value;
  if (type.flags & ts.TypeFlags.BooleanLiteral) return type.intrinsicName === "true";
  if (type.symbol?.flags & SymbolFlags.Class) return type.symbol.valueDeclaration;
  throw new Mistake(`a mark is read when the app is built, so write \`${node.getText()}\` as a literal`);
}

function has(node, flags) {
  return (ts.getCombinedModifierFlags(node) & flags) !== 0;
}

function describeClass(checker, node, complaints) {
  const isForeign = markOn(checker, node, "foreign") !== undefined;
  const given = markOn(checker, node, isForeign ? "foreign" : "actor");
  if (given === undefined) {
    const isMarked = (member) => ["method", "internal", "view"].some((name) => markOn(checker, member, name));
    if (node.members.some(isMarked)) throw new Mistake("this class has marked methods: mark it `@actor`");
    return undefined;
  }
  if (!node.name || !has(node, ModifierFlags.Export)) throw new Mistake("an actor's class must be named and exported");
  if (node.typeParameters) throw new Mistake("an actor has one schema, so its class cannot be generic");
  if (node.heritageClauses?.some((clause) => clause.token === ts.SyntaxKind.ExtendsKeyword)) {
    throw new Mistake("an actor's class cannot extend another: share code through functions");
  }
  const options = given.length > 0 ? constant(checker, given[0]) : {};
  const name = options.name ?? node.name.text.replace(/(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])/g, "_").toLowerCase();
  if (options.vats !== undefined && !(Number.isInteger(options.vats) && options.vats > 0 && options.vats < 2 ** 32)) {
    throw new Mistake("`vats` is how many there are in the pool: a whole number from 1 up");
  }
  // In Tidewater, which is in Rust, splitting took the p99 at 150,000 requests a second from 59 to
  // 30 ms. Off because it suits only amounts, and its reads need every kernel; with thin funds, at
  // 60,000 a second, the p99 was 93 ms against 58. Turn it on for one hot actor whose amounts are
  // large beside single changes. See journal/handing-out-rights.md.
  const splitAbove = options.splitAbove ?? (options.split ? SPLIT_ABOVE : undefined);
  if (splitAbove !== undefined && (!Number.isSafeInteger(splitAbove) || splitAbove < 0 || options.split === false)) {
    throw new Mistake("`splitAbove` is how many changes a second split an actor: a whole number, in a type that may split");
  }

  const symbol = checker.getSymbolAtLocation(node.name);
  const type = checker.getDeclaredTypeOfSymbol(symbol);
  const { fields, tables, migrations } = describeState(checker, node, type, complaints);
  const describe = (member) => complaints.about(member, () => describeMethod(checker, member, type, isForeign));
  const methods = node.members.filter(ts.isMethodDeclaration).map(describe).filter(Boolean);
  const needsArguments = node.members.find(ts.isConstructorDeclaration)?.parameters.some((it) => !checker.isOptionalParameter(it));
  if (needsArguments && !isForeign && !methods.some((method) => method.use === "creates")) {
    throw new Mistake(
      "nothing says how such an actor begins: give each field a first value, " +
        `or write a constructor: \`@method static open(..): ${node.name.text}\``,
    );
  }
  const taken = splitAbove === undefined ? undefined : [...methods, ...tables].find((it) => ESCROW_NAMES.includes(it.name));
  if (taken) throw new Mistake(`the escrow of a type that splits uses the name \`${taken.name}\`: choose another`);

  const state = schemaOfFields(checker, fields);
  const text = JSON.stringify;
  return {
    node,
    fields: new Set(fields.map((field) => field.name)),
    exportedAs: has(node, ModifierFlags.Default) ? "default" : node.name.text,
    methods,
    // Placing saves the commits of a call between two kernels; that gain was not measured alone.
    // Off because the actors then share one core, and no upgrade can change it. Turn it on for two
    // that nearly always work together. See journal/settlement.md and
    // journal/handing-out-rights.md.
    beside: options.beside,
    movedBy: options.movedBy ?? [],
    description: {
      name,
      isForeign,
      splitAbove,
      state,
      tables,
      migrations,
      methods: methods.map(({ name, use, kind, waits, takesArgument, argument, result }) => ({ name, use, kind, waits, takesArgument, argument, result })),
    },
    manifest: {
      name,
      docs: docsOf(checker, symbol),
      vats: options.vats === undefined ? "OneEach" : { Pool: options.vats },
      escrow: splitAbove === undefined ? null : { split_above: splitAbove, has_constructor: methods.some((it) => it.use === "creates") },
      state_schema: text(state),
      methods: methods.map((method) => method.manifest),
      maps: tables.map(({ name, key, value }) => ({ name, key_schema: text(key), value_schema: text(value) })),
      migrations: migrations.map(({ table, before, after }) => ({
        map: table ?? null,
        before_schema: text(before),
        after_schema: text(after),
      })),
      retired: options.retired ?? [],
    },
  };
}

function describeState(checker, node, type, complaints) {
  const [fields, tables, migrations] = [[], [], describeMigrations(checker, node, undefined)];
  // A stored actor is made without its constructor, and only that gives an object its `#` members.
  for (const member of node.members) {
    if (ts.isAutoAccessorPropertyDeclaration(member) && !has(member, ModifierFlags.Static)) {
      complaints.add(member, "an `accessor` field cannot be stored: use a plain field");
    } else if (ts.isFunctionLike(member) && member.name && ts.isPrivateIdentifier(member.name) && !has(member, ModifierFlags.Static)) {
      complaints.add(member, "a stored actor cannot have a `#` method: use `private`");
    }
  }
  for (const field of type.getProperties().filter((member) => member.flags & SymbolFlags.Property)) {
    const declaration = field.valueDeclaration;
    complaints.about(declaration, () => {
      if (ts.isPrivateIdentifier(declaration.name)) throw new Mistake("a `#` field cannot be stored: use `private`");
      const fieldType = checker.getTypeOfSymbol(field);
      if (!isOurs(fieldType.symbol, "Table")) {
        // Alone first, so that a mistake is laid at this field.
        schemaOf(checker, [fieldType]);
        return fields.push(field);
      }
      const [key, value] = checker.getTypeArguments(fieldType);
      tables.push({ name: field.name, key: keySchemaOf(checker, key), value: schemaOf(checker, [value]) });
      migrations.push(...describeMigrations(checker, declaration, field.name));
    });
  }
  return { fields, tables, migrations };
}

function describeMigrations(checker, node, table) {
  return (markOn(checker, node, "migrations") ?? []).map((expression, step) => {
    const [up] = checker.getTypeOfSymbol(checker.getTypeAtLocation(expression).getProperty("up")).getCallSignatures();
    const before = schemaOf(checker, [up.getTypeParameterAtPosition(0)]);
    return { table, step, before, after: schemaOf(checker, [up.getReturnType()]) };
  });
}

function describeMethod(checker, node, actorType, isForeign) {
  const [open, internal, view, grants] = ["method", "internal", "view", "grant"].map((name) => markOn(checker, node, name));
  const marks = isForeign ? [] : KINDS.filter((name) => markOn(checker, node, name));
  if (marks.length > 1) throw new Mistake("a method has only one of `@atomic`, `@isolated` and `@overlapping`");
  if (marks.length > 0 && !open && !internal) throw new Mistake(`only a \`@method\` or an \`@internal\` takes \`@${marks[0]}\`: remove it`);
  if (!isForeign && !open && !internal && !view) {
    if (grants) throw new Mistake("`@grant` adds to who may call a method: mark this `@method`, `@internal` or `@view` too");
    return undefined;
  }
  const name = node.name.text;
  if (open && internal) throw new Mistake("a method is either `@method` or `@internal`");
  if (name === "then" || !ts.isIdentifier(node.name)) throw new Mistake("a method needs a plain name, other than `then`");
  if (node.typeParameters) throw new Mistake("a method has one schema, so it cannot be generic");
  if (node.parameters.length > 1 || node.parameters[0]?.dotDotDotToken) {
    throw new Mistake("a method takes at most one argument: gather several in an object, as in `{ item, count }: Stock`");
  }

  const signature = checker.getSignatureFromDeclaration(node);
  const returned = signature.getReturnType();
  const awaited = checker.getAwaitedType(returned);
  const outcomes = awaited.isUnion() ? awaited.types : [awaited];
  const isForward = (outcome) => isOurs(outcome.symbol, "Forward");
  const isUndone = (outcome) => isOurs(outcome.symbol, "Undone");
  const isPlain = !outcomes.some(isForward) && !outcomes.some(isUndone);
  const answersLater = awaited !== returned || !isPlain;
  const isStatic = has(node, ModifierFlags.Static);
  const use = isStatic ? (awaited === actorType ? "creates" : "none") : view ? "reads" : "writes";
  if (view && (answersLater || use === "creates")) throw new Mistake("a view answers at once, from its own actor's state");
  if (use === "creates" && answersLater) throw new Mistake("a constructor makes the state in one crank: it cannot be `async`");

  const isWaiting = !isForeign && !view && waits(checker, node);
  const kind = view ? "plain" : marks[0] === "atomic" || (marks.length === 0 && isWaiting) ? "transaction" : (marks[0] ?? "plain");
  const takesArgument = node.parameters.length > 0;
  const argument = takesArgument ? schemaOf(checker, [signature.getTypeParameterAtPosition(0)]) : UNDEFINED;
  const answerOf = (outcome) => (isUndone(outcome) ? [] : isForward(outcome) ? checker.getTypeArguments(outcome)[0] : outcome);
  const answers = isPlain ? [awaited] : outcomes.flatMap(answerOf);
  const result = use === "creates" || answers.length === 0 ? UNDEFINED : schemaOf(checker, answers);
  const callers = internal?.map((type) => constant(checker, type));
  // A result of any type may be a forward too.
  const mayForward = outcomes.some((it) => isForward(it) || it.flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown));
  const manifest = {
    name,
    docs: docsOf(checker, checker.getSymbolAtLocation(node.name)),
    kind: view ? "View" : kind === "plain" ? (mayForward ? "Forwarder" : "Update") : kind === "transaction" ? { Transaction: { fuel_factor: fuelOf(checker, node) } } : "Workflow",
    access: callers === undefined ? "Public" : callers.length === 0 ? "Internal" : { Only: callers },
    grants: grants?.map((app) => constant(checker, app)) ?? [],
    argument_schema: JSON.stringify(argument),
    result_schema: JSON.stringify(result),
  };
  return { node, name, use, kind, waits: isWaiting, takesArgument, argument, result, manifest };
}

/** How many times the usual fuel a transaction asks for. */
function fuelOf(checker, node) {
  const [options] = markOn(checker, node, "atomic") ?? [];
  const fuel = options === undefined ? 1 : constant(checker, options).fuel;
  if (Number.isInteger(fuel) && fuel >= 1 && fuel <= FUEL_FACTOR_MAX) return fuel;
  throw new Mistake(`\`fuel\` is how many times the usual fuel a transaction may spend: a whole number from 1 to ${FUEL_FACTOR_MAX}`);
}

/** Whether a method returns a promise or a call, or may leave work behind: it makes a promise, or code that it names does. */
function waits(checker, method) {
  const returned = checker.getSignatureFromDeclaration(method).getReturnType();
  if (checker.getAwaitedType(returned) !== returned) return true;
  const isOwn = (node) => node !== undefined && !node.getSourceFile().isDeclarationFile && !node.getSourceFile().fileName.startsWith(SDK);
  const holdsCode = (node) => ts.isVariableDeclaration(node) || (ts.isClassDeclaration(node) && !["actor", "foreign"].some((name) => markOn(checker, node, name)));
  // A call through an interface or a function's type may run any code in the variables and classes that are named.
  const reached = new Set([method]), holders = [];
  let callsUnknown = false;
  for (const code of reached) {
    if (within(code, (it) => ts.isFunctionLike(it) && has(it, ModifierFlags.Async), true).length > 0) return true;
    for (const call of within(code, ts.isCallOrNewExpression, true)) {
      if (checker.getTypeAtLocation(call).symbol?.name === "Promise") return true;
      const callee = checker.getResolvedSignature(call)?.declaration;
      if (isOwn(callee) && callee.body) reached.add(callee);
      else callsUnknown ||= isOwn(callee);
    }
    for (const name of within(code, ts.isIdentifier, true)) {
      const type = checker.getTypeAtLocation(name), symbol = checker.getSymbolAtLocation(name);
      for (const { declaration } of type.getCallSignatures()) if (isOwn(declaration)) reached.add(declaration);
      const declared = (symbol?.flags & SymbolFlags.Alias ? checker.getAliasedSymbol(symbol) : symbol)?.valueDeclaration;
      if (isOwn(declared) && holdsCode(declared)) holders.push(declared);
    }
    if (callsUnknown) holders.splice(0).forEach((holder) => reached.add(holder));
  }
  return false;
}
