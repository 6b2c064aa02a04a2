//! The peer port of a node that has no cluster yet.
//!
//! A knock is kept waiting, since whoever still waits has found no cluster either. That is what lets
//! the first seed know that all the founders are blank *at one moment*. It also spares a thousand
//! newcomers asking over and over.
//!
//! Any member's call keeps this node from founding a cluster. But a certificate may be that of a node that
//! was removed, which only a map could tell. So a caller is asked for its map only if it has shown the
//! current join secret or the authority's key.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use crank_control::{Charter, Map, Profile, Sites};
use crank_node::NodeId;
use crank_trust::{Holder, now_ms};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::CALLERS_MAX;
use super::knock::{self, Knock, Purpose, Reception};
use crate::Settings;
use crate::cluster::trust::{Clocks, Trust};
use crate::listen::{accept, open_files_max};
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, Socket, within};
use crate::porch::{Porch, Seat};
use crate::timeouts::join_lobby::{FOUNDING_PAUSE, WAIT_MAX};

/// The founders are all here for so many pauses first, so that a running cluster has time to call on its
/// seeds. Counting pauses and not time keeps a process that was stopped from founding as it wakes.
const FOUNDING_PAUSES: u32 = 30;
/// Connections whose callers have yet to show that they may knock.
const STRANGERS_MAX: usize = 4096;
/// Those that have shown it, and wait. One more is hung up on.
const GUESTS_MAX: usize = 4096;

pub struct Lobby {
    ours: Knock,
    trust: Option<Arc<Trust>>,
    /// What to dial to reach the first seed.
    first_seed: String,
    auto_init: bool,
    guests: watch::Sender<Guests>,
    places: Semaphore,
}

#[derive(Default)]
struct Guests {
    /// The blank nodes that wait now, by their connections' numbers, and how far their clocks are ahead.
    waiting: BTreeMap<u64, (Profile, i64)>,
    /// A member of some cluster has dialled this address.
    was_called: bool,
    /// Those of them that can be believed, with their addresses.
    callers: Vec<(NodeId, String)>,
    /// For how many pauses all the founders have been here.
    calm_pauses: u32,
    /// `crank init` was accepted. That lapses if a founder leaves before the next pause ends.
    is_init_accepted: bool,
    /// A seed's address that leads here, though this node advertises another.
    alias: Option<String>,
    /// What this node was last told where it knocked, in words.
    answers: String,
}

impl Lobby {
    pub fn new(settings: &Settings, ours: Knock, trust: Option<Arc<Trust>>) -> Self {
        // No client is served yet, so the guests may have the clients' share of the files.
        let places = Semaphore::new(GUESTS_MAX.min(open_files_max() / 2));
        let (first_seed, auto_init) =
            (settings.dial(&settings.seeds[0]).into(), settings.auto_init);
        Self { ours, trust, first_seed, auto_init, guests: watch::Sender::default(), places }
    }

    /// Takes connections until it is dropped. Those that wait are then hung up on, and knock again.
    pub async fn host(self: Arc<Self>, listener: &TcpListener) -> Infallible {
        let (mut visits, seats) = (JoinSet::new(), STRANGERS_MAX.min(open_files_max() / 8));
        // A stranger that has lost its seat has its socket until its task next runs.
        let (porch, room) = (Porch::new(seats), 2 * seats + self.places.available_permits());
        for number in 0.. {
            while visits.try_join_next().is_some() {}
            if visits.len() >= room {
                visits.join_next().await;
            }
            let (stream, _) = accept(listener).await;
            visits.spawn(Arc::clone(&self).visit(stream, porch.enter(), number));
        }
        unreachable!("the numbers do not run out")
    }

    /// Waits for the member that calls after so many others. It is worth knocking at.
    pub async fn caller(&self, after: usize) -> String {
        let mut changes = self.guests.subscribe();
        let guests = changes.wait_for(|guests| guests.callers.len() > after).await;
        guests.expect("we hold the sender").callers[after].1.clone()
    }

    /// Whether a member of some cluster has called.
    pub fn was_called(&self) -> bool {
        self.guests.borrow().was_called
    }

    /// Returns once one has.
    pub async fn until_called(&self) {
        let _ = self.guests.subscribe().wait_for(|guests| guests.was_called).await;
    }

    /// Whether the other end of a connection is a caller that can be believed.
    pub fn vouches_for(&self, socket: &Socket) -> bool {
        self.guests.borrow().callers.iter().any(|(node, _)| socket.is_held_by(Holder::Node(node.0)))
    }

    /// Keeps what this node was told elsewhere, for [`describe`](Self::describe).
    pub fn note_answers(&self, answers: String) {
        self.guests.send_modify(|guests| guests.answers = answers);
    }

