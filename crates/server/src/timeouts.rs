//! Every timeout and pause of the server, and the reason for each, by the file that uses it.
//!
//! Those of consensus, doors and streams follow from `--heartbeat-ms` and `--election-ms`, and are in the node's `timing.rs`.

use std::time::Duration;

/// For `absence.rs`.
pub mod absence {
    use super::Duration;

    /// Between looks at the clocks. It is well below the shortest absence.
    pub const LOOK_PAUSE: Duration = Duration::from_millis(50);
    /// A shorter gap is the scheduler's doing.
    pub const GAP_MIN: Duration = Duration::from_millis(250);
}

/// For `cluster/inquiry.rs`.
pub mod inquiry {
    use super::Duration;

    /// How long a node gets for each try. A dead one delays a group that has restarted by their sum.
    pub const NODE_TRIES: [Duration; 3] =
        [Duration::from_millis(300), Duration::from_millis(700), Duration::from_secs(2)];
    /// Between the questions to a squad's relays, while some of its nodes have not answered.
    pub const RELAY_PAUSE: Duration = Duration::from_secs(1);
    /// For a relay's answer to come back.
    pub const RELAY_SLACK: Duration = Duration::from_millis(500);
    /// Before those that have not answered are asked again.
    pub const AGAIN_PAUSE: Duration = Duration::from_secs(1);
    /// How long a shared store that hangs delays it.
    pub const STORE_PATIENCE: Duration = Duration::from_secs(10);
    /// Well below the time that a group takes to restart, so that no answer misses its last batches.
    pub const SHELF_LIFE: Duration = Duration::from_millis(200);
}

/// For `catalog.rs`.
pub mod catalog {
    use super::Duration;

    /// Between the starts of two reads.
    pub const SPACING: Duration = Duration::from_millis(10);
    /// A kernel that has not answered in this time may be dead, so twice as many others are asked too.
    pub const HEDGE: Duration = Duration::from_millis(50);
    /// Long enough for an election.
    pub const PATIENCE_MAX: Duration = Duration::from_secs(2);
    /// Long enough for a few waves.
    pub const LISTING_PATIENCE: Duration = Duration::from_millis(300);
}

/// For `checkpoint_queue.rs`.
pub mod checkpoint_queue {
    use super::Duration;

    /// The longest that a checkpoint waits for each one that is running, however far apart its own are.
    pub const PATIENCE_MAX: Duration = Duration::from_millis(500);
    /// Checkpoints that are further apart are paced as if they were this far, so that a quiet kernel's does not take minutes.
    pub const INTERVAL_MAX: Duration = Duration::from_secs(30);
}

/// For `cluster/control/mod.rs`.
pub mod control {
    use super::Duration;

    /// A map counts as saved after this long, since a disk that hangs must not hold up a revocation.
    pub const SAVE_PATIENCE: Duration = Duration::from_secs(5);
    /// After a save that failed, which is also logged.
    pub const SAVE_AGAIN_PAUSE: Duration = Duration::from_secs(1);
}

/// For `cluster/control/rounds.rs`.
pub mod control_rounds {
    use super::Duration;

    /// Between rounds of the control plane, each of which asks every node.
    pub const ROUND: Duration = Duration::from_secs(1);
    /// For a cluster that is small enough to survey often, while its map is changing.
    pub const BRISK_ROUND: Duration = Duration::from_millis(200);
    /// Nothing hangs on one survey, so it can wait longer than a client would.
    pub const SURVEY_PATIENCE: Duration = Duration::from_secs(1);
    /// A node that has not been surveyed for this long may be missing news.
    pub const NEGLECT: Duration = Duration::from_secs(5);
}

/// For `cluster/join/knock.rs`.
pub mod join_knock {
    use super::Duration;

    /// Longer than a lobby keeps anyone waiting, and than an amendment takes.
    pub const PATIENCE: Duration = Duration::from_secs(30);
}

/// For `cluster/join/lobby.rs`.
pub mod join_lobby {
    use super::Duration;

    /// A guest whose machine has died is counted for no longer than this.
    pub const WAIT_MAX: Duration = Duration::from_secs(10);
    /// The founders wait for so many of these, and not for a time, so that a process that was stopped does not found as it wakes.
    pub const FOUNDING_PAUSE: Duration = Duration::from_millis(100);
}

