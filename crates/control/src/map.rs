//! What every node knows of its cluster.
//!
//! A map is a set of facts, each marked with the version that last wrote it. None is ever forgotten,
//! so *any* copy can tell an older one what it lacks, with no log of changes to keep or cut.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use crank_kernel::{Era, KernelId, Revision, Versioned};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Charter, Group, Member, Policy, Profile, StandbyGroup, Standing};

/// How many nodes may have joined in batches that the control kernel has lost.
const NUMBERS_SKIPPED: u64 = 1000;

/// Rises with every change of the map.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// The cluster at one version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    charter: Charter,
    version: Version,
    nodes: BTreeMap<NodeId, (Version, Member)>,
    /// The control kernel's is the last.
    groups: BTreeMap<KernelId, (Version, Group)>,
    policy: (Version, Policy),
    notes: BTreeMap<String, (Version, Option<Bytes>)>,
}

/// How one thing is to be from now on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A node.
    Node(NodeId, Member),
    /// A kernel's replicas.
    Group(KernelId, Group),
    /// The cluster's settings.
    Policy(Policy),
    /// A value that the map only carries, or its absence.
    Note(String, Option<Bytes>),
}

/// The facts that were written after one version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    after: Version,
    facts: Vec<(Version, Fact)>,
}

impl Map {
    /// Begins the names of notes that are never struck out, and whose bytes never sort lower than before.
    pub const REVOKED: &str = "revoked/";

    pub(crate) fn empty(charter: Charter) -> Self {
        let (version, nodes, groups, policy, notes) = Default::default();
        Self { charter, version, nodes, groups, policy, notes }
    }

    /// One whose facts are all of this version.
    pub(crate) fn of_facts(
        charter: Charter,
        version: Version,
        facts: impl Iterator<Item = Fact>,
    ) -> Self {
        let mut map = Self::empty(charter);
        map.apply(Delta {
            after: Version::default(),
            facts: facts.map(|fact| (version, fact)).collect(),
        });
        map
    }

    /// What the cluster was founded with.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// How recent this copy is.
    pub fn version(&self) -> Version {
        self.version
    }

    /// One node, even if it was removed.
    pub fn node(&self, node: NodeId) -> Option<&Member> {
        self.nodes.get(&node).map(|(_, member)| member)
    }

