//! Everything that can go wrong.

use std::collections::BTreeSet;

use strum::{Display, EnumString, VariantArray};

use crate::Chance;

/// A kind of fault. Some are weather, which lasts for the whole storm; the rest strike now and then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Display, EnumString, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// Messages vanish.
    Loss,
    /// Messages arrive twice.
    Duplication,
    /// Messages overtake each other.
    Reordering,
    /// A bit flips in what one archive says to another.
    Garbling,
    /// Messages arrive again much later, even from an earlier boot.
    Echo,
    /// A node is told that a living peer has died.
    FalseAlarm,
    /// A node is not told that a peer has died.
    MissedAlarm,
    /// Some nodes cannot reach the rest.
    Partition,
    /// Some nodes can hear the rest but not be heard, or the reverse.
    OneWay,
    /// Some pairs cannot reach each other, though both reach a third.
    PartialPartition,
    /// Nodes' traffic is held up, one node after another, and let go in another order.
    Clog,
    /// A process stands still. Its steady clock may too, as in a suspended virtual machine.
    Pause,
    /// A leader's machine is suspended for many seconds, while too few others are up to replace it.
    Hibernation,
    /// A process is killed. Its peers see their connections close.
    Kill,
    /// A machine loses power, and with it what it had not synced.
    PowerLoss,
    /// A machine loses power at one of its next few persistence steps, also while it recovers.
    Tripwire,
    /// A whole group loses power at once.
    Blackout,
    /// A group loses its majority for some seconds.
    Outage,
    /// The whole cluster is off for hours, and its nodes come back one by one.
    Absence,
    /// A node hands over its leaderships and restarts.
    Drain,
    /// A node comes back with an empty disk.
    Wipe,
    /// A node comes back with an earlier copy of its disk.
    Rollback,
    /// A node comes back to a log that has lost synced writes, and knows it.
    DamagedLog,
    /// A checkpoint or a piece of history rots on disk.
    Rot,
    /// More than a minority of a group's disks are wiped. Its kernel must stay shut until an operator recovers it.
    MajorityWipe,
    /// Syncs take a long time.
    SlowDisk,
    /// A disk has little room or none.
    FullDisk,
    /// Batches take a long time to run.
    SlowRuns,
    /// Archives take a long time over each order.
    SlowArchive,
    /// One node's archives do nothing at all for a long time.
    StuckArchive,
    /// One node's wall clock jumps by hours, either way.
    ClockJump,
    /// Steady clocks run at different rates.
    ClockDrift,
    /// A replica silently computes something else, and is repaired after it halts.
    Diverge,
    /// A kernel is wanted on other nodes, or on more or fewer, and the nodes hear of it late or not at all.
    Move,
    /// An operator pauses a vat that is in use, or limits its backlog.
    PausedVat,
    /// An operator lowers a kernel's quotas, so far that vats are parked.
    LowQuota,
    /// An operator retries, decides and discards incidents.
    Remedy,
    /// Clients send bursts of requests that have a part of up to a megabyte.
    Oversized,
    /// A bit flips in a replica's memory of a batch or of its hash, before or after the batch has run.
    Flip,
    /// Nothing happens. It is drawn so that every seed keeps its meaning.
    Nothing,
    /// An empty machine replaces one that was only out of reach, and both run as one node for a while.
    TwoMachines,
    /// A whole group comes back on old copies, or most of one loses what only a running replica has been told of. Its kernel must stay shut.
    OldMajority,
    /// A whole site loses power or is cut off, or the link between two is cut. Only a cluster in sites has this.
    Site,
    /// Every kernel has standbys in a second site. They are replaced, and change places with the voters, at any moment.
    Switch,
    /// In the end an operator stops each site that the list calls safe, while other faults last. Standbys are then promoted.
    Drill,
    /// In the end one kernel runs nothing for a long time, while calls that need it keep coming beside calls that do not.
    DeadKernel,
}

/// A set of kinds of fault.
pub type Faults = BTreeSet<Fault>;

impl Fault {
    /// Every kind.
    pub fn all() -> Faults {
        Self::VARIANTS.iter().copied().collect()
    }

    /// One seed's mix. Most mixes leave most faults out: with all of them at once a cluster gets
    /// nothing done, and a bug that needs the same fault three times running never shows.
    pub(crate) fn mix(chance: &mut Chance) -> Faults {
        let share = chance.pick(&[0.1, 0.2, 0.3, 0.5, 0.8]);
        let odds = |fault| match fault {
            // These stop a kernel for long or for good, so they would hide every other bug there.
            Self::Hibernation => 0.03,
            Self::MajorityWipe | Self::Absence => 0.1,
            // This one costs much time and memory.
            Self::Oversized => 0.1,
            // These give every other new ground to strike.
            Self::Move | Self::LowQuota => 0.5,
            Self::PausedVat => 0.75,
            _ => share,
        };
        // Another draw would change what every seed means, so the simulator adds these itself.
        let is_added = |it: &Self| {
            matches!(
                it,
                Self::OldMajority | Self::Site | Self::Switch | Self::Drill | Self::DeadKernel
            )
        };
        let drawn = Self::all().into_iter().filter(|it| !is_added(it));
        drawn.filter(|&fault| chance.odds(odds(fault))).collect()
    }
}