/// For `cluster/join/identify.rs`, and a folder's question about its move.
pub mod join_identify {
    use super::Duration;

    /// How long a process has to say which it is. The asker's own answer must come within a handshake's limit.
    pub const IDENTIFY_LIMIT: Duration = Duration::from_secs(1);
    /// Between the calls of a node whose address does not lead to it.
    pub const CALL_AGAIN_PAUSE: Duration = Duration::from_secs(1);
    /// How long a member that is asked about a move waits for the latest map.
    pub const MAP_PATIENCE: Duration = Duration::from_secs(3);
    /// For its answer, with the connection and its handshake, over a slow link.
    pub const MOVE_PATIENCE: Duration = Duration::from_secs(8);
}

/// For `cluster/join/mod.rs`.
pub mod join {
    use super::Duration;

    /// One seed usually answers at once, and spares the others sending a map too.
    pub const STAGGER: Duration = Duration::from_millis(50);
    /// Pauses between calls to the seeds double from this, so that nodes which start together meet at once.
    pub const PAUSE_MIN: Duration = Duration::from_millis(10);
    /// And stay at this, for seeds that are long in coming.
    pub const PAUSE_MAX: Duration = Duration::from_secs(1);
    /// Between log lines about what the node waits for.
    pub const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
    /// Machines that are started together come up within about this long of each other.
    pub const WARNING_PAUSE: Duration = Duration::from_secs(60);
}

/// For `cluster/survey.rs`.
pub mod survey {
    use super::Duration;

    /// In a cluster of several squads, a squad's answers serve all who ask within this time.
    pub const SHELF_LIFE: Duration = Duration::from_millis(250);
    /// For news of the map from one peer. The next survey can try another.
    pub const FETCH_PATIENCE: Duration = Duration::from_secs(2);
}

/// For `cluster/trust/issuing.rs`.
pub mod trust_issuing {
    use super::Duration;

    /// For one seed to answer. Several must fit in the time that a client's request may take.
    pub const PETITION_LIMIT: Duration = Duration::from_secs(3);
}

/// For `cluster/trust/renewal.rs`.
pub mod trust_renewal {
    use super::Duration;

    /// The least between looks at a certificate, so that one which cannot be renewed does not make the loop spin.
    pub const PAUSE_MIN: Duration = Duration::from_millis(500);
    /// After a renewal that failed. It is short, since a node that starts waits for its certificate.
    pub const RETRY_PAUSE_MIN: Duration = Duration::from_millis(50);
    /// Also how long the clock goes unwatched: it may be set forward, or the machine suspended.
    pub const PAUSE_MAX: Duration = Duration::from_secs(5);
}

/// For `cluster/trust/vigil.rs`.
pub mod trust_vigil {
    use super::Duration;

    /// How often a node notes that it is present, well within an absence.
    pub const BEAT: Duration = Duration::from_millis(500);
    /// A node that has missed its beats for this long has been away.
    pub const ABSENCE: Duration = Duration::from_secs(2);
    /// How long it goes on asking. The others may be starting too, or waking from the same pause.
    pub const ASKING_LIMIT: Duration = Duration::from_secs(2);
    /// How long it waits for the control kernel, once most of that kernel's nodes have answered. It allows for an election.
    pub const CONTROL_LIMIT: Duration = Duration::from_secs(8);
    /// Between its tries, so that it does not flood peers that are starting.
    pub const ASKING_PAUSE: Duration = Duration::from_millis(100);
    /// Between the looks of a request that waits for this.
    pub const LOOK_PAUSE: Duration = Duration::from_millis(5);
}

/// For `cluster/trust/witnesses.rs` and `witness_line.rs`.
pub mod trust_witnesses {
    use super::Duration;

    /// For one round of questions, unless answers have been slow. Two fit in the time that a peer gives a handshake.
    pub const PATIENCE: Duration = Duration::from_millis(1200);
    /// For a round that no handshake waits for. A question takes three round trips, and this allows for links on which a handshake only just ends.
    pub const LONG_PATIENCE: Duration = Duration::from_secs(9);
    /// How long testimony serves for peers. News of a removal takes about as long to spread.
    pub const FRESH: Duration = Duration::from_secs(2);
    /// How long a peer is believed without asking again. It may be expelled while this node is paused or cut off.
    pub const BELIEF: Duration = Duration::from_secs(5);
    /// A witness closes a connection that has had no question for this long. Those of one restart come sooner.
    pub const LINE_IDLE_LIMIT: Duration = Duration::from_secs(20);
    /// How long a witness waits for the control kernel before it answers. The asker's other questions wait meanwhile.
    pub const READ_PATIENCE: Duration = Duration::from_millis(100);
    /// Between looks at the lease on the map, and between tries to renew it.
    pub const LEASE_PAUSE: Duration = Duration::from_secs(3);
}

