//! Proof that rare paths were reached. A check that never meets its case passes for no reason.

use std::collections::BTreeMap;

use strum::{IntoStaticStr, VariantNames};

/// A node's remark that a peer has broken the protocol. Here none does, so it fails the seed.
pub(crate) const NEVER: &str = "implausible";

/// Remarks that fail a seed, unless it has wiped a majority: there is no shared store here, and the last
/// copy of a history is never harmed. The archive's own tests bring them about.
pub(crate) const OUT_OF_REACH: [&str; 3] = ["pruned", "history_lost", "set_aside"];

/// No fault lasts long enough for a leader to step down as stuck, and none takes the sandbox's memory. The node's own tests bring those about.
const NOT_SIMULATED: [&str; 2] = ["stuck", "out_of_memory"];

/// Only the workloads that cancel reach these.
const OF_CANCELS: [&str; 2] = ["simulator.request_cancelled", "simulator.cancel_too_late"];

/// Only seeds that are given the faults `switch`, `drill` and `dead-kernel` reach these.
const OF_FORCED_FAULTS: [&str; 6] = [
    "simulator.switch_taken_back",
    "simulator.standby_replaced",
    "simulator.site_was_needed",
    "simulator.worked_without_site",
    "simulator.standbys_promoted",
    "simulator.worked_beside_dead_kernel",
];

/// The situations that the simulator itself looks out for. Nodes and archives have their remarks.
#[derive(Debug, Clone, Copy, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Probe {
    UnsyncedWritesLost,
    UnsyncedWritesSurvived,
    CrashAtWrite,
    CrashAfterSync,
    CrashInArchive,
    CrashWhileRecovering,
    DeletedFileReturned,
    ReplacedMachineBarred,
    EntriesOverwritten,
    LogCut,
    LogCleared,
    EchoDelivered,
    HaltedAcrossRestart,
    WoundHealed,
    KernelStayedShut,
    RequestsRedone,
    AnswersChanged,
    EventsRetracted,
    RecoveredBooksJudged,
    JudgedAfterRecovery,
    WithheldCallAnswered,
    MajorityWipedAfterMove,
    RestoredFromBeforeChange,
    LossKnownOnlyInMemory,
    OldMajorityRestored,
    InquiryAnswered,
    RefusedWithoutMajority,
    RefusedOverloaded,
    RefusedKeyConflict,
    RefusedKeyExpired,
    RefusalNotRetried,
    UnknownWasAdmitted,
    UnknownWasNotAdmitted,
    KeyRepeatedInLog,
    PollFoundRunning,
    WaitEndedAsSaved,
    ReadBehindLatest,
    PacketRepeatedInLog,
    WrongClockLed,
    WorkedUnderSiege,
    WorkedAfterSurge,
    RestartedUnderSiege,
    TaskOutlivedItsRelease,
    ElectedInJointGroup,
    ChangedUnderStalePlacement,
    ReplacedUnderSiege,
    AbandonedUnderSiege,
    SpoiledAfterChange,
    RefusedPaused,
    RefusedTooLarge,
    VatParked,
    IncidentResolved,
    ExpiredKeyAdmitted,
    SplitByHand,
    SplitByRule,
    MergedByRule,
    MergedWithOpenHolds,
    RightsRecalled,
    RightsHandedOutAgain,
    BranchToppedUp,
    HoldEndedAtHome,
    ChangeReachedClosedBranch,
    ReadCombined,
    StreamCarried,
    ReadCarried,
    RequestCancelled,
    CancelTooLate,
    SwitchTakenBack,
    StandbyReplaced,
    SiteWasNeeded,
    WorkedWithoutSite,
    StandbysPromoted,
    WorkedBesideDeadKernel,
}

/// Where a probe is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Site {
    Node,
    Archive,
    Simulator,
}

/// How often each probe was reached.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Probes(BTreeMap<(Site, &'static str), u64>);

impl Probes {
    /// Every probe there is, as `site.name`, with its count.
    pub fn counts(&self) -> impl Iterator<Item = (String, u64)> {
        let sites = [
            (Site::Node, crank_node::Remark::NAMES),
            (Site::Archive, crank_storage::Remark::NAMES),
            (Site::Simulator, Probe::VARIANTS),
        ];
        sites.into_iter().flat_map(move |(site, names)| {
            let count = move |name| self.0.get(&(site, name)).copied().unwrap_or(0);
            names
                .iter()
                .filter(|&&name| name != NEVER && !OUT_OF_REACH.contains(&name))
                .filter(|&&name| !NOT_SIMULATED.contains(&name))
                .map(move |&name| (format!("{site}.{name}"), count(name)))
        })
    }

    /// The probes that were never reached.
    pub fn unreached(&self) -> Vec<String> {
        let unreached = self.counts().filter(|&(_, count)| count == 0).map(|(name, _)| name);
        unreached
            .filter(|name| !OF_CANCELS.contains(&&**name) && !OF_FORCED_FAULTS.contains(&&**name))
            .collect()
    }

    /// Counts one more for each probe that a seed reached, however often it did.
    pub(crate) fn add_seed(&mut self, seed: &Self) {
        seed.0.keys().for_each(|&(site, name)| self.remark(site, name));
    }

    pub(crate) fn remark(&mut self, site: Site, name: &'static str) {
        *self.0.entry((site, name)).or_default() += 1;
    }

    pub(crate) fn reach(&mut self, probe: Probe) {
        self.reach_if(true, probe);
    }

    pub(crate) fn reach_if(&mut self, reached: bool, probe: Probe) {
        if reached {
            self.remark(Site::Simulator, probe.into());
        }
    }
}
