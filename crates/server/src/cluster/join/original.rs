//! Keeps a copy of a data folder from displacing its node.
//!
//! No folder can tell by itself whether it is the node's own, a backup, a clone, or what a move has left behind.
//! Peers hear only the later start, so a copy would stop the original. Therefore every start first
//! [asks](super::locate) some members, before it is saved or announced:
//!
//! - It is refused if the node still runs.
//! - It is refused if the node has since run from another folder, at another address.
//! - At the node's present address, it waits until a call shows that the address leads to this process.
//! - At a new address, it waits until the move has [enough witnesses](super::roll_call).
//! - The [shared store](crate::store_watch) is asked first, since it may reach an original that no member does.
//!
//! At its old address it goes on if no member answers, or else a cluster could never start. Incarnations then decide.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout_at};

use super::locate::{Dialler, Location};
use super::roll_call::{Attendance, Movers, View};
use super::{CALLS_MAX, Membership};
use crate::cluster::control::Incarnation;
use crate::cluster::trust::Trust;
use crate::custody::stores;
use crate::listen::accept;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, within};
use crate::store_watch::StoreWatch;
use crate::timeouts::join_original::{ASK_AGAIN_PAUSE, STRAGGLER_PATIENCE};
use crate::{Settings, StartError};

/// How many members are asked where the node is, seeds first.
const INFORMANTS_MAX: usize = 8;

/// What the members that answer know of a node.
enum Original {
    RunsAt(String),
    LastSeen(Incarnation),
    Unknown,
}

impl Membership {
    /// Returns once this folder may start as its node, and saves that start. Gives its claim at the shared store.
    pub async fn take_place(
        &mut self,
        settings: &Settings,
        (listener, trust): (&TcpListener, Option<&Arc<Trust>>),
    ) -> Result<Option<StoreWatch>, StartError> {
        let stores = stores(settings, &self.map)?;
        if let Some(successor) = self.successor.clone() {
            self.come_back(successor, settings, (listener, trust)).await?;
            return Ok(StoreWatch::new(stores, self.me, (&self.own, &self.own)));
        }
        let (trust, is_reached) = (trust.map(Arc::as_ref), AtomicBool::new(false));
        let (dialler, movers) = (Dialler { settings, trust }, Movers::default());
        let mut watch = StoreWatch::new(stores, self.me, (&self.own, &self.previous));
        let check = async {
            if let Some(watch) = &mut watch {
                watch.ask_for_original().await?;
            }
            self.check_original_is_gone(dialler, &movers, &is_reached).await?;
            // The members may have taken long.
            if let Some(watch) = &watch { watch.ask_again().await } else { Ok(()) }
        };
        tokio::select! {
            checked = check => checked?,
            never = self.note_calls(listener, trust, &movers, &is_reached) => never,
        }
        // This also mends a copy that is damaged. It can wait if the disk is full.
        let _ = self.save();
        Ok(watch)
    }