/// For `restraint.rs`.
pub mod restraint {
    use super::Duration;

    /// Between looks. One client stores a few dozen megabytes in this time.
    pub const LOOK_PAUSE: Duration = Duration::from_millis(200);
    /// For a replica to give its counts. After that its last ones serve.
    pub const COUNT_LIMIT: Duration = Duration::from_millis(500);
    /// A third of the time for which a kernel keeps a restraint.
    pub const RENEWAL: Duration = Duration::from_secs(5);
}

/// For `compiler.rs`.
pub mod compiler {
    use super::Duration;

    /// A node that has not taken the module in this time is taken to be down.
    pub const HANDOVER: Duration = Duration::from_secs(1);
}

/// For `past_reads/`.
pub mod past_reads {
    use super::Duration;

    /// The child that reads snapshots gives its memory back after this long without a read. Reads come in a wave after a close.
    pub const IDLE_LIMIT: Duration = Duration::from_secs(600);
    /// A child that neither asks for a file nor answers for this long is taken to hang. One segment replays in seconds.
    pub const STEP_LIMIT: Duration = Duration::from_secs(600);
}

/// For `custody.rs`.
pub mod custody {
    use super::Duration;

    /// Between two writes of a kernel's newest batches. The shared store lags by this, and the time that one takes.
    pub const TAIL_PERIOD: Duration = Duration::from_millis(800);
    /// For how long a follower sends those after its leader has failed to.
    pub const STAND_IN_TIME: Duration = Duration::from_secs(3);
    /// For how long a bucket's id is not read again. No mount can leave under a bucket, and each read is a round trip.
    pub const BUCKET_ID_LIFE: Duration = Duration::from_secs(2);
    /// Between rounds of uploads.
    pub const ROUND: Duration = Duration::from_secs(1);
    /// How long a node whose map names no store waits for a later map, before it uses the place that it was given.
    pub const MAP_PATIENCE: Duration = Duration::from_secs(3);
    /// A round that packs a large part of a tail doubles its pace after this long, since the next rounds wait for it.
    pub const PACKING_TIME: Duration = Duration::from_secs(1);
}

/// For `succession.rs`.
pub mod succession {
    use super::Duration;

    /// For a node that is said to be dead to take a connection, or to answer through the store. It looks there every second.
    pub const ANSWER_LIMIT: Duration = Duration::from_secs(5);
    /// Between the questions of a node that starts, to its store and to its peers.
    pub const ASKING_PAUSE: Duration = Duration::from_millis(200);
    /// Between a restored cluster's calls to an old address, and for a connection there.
    pub const CALLING_PAUSE: Duration = Duration::from_millis(400);
    /// For how long after the restore it makes those calls. The addresses may be given to others in time.
    pub const CALLING_TIME: Duration = Duration::from_secs(30 * 24 * 3600);
    /// How long a node that has no store and finds no running peer waits for such a call.
    pub const SUCCESSORS_TURN: Duration = Duration::from_secs(1);
    /// Between tries to tell an earlier generation's store that it has ended.
    pub const ANNOUNCE_PAUSE: Duration = Duration::from_secs(5);
}

/// For `http/author.rs`.
pub mod http_author {
    use super::Duration;

    /// An operator who has had no answer for this long may have given up, and gone on to something else.
    pub const ABSENCE_MAX: Duration = Duration::from_secs(1);
}

/// For `http/body.rs`.
pub mod http_body {
    use super::Duration;

    /// How long the rest of an unwanted body is read, so that its client gets the answer and not a reset.
    pub const DISCARD_LIMIT: Duration = Duration::from_secs(2);
}

/// For `http/cluster.rs`.
pub mod http_cluster {
    use super::Duration;

