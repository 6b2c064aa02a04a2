//! Values of generated types come back as they were, from a field, from a row, and as a result that is then an argument.

use std::fmt::Write;

use crank_abi::{Ask, FailureKind};
use crank_forge::lay;
use crank_sandbox::{Module, Optimize};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::actor::Actor;
use crate::rig::encode;

/// Types with no parameter, each with the sources of some values.
const LEAVES: &[(&str, &[&str])] = &[
    ("u64", &["0n", "5n", "2n ** 53n", "2n ** 64n - 1n"]),
    ("i64", &["-1n", "-(2n ** 63n)", "2n ** 32n"]),
    ("bigint", &["0n", "-24n", "2n ** 63n"]),
    ("u8", &["0", "255"]),
    ("u16", &["65535"]),
    ("u32", &["5", "2 ** 32 - 1"]),
    ("i32", &["-(2 ** 31)", "5"]),
    ("number", &["5", "-0.25", "2 ** 40", "2 ** 60", "1e300"]),
    ("string", &["''", "'5'", r"'\0é🦀'"]),
    ("Id", &["'ada' as Id"]),
    ("`usd:${string}`", &["'usd:ada'"]),
    ("boolean", &["true", "false"]),
    ("null", &["null"]),
    ("'a' | 'b' | 5 | true", &["'b'", "5", "true"]),
    ("'a' | 'b'", &["'a'", "'b'"]),
    ("{ kind: 'a'; a: string } | { kind: 'b'; a: u32 } | null", &["{ kind: 'b', a: 5 }", "null"]),
    ("{ a?: string | null; b?: i64 }[]", &["[{ a: 'x', b: -5n }, { a: null }]"]),
    ("Colour", &["Colour.Red", "Colour.Blue"]),
    ("number | bigint", &["5", "5n", "-5n", "2 ** 40", "2n ** 40n", "2n ** 60n"]),
    ("(string | null | undefined)[]", &["['a', null, undefined]"]),
    ("{ limit?: u64 | null }", &["{}", "{ limit: null }", "{ limit: 5n }"]),
    ("unknown", &["5", "5n", "null", "[undefined, { a: -1n, b: 2 ** 40 }]"]),
    ("[number, unknown] | [unknown, number]", &["[5, 5n]", "[5n, 5]"]),
    (
        "{ item: string } | { at: number | null; item: string }",
        &["{ item: 'a' }", "{ item: 'a', at: null }"],
    ),
    ("{ a?: boolean } | { a: null }", &["{}", "{ a: null }"]),
    ("(string | null)[] | (string | undefined)[]", &["[null]", "[undefined]"]),
    ("{}", &["{}", "{ ada: 5n }", "'text'", "[1]"]),
    ("Tree", &["{ size: 1n, parts: { 7: { size: 2, parts: {} } } as {} }"]),
];

/// The types of a record's keys, likewise.
const KEYS: &[(&str, &[&str])] = &[
    ("string", &["''", "'constructor '", "7"]),
    ("number", &["7", "-1.5", "1e21"]),
    ("u8", &["0", "255"]),
    ("u32", &["7", "4294967295"]),
    ("i32", &["-7", "7"]),
    ("Id", &["'ada' as Id"]),
    ("number & { brand: 1 }", &["7 as number & { brand: 1 }"]),
    ("`usd:${string}`", &["'usd:'", r"'usd:a\nb'"]),
    ("`$(${number}).`", &["'$(5).'"]),
    ("Uppercase<string>", &["'ACME'"]),
    ("u32 | `x${string}`", &["7", "'xy'"]),
    ("string | number", &["7", "'a'"]),
];

/// Types around another, `T`, with `V` for a value of that.
const WRAPPERS: &[(&str, &[&str])] = &[
    ("(T)[]", &["[]", "[V, V]"]),
    ("readonly [T, string]", &["[V, 'x']"]),
    ("{ a: T; b?: string }", &["{ a: V }", "{ a: V, b: 'x' }"]),
    ("{ a: T } & { c: boolean }", &["{ a: V, c: true }"]),
    ("Partial<Record<'a' | 'b', [T]>>", &["{}", "{ b: [V] }"]),
    ("[T] | undefined", &["[V]", "undefined"]),
    ("[T] | null", &["[V]", "null"]),
    (
        "{ kind: 'a'; a: T } | { kind: 'b'; a: u32 }",
        &["{ kind: 'a', a: V }", "{ kind: 'b', a: 5 }"],
    ),
    ("{ a: [T]; b: u64 } | { a: [T]; b: u32 }", &["{ a: [V], b: 5n }", "{ a: [V], b: 5 }"]),
];