    /// Fails if this node is a seed under another name, since the first seed would wait for that name for ever.
    pub fn check_name(&self) -> Result<(), String> {
        let (guests, own) = (self.guests.borrow(), &self.ours.profile.peer);
        match &guests.alias {
            Some(_) if guests.was_called => Ok(()),
            Some(seed) if self.ours.shape.seeds.contains(own) => Err(format!(
                "the seed {seed} leads to this node, which advertises itself as the seed {own}; \
                 name each node once in --seeds, and give each its own --advertise"
            )),
            Some(seed) => Err(format!(
                "the seed {seed} leads to this node, which advertises itself as {own}; start it \
                 with --advertise {seed}, or write {own} in every node's --seeds"
            )),
            None => Ok(()),
        }
    }

    /// Has the first seed found the cluster now, or says why it cannot. A refusal leaves nothing pending.
    pub async fn init(&self) -> Result<(), String> {
        let first = &self.ours.shape.seeds[0];
        if *first == self.ours.profile.peer {
            return self.check_init().map(|()| self.accept_init());
        }
        let knock = Knock { purpose: Purpose::Init, ..self.ours.clone() };
        match knock::at(&self.first_seed, self.trust.as_deref(), &knock, |_| false).await {
            Ok(Reception::Founding) => Ok(()),
            Ok(Reception::Later(why) | Reception::Refused(why)) => Err(why),
            Ok(_) => Err("the cluster exists, and this node is about to join it".to_owned()),
            Err(error) => Err(format!("the first seed, {first}, cannot be asked: {error}")),
        }
    }

    /// Waits until the cluster is to be founded, and makes its first map. Also gives the time by most clocks.
    pub async fn found(&self) -> (Map, u64) {
        let (founders, clocks) = loop {
            sleep(FOUNDING_PAUSE).await;
            self.guests.send_modify(|guests| match self.can_found(guests) {
                true => guests.calm_pauses = guests.calm_pauses.saturating_add(1),
                false => (guests.calm_pauses, guests.is_init_accepted) = (0, false),
            });
            let guests = self.guests.borrow();
            if self.is_calm(&guests) && (self.auto_init || guests.is_init_accepted) {
                let (now_ms, ahead) = (now_ms(), guests.waiting.values().map(|(_, ahead)| *ahead));
                let clocks =
                    ahead.chain([0]).map(|ahead_ms| now_ms.saturating_add_signed(ahead_ms));
                break (self.founders(&guests), Clocks::of(clocks.collect()));
            }
        };
        let shape = &self.ours.shape;
        let charter =
            Charter { name: shape.name.clone(), id: rand::random(), kernel: shape.kernel.clone() };
        tracing::info!("founding {charter} with {} nodes", founders.len());
        (Map::found(charter, founders, shape.replicas), clocks.late_ms)
    }

    /// What it waits for, in words.
    pub fn describe(&self) -> String {
        let guests = self.guests.borrow();
        let advice = match self.ours.is_blank && !guests.was_called && !self.auto_init {
            true => {
                "; its data folder is empty, so run `crank init` if the cluster is new, and \
                 otherwise check that the right disk is mounted"
            }
            false => "",
        };
        format!("{}{advice}{}", self.progress(&guests), guests.answers)
    }

    fn progress(&self, guests: &Guests) -> String {
        let shape = &self.ours.shape;
        if guests.was_called && guests.callers.is_empty() {
            return "a member has called, but none has shown the current join secret".to_owned();
        }
        if !self.may_found(guests) {
            return format!("no member has welcomed {} yet", self.ours.profile.peer);
        }
        let founders = self.founders(guests);
        let (here, needed) = (founders.len(), shape.founders);
        let mut words = format!("{here} nodes are ready to found {shape}, and it takes {needed}");
        for seed in shape.seeds.iter().filter(|seed| founders.iter().all(|it| it.peer != **seed)) {
            words += &format!("; the seed {seed} is not among them");
        }
        if let Err(why) = Sites::check_founders(&founders, shape.replicas) {
            words += &format!("; {why}");
        }
        words
    }

    fn check_init(&self) -> Result<(), String> {
        let guests = self.guests.borrow();
        if !self.may_found(&guests) {
            Err("the first seed knows of a cluster that exists, and waits to join it".to_owned())
        } else if !self.can_found(&guests) {
            Err(format!("{}{}", self.progress(&guests), guests.answers))
        } else if !self.is_calm(&guests) {
            Err("the nodes first listen for three seconds for a cluster that exists".to_owned())
        } else {
            Ok(())
        }
    }

    fn accept_init(&self) {
        self.guests.send_modify(|guests| guests.is_init_accepted = true);
    }