    /// The nodes that have not been removed.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let all = self.nodes.iter().map(|(&node, (_, member))| (node, member));
        all.filter(|(_, member)| member.standing != Standing::Removed)
    }

    /// The kernel that keeps the map.
    pub fn control(&self) -> KernelId {
        self.charter.kernel.control()
    }

    /// One kernel's replicas.
    pub fn group(&self, kernel: KernelId) -> Option<&Group> {
        self.groups.get(&kernel).map(|(_, group)| group)
    }

    /// Every kernel's, and last the control kernel's.
    pub fn groups(&self) -> impl Iterator<Item = (KernelId, &Group)> {
        self.groups.iter().map(|(&kernel, (_, group))| (kernel, group))
    }

    /// The version at which a kernel's group or its standbys last changed, or 0 while it has yet to be founded.
    pub fn epoch(&self, kernel: KernelId) -> u64 {
        let running = self.groups.get(&kernel).filter(|(_, group)| group.has_run);
        let of_standbys = self.notes.get(&StandbyGroup::note(kernel)).map_or(0, |(it, _)| it.0);
        running.map_or(0, |(version, _)| version.0.max(of_standbys))
    }

    /// The kernels of which a node has, or is getting, a replica.
    pub fn held_by(&self, node: NodeId) -> impl Iterator<Item = KernelId> {
        let is_standby = move |kernel| self.standbys(kernel).nodes.contains(&node);
        self.groups()
            .filter(move |&(kernel, it)| it.holds(node) || is_standby(kernel))
            .map(|it| it.0)
    }

    /// Whether a node has no replica, and no history that the members of some kernel lack.
    pub(crate) fn can_forget(&self, node: NodeId) -> bool {
        self.held_by(node).next().is_none()
            && self.groups().all(|(_, it)| !it.former.contains(&node))
    }

    /// The cluster's settings.
    pub fn policy(&self) -> &Policy {
        &self.policy.1
    }

    /// One note.
    pub fn note(&self, name: &str) -> Option<&Bytes> {
        self.notes.get(name)?.1.as_ref()
    }

    /// Whether it has had a note of this name, and has none now.
    pub fn has_struck_out(&self, name: &str) -> bool {
        self.notes.get(name).is_some_and(|(_, note)| note.is_none())
    }

    /// The notes whose names begin so, by the rest of their names.
    pub fn notes(&self, prefix: &str) -> impl Iterator<Item = (&str, &Bytes)> {
        let onwards = self.notes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let named = onwards.map_while(move |(name, note)| Some((name.strip_prefix(prefix)?, note)));
        named.filter_map(|(name, (_, value))| Some((name, value.as_ref()?)))
    }

    /// The version that last revoked anything.
    pub fn last_revocation(&self) -> Version {
        let revocations = self.notes.iter().filter(|(name, _)| name.starts_with(Self::REVOKED));
        revocations.map(|(_, (version, _))| *version).max().unwrap_or_default()
    }

    /// What would make these facts the next version.
    pub fn propose(&self, facts: Vec<Fact>) -> Delta {
        let next = Version(self.version.0 + 1);
        Delta { after: self.version, facts: facts.into_iter().map(|fact| (next, fact)).collect() }
    }

    /// What a copy at that version lacks.
    pub fn since(&self, after: Version) -> Delta {
        fn newer<K: Clone, V: Clone>(
            table: &BTreeMap<K, (Version, V)>,
            after: Version,
            fact: fn(K, V) -> Fact,
        ) -> impl Iterator<Item = (Version, Fact)> {
            let newer = table.iter().filter(move |(_, (version, _))| *version > after);
            newer.map(move |(key, (version, value))| (*version, fact(key.clone(), value.clone())))
        }
        let (version, policy) = self.policy;
        let facts = (version > after).then_some((version, Fact::Policy(policy))).into_iter();
        let facts = facts
            .chain(newer(&self.nodes, after, Fact::Node))
            .chain(newer(&self.groups, after, Fact::Group))
            .chain(newer(&self.notes, after, Fact::Note));
        Delta { after, facts: facts.collect() }
    }

    /// Whether a delta has news for this copy, leaves no gap, and is not of another generation.
    pub fn is_moved_by(&self, delta: &Delta) -> bool {
        let is_foreign = |(_, fact): &(Version, Fact)| matches!(fact, Fact::Note(name, value) if name == Self::GENERATION && value.as_ref() != self.note(name));
        (delta.after..delta.version()).contains(&self.version)
            && (self.version == Version::default() || !delta.facts.iter().any(is_foreign))
    }

    /// Takes in a delta, if it [has news](Self::is_moved_by). No delta undoes a removal or a revocation.
    pub fn apply(&mut self, delta: Delta) {
        if !self.is_moved_by(&delta) {
            return;
        }
        self.version = delta.version();
        for (version, fact) in delta.facts {
            match fact {
                Fact::Node(node, member) => {
                    let removed = self.node(node).filter(|it| it.standing == Standing::Removed);
                    self.nodes.insert(node, (version, removed.cloned().unwrap_or(member)));
                }
                Fact::Group(kernel, group) => drop(self.groups.insert(kernel, (version, group))),
                Fact::Policy(policy) => self.policy = (version, policy),
                Fact::Note(name, value) => {
                    let floor =
                        self.note(&name).filter(|_| name.starts_with(Self::REVOKED)).cloned();
                    self.notes.insert(name, (version, value.max(floor)));
                }
            }
        }
    }

    /// What a registry at that version must be told before it can be amended, if anything.
    ///
    /// A registry is behind the nodes' copies when it is new, or was restored from backups. One that was
    /// reopened may also have lost versions that only absent nodes know, so it starts over above them all.
    /// Those versions may have admitted nodes, so it also skips the numbers that they may have. Even an earlier
    /// reopening may be among them, so each era has numbers of its own.
    pub fn owed_to(&self, registry: Version, era: Era) -> Option<Delta> {
        let least = Version(u64::from(era.0) << 32);
        if self.version < least {
            let all = self.since(Version::default()).facts.into_iter().map(|(_, fact)| fact);
            let nobody = Member { profile: Profile::default(), standing: Standing::Removed };
            let skipped =
                (self.next_node().0 + NUMBERS_SKIPPED).max(u64::from(era.0) * NUMBERS_SKIPPED);
            let skip = Fact::Node(NodeId(skipped), nobody);
            Some(Delta {
                after: registry,
                facts: all.chain([skip]).map(|it| (least, it)).collect(),
            })
        } else {
            (registry < self.version).then(|| self.since(registry))
        }
    }

    /// What must be written anew if this copy differs from all that a registry of the same version holds.
    ///
    /// A registry that went on from old disks uses versions again, and no delta would ever show that. Its word
    /// stands where it has one, except that no removal, revocation or switch of rules is taken back.
    pub fn settle_with(&self, registry: Delta) -> Vec<Fact> {
        let mut theirs = Self::empty(self.charter.clone());
        theirs.apply(registry);
        let settle = |(written, ours): (Version, Fact)| {
            let found = theirs.word_on(&ours);
            let settled = match (ours.clone(), found.clone()) {
                (Fact::Node(_, it), _) if it.standing == Standing::Removed => ours.clone(),
                (Fact::Note(name, value), _) if name.starts_with(Self::REVOKED) => {
                    let value = value.max(theirs.note(&name).cloned());
                    Fact::Note(name, value)
                }
                (Fact::Policy(own), Some(Fact::Policy(it))) => {
                    Fact::Policy(Policy { rules: own.rules.max(it.rules), ..it })
                }
                (_, Some(found)) => found,
                // A forced recovery has given it up.
                (_, None) if written.0 >> 32 < self.version.0 >> 32 => return None,
                (ours, None) => ours,
            };
            (found != Some(ours)).then_some(settled)
        };
        self.since(Version::default()).facts.into_iter().filter_map(settle).collect()
    }

    /// What this copy says of the same thing.
    fn word_on(&self, fact: &Fact) -> Option<Fact> {
        Some(match fact {
            Fact::Node(node, _) => Fact::Node(*node, self.node(*node)?.clone()),
            Fact::Group(kernel, _) => Fact::Group(*kernel, self.group(*kernel)?.clone()),
            Fact::Policy(_) => Fact::Policy(*self.policy()),
            Fact::Note(name, _) => Fact::Note(name.clone(), self.notes.get(name)?.1.clone()),
        })
    }

    /// Whether only this copy lists a node, because it joined in batches that were given up. A registry that
    /// is reopened writes every node that it knows of again, in its new era.
    pub(crate) fn is_forgotten(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|(written, _)| written.0 >> 32 < self.version.0 >> 32)
    }

    pub(crate) fn next_node(&self) -> NodeId {
        NodeId(self.nodes.last_key_value().map_or(1, |(last, _)| last.0 + 1))
    }
}