    /// Clients look for a new leader here, so a paused node must not hold up the answer for long.
    pub const SURVEY_LIMIT_MIN: Duration = Duration::from_millis(250);
}

/// For `http/connections.rs`.
pub mod http_connections {
    use super::Duration;

    /// A connection that has shown nothing for this long is closed, so that it cannot hold a place.
    pub const STRANGER_LIMIT: Duration = Duration::from_secs(10);
    /// A node that cannot judge tokens yet leaves a new connection unread for this long.
    pub const UNJUDGED_LIMIT: Duration = Duration::from_millis(500);
    /// For the head of a connection's next request over HTTP/1.1.
    pub const IDLE_LIMIT: Duration = Duration::from_secs(300);
    /// A client that takes no byte of what waits for it, for this long, is cut off.
    pub const DEAF_LIMIT: Duration = Duration::from_secs(60);
}

/// For `http/events/mod.rs`.
pub mod http_events {
    use super::Duration;

    /// The longest silence, so that clients and proxies can tell a quiet kernel from a dead node.
    pub const SILENCE_MAX: Duration = Duration::from_secs(10);
}

/// For `http/events/tail.rs`.
pub mod http_events_tail {
    use super::Duration;

    /// Between two reads that reach the end, so that a busy kernel's events come in pages and not one by one.
    pub const BREATHER: Duration = Duration::from_millis(5);
}

/// For `http/explain.rs`.
pub mod http_explain {
    use super::Duration;

    /// From a question's arrival, unless other requests may wait longer.
    pub const PATIENCE: Duration = Duration::from_secs(30);
}

/// For `http/referrals.rs`.
pub mod http_referrals {
    use super::Duration;

    /// Between two lines that name one kernel's leader. A client that can follow the first has done so by then.
    pub const PAUSE: Duration = Duration::from_millis(200);
}

/// For `http/gathering.rs`.
pub mod http_gathering {
    use super::Duration;

    /// The longest that an answer waits for others, which is two of the longest beats.
    pub const GAP_MAX: Duration = Duration::from_millis(16);
    /// How late a timer may be.
    pub const TIMER_LAG: Duration = Duration::from_millis(1);
}

/// For `tracer`.
pub mod tracer {
    use super::Duration;

    /// How long a sampled call waits for all nodes to hear of it. A node that is paused costs it this much.
    pub const ANNOUNCEMENT_WAIT: Duration = Duration::from_millis(20);
    /// How long their answers are awaited in the background.
    pub const ANNOUNCEMENT_LIMIT: Duration = Duration::from_secs(1);
    /// How long a request's deliveries get spans.
    pub const FOLLOWED_FOR: Duration = Duration::from_secs(600);
    /// How long a node that stops waits for the collector.
    pub const FLUSH_LIMIT: Duration = Duration::from_secs(1);
}

/// For `http/guard/issuer.rs`.
pub mod http_guard_issuer {
    use super::Duration;

    /// How often an issuer's keys are fetched, and so how long a withdrawn one goes on working.
    pub const REFRESH: Duration = Duration::from_secs(60);
    /// The least time between two fetches.
    pub const FETCH_SPACING: Duration = Duration::from_secs(1);
    /// For each of an issuer's documents.
    pub const FETCH_LIMIT: Duration = Duration::from_secs(10);
    /// How long a request waits for a key that its token names.
    pub const KEY_WAIT: Duration = Duration::from_secs(5);
    /// How long a node waits for a peer's copy of the keys.
    pub const PEER_WAIT: Duration = Duration::from_secs(2);
    /// The least time for which an issuer must publish no key before that withdraws all of them.
    pub const EMPTY_SET_WAIT: Duration = Duration::from_secs(10);
}

/// For `http/guard/pass.rs`.
pub mod http_guard_pass {
    use super::Duration;

    /// How long a pass that waits for its end goes without looking at the clock, which may be set forward.
    pub const GLANCE: Duration = Duration::from_secs(10);
    /// A token may be dated this far ahead before its signer's clock is doubted.
    pub const EARLY_MS_MAX: u64 = 5000;
    /// How long a request waits while that is looked into, and how long the next attempt waits if this has not sufficed.
    pub const DATING_LIMIT: Duration = Duration::from_secs(5);
    pub const DATING_PAUSE: Duration = Duration::from_secs(30);
}

