//! One app that splits, in Rust and in TypeScript. Every crank runs in both, and must have the same effects, byte for byte.
//!
//! Real kernels take turns by fuel, so they would run the two in different orders. The few lines that stand in for
//! them here deliver in a random order, and keep only that between two actors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use crank_abi::{
    Address, Ask, CallId, Caller, Cause, Entry, Failure, FailureKind, Location, Rows, Scene,
    Totals, branch_id,
};
use crank_sandbox::{End, Host, Image, Module, Optimize, Stop};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

const KERNELS: u32 = 3;
const SHOPS: [&str; 2] = ["a", "b"];

#[derive(Clone, Default, Debug, PartialEq)]
struct Stored {
    root: Option<Vec<u8>>,
    rows: BTreeMap<(String, Vec<u8>), Vec<u8>>,
}

/// A handler that waits, as each language keeps it.
struct Task {
    id: String,
    images: [Image; 2],
    calls: u32,
    caller: Option<Box<Task>>,
}

enum Mail {
    Start { method: String, argument: Vec<u8>, caller: Option<Box<Task>> },
    Resume(Box<Task>, Result<Vec<u8>, Failure>),
}

struct World<'a> {
    modules: &'a [Module; 2],
    now_ms: u64,
    cranks: u64,
    loses_batches: bool,
    has_undos: bool,
    actors: BTreeMap<String, Stored>,
    /// By sender and receiver.
    lanes: BTreeMap<(String, String), VecDeque<Mail>>,
    alarms: Vec<(u64, String, Mail)>,
    /// The kinds of message and of answer that came up.
    seen: BTreeSet<String>,
}

/// The host of one crank.
struct Crank<'a> {
    world: &'a World<'a>,
    stored: Stored,
    calls: u32,
    /// All asks but those that only read.
    effects: Vec<Vec<u8>>,
}

impl Host for Crank<'_> {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        let (ask, rows) = (postcard::from_bytes(question).unwrap(), &mut self.stored.rows);
        if !matches!(ask, Ask::Get { .. } | Ask::Range { .. } | Ask::Kernels) {
            self.effects.push(postcard::to_allocvec(&ask).unwrap());
        }
        let told = match ask {
            Ask::Fail(_) => return Err(Stop),
            Ask::Get { map, key } => postcard::to_allocvec(&rows.get(&(map.into(), key.into()))),
            Ask::Range { map, from, until, .. } => {
                let rows = rows.range((map.into(), from.into())..).filter(|(at, _)| at.0 == map);
                let rows = rows.filter(|(at, _)| until.is_none_or(|until| *at.1 < *until));
                let rows = rows.map(|((_, key), value)| (&key[..], &value[..])).collect();
                postcard::to_allocvec(&Rows { rows, more: false })
            }
            Ask::Call { .. } | Ask::Sleep { .. } => {
                self.calls += 1;
                postcard::to_allocvec(&CallId(self.calls))
            }
            Ask::AwaitEscrow { .. } => postcard::to_allocvec(&CallId(self.calls + 1)),
            Ask::SetTimer { .. } => Ok(vec![0]),
            Ask::Name => postcard::to_allocvec(&format!("{:032x}", self.world.cranks)),
            Ask::Kernels => postcard::to_allocvec(&KERNELS),
            Ask::Locate(shop) => postcard::to_allocvec(&self.world.locate(shop.id, 1)),
            // The kernel adds up the parts for both languages, so any pages will do.
            Ask::Totals(first) => {
                let amounts =
                    vec![[("few", self.world.cranks), ("full", i64::MAX as u64)][first as usize]];
                postcard::to_allocvec(&Totals { holds: 3, more: first == 0, amounts })
            }
            Ask::Put { map, key, value } => {
                match value {
                    Some(value) => rows.insert((map.into(), key.into()), value.into()),
                    None => rows.remove(&(map.into(), key.into())),
                };
                Ok(Vec::new())
            }
            Ask::SetRoot(root) => {
                self.stored.root = Some(root.into());
                Ok(Vec::new())
            }
            _ => Ok(Vec::new()),
        };
        answer.extend(told.unwrap());
        Ok(0)
    }
}

