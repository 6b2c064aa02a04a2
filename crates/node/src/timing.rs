//! Every timeout of the node, and the reason for each.
//!
//! Nearly all follow from the two that an operator can set, and a few also from a group's measured round trip. None of them bears on safety. The server's own are in its
//! `timeouts.rs`. The periods of what measures or paces, such as the [beat](crate::beat), stay with their rules.

use std::time::Duration;

/// The two timeouts that can be set.
#[derive(Debug, Clone, Copy)]
pub struct Timing {
    /// Between a leader's heartbeats. Everything else that is periodic happens at this pace too.
    pub heartbeat: Duration,
    /// Silence from a leader for this long, up to half as long again, starts an election. A leader
    /// that has not heard from a majority for this long refuses input. So this is also how long any word counts as recent.
    pub election: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { heartbeat: Duration::from_millis(100), election: Duration::from_millis(800) }
    }
}

/// Gives [`Timing`] a method for each line.
macro_rules! timeouts {
    ($($(#[$doc:meta])+ $visibility:vis $name:ident = $base:ident $(* $times:literal)? $(/ $parts:literal)?;)+) => {
        impl Timing {
            $($(#[$doc])+ $visibility fn $name(&self) -> Duration { self.$base $(* $times)? $(/ $parts)? })+
        }
    };
}

timeouts! {
    // Elections

    /// A process that sends nothing at all on a busy connection for this long is taken for paused or cut off. With the election that
    /// follows, its kernels are back within half a second.
    pub longest_silence = election * 3 / 8;
    /// A follower votes for a candidate once its leader has been silent for this long. Its own timeout began a little later than the
    /// candidate's, and need not quite run out.
    pub(crate) vote_after = election * 3 / 4;
    /// A candidate that has asked for real votes gives them this long to come, since each must be synced.
    pub(crate) candidacy = election / 2;
    /// Between looks at whether a replica that wants to stand has synced its log. Clients are waiting.
    pub(crate) sync_poll = heartbeat / 20;
    /// A replica whose node lacks its connections lets the others have their turns first.
    pub(crate) cold_stands_after = heartbeat * 3 / 2;
    /// A replica on an unfit node stands only after this long without a leader, so that any fit one wins.
    pub(crate) unfit_stands_after = election * 2;
    /// And one that has no kernel or no vote after this long. If its log is the longest, nobody else may be able to win, so it leads
    /// just long enough to pass that log on.
    pub(crate) caretaker_stands_after = election * 5;
    /// A replica says that it has no leader after this long, which is more than a late heartbeat explains.
    pub(crate) leaderless_after = heartbeat * 2;
    /// A follower and its leader that have not heard each other for longer are out of touch. An election takes less.
    pub(crate) out_of_touch_after = election * 2;

    // Leading

    /// The most between the heartbeats of a group that needs none. Its leader must still count as [live](Self::live_for).
    pub(crate) resting_heartbeat = election * 3 / 8;
    /// A follower that was last heard longer ago has missed one of those, which is made up for at once.
    pub(crate) resting_answer = election * 7 / 16;
    /// The longest that a follower on standby leaves a batch. It has then run all by the next roll call.
    pub(crate) standby_delay = heartbeat / 2;
    /// The most that a leader waits between batches for its archive. Doors must not yet suspect a loss.
    pub(crate) longest_batch_pause = election / 2;
    /// A leader that has released nothing for this long refuses input. That is time to replace a follower.
    pub(crate) blocked_after = election * 2;
    /// It steps down once nothing has moved for this long. Slow disks and large batches take far less.
    pub(crate) stuck_after = election * 8;
    /// A read that waits for an event is answered after this long, before its door takes the silence for a loss.
    pub(crate) listening = election / 2;
    /// The least for which a read of a split actor asks a kernel to hold back its outputs. Less would fall to any jitter. With more,
    /// one leader that stalls during a read would hold up all kernels for longer than a trade may take.
    pub(crate) shortest_lease = election / 32;
    /// And the most, which is what a reader that dies can cost.
    pub(crate) longest_lease = election * 2;

    // Leader transfer

    /// A successor must have answered this recently, so that it is surely up.
    pub(crate) successor_heard_within = heartbeat * 2;
    /// A leader gives way once it has been much slower for this long. With the time to measure that, it takes under three seconds.
    pub(crate) slow_for = election * 3 / 2;
    /// The preferred leader must have been ready for this long, since a node that has only just come back may be about to go again.
    pub(crate) preferred_back_for = election * 2;
    /// After a transfer that failed, since each try holds up input.
    pub(crate) transfer_pause = election * 4;
    /// A replica that has failed as a leader declines the lead for this long, so that most of the time goes to one that has not.
    pub(crate) first_reluctance = election * 30;
    /// A leader that is hemmed in waits this long for followers that load or catch up, which no other leader would speed up.
    pub(crate) followers_awaited_for = election * 30;

    // Members

    /// A peer counts as present for this long. One that has no leader campaigns more often.
    pub(crate) present_for = election * 2;
    /// A member that nobody has heard for this long is demoted. A node restarts in less.
    pub(crate) away_after = election * 3;
    /// A replica that serves waits this long for history from former members, or one that is gone would hold up the log for good.
    pub(crate) former_awaited_for = election * 30;
    /// A former member counts as a source of history for this long after it has asked to be dismissed. It asks far more often.
    pub(crate) undismissed_for = election * 4;
    /// During a stop, a leader takes a follower that is silent for longer to be down. The stop has only seconds.
    pub(crate) stopping_patience = heartbeat * 3;
    /// A replica that was outvoted says so after this long, even if its archive has yet to save the evidence.
    pub(crate) evidence_awaited_for = election * 10;
    /// A replica leaves a damaged batch to its peers for this long, before it searches for the flipped bit too.
    pub(crate) repair_search_after = election * 10;

    // Clocks

    /// A peer's late messages are one run if they are no further apart. Even one without a leader speaks as often.
    pub(crate) late_run_gap = election * 2;
    /// A peer that has stood by its time for this long is believed. A leader that had slept would have resigned by then.
    pub(crate) late_believed_after = election * 3;
    /// A door dates operations by a leader's word for this long, which leaves its own clock no time to drift.
    pub(crate) told_time_lasts = election * 4;

    // Routes

    /// A node that has spoken counts as live for this long. A door sends only to a live leader, since what goes to a silent one can
    /// never be called `refused`.
    pub(crate) live_for = election / 2;
    /// A search for a leader is given up after this long. With the time for which a leader counts as live, and one tick, that stays
    /// within the two seconds in which refusals begin.
    pub(crate) hopeless_after = election * 7 / 4;
    /// Or once its replicas have been without a leader for this long, so that a search which began late ends as soon.
    pub(crate) leaderless_limit = election * 9 / 4;
    /// Even then a leader has this long to answer, also by a detour, since those replicas may only be cut off.
    pub(crate) shortest_search = election / 2;
    /// Between questions while an election may be about to end, since clients wait for it.
    pub(crate) search_pause = heartbeat / 4;
    /// A sound link brings an answer in this time. After it, a node asks who leads, and then tries detours.
    pub(crate) answer_within = heartbeat * 2;
    /// A link that was cut counts as mended only while its answers are no further apart, so one may be late but none lost.
    pub(crate) direct_answer_gap = heartbeat * 5 / 2;
    /// A question is lost if one that is this much later has been answered. Other shards' questions of the same moment come in any
    /// order.
    pub(crate) question_overtaken_by = heartbeat / 2;
    /// A route is kept fresh for this long after its last use, so that an idle node asks nothing.
    pub(crate) route_wanted_for = election * 2;
    /// A leader that is heard all the time is still asked this often. If it dies, its members of a moment ago are the ones to ask.
    pub(crate) route_refresh = election * 8;

    // Doors

    /// Between the questions of a door about calls that have gone unanswered, in case a question was lost.
    pub(crate) inquiry_pause = election / 2;
    /// A call that its leader says it holds is asked about again after this long. Only a lost answer is left to fear.
    pub(crate) held_call_trusted_for = election * 2;
    /// A leader forgets a try this long after its door has stopped waiting for it. That is twice a door's longest pause between
    /// tries.
    pub(crate) waiter_kept_for = election * 8;

    // Streams

    /// An ack with nothing to ride on waits up to this long, or twice that if cores are contended. Its sender's patience is longer.
    pub(crate) ack_delay = heartbeat / 2;
    /// A carrier that has been silent for this long, while batches were released, has died or stalled.
    pub(crate) carrier_silence = heartbeat / 2;
    /// After a stream has changed its way, a packet waits this long for one that it has overtaken. Two rides take less.
    pub(crate) overtaken_within = heartbeat / 2;
    /// Between trials of a way through carriers that has lost something.
    pub(crate) way_trial_pause = election / 2;
    /// A packet that waits for a batch counts as received for this long. After that the kernel may have turned it down.
    pub(crate) queued_believed_for = election * 2;
    /// A stream is reported once it has had no ack for this long. A change of leader takes less.
    pub(crate) stream_stuck_after = election * 4;
}

impl Timing {
    /// Voters stand this far apart, so votes seldom split. It is time for one election, or between sites for its trial.
    pub(crate) fn campaign_turn(&self, round_trip: Duration) -> Duration {
        (self.heartbeat / 3).max(round_trip * 5 / 4)
    }

    /// After a campaign that failed. It doubles with each, for slow disks.
    pub(crate) fn first_campaign_pause(&self, round_trip: Duration) -> Duration {
        (self.heartbeat / 2).max(round_trip * 3 / 2)
    }
}

/// How long a close may keep requests waiting. Open trades take up to five round trips to end, and each cut takes two.
pub fn longest_hold(round_trip: Duration) -> Duration {
    LONGEST_HOLD.max(round_trip * 12)
}

/// Doors that are in touch hear of a revocation well within this, so their calls are not refused.
pub const REVOCATION_GRACE: Duration = Duration::from_secs(5);

/// Within one site, a close keeps requests waiting for no longer than this, which leaves 20 ms of the 300 that traders are promised for catching up.
pub const LONGEST_HOLD: Duration = Duration::from_millis(280);

/// A fence that holds nothing back may outlast its lease by this long. By then its reader has given up.
pub const FENCE_FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// Longer than a door waits for an answer by default.
pub const CLOCK_STEPS_KEPT_FOR: Duration = Duration::from_secs(60);

/// How often archives are ticked and idle kernels scrubbed.
pub const TIDY_INTERVAL: Duration = Duration::from_secs(1);
