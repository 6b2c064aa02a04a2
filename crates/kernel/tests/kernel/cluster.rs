//! Several kernels, driven one batch at a time from a seed.
//!
//! This does what nodes do, less consensus: it routes requests, cuts batches, carries packets and
//! sends again what was not acknowledged. As it goes, it checks the contract on notices, and that a
//! restore would lose nothing.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use crank_abi::{VatId, VatRule, Vats};
use crank_kernel::{
    ActorId, Answer, Attempt, Batch, Command, Event, Finished, Hash, Input, Kernel, KernelId, Key,
    Notice, Optimize, Outputs, Packet, Problem, Query, Request, RequestId, Sandbox, Settings,
    StreamPosition, Time,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fate::Fate;
use crate::network::{Network, Weather};

pub const START: Time = Time(1_800_000_000_000);
const CALM_FUEL: u64 = 20_000_000;
/// A cluster that has not done what a test waits for after this many batches never will.
const MAX_STEPS: u64 = 200_000;
/// How many of its own batches a kernel waits for an ack before it sends again.
const RESEND_AFTER_BATCHES: u64 = 8;
/// A kernel with fewer records and batches is compared with a restored one after every batch that does anything.
const SMALL_KERNEL: usize = 300;

pub static SANDBOX: LazyLock<Sandbox> =
    LazyLock::new(|| crank_code_cache::sandbox(Optimize::Speed).unwrap());

/// Quotas so low that ordinary traffic shuts windows, makes vats busy and has senders parked.
pub fn cramped(kernels: u32) -> Settings {
    let mut settings = Settings::new(kernels);
    settings.quotas.window_messages = 48;
    settings.quotas.vat_backlog = 40;
    settings.quotas.runaway_backlog = 400;
    settings
}

pub fn encode(value: &impl Serialize) -> Bytes {
    serde_cbor_2::to_vec(value).unwrap().into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    serde_cbor_2::from_slice(bytes).unwrap()
}

/// Reads `type/id`.
pub fn actor(name: &str) -> ActorId {
    let (actor_type, id) = name.split_once('/').unwrap();
    ActorId::new(actor_type, id)
}

/// Stands for one input, by which to ask what became of it.
#[derive(Debug, Clone, Copy)]
pub struct Ticket(usize);

pub struct Member {
    pub kernel: Kernel,
    /// Every batch that it ran, and what came out.
    pub log: Vec<(Batch, Outputs)>,
    /// The last batch before those, if it was converted from an earlier format.
    pub seam: u64,
    /// How far its clock is ahead.
    pub skew_ms: u64,
    inbox: Vec<(Ticket, Input)>,
    /// For each peer, its last ack, and for how many batches it has owed another.
    silence: BTreeMap<KernelId, (u64, u64)>,
    /// How many more batches pass before it is next compared with a restored kernel.
    unchecked: usize,
}

pub struct Cluster {
    pub members: Vec<Member>,
    pub network: Network,
    pub weather: Weather,
    /// The budget of every batch, in place of the weather's.
    pub fuel: Option<u64>,
    pub memory: crank_kernel::Memory,
    /// A kernel that runs no batches.
    pub stopped: Option<usize>,
    pub time: Time,
    pub random: StdRng,
    pub settings: Settings,
    steps: u64,
    placement: BTreeMap<String, VatRule>,
    fates: Vec<Fate>,
    attempts: BTreeMap<(KernelId, Attempt), Ticket>,
    waiting: BTreeMap<RequestId, Vec<Ticket>>,
    finished: BTreeMap<RequestId, Finished>,
}

impl Member {
    /// Fails if the kernel holds anything that its records do not. A large or old one is checked less often.
    fn check_restore(&mut self, id: KernelId, settings: &Settings) {
        if self.unchecked > 0 {
            self.unchecked -= 1;
            return;
        }
        let records = self.kernel.records();
        self.unchecked = (records.len() + self.log.len()) / SMALL_KERNEL;
        let restored = Kernel::restore(id, settings.clone(), SANDBOX.clone(), records.into_iter());
        assert_eq!(self.kernel.difference(&restored.unwrap()), None, "live, but restored");
    }
}

/// # Setting up
impl Cluster {
    /// Kernels with the given apps of this repository deployed.
    pub fn new(kernels: u32, apps: &[&str], weather: Weather, seed: u64) -> Self {
        Self::with_settings(&Settings::new(kernels), apps, weather, seed)
    }

    pub fn with_settings(settings: &Settings, apps: &[&str], weather: Weather, seed: u64) -> Self {
        println!("{settings:?}, {weather:?}, seed {seed}");
        let member = |id| Member {
            kernel: Kernel::new(KernelId(id), settings.clone(), SANDBOX.clone()),
            log: Vec::new(),
            seam: 0,
            skew_ms: 0,
            inbox: Vec::new(),
            silence: BTreeMap::new(),
            unchecked: 0,
        };
        let mut cluster = Self {
            members: (0..settings.kernels).map(member).collect(),
            network: Network::default(),
            weather,
            fuel: None,
            memory: Default::default(),
            stopped: None,
            time: START,
            random: StdRng::seed_from_u64(seed),
            settings: settings.clone(),
            steps: 0,
            placement: BTreeMap::new(),
            fates: Vec::new(),
            attempts: BTreeMap::new(),
            waiting: BTreeMap::new(),
            finished: BTreeMap::new(),
        };

        for app in apps {
            cluster.deploy(&crank_forge::app(app)).unwrap();
        }
        cluster
    }

    /// Installs a module on every kernel, then activates it on every kernel.
    pub fn deploy(&mut self, wasm: &[u8]) -> Result<(), Problem> {
        self.command(&Command::Install { module: Bytes::copy_from_slice(wasm) })?;
        self.command(&Command::Activate { module: Hash::of(wasm) })?;
        self.learn_placement();
        Ok(())
    }

    /// Goes on with kernels that have run elsewhere.
    pub fn of_kernels(kernels: Vec<Kernel>, time: Time) -> Self {
        let mut cluster = Self { time, ..Self::new(kernels.len() as u32, &[], Weather::Calm, 1) };
        cluster.members.iter_mut().zip(kernels).for_each(|(member, kernel)| member.kernel = kernel);
        cluster.learn_placement();
        cluster
    }

    fn learn_placement(&mut self) {
        let Answer::Apps(apps) = self.query(0, &Query::Apps) else { panic!("not the apps") };
        self.placement = apps.iter().flat_map(|app| app.manifest.vat_rules()).collect();
    }

    pub fn command(&mut self, command: &Command) -> Result<(), Problem> {
        let kernels = 0..self.members.len();
        let fate = |kernel| {
            let ticket = self.submit_to(kernel, Input::Command(command.clone()));
            self.wait(ticket)
        };
        let fates: Vec<_> = kernels.map(fate).collect();
        assert!(fates.iter().all(|fate| *fate == fates[0]), "kernels disagree: {fates:?}");
        match &fates[0] {
            Fate::Done => Ok(()),
            Fate::Refused(problem) => Err(problem.clone()),
            other => panic!("a command came to {other:?}"),
        }
    }

    pub fn vat(&self, actor: &ActorId) -> VatId {
        let unknown = VatRule::new(&actor.actor_type, Vats::OneEach);
        self.placement.get(&actor.actor_type).unwrap_or(&unknown).vat_of(&actor.id)
    }

    pub fn home(&self, actor: &ActorId) -> usize {
        self.vat(actor).slot().home(self.members.len() as u32) as usize
    }

    /// An id that starts with `stem`, for an actor that lives on the given kernel.
    pub fn id_on(&self, kernel: usize, actor_type: &str, stem: &str) -> String {
        let mut ids = (0..).map(|number| format!("{stem}{number}"));
        ids.find(|id| self.home(&ActorId::new(actor_type, id)) == kernel).unwrap()
    }
}

/// # Clients
impl Cluster {
    /// A request under a key that was never used.
    pub fn request(&mut self, name: &str, method: &str, argument: Bytes) -> Request {
        let key = Key::Text(self.random.random::<u128>().to_string());
        Request::new("exchange", &key, actor(name).address(), method, &argument)
    }

    pub fn submit(&mut self, request: Request) -> Ticket {
        self.submit_to(self.home(&request.actor()), Input::Request(request))
    }

    pub fn submit_to(&mut self, kernel: usize, input: Input) -> Ticket {
        let ticket = Ticket(self.fates.len());
        self.fates.push(Fate::Unheard);
        self.members[kernel].inbox.push((ticket, input));
        ticket
    }

    pub fn start(&mut self, name: &str, method: &str, argument: &impl Serialize) -> Ticket {
        let request = self.request(name, method, encode(argument));
        self.submit(request)
    }

    pub fn call(&mut self, name: &str, method: &str, argument: &impl Serialize) -> Fate {
        let ticket = self.start(name, method, argument);
        self.wait(ticket)
    }

    pub fn send(&mut self, request: Request) -> Fate {
        let ticket = self.submit(request);
        self.wait(ticket)
    }

    /// Returns straight after the batch that gave the last word.
    pub fn wait(&mut self, ticket: Ticket) -> Fate {
        self.run_until(|cluster| !cluster.fate(ticket).is_open());
        self.fate(ticket).clone()
    }

    pub fn fate(&self, ticket: Ticket) -> &Fate {
        &self.fates[ticket.0]
    }

    pub fn view_bytes(&self, name: &str, view: &str, argument: Bytes) -> Answer {
        let (principal, actor) = ("exchange".into(), actor(name));
        self.query(
            self.home(&actor),
            &Query::View { principal, actor, view: view.into(), argument },
        )
    }

    #[track_caller]
    pub fn view<T: DeserializeOwned>(
        &self,
        name: &str,
        view: &str,
        argument: &impl Serialize,
    ) -> T {
        match self.view_bytes(name, view, encode(argument)) {
            Answer::View(Ok(result)) => decode(&result),
            other => panic!("{name} {view}: {other:?}"),
        }
    }

    pub fn query(&self, kernel: usize, query: &Query) -> Answer {
        self.members[kernel].kernel.query(query).unwrap()
    }

    /// All events so far: kernel by kernel, each kernel's in order.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.outputs().flat_map(|outputs| &outputs.events)
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Outputs> {
        self.members.iter().flat_map(|member| &member.log).map(|(_, outputs)| outputs)
    }

    pub fn deliveries(&self) -> u64 {
        self.outputs().map(|outputs| outputs.deliveries).sum()
    }
}

/// # Running
impl Cluster {
    pub fn run_until(&mut self, mut done: impl FnMut(&Self) -> bool) {
        let limit = self.steps + MAX_STEPS;
        while !done(self) {
            assert!(self.steps < limit, "the cluster is stuck");
            self.step();
        }
    }

    /// Runs until nothing is queued or in flight. Timers and sleeps may still be to come.
    pub fn drain(&mut self) {
        self.run_until(Self::is_idle);
    }

    /// Jumps so many milliseconds on, and drains.
    pub fn pass_time(&mut self, ms: u64) {
        self.time.0 += ms;
        self.drain();
    }

    fn is_idle(&self) -> bool {
        let is_idle = |member: &Member| {
            let pressure = member.kernel.pressure();
            let due = pressure.next_due.is_some_and(|due| due <= self.time);
            member.inbox.is_empty() && !pressure.runnable && !due && pressure.unacknowledged == 0
        };
        self.network.is_empty() && self.members.iter().all(is_idle)
    }

    /// Runs one batch on one kernel, a millisecond after the last.
    pub fn step(&mut self) {
        self.steps += 1;
        self.time.0 += 1;
        let (index, fuel) = match self.weather {
            Weather::Calm => (self.steps as usize % self.members.len(), CALM_FUEL),
            Weather::Stormy => (
                self.random.random_range(0..self.members.len()),
                [0, 1, 30_000, 300_000, 3_000_000][self.random.random_range(0..5)],
            ),
        };
        if self.stopped == Some(index) {
            return;
        }
        let id = KernelId(index as u32);
        let member = &mut self.members[index];

        let mut inputs = Vec::new();
        for (position, (ticket, input)) in (0..).zip(member.inbox.drain(..)) {
            let attempt = Attempt { batch: member.kernel.batch().next(), position };
            self.attempts.insert((id, attempt), ticket);
            inputs.push(input);
        }
        let packets = self.network.collect(id, self.steps, self.weather, &mut self.random);
        let asked_again = packets.iter().filter(|packet| packet.resend);
        let mut resends: BTreeMap<_, _> =
            asked_again.map(|packet| (packet.from, packet.ack)).collect();
        inputs.extend(packets.into_iter().map(Input::Packet));

        let (fuel, seed) = (self.fuel.unwrap_or(fuel), self.random.random());
        let time = Time(self.time.0 + member.skew_ms);
        let batch = Batch { time, fuel, seed, memory: self.memory, inputs, ..Batch::default() };
        let outputs = member.kernel.run(&batch).unwrap();
        assert_eq!((outputs.batch, outputs.hash), (member.kernel.batch(), member.kernel.hash()));
        if !batch.inputs.is_empty() || outputs.fuel_used > 0 {
            member.check_restore(id, &self.settings);
        }
        member.log.push((batch, outputs.clone()));

        outputs.notices.into_iter().for_each(|notice| self.hear(id, notice));
        outputs.packets.into_iter().for_each(|packet| self.transmit(packet));
        resends.extend(self.overdue(index));
        for (to, after) in resends {
            let Answer::Resend(packets) = self.query(index, &Query::Resend { to, after }) else {
                panic!("not the packets")
            };
            packets.into_iter().for_each(|packet| self.transmit(packet));
        }
    }

    /// Whom a kernel sends to again unasked, and after which number.
    fn overdue(&mut self, index: usize) -> Vec<(KernelId, u64)> {
        let mut overdue = Vec::new();
        for StreamPosition { peer, sent, acked, .. } in self.streams(index) {
            let (last_ack, batches) = self.members[index].silence.entry(peer).or_default();
            *batches = if acked == sent || acked != *last_ack { 0 } else { *batches + 1 };
            *last_ack = acked;
            if *batches > 0 && *batches % RESEND_AFTER_BATCHES == 0 {
                overdue.push((peer, acked));
            } else if self.weather == Weather::Stormy
                && acked < sent
                && self.random.random_bool(0.1)
            {
                // The same messages under other boundaries, overlapping those already on their way.
                self.network.mishaps.recut += 1;
                overdue.push((peer, self.random.random_range(acked..sent)));
            }
        }
        overdue
    }

    pub fn streams(&self, index: usize) -> Vec<StreamPosition> {
        let Answer::Streams(streams) = self.query(index, &Query::Streams) else {
            panic!("not the streams")
        };
        streams
    }

    fn transmit(&mut self, packet: Packet) {
        self.network.send(packet, self.steps, self.weather, &mut self.random);
    }

    fn hear(&mut self, kernel: KernelId, notice: Notice) {
        let Member { seam, ref log, .. } = self.members[kernel.0 as usize];
        let (attempt, fate) = match notice {
            Notice::Refused(attempt, problem) => (attempt, Fate::Refused(problem)),
            Notice::Done(attempt) => (attempt, Fate::Done),
            Notice::Saved(attempt, request) => (attempt, Fate::Saved(request)),
            Notice::Finished(finished) => {
                let first = self.finished.entry(finished.request).or_insert(finished.clone());
                assert_eq!(*first, finished, "one request had two answers");
                if let Some(place) = finished.batch.0.checked_sub(seam + 1) {
                    assert_eq!(
                        finished.hash, log[place as usize].1.hash,
                        "a receipt names its batch's hash"
                    );
                }
                if finished.request.batch.0 <= seam {
                    self.waiting.entry(finished.request).or_default();
                }
                let waiting = self.waiting.get_mut(&finished.request).expect("finished unsaved");
                for ticket in waiting.drain(..) {
                    self.fates[ticket.0] = Fate::Finished(finished.clone());
                }
                return;
            }
        };
        if attempt.batch.0 <= seam {
            self.attempts.insert((kernel, attempt), Ticket(self.fates.len()));
            self.fates.push(Fate::Unheard);
        }
        let ticket = self.attempts.remove(&(kernel, attempt)).expect("one notice for each attempt");
        if let Fate::Saved(request) = fate {
            self.waiting.entry(request).or_default().push(ticket);
        }
        self.fates[ticket.0] = fate;
    }
}