impl Delta {
    /// The version that it leads to.
    pub fn version(&self) -> Version {
        self.facts.iter().map(|(version, _)| *version).fold(self.after, Version::max)
    }

    pub(crate) fn into_facts(self) -> impl Iterator<Item = Fact> {
        self.facts.into_iter().map(|(_, fact)| fact)
    }

    /// The nodes that it says were removed.
    pub fn removed(&self) -> impl Iterator<Item = NodeId> {
        self.facts.iter().filter_map(|(_, fact)| match fact {
            Fact::Node(node, member) if member.standing == Standing::Removed => Some(*node),
            _ => None,
        })
    }

    /// The same, as the registry takes it.
    pub fn to_revision(&self) -> Revision {
        let value = |(version, fact): &(Version, Fact)| {
            let key = match fact {
                Fact::Node(node, _) => format!("node/{node}"),
                Fact::Group(kernel, _) => format!("kernel/{kernel}"),
                Fact::Policy(_) => "policy".to_owned(),
                Fact::Note(name, _) => format!("note/{name}"),
            };
            let value = postcard::to_allocvec(fact).expect("our own types encode");
            Versioned { key: key.into(), version: version.0, value: value.into() }
        };
        Revision { after: self.after.0, values: self.facts.iter().map(value).collect() }
    }

    /// The reverse of [`to_revision`](Self::to_revision), unless it holds what this build cannot read.
    pub fn from_revision(revision: &Revision) -> Option<Self> {
        let fact =
            |it: &Versioned| Some((Version(it.version), postcard::from_bytes(&it.value).ok()?));
        let facts = revision.values.iter().map(fact).collect::<Option<_>>()?;
        Some(Self { after: Version(revision.after), facts })
    }
}

impl fmt::Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// One line, for logs.
impl fmt::Display for Fact {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node, Member { profile, standing }) => {
                write!(out, "node {node} at {} is {standing}", profile.peer)
            }
            Self::Group(kernel, group) => write!(out, "kernel {kernel} {group}"),
            Self::Policy(policy) => write!(out, "{policy:?}"),
            Self::Note(name, Some(_)) => write!(out, "{name} is noted"),
            Self::Note(name, None) => write!(out, "{name} is struck out"),
        }
    }
}