/// Values at the edges of what the engine writes by itself.
const ODDITIES: &[&str] = &[
    "undefined",
    "null",
    "true",
    "-0",
    "-1",
    "256",
    "0.5",
    "NaN",
    "2 ** 31",
    "2 ** 32",
    "2 ** 53",
    "1 - 2 ** 53",
    "2 ** 63",
    "-1n",
    "2n ** 31n",
    "2n ** 63n - 1n",
    "2n ** 63n",
    "2n ** 64n + 5n",
    "-(2n ** 63n) - 1n",
    "'b'",
    r"'\ud800'",
    "'한'",
    "'x'.repeat(9000) + 'y'.repeat(9000)",
    "new String('b')",
    "[, 5]",
    "['a', 5n]",
    "new Proxy([], {})",
    "{ a: 'a', b: undefined, kind: 'a' }",
    "{ a: 5, kind: 'b', extra: 1 }",
    "{ get a() { return 5; }, kind: 'b', limit: null }",
    "Object.create({ limit: 5n, b: 'x' })",
    "new (class { get limit() { return 5n; } })()",
    "new Proxy({}, { get: (_, name) => (name === 'limit' ? 5n : undefined) })",
];

const PRELUDE: &str = r#"
import { actor, type i32, type i64, method, Table, type u16, type u32, type u64, type u8 } from "crankworks";
type Id = string & { readonly brand: "id" };
enum Colour { Red, Blue = "blue" }
interface Tree { size: number | bigint; parts: Record<u32, Tree> }
type Slow = { never?: unknown };
function show(it: any): string {
  if (typeof it !== "object" || it === null) return `${typeof it} ${it}`;
  return Array.isArray(it) ? `[${it.map(show)}]` : `{${Object.keys(it).sort().map((name) => `${name}: ${show(it[name])}`)}}`;
}
@actor export class Loose {
  inferred = {};
  @method set(): void { this.inferred = { ada: 5n }; }
  keyed: Record<string, u64> = {};
  @method credit(key: string): void { this.keyed[key] = 5n; }
  @method keys(): string[] { return Object.keys(this.keyed); }
  @method get(): string { return show(this.inferred); }
  @method count(given: Record<u32, u64>): number { return Object.keys(given).length; }
}
"#;

/// A type's source, and those of its values.
#[derive(Clone)]
struct Kind(String, Vec<String>);

impl Kind {
    fn wrap(&self, (name, values): (&str, &[&str]), rng: &mut StdRng) -> Self {
        let mut fill = |value: &str| value.replace('V', self.1.choose(rng).unwrap());
        let values = values.iter().cycle().take(4).map(|value| fill(value)).collect();
        Self(name.replace('T', &self.0), values)
    }

    fn under(&self, (key, names): (&str, &[&str]), rng: &mut StdRng) -> Self {
        let entry = |name| format!("[{name}]: {}", self.1.choose(rng).unwrap());
        let entries: Vec<_> = names.iter().map(entry).collect();
        let name = format!("Record<{key}, {}>", self.0);
        let values =
            vec!["{}".into(), format!("{{ {} }} as unknown as {name}", entries.join(", "))];
        Self(name, values)
    }
}

/// Every leaf, key and wrapper at least once, and then mixtures.
fn kinds(rng: &mut StdRng) -> Vec<Kind> {
    let leaf = |(name, values): &(&str, &[&str])| {
        Kind((*name).into(), values.iter().map(|&value| value.into()).collect())
    };
    let mut kinds: Vec<_> = LEAVES.iter().map(leaf).collect();
    let forms = KEYS.len() + WRAPPERS.len();
    for round in 0..4 * forms {
        let inner = kinds[rng.random_range(0..kinds.len().min(LEAVES.len() + 2 * forms))].clone();
        // An absent member and one that is `undefined` are the same thing.
        let is_absent = inner.1.iter().any(|value| value == "undefined");
        let inner = if is_absent { inner.wrap(WRAPPERS[1], rng) } else { inner };
        kinds.push(match KEYS.get(round % forms) {
            Some(&key) => inner.under(key, rng),
            None => inner.wrap(WRAPPERS[round % forms - KEYS.len()], rng),
        });
    }
    kinds
}