    async fn check_original_is_gone(
        &self,
        dialler: Dialler<'_>,
        movers: &Movers,
        is_reached: &AtomicBool,
    ) -> Result<(), StartError> {
        let (me, here, folder) = (self.me, &self.profile.peer, dialler.settings.data_dir.display());
        let mut has_warned = false;
        let why = loop {
            let attendance = match self.is_moving() {
                true => movers.call_roll(self.view(), dialler).await,
                false => Attendance::default(),
            };
            match self.find_original(dialler, &attendance).await {
                Original::RunsAt(address) => {
                    break format!(
                        "node {me} still runs at {address}, and {folder} is a copy of its data; to \
                         move the node, stop it there first, and then copy its folder"
                    );
                }
                Original::LastSeen(latest)
                    if latest.address != *here
                        && (latest > self.previous || self.previous.was_left_for(&latest)) =>
                {
                    break format!(
                        "another disk has taken the place of node {me}, at {}, since {folder} was \
                         copied or left behind; to move the node, copy the folder that it has \
                         there; if that is lost, start this one at that address, or empty it to \
                         join as a new node",
                        latest.address
                    );
                }
                Original::LastSeen(latest)
                    if latest.address == *here && !is_reached.load(Relaxed) =>
                {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "node {me} is dialled at {here}, which does not lead to this process, \
                             so {folder} may be a copy; waiting for a peer's call"
                        );
                    }
                    sleep(ASK_AGAIN_PAUSE).await;
                }
                _ if !attendance.is_enough() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "node {me} waits to move from {} to {here}, since too few nodes \
                             answer; start more of nodes {}, or empty nodes at their addresses",
                            self.previous.address,
                            attendance.absent()
                        );
                    }
                    sleep(ASK_AGAIN_PAUSE).await;
                }
                Original::LastSeen(_) | Original::Unknown => return Ok(()),
            }
        };
        Err(StartError::Dismissed(format!(
            "{why}; to try a backup, give an export to `crank dev --restore`"
        )))
    }

    async fn find_original(&self, dialler: Dialler<'_>, attendance: &Attendance) -> Original {
        let ask = async |node, address: String| {
            let answer = dialler.ask(node, &address, Greeting::Locate(self.view().name()));
            (within(HANDSHAKE_LIMIT, answer).await.unwrap_or(Location::Unknown), address)
        };
        let mut others = Vec::from_iter(self.view().addresses().filter(|it| it.0 != self.me));
        for (node, address) in &mut others {
            attendance.address(*node).inspect(|&found| found.clone_into(address));
        }
        others.sort_by_key(|(node, address)| {
            (attendance.address(*node).is_none(), !dialler.settings.seeds.contains(address))
        });
        others.truncate(INFORMANTS_MAX);
        let mut tried = BTreeSet::from([self.profile.peer.clone(), self.previous.address.clone()]);
        tried.extend(self.map.node(self.me).map(|listed| listed.profile.peer.clone()));
        let asked = tried.iter().map(|address| (self.me, address.clone())).chain(others);
        let mut answers: FuturesUnordered<_> = asked.map(|(node, at)| ask(node, at)).collect();

        let (mut latest, mut deadline) = (None, Instant::now() + HANDSHAKE_LIMIT * 2);
        while let Ok(Some((answer, from))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Location::Here => return Original::RunsAt(from),
                Location::RunsAt(address) => return Original::RunsAt(address),
                Location::ListedAt(address) if tried.insert(address.clone()) => {
                    answers.push(ask(self.me, address));
                }
                Location::LastSeen(seen) => {
                    // A member that hangs must not hold up every plain restart.
                    if seen.address == self.profile.peer {
                        deadline = deadline.min(Instant::now() + STRAGGLER_PATIENCE);
                    }
                    latest = latest.max(Some(seen));
                }
                Location::ListedAt(_) | Location::Unknown => {}
            }
        }
        latest.map_or(Original::Unknown, Original::LastSeen)
    }

    /// Notes whether a call for this node arrives, be it its own. It answers only a roll call, since nodes
    /// that start together ask each other, and must not wait for the answer.
    async fn note_calls(
        &self,
        listener: &TcpListener,
        trust: Option<&Trust>,
        movers: &Movers,
        is_reached: &AtomicBool,
    ) -> ! {
        let own = self.view().name();
        let hear = async |tcp| {
            let opened = within(HANDSHAKE_LIMIT, handshake::open(trust, tcp)).await;
            let is_for_this_node = match &opened {
                Ok(Some((_, Greeting::Locate(caller)))) => *caller == own,
                Ok(Some((_, Greeting::Identify(caller)))) => caller.cluster == own.cluster,
                _ => false,
            };
            is_reached.fetch_or(is_for_this_node, Relaxed);
            if let Ok(Some((mut stream, Greeting::RollCall(call)))) = opened
                && self.is_moving()
                && call.moves_to.is_some()
            {
                let roll = Some(movers.answer(call, self.view(), true));
                let _ = within(HANDSHAKE_LIMIT, handshake::say(&mut stream, &roll)).await;
            }
        };
        let mut calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                (tcp, _) = accept(listener), if calls.len() < CALLS_MAX => calls.push(hear(tcp)),
                Some(()) = calls.next() => {}
            }
        }
    }

    fn is_moving(&self) -> bool {
        self.previous.address != self.profile.peer
    }

    pub(super) fn view(&self) -> View<'_> {
        View { me: self.me, own: &self.own, map: &self.map, latest: &self.latest }
    }
}