/// For `http/guard/visit.rs`.
pub mod http_guard_visit {
    use super::Duration;

    /// Signatures that were checked in vain are counted over this time, which bounds the CPU that a forger takes.
    pub const FORGERY_PERIOD: Duration = Duration::from_secs(1);
    /// How long a connection outlives a token, so that its client can be told why it ends.
    pub const GRACE: Duration = Duration::from_secs(10);
}

/// For `http/history.rs`.
pub mod http_history {
    use super::Duration;

    /// How long a replica tries to make sure that it is up to date. That is time enough to replace a leader.
    pub const CATCH_UP_LIMIT: Duration = Duration::from_secs(4);
    /// Between its looks, about the time of one batch.
    pub const CATCH_UP_PAUSE: Duration = Duration::from_millis(5);
}

/// For `indexer/`, `http/lookup.rs` and `http/feeds/`.
pub mod indexer {
    use super::Duration;

    /// Between the looks of the index's threads, when nothing wakes them.
    pub const IDLE_PAUSE: Duration = Duration::from_secs(1);
    /// Between removals of old events.
    pub const EXPIRY_PAUSE: Duration = Duration::from_secs(5);
    /// After the index's disk has failed.
    pub const FAILURE_PAUSE: Duration = Duration::from_secs(2);
    /// How long a peer is given to write the runs that are wanted of it.
    pub const PEER_WRITE_PAUSE: Duration = Duration::from_millis(100);
    /// The longest between two tries at a gap whose history cannot be had.
    pub const BACKFILL_PAUSE_MAX: Duration = Duration::from_secs(30);

    /// A kernel that has released nothing for so long gets a tick, if a feed waits for it. A busy follower on standby is never silent as long.
    pub const QUIET_AFTER: Duration = Duration::from_millis(80);
    /// How long a tick may take.
    pub const HURRY_LIMIT: Duration = Duration::from_secs(2);
    /// How long an index that is asked waits for its replica, and between its looks meanwhile.
    pub const CATCH_UP_LIMIT: Duration = Duration::from_millis(50);
    pub const CATCH_UP_PAUSE: Duration = Duration::from_millis(2);

    /// How long a node waits for another's index, at each attempt in a row.
    pub const ANSWER_LIMITS: [Duration; 3] =
        [Duration::from_millis(200), Duration::from_secs(1), Duration::from_secs(4)];
    /// For how long one that did not answer is passed over.
    pub const SHUNNED_FOR: Duration = Duration::from_secs(3);
    /// Before a kernel's indexes are asked again.
    pub const RETRY_PAUSE: Duration = Duration::from_millis(20);
    /// A replica whose kernel is so far behind the furthest is not asked again at once.
    pub const LAG_MAX_MS: u64 = 100;

    /// From one round of a reader that is level to the next. It grows with the nodes asked, to keep them under a thousand a second.
    pub const ROUND_PAUSE: Duration = Duration::from_millis(20);
    pub const ROUND_PAUSE_A_NODE: Duration = Duration::from_millis(1);
    /// Between the moves of a quiet feed's cursor.
    pub const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
    /// Between a node's questions to the leaders while its feeds are quiet, and after one that has failed.
    pub const FRONTIER_PAUSE: Duration = Duration::from_secs(5);
    pub const FRONTIER_RETRY_PAUSE: Duration = Duration::from_secs(1);
    /// A kernel that has logged nothing for so long gets a tick when a feed is read. Events are kept for at least a day.
    pub const IDLE_MAX_MS: u64 = 600_000;
    /// An event and an end that are further apart than this are ordered by their times. Feeds would wait as long for such clocks.
    pub const CLOCK_SKEW_MAX_MS: u64 = 900_000;
    /// How far ahead of this node's clock a reader may begin, without a look at the kernels' clocks.
    pub const CLOCK_SLACK: Duration = Duration::from_secs(2);
    /// How long a 202 waits for its first receipt. Clients allow an answer two seconds beyond its wait.
    pub const RECEIPT_PATIENCE: Duration = Duration::from_millis(1500);
}

/// For `http/nodes.rs`.
pub mod http_nodes {
    use super::Duration;

    /// Between the surveys before an expulsion is refused, so that one late answer does not decide.
    pub const EXPEL_PAUSE: Duration = Duration::from_millis(500);
}

/// For `http/overview.rs`.
pub mod http_overview {
    use super::Duration;