fn build(kinds: &[Kind]) -> Module {
    let mut source = format!("{PRELUDE} const oddities: any[] = [{}];", ODDITIES.join(", "));
    for (n, Kind(name, values)) in kinds.iter().enumerate() {
        let values = values.join(", ");
        let class = format!(
            "type T{n} = {name};
            const values{n}: T{n}[] = [{values}];
            @actor({{ name: 'k{n}' }}) export class K{n} {{
              field: T{n} = values{n}[0];
              rows = new Table<string, T{n}>();
              @method put(at: u32): T{n} {{
                this.rows.set('row', this.field = values{n}[at]);
                return this.field;
              }}
              @method static plain(given: {{ v: T{n} }}): {{ v: T{n}; shown: string }} {{ return {{ ...given, shown: show(given) }}; }}
              @method static slow(given: {{ v: T{n} }} & Slow): {{ v: T{n}; shown: string }} & Slow {{ return {{ ...given, shown: show(given) }}; }}
              @method static plainOddity(at: u32): {{ v: T{n} }} {{ return {{ v: oddities[at] }}; }}
              @method static slowOddity(at: u32): {{ v: T{n} }} & Slow {{ return {{ v: oddities[at] }}; }}
              @method expected(at: u32): string {{ return show(values{n}[at]); }}
              @method found(given: T{n}): string[] {{ return [this.field, this.rows.get('row'), given].map(show); }}
            }}"
        );
        writeln!(source, "{class}").unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let package = br#"{"name": "values", "crankworks": {}}"#;
    lay::file(&folder.path().join("package.json"), package).unwrap();
    lay::file(&folder.path().join("src/app.ts"), source.as_bytes()).unwrap();
    let module = crank_typescript::build(folder.path()).unwrap_or_else(|error| panic!("{error}"));
    crank_code_cache::sandbox(Optimize::None)
        .unwrap()
        .load(&std::fs::read(module).unwrap())
        .unwrap()
}

/// `Slow` leaves a type's values as they are, but keeps the engine from reading or writing them by itself.
fn assert_plain_types_agree_with_the_interpreter(kinds: &[Kind], module: &Module) {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut cheaper = 0;
    for (number, Kind(name, values)) in kinds.iter().enumerate() {
        let actor_type = format!("k{number}");
        let mut actor = Actor::new(module, &actor_type);
        let mut arguments = Vec::new();
        for at in 0..values.len() {
            let put = actor.call("put", &json!(at));
            let Ok(Ask::Return(value)) = postcard::from_bytes(put.asks.last().unwrap()) else {
                panic!("{name} gave no result")
            };
            let whole = [b"\xa1\x61v", value].concat();
            for _ in 0..20 {
                let (mut damaged, place) = (whole.clone(), rng.random_range(0..whole.len()));
                match rng.random_range(0..4) {
                    0 => damaged[place] = rng.random(),
                    1 => damaged[place] ^= 1 << rng.random_range(0..8),
                    2 => damaged.truncate(place),
                    _ => damaged.insert(place, rng.random()),
                }
                arguments.push(damaged);
            }
            arguments.push(whole);
        }
        let echoes = arguments.into_iter().map(|argument| (["plain", "slow"], argument));
        let oddities =
            (0..ODDITIES.len()).map(|at| (["plainOddity", "slowOddity"], encode(&json!(at))));
        for (methods, argument) in echoes.chain(oddities) {
            let [plain, slow] = methods.map(|method| actor.call_encoded(method, &argument));
            assert_eq!(plain.asks, slow.asks, "{name}: {methods:?} of {argument:x?}");
            cheaper += usize::from(3 * plain.run.fuel_used < 2 * slow.run.fuel_used);
        }
    }
    assert!(cheaper > 100, "the engine took only {cheaper} values");
}

#[test]
fn values_of_every_kind_of_type_come_back_as_they_were() {
    let kinds = kinds(&mut StdRng::seed_from_u64(1));
    let module = build(&kinds);
    let mut changed = Vec::new();
    for (number, Kind(name, values)) in kinds.iter().enumerate() {
        let actor_type = format!("k{number}");
        let mut actor = Actor::new(&module, &actor_type);
        for at in 0..values.len() {
            let expected = actor.call("expected", &json!(at)).result().unwrap();
            let put = actor.call("put", &json!(at));
            let last_ask = postcard::from_bytes(put.asks.last().unwrap());
            let Ok(Ask::Return(result)) = last_ask else { panic!("{name}: {last_ask:?}") };
            let found = actor.call_encoded("found", result).result();
            if found != Ok(json!([expected, expected, expected])) {
                changed.push(format!("{name}: {expected} came back as {found:?}"));
            }
        }
    }
    assert!(changed.is_empty(), "{}", changed.join("\n"));

    assert_plain_types_agree_with_the_interpreter(&kinds, &module);

    let mut loose = Actor::new(&module, "loose");
    loose.call("set", &Value::Null).result().unwrap();
    assert_eq!(loose.call("get", &Value::Null).result(), Ok(json!("{ada: bigint 5}")));
    loose.call("credit", &json!("__proto__")).result().unwrap();
    assert_eq!(loose.call("keys", &Value::Null).result(), Ok(json!(["__proto__"])));
    assert_eq!(loose.call("count", &json!({"7": 500})).result(), Ok(json!(1)));
    for misfit in [json!({"seven": 500}), json!({"4294967296": 500})] {
        assert_eq!(
            loose.call("count", &misfit).result().unwrap_err().kind,
            FailureKind::BadArgument
        );
    }
}
