//! Shorthand for what an operator does, and the check that all of it replays.

use std::collections::BTreeMap;

use crank_kernel::{
    Answer, Command, Directive, Incident, Input, Kernel, KernelId, Key, Query, Remedy, RootSum,
    Standing, Traffic, Vat,
};
use rand::RngExt;

use crate::cluster::{Cluster, SANDBOX, Ticket, actor};
use crate::fate::Fate;
use crate::traffic::random_puppet;

impl Cluster {
    pub fn begin_directive(&mut self, kernel: usize, command: Command) -> Ticket {
        let directive = Directive::new(Key::Text(self.random.random::<u64>().to_string()), command);
        let directive = Directive { principal: "olga".into(), note: "a drill".into(), ..directive };
        self.submit_to(kernel, Input::Directive(Box::new(directive)))
    }

    pub fn direct(&mut self, kernel: usize, command: Command) -> Fate {
        let ticket = self.begin_directive(kernel, command);
        self.wait(ticket)
    }

    /// Gives a command about an actor's vat to that vat's kernel.
    #[track_caller]
    pub fn pull(&mut self, name: &str, lever: impl FnOnce(Vat) -> Command) {
        let vat = Vat { id: self.vat(&actor(name)), name: name.into() };
        assert_eq!(self.direct(self.home(&actor(name)), lever(vat)), Fate::Done);
    }

    /// Pauses the home of a split actor, and lets its branches run.
    pub fn pause_home_alone(&mut self, name: &str) {
        self.pull(name, Command::Pause);
        self.drain();
        for kernel in 0..self.members.len() {
            self.pull(&format!("{name}@branch-{kernel}"), Command::Resume);
        }
    }

    pub fn resolve(&mut self, incident: &Incident, remedy: Remedy) -> Fate {
        self.resolve_with(incident, remedy, false)
    }

    /// Closes an incident, and releases its holds.
    pub fn give_up(&mut self, incident: &Incident) -> Fate {
        let failed = crank_abi::Failure::new(crank_abi::FailureKind::Error, "given up");
        let release = Remedy::Decide(crank_kernel::Outcome::Failed(failed));
        self.resolve(incident, if incident.holds.is_empty() { Remedy::Discard } else { release })
    }

    /// The same as `resolve`, for a repair that may repeat what lost batches did.
    pub fn resolve_accepting_repeat(&mut self, incident: &Incident, remedy: Remedy) -> Fate {
        self.resolve_with(incident, remedy, true)
    }

    fn resolve_with(&mut self, incident: &Incident, remedy: Remedy, accept_repeat: bool) -> Fate {
        let (kernel, key) = (incident.delivery.kernel.0 as usize, self.random.random());
        self.direct(
            kernel,
            Command::Resolve { incident: incident.number, key, remedy, accept_repeat },
        )
    }

    /// The stalled tasks and then the dead letters.
    pub fn incidents(&self, kernel: usize) -> Vec<Incident> {
        let list = |query| match self.query(kernel, &query) {
            Answer::Stalled(all) | Answer::DeadLetters(all) => all,
            other => panic!("not incidents: {other:?}"),
        };
        [Query::Stalled { after: 0 }, Query::DeadLetters { after: 0 }].map(list).concat()
    }

    pub fn standing(&self, kernel: usize) -> Standing {
        let Answer::Standing(standing) = self.query(kernel, &Query::Standing) else { panic!() };
        standing
    }

    pub fn traffic(&self, kernel: usize) -> Traffic {
        let Answer::Traffic(traffic) = self.query(kernel, &Query::Traffic { most: 3 }) else {
            panic!("not the traffic")
        };
        traffic
    }

    /// Pulls some lever, without waiting for it.
    pub fn meddle(&mut self) {
        let puppet = actor(&format!("puppet/{}", random_puppet(&mut self.random)));
        let (kernel, vat) = (self.home(&puppet), Vat::nameless(self.vat(&puppet)));
        let (Standing { mut quotas, paused, .. }, incidents) =
            (self.standing(kernel), self.incidents(kernel));
        let command = match (self.random.random_range(0..8), paused.first(), incidents.last()) {
            (_, Some((pause, _)), _) => Command::Resume(pause.vat.clone()),
            (0, ..) => Command::Pause(vat),
            (1, ..) => Command::LimitVat(vat, [None, Some(5)][self.random.random_range(0..2)]),
            (2, ..) => {
                quotas.vat_backlog = self.random.random_range(30..50);
                Command::SetQuotas(quotas.into())
            }
            (choice @ 3..7, _, Some(incident)) => {
                let remedy = if choice == 3 { Remedy::Discard } else { Remedy::Retry };
                Command::Resolve {
                    incident: incident.number,
                    key: self.random.random(),
                    remedy,
                    accept_repeat: true,
                }
            }
            _ => Command::AdoptRules { rules: 2 },
        };
        self.begin_directive(kernel, command);
    }

    pub fn resume_all(&mut self) {
        for kernel in 0..self.members.len() {
            // A pause may still be on its way in.
            self.direct(kernel, Command::AdoptRules { rules: 0 });
            for (pause, _) in self.standing(kernel).paused {
                self.direct(kernel, Command::Resume(pause.vat));
            }
        }
    }

    /// Runs every log again, on a kernel that is restored from its checkpoint after every so many batches.
    pub fn assert_replays(&self, restore_every: u64) {
        let settings = &self.settings;
        for (id, member) in (0..).map(KernelId).zip(&self.members) {
            let mut kernel = Kernel::new(id, settings.clone(), SANDBOX.clone());
            let (mut records, mut sum) = (BTreeMap::new(), RootSum::default());
            for (batch, expected) in &member.log {
                assert_eq!(kernel.run(batch).unwrap(), *expected);
                if expected.batch.0 % restore_every > 0 {
                    continue;
                }
                for record in kernel.checkpoint().seal(&mut sum) {
                    match record.value {
                        Some(value) => records.insert(record.key, value),
                        None => records.remove(&record.key),
                    };
                }
                let saved = records.clone().into_iter();
                kernel = Kernel::restore(id, settings.clone(), SANDBOX.clone(), saved).unwrap();
            }
            assert!(kernel.records() == member.kernel.records());
        }
    }
}

/// # Incidents
impl Cluster {
    pub fn all_incidents(&self) -> Vec<crank_kernel::Incident> {
        (0..self.members.len()).flat_map(|kernel| self.incidents(kernel)).collect()
    }

    /// Consents to each call that is withheld once all has come to rest.
    pub fn send_withheld(&mut self) {
        self.drain();
        for incident in self.all_incidents() {
            if incident.failure.message.contains("that was not sent") {
                self.resolve_accepting_repeat(&incident, crank_kernel::Remedy::Retry);
            } else if incident.failure.message.starts_with("this kernel withholds") {
                self.resolve(&incident, crank_kernel::Remedy::Discard);
            }
        }
    }
}
