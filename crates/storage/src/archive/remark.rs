//! Things worth knowing about: the server logs and counts them, and the simulator uses them as probes.

use crank_kernel::BatchIndex;
use crank_node::NodeId;
use tracing::Level;

/// Declares each kind once: its variant, name, level and log line.
macro_rules! remarks {
    ($($variant:ident $(($($field:ty),*))?, $name:literal, $level:ident, $line:literal;)*) => {
        /// Something that happened in one kernel's archive. `Display` is its log line.
        #[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
        pub enum Remark {
            $(#[doc = $line] #[error($line)] $variant $(($($field),*))?,)*
        }

        impl Remark {
            /// A stable `snake_case` name for each kind.
            pub const NAMES: &[&str] = &[$($name),*];

            /// This remark's kind: one of [`NAMES`](Self::NAMES).
            pub fn name(&self) -> &'static str {
                match self { $(Self::$variant { .. } => $name,)* }
            }

            /// How loudly to log it.
            pub fn level(&self) -> Level {
                match self { $(Self::$variant { .. } => Level::$level,)* }
            }
        }
    };
}

remarks! {
    MergedNewest, "merged_newest", DEBUG, "merged the newest layers of the checkpoint";
    MergedAll, "merged_all", DEBUG, "merged all layers of the checkpoint";
    MergePutOff, "merge_put_off", WARN, "cannot merge the checkpoint's layers now";
    DiskFull, "archive_disk_full", WARN, "no room to write to the archive; will try again";
    Damaged(String), "file_damaged", ERROR, "{0} is missing or damaged";
    PieceMended, "piece_mended", INFO, "replaced a damaged piece of the checkpoint with a peer's";
    GapFilled(BatchIndex), "gap_filled", DEBUG, "fetched the segment that ends at batch {0}";
    SetAside(String), "set_aside", WARN, "{0} is of a past that was given up; moved it to given-up/";
    Pruned(BatchIndex), "pruned", DEBUG, "left the history up to batch {0} to the shared store";
    HistoryLost(BatchIndex), "history_lost", ERROR, "no replica has batch {0} in its history";
    Broken(String), "archive_broken", ERROR, "cannot build on the checkpoint: {0}";
    Unloadable(String), "unloadable", ERROR, "cannot load from this disk: {0}";
    Fetching(BatchIndex, NodeId), "fetching", INFO, "fetching checkpoint {0} from node {1}";
    PiecesReused(usize), "pieces_reused", DEBUG, "{0} of its pieces are here already";
    FetchAbandoned(String), "fetch_abandoned", WARN, "gave up on an offered checkpoint: {0}";
    Fetched(BatchIndex), "fetched", INFO, "fetched checkpoint {0}";
    Replayed(BatchIndex), "replayed", WARN, "rebuilt checkpoint {0} by replaying the history";
    Stranded(BatchIndex), "stranded", WARN, "no checkpoint from batch {0} on is to be had yet";
    Throttled(NodeId), "throttled", DEBUG, "has sent its share for now, so node {0} must wait";
    PeerSilent(NodeId), "peer_silent", DEBUG, "node {0} does not answer for a file";
    Garbled(NodeId), "garbled", WARN, "node {0} sent something that makes no sense";
}