impl World<'_> {
    fn locate(&self, shop: &str, kernel: u32) -> Location {
        let branch = self.actors.get(&branch_id(shop, kernel));
        let is_open =
            branch.is_some_and(|it| it.rows.keys().any(|(map, _)| map == "escrow_status"));
        if is_open { Location::Branch(kernel) } else { Location::Elsewhere }
    }

    fn post(&mut self, from: &str, to: &str, mail: Mail) {
        self.lanes.entry((from.into(), to.into())).or_default().push_back(mail);
    }

    fn step(&mut self, random: &mut StdRng) {
        let due: Vec<_> = self.alarms.extract_if(.., |(at, ..)| *at <= self.now_ms).collect();
        due.into_iter().for_each(|(_, id, mail)| self.post(&id, &id, mail));
        let lanes = self.lanes.iter_mut().filter(|(_, lane)| !lane.is_empty());
        if let Some(((from, to), lane)) = lanes.choose(random) {
            let (from, to, mail) = (from.clone(), to.clone(), lane.pop_front().unwrap());
            self.deliver(&from, &to, mail);
        }
    }

    /// Runs one crank in both languages, and returns the handler's result if it has one.
    fn deliver(&mut self, from: &str, id: &str, mail: Mail) -> Option<Vec<u8>> {
        self.cranks += 1;
        let shop = |id| Address { actor_type: "shop", id };
        let (cause, task) = match &mail {
            Mail::Start { method, argument, .. } => {
                (Cause::Start { caller: Caller::Actor(shop(from)), method, argument }, None)
            }
            Mail::Resume(task, reply) => {
                let reply = reply.as_deref().map_err(Clone::clone);
                (Cause::Resume { call: CallId(task.calls), reply }, Some(task))
            }
        };
        let stored = self.actors.get(id).cloned().unwrap_or_default();
        let scene = Scene { actor: shop(id), now_ms: self.now_ms, root: stored.root.as_deref() };
        let entry = postcard::to_allocvec(&Entry::Deliver { scene, cause }).unwrap();
        let [rust, script] = [0, 1].map(|language| {
            let (stored, calls) = (stored.clone(), task.map_or(0, |task| task.calls));
            let mut crank = Crank { world: self, stored, calls, effects: Vec::new() };
            let image = task.map(|task| &task.images[language]);
            let run = self.modules[language].run(&entry, image, 500_000_000, &mut crank).unwrap();
            (run.end, crank.effects, crank.stored, crank.calls)
        });
        let [asks, script_asks] = [&rust.1, &script.1].map(|asks| {
            asks.iter().map(|ask| postcard::from_bytes(ask).unwrap()).collect::<Vec<Ask<'_>>>()
        });
        assert_eq!(script_asks, asks, "at {id}, for {:?}", String::from_utf8_lossy(&entry));

        let mut caller = match mail {
            Mail::Start { caller, .. } => caller,
            Mail::Resume(task, _) => task.caller,
        };
        let mut task = match (rust.0, script.0) {
            (End::Waiting(one), End::Waiting(other)) => {
                let (images, caller) = ([one, other], caller.take());
                Some(Box::new(Task { id: id.into(), images, calls: rust.3, caller }))
            }
            (End::Done, End::Done) | (End::Stopped, End::Stopped) => None,
            ends => panic!("{ends:?}"),
        };
        let reply = match asks.last() {
            Some(Ask::Return(value)) => Ok(value.to_vec()),
            Some(Ask::Fail(failure)) => Err(failure.clone()),
            Some(Ask::Undone(_)) => Err(Failure::new(FailureKind::Error, "undone")),
            _ => Err(Failure::new(FailureKind::Error, "no answer")),
        };
        if !matches!(asks.last(), Some(Ask::Fail(_))) {
            self.actors.insert(id.into(), rust.2);
            asks.iter().for_each(|ask| self.carry_out(id, ask, &mut task));
        }
        self.seen.extend(reply.as_ref().err().map(|failure| failure.message.clone()));
        if let Some(caller) = caller {
            self.post(id, &caller.id.clone(), Mail::Resume(caller, reply.clone()));
        }
        reply.ok()
    }

    fn carry_out(&mut self, id: &str, ask: &Ask<'_>, task: &mut Option<Box<Task>>) {
        let mut start = |method: &str, argument: &[u8], caller| {
            let message: Value = serde_cbor_2::from_slice(argument).unwrap();
            let kind = message.as_str().or_else(|| Some(message.as_object()?.keys().next()?));
            self.seen.extend(kind.map(String::from));
            Mail::Start { method: method.into(), argument: argument.into(), caller }
        };
        match *ask {
            Ask::Send(message) | Ask::Call { message, .. } => {
                let caller = task.take_if(|_| matches!(ask, Ask::Call { .. }));
                let mail = start(message.method, message.argument, caller);
                self.post(id, message.to.id, mail);
            }
            Ask::SetTimer { at_ms, method, argument } => {
                self.alarms.push((at_ms, id.into(), start(method, argument, None)));
            }
            Ask::Sleep { duration_ms } => {
                let mail = Mail::Resume(task.take().unwrap(), Ok(Vec::new()));
                self.alarms.push((self.now_ms + duration_ms, id.into(), mail));
            }
            _ => {}
        }
    }

    fn call(&mut self, from: &str, id: &str, method: &str, argument: &Value) -> Option<Vec<u8>> {
        let argument = serde_cbor_2::to_vec(argument).unwrap();
        self.deliver(from, id, Mail::Start { method: method.into(), argument, caller: None })
    }

    /// A branch forgets all, and every part hears of it.
    fn lose_branch(&mut self, shop: &str, kernel: u32) {
        self.actors.remove(&branch_id(shop, kernel));
        for part in (0..KERNELS).map(|it| branch_id(shop, it)).chain([shop.into()]) {
            self.call(&part, &part, "escrow", &json!("lost"));
        }
    }

    /// Has a new shop spend a credit that is then lost. That is too rare to be left to chance.
    fn spend_a_lost_credit(&mut self, random: &mut StdRng) {
        let order = |change: i64| json!({"shop": "c", "changes": [["new", change]], "pause_ms": 0, "commits": true, "other": ""});
        let mut settle = |world: &mut Self| {
            for _ in 0..200 {
                world.now_ms += 1;
                world.step(random);
            }
        };
        self.lanes.clear();
        self.alarms.clear();
        self.call("", "c", "open", &json!([]));
        self.call("", "c", "split", &Value::Null);
        settle(self);
        self.call("", &branch_id("c", 0), "change", &order(5));
        self.call("", "c", "change", &order(-5));
        settle(self);
        self.lose_branch("c", 0);
        settle(self);
    }

    /// What a client might do, with amounts near both ends of the range.
    fn act(&mut self, random: &mut StdRng) {
        let [shop, other] = [(); 2].map(|()| *SHOPS.choose(random).unwrap());
        let kernel = random.random_range(0..KERNELS);
        let mut changes = Vec::new();
        for asset in ["few", "many", "full", "new"] {
            let size =
                if random.random_bool(0.1) { i64::MAX >> random.random_range(0..30) } else { 9 };
            changes.extend(
                random.random_bool(0.4).then(|| (asset, random.random_range(-size..=size))),
            );
        }
        let (pause_ms, commits) = (random.random_range(0..200), random.random_bool(0.7));
        let order = json!({"shop": shop, "changes": changes, "pause_ms": pause_ms, "commits": commits, "other": other});
        let is_split = self.locate(shop, kernel) != Location::Elsewhere;
        let nearest = if is_split { branch_id(shop, kernel) } else { shop.into() };
        match random.random_range(0..200) {
            0 => self.call("", shop, "split", &Value::Null),
            1 => self.call("", shop, "merge", &Value::Null),
            2 => self.call("", shop, "deposit", &json!([["full", 20], ["few", 40]])),
            3 => self.call(other, &nearest, "escrow_part", &Value::Null),
            4 if self.loses_batches => {
                self.lose_branch(shop, kernel);
                None
            }
            5..10 if self.has_undos => self.call("", shop, "deposit", &json!([["stock", 4]])),
            10..60 if self.has_undos => {
                let step = ["apply_undoable", "commit_undoable"].choose(random);
                self.call("", &nearest, "regret", &json!([order, [step, "pause"]]))
            }
            4..60 => self.call("", shop, "stock", &Value::Null),
            _ => self.call(
                "",
                &nearest,
                ["change", "reserve", "trade"].choose(random).unwrap(),
                &order,
            ),
        };
    }
}