    /// A little less than a console's pause, so that one alone never sees the same answer twice.
    pub const SHELF_LIFE: Duration = Duration::from_millis(900);
}

/// For `http/pauses.rs`.
pub mod http_pauses {
    use super::Duration;

    /// Between looks at whether a pause has reached a kernel, about the time of one batch.
    pub const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
}

/// For `http/probes.rs`.
pub mod http_probes {
    use super::Duration;

    /// Before a look at the node's thread, so that a crowd of probes shares one.
    pub const LOOK_SPACING: Duration = Duration::from_millis(2);
    /// How long a node that stops goes on serving, so that a balancer which probes every 2 seconds fails it twice.
    pub const BALANCER_NOTICE: Duration = Duration::from_secs(5);
    /// For a read that goes round a cut link, by a node that hears no leader itself. A balancer waits a second.
    pub const DETOUR_LIMIT: Duration = Duration::from_millis(800);
    /// After this long without a probe, no balancer is taken to be there.
    pub const BALANCER_SILENCE_MAX: Duration = Duration::from_secs(60);
}

/// For `http/relay.rs`.
pub mod http_relay {
    use super::Duration;

    /// How long a peer has to show that it is up.
    pub const PING_LIMIT: Duration = Duration::from_secs(3);
    /// And then to send its answer, which may take a replay.
    pub const ANSWER_LIMIT: Duration = Duration::from_secs(25);
}

/// For `http/sites.rs`.
pub mod http_sites {
    use super::Duration;

    /// For a node of another site to answer, over a new connection if need be, before it counts as down.
    pub const SURVEY_PATIENCE: Duration = Duration::from_secs(1);
    /// Before a node that has yet to save an order is asked again.
    pub const KEEP_PAUSE: Duration = Duration::from_millis(50);
}

/// For `http/stream.rs`.
pub mod http_stream {
    use super::Duration;

    /// After lines that were over the allowance or came too late, so that being refused is not free.
    pub const PENALTY: Duration = Duration::from_millis(10);
    /// A stream repeats a full kernel's refusal for this long. That kernel has over three times as much waiting, so it never runs dry.
    pub const REFUSAL_LASTS: Duration = Duration::from_millis(30);
    /// How long lines are still told that their token has lapsed, before the stream is ended.
    pub const LAPSE_NOTICE: Duration = Duration::from_secs(2);
    /// A client that pauses for this long in a body of known length may be waiting for answers, so the response begins.
    pub const HEAD_PATIENCE: Duration = Duration::from_secs(2);
}

/// For `http/waiting.rs`.
pub mod http_waiting {
    use super::Duration;

    /// After this long a client is asked to leave, and after twice as long it is cut off.
    pub const CONNECTION_LIMIT: Duration = Duration::from_secs(5);
}

/// For `listen.rs`.
pub mod listen {
    use super::Duration;

    /// After an accept that failed, as for lack of file descriptors, so that the loop does not spin.
    pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
}

/// For `outbound/attempts.rs`.
pub mod outbound_attempts {
    use super::Duration;

    /// How long a call is tried, unless its actor says.
    pub const PATIENCE: Duration = Duration::from_secs(30);
    /// The most that an actor may say, since its task waits meanwhile.
    pub const PATIENCE_MAX: Duration = Duration::from_secs(600);
    /// An attempt that is silent for half of its call's patience, but at least for this, gets another beside it.
    pub const SILENCE_MIN: Duration = Duration::from_secs(5);
    /// Time for TCP to send a lost SYN again, and for TLS.
    pub const CONNECT_LIMIT: Duration = Duration::from_secs(3);
    /// Pauses between attempts double from this.
    pub const FIRST_PAUSE: Duration = Duration::from_millis(100);
    /// And stay at this, so that a server which is back is soon found.
    pub const LAST_PAUSE: Duration = Duration::from_secs(10);
}

/// For `peer/acquaintance.rs`.
pub mod peer_acquaintance {
    use super::Duration;

    /// Between one node's calls on a seed, in a cluster of one squad. Wiped seeds wait several times as long
    /// before they found a cluster.
    pub const CALL_PAUSE: Duration = Duration::from_millis(500);
    /// Between rounds of questions about a peer whose rumours are unsettled.
    pub const RUMOUR_PAUSE: Duration = Duration::from_secs(2);
    /// This bounds how many calls on one seed are open at once.
    pub const CALL_LIMIT: Duration = Duration::from_secs(5);
}

