//! Random pairs of versions of a type, with writes through both. Either the deploy or the write is refused, or every confirmed
//! value reads back. The guests are mimics, and the [`model`] reads and writes for them as the SDKs would.

mod model;

use std::collections::BTreeMap;

use crank_abi::{Ask, Map};
use crank_kernel::{Answer, Code, Framing, Query, Settings};
use rand::RngExt;

use self::model::{Type, Value};
use crate::cluster::{Cluster, actor, encode};
use crate::fate::Fate;
use crate::mimic::{manifest, mimic_with, moves, say};
use crate::network::Weather::Calm;

const SEEDS: u64 = 300;
const ACTORS: u32 = 16;

/// It has this type for its fields, and for the rows of one map.
fn module(of: &Type) -> Vec<u8> {
    let (mut manifest, schema) = (manifest("mimic"), of.schema().to_string());
    let rows = Map { name: "rows".into(), key_schema: "true".into(), value_schema: schema.clone() };
    (manifest.types[0].state_schema, manifest.types[0].maps) = (schema, vec![rows]);
    mimic_with(&manifest)
}

/// An actor with an even number keeps its value in its fields, and any other in a row. Says whether the write was confirmed.
fn write(cluster: &mut Cluster, number: u32, value: &Value) -> bool {
    let value = &encode(value);
    let ask = match number % 2 {
        0 => Ask::SetRoot(value),
        _ => Ask::Put { map: "rows", key: &[0], value: Some(value) },
    };
    let script = moves(&[say(&ask), say(&Ask::Return(&encode(&())))]);
    let request = cluster.request(&format!("mimic/{number}"), "act", script);
    match cluster.send(request) {
        Fate::Refused(problem) if problem.code == Code::MigrationFailed => false,
        fate => !fate.bytes().is_empty(),
    }
}

fn stored(cluster: &Cluster, number: u32) -> Value {
    let (actor, framing) = (actor(&format!("mimic/{number}")), Framing { map: None, most: 1 });
    let Answer::Actor(portrait) = cluster.query(0, &Query::Actor(actor, framing)) else { panic!() };
    let (_, bytes) = portrait.root.as_ref().unwrap_or_else(|| &portrait.maps[0].rows[0].1);
    Value::decode(&mut minicbor::Decoder::new(bytes))
}

/// What became of the deploy, or else of each of old code's writes. An error says what was lost.
fn try_pair(seed: u64) -> Result<Vec<&'static str>, String> {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &[], Calm, seed);
    let old = Type::record(&mut cluster.random, 3);
    let mut new = old.clone();
    new.change(&mut cluster.random);
    let require = |what: &str, found: Option<Value>, wanted: Option<Value>| {
        let loss =
            || format!("seed {seed}, {what}: {found:?} is not {wanted:?}, from {old:?} to {new:?}");
        (found == wanted).then_some(()).ok_or_else(loss)
    };
    cluster.deploy(&module(&old)).unwrap();
    if let Err(problem) = cluster.deploy(&module(&new)) {
        assert_eq!(problem.code, Code::Incompatible);
        return Ok(vec!["deploy refused"]);
    }
    for number in 0..ACTORS {
        let (earlier, later) = (old.sample(&mut cluster.random), new.sample(&mut cluster.random));
        require(
            "the upgrade",
            new.read(&earlier).and_then(|it| old.read(&it)),
            old.read(&earlier),
        )?;
        assert!(write(&mut cluster, number, &later), "new code is never refused");
    }

    cluster.deploy(&module(&old)).unwrap();
    let (Type::Record(fields), mut outcomes) = (&old, Vec::new()) else { unreachable!() };
    for number in 0..ACTORS {
        let (before, (name, ..)) =
            (stored(&cluster, number), &fields[cluster.random.random_range(0..fields.len())]);
        let shown = old.read(&before).ok_or(format!("seed {seed}: old code cannot read"))?;
        let source = if cluster.random.random() {
            old.sample(&mut cluster.random)
        } else {
            shown.reversed()
        };
        let written = old.read(&shown.with_member(name, source.member(name))).unwrap();
        let is_confirmed = write(&mut cluster, number, &written);
        let after = stored(&cluster, number);
        outcomes.push(if is_confirmed { "write confirmed" } else { "write refused" });
        if !is_confirmed {
            require("a refused write", Some(after), Some(before))?;
            continue;
        }
        require("old code's write", old.read(&after), Some(written))?;
        let [before, after] = [before, after].map(|it| hidden(&new.read(&it).unwrap(), &old));
        require(
            "what old code cannot see",
            Some(Value::Name(after.concat())),
            Some(Value::Name(before.concat())),
        )?;
    }
    Ok(outcomes)
}

/// The members of a value that a type lacks and that are set, each with the names that lead to it, in a fixed order.
fn hidden(value: &Value, from: &Type) -> Vec<String> {
    let mut all: Vec<_> = match (value, from) {
        (Value::List(items), Type::List(item)) => {
            items.iter().flat_map(|it| hidden(it, item)).collect()
        }
        (Value::Members(entries), Type::Map(parts)) => {
            let entry = |(key, value): &_| {
                let (all, key) = (
                    [hidden(key, &parts[0]), hidden(value, &parts[1])].concat(),
                    parts[0].read(key),
                );
                all.into_iter().map(move |it| format!("{key:?}: {it}"))
            };
            entries.iter().flat_map(entry).collect()
        }
        (Value::Members(members), Type::Record(fields)) => {
            let member = |(name, value): &(Value, Value)| match fields
                .iter()
                .find(|it| Value::Name(it.0.clone()) == *name)
            {
                Some((name, _, inner)) => {
                    hidden(value, inner).iter().map(|it| format!("{name}.{it}")).collect()
                }
                None => Vec::from_iter(
                    model::is_set(name, value).then(|| format!("{name:?} = {value:?}; ")),
                ),
            };
            members.iter().flat_map(member).collect()
        }
        _ => Vec::new(),
    };
    all.sort();
    all
}

#[test]
fn either_the_deploy_or_the_write_is_refused_or_every_value_reads_back() {
    let mut counts = BTreeMap::<_, u32>::new();
    for outcome in (0..SEEDS).flat_map(|seed| try_pair(seed).unwrap()) {
        *counts.entry(outcome).or_default() += 1;
    }
    assert!(counts.len() == 3 && counts.values().all(|it| *it > 50), "{counts:?}");
}

#[test]
fn a_new_map_cannot_have_the_name_of_a_retired_method() {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &[], Calm, 0);
    let (mut old, of) = (manifest("mimic"), Type::Number { most: 1 });
    (old.types[0].retired, old.types[0].state_schema) =
        (vec!["rows".into()], of.schema().to_string());
    cluster.deploy(&mimic_with(&old)).unwrap();
    assert!(cluster.deploy(&module(&of)).is_err());
}