#[test]
fn an_escrow_writes_and_sends_the_same_bytes_in_both_languages() {
    let project = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/shops");
    let script = crank_typescript::build(&project).unwrap_or_else(|error| panic!("{error}"));
    let modules = [crank_forge::app("shops"), std::fs::read(script).unwrap()]
        .map(|wasm| crank_code_cache::sandbox(Optimize::None).unwrap().load(&wasm).unwrap());
    let mut seen = BTreeSet::new();
    for seed in 0..15 {
        let mut random = StdRng::seed_from_u64(seed);
        let (actors, lanes, alarms) = Default::default();
        let mut world = World {
            modules: &modules,
            now_ms: 1 << 40,
            cranks: 0,
            loses_batches: (8..11).contains(&seed) || seed == 13,
            has_undos: seed == 14,
            actors,
            lanes,
            alarms,
            seen,
        };
        for shop in SHOPS {
            world.call(
                "",
                shop,
                "open",
                &json!([["few", 20], ["many", 1_u64 << 40], ["full", i64::MAX - 30]]),
            );
            if (11..14).contains(&seed) {
                // The assets that change come on the third page of a split.
                let idle: Vec<_> = (0..110).map(|it| (format!("a{it}"), it)).collect();
                world.call("", shop, "deposit", &json!(idle));
            }
        }
        for _ in 0..2_000 {
            world.now_ms +=
                if random.random_bool(0.004) { 10_000 } else { random.random_range(0..4) };
            world.act(&mut random);
            (0..random.random_range(0..8)).for_each(|_| world.step(&mut random));
        }
        seen = std::mem::take(&mut world.seen);
        world.spend_a_lost_credit(&mut random);
        // All else must come up by chance, or the random steps could cover less without anyone's noticing.
        seen.extend(world.seen.into_iter().filter(|it| it == "corrected"));
    }
    let messages = "change end_hold commit_undoable open grant recall return check_load count counted close absorb \
                    recover surrender report rebuild corrected surrendered hand_out shares probe ready";
    let answers = ["there is too little few", "full would overflow", "undone"];
    for kind in messages.split(' ').chain(answers) {
        assert!(seen.contains(kind), "`{kind}` never came up, among {seen:?}");
    }
}