/// For `peer/connection.rs`.
pub mod peer_connection {
    use super::Duration;

    /// While one frame takes longer than this to arrive, that is reported as often.
    pub const SLOW_FRAME: Duration = Duration::from_millis(100);
    /// A connection that sent nothing for one beat sends a ping.
    pub const BEAT: Duration = Duration::from_secs(1);
}

/// For `peer/mod.rs`.
pub mod peer {
    use super::Duration;

    /// TCP sends a lost SYN again after a second, and then after longer and longer. Starting afresh
    /// finds a healed network sooner.
    pub const CONNECT_LIMIT: Duration = Duration::from_millis(1500);
    /// For each step of a handshake, so that a mute caller does not hold its place.
    pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);
    /// Between dials to a peer that does not answer. One that comes back usually dials us first.
    pub const REDIAL_PAUSE: Duration = Duration::from_millis(100);
    /// Nodes that are founded or restarted together take a while to answer, which is not worth a warning.
    pub const DIAL_GRACE: Duration = Duration::from_secs(15);
    /// A node with many connections closes those that were unused for this long. Dialling again is cheap.
    pub const IDLE_LIMIT: Duration = Duration::from_secs(15);
    /// Between log lines about callers that were turned away.
    pub const COMPLAINT_PAUSE: Duration = Duration::from_secs(1);
}

/// For `peer/warm.rs`.
pub mod peer_warm {
    use super::Duration;

    /// Between looks at which connections are missing.
    pub const LOOK_PAUSE: Duration = Duration::from_secs(1);
    /// A node that starts leaves its cores to its replicas for at most this long, before it dials those that they do not need.
    pub const CATCH_UP_LIMIT: Duration = Duration::from_secs(10);
    /// Between those dials, so that all nodes' handshakes together do not crowd a leader.
    pub const DIAL_SPACING: Duration = Duration::from_millis(80);
}

/// For `pulse.rs`.
pub mod pulse {
    use super::Duration;

    /// A reading is taken this often and covers two of these, so one who asks as often misses nothing.
    pub const BEAT: Duration = Duration::from_secs(1);
}

/// For `runtime/inbox.rs`.
pub mod inbox {
    use super::Duration;

    /// Between looks at whether a step of a clean stop is over, about the time of one batch.
    pub const STOP_POLL: Duration = Duration::from_millis(5);
}

/// For `runtime/log_writer.rs`.
pub mod log_writer {
    use super::Duration;

    /// Between looks at the free space, and between tries at a write that found none.
    pub const SPACE_PAUSE: Duration = Duration::from_millis(250);
    /// After so long without a write, the last is sealed.
    pub const SEAL_AFTER: Duration = Duration::from_millis(250);
    /// Between tries at freeing old files, while the disk is short of room.
    pub const FREEING_PAUSE: Duration = Duration::from_secs(5);
}

/// For `runtime/pool.rs`.
pub mod pool {
    use super::Duration;

    /// A job that has waited for this long is behind a slow one, and is worth a thread of its own.
    pub const PATIENCE: Duration = Duration::from_millis(10);
}

/// For `server.rs`.
pub mod server {
    use super::Duration;

    /// Between looks at whether others lead, about the time of one transfer.
    pub const HANDOVER_POLL: Duration = Duration::from_millis(10);
    /// A handover takes a few round trips. When the whole cluster stops, no one will take over at all.
    pub const HANDOVER_LIMIT: Duration = Duration::from_secs(1);
    /// For the requests in progress to end, and as long again for the answers to those that have not. A leader says
    /// after a second that a call is saved.
    pub const FAREWELL_LIMIT: Duration = Duration::from_millis(1500);
    /// A checkpoint that takes longer is finished after the next start.
    pub const CHECKPOINT_LIMIT: Duration = Duration::from_secs(5);
    /// A disk that hangs must not keep the process from ending. The log recovers at the next start.
    pub const LOG_CLOSE_LIMIT: Duration = Duration::from_secs(5);
}

/// For `stderr.rs`.
pub mod stderr {
    use super::Duration;

    /// How long a process that is ending waits for its last lines to be taken.
    pub const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
}