    async fn visit(self: Arc<Self>, tcp: TcpStream, mut seat: Seat, number: u64) {
        let opening = within(HANDSHAKE_LIMIT, handshake::open(self.trust.as_deref(), tcp));
        let opened = tokio::select! {
            opened = opening => opened,
            () = seat.lost() => return,
        };
        drop(seat);
        let Ok(Some((mut stream, greeting))) = opened else { return };
        let Ok(_place) = self.places.try_acquire() else { return };
        match greeting {
            Greeting::Peer(hello) if hello.charter.name == self.ours.shape.name => {
                self.note_caller(&stream, hello.node, hello.incarnation.address);
            }
            Greeting::Knock(knock) => {
                let reception = self.seat(&mut stream, number, knock).await;
                knock::answer(&mut stream, &reception).await;
                // Only now, since founding hangs up on all guests.
                if matches!(reception, Reception::Founding) {
                    self.accept_init();
                }
            }
            Greeting::Peer(_) | Greeting::Inquiry(_) | Greeting::Identify(_) => {}
            Greeting::Runs(_) | Greeting::Succeeds(_) => {}
        }
    }

    async fn seat(&self, stream: &mut Socket, number: u64, knock: Knock) -> Reception {
        if let Some(member) = knock.member {
            if knock.shape.name == self.ours.shape.name {
                self.note_caller(stream, member.node, knock.profile.peer);
            }
            return Reception::Again;
        }
        if knock.shape != self.ours.shape {
            let (ours, theirs) = (&self.ours.shape, &knock.shape);
            return Reception::Later(format!("it would found {ours:?}, and this node {theirs:?}"));
        }
        match knock.purpose {
            // The caller has checked the operator's token, and the join secret alone does not prove that.
            Purpose::Init if self.trust.is_some() && !stream.is_issuers() => {
                return Reception::Refused(
                    "only a seed with the authority's key takes that".into(),
                );
            }
            Purpose::Init => {
                return self.check_init().map_or_else(Reception::Later, |()| Reception::Founding);
            }
            Purpose::JoinAt(name)
                if name != self.ours.profile.peer && knock.shape.seeds.contains(&name) =>
            {
                self.guests.send_modify(|guests| guests.alias = Some(name));
            }
            Purpose::JoinAt(_) | Purpose::Visit | Purpose::Locate => {}
        }
        if knock.is_blank {
            let guest = (knock.profile, knock.clock_ms.wrapping_sub(now_ms()).cast_signed());
            self.guests.send_modify(|guests| drop(guests.waiting.insert(number, guest)));
        }
        // A guest says nothing more, so this ends when it leaves.
        let _ = timeout(WAIT_MAX, stream.read_u8()).await;
        self.guests.send_modify(|guests| drop(guests.waiting.remove(&number)));
        Reception::Again
    }

    fn note_caller(&self, socket: &Socket, node: NodeId, address: String) {
        // The handshake has turned away any join secret but the current one.
        let is_believed =
            self.trust.is_none() || socket.is_issuers() || socket.is_held_by(Holder::Applicant);
        let caller = (node, address);
        self.guests.send_modify(|Guests { was_called, callers, .. }| {
            *was_called = true;
            if is_believed && callers.len() < CALLERS_MAX && !callers.contains(&caller) {
                callers.push(caller);
            }
        });
    }

    fn may_found(&self, guests: &Guests) -> bool {
        let Knock { shape, profile, is_blank, .. } = &self.ours;
        *is_blank && shape.seeds[0] == profile.peer && !guests.was_called
    }

    fn can_found(&self, guests: &Guests) -> bool {
        let shape = &self.ours.shape;
        self.may_found(guests) && guests.waiting.len() + 1 >= shape.founders && {
            let founders = self.founders(guests);
            let is_here = |seed: &String| founders.iter().any(|founder| founder.peer == *seed);
            founders.len() >= shape.founders
                && shape.seeds.iter().all(is_here)
                && Sites::check_founders(&founders, shape.replicas).is_ok()
        }
    }

    fn is_calm(&self, guests: &Guests) -> bool {
        guests.calm_pauses >= FOUNDING_PAUSES && self.can_found(guests)
    }

    /// In the order of their numbers to be: the seeds, and then the others as people would sort them.
    fn founders(&self, guests: &Guests) -> Vec<Profile> {
        let mut seen = BTreeSet::new();
        let waiting = guests.waiting.values().rev().map(|(profile, _)| profile);
        let all = [&self.ours.profile].into_iter().chain(waiting);
        let mut founders: Vec<_> = all.filter(|it| seen.insert(&it.peer)).cloned().collect();
        founders.sort_by_cached_key(|Profile { peer, .. }| {
            let seat = self.ours.shape.seeds.iter().position(|seed| seed == peer);
            (seat.unwrap_or(usize::MAX), peer.len(), peer.clone())
        });
        founders
    }
}
