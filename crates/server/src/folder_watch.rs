//! Ends a process whose data folder has changed under it. The next start then treats that disk as any old one.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crank_storage::Stamp;

use crate::crash::fail;
use crate::metrics::Metrics;
use crate::timeouts::custody::ROUND;

/// Stamps the folder, and keeps looking at it.
pub fn start(folder: PathBuf, metrics: Arc<Metrics>) -> io::Result<()> {
    let (mut stamp, mut stamped_writes) = (Stamp::new(&folder).ok(), 0);
    let watch = move || {
        loop {
            std::thread::sleep(ROUND);
            if stamp.as_ref().is_some_and(Stamp::is_gone) {
                let folder = folder.display();
                fail(format_args!("{folder} was emptied, replaced or rolled back under this node"));
            }
            // An idle node writes nothing. A disk that fails or has no room is tried again.
            let writes = metrics.log_writes.get();
            let has_written = std::mem::replace(&mut stamped_writes, writes) != writes;
            stamp.take_if(|it| has_written && it.renew().is_err());
            stamp = stamp.or_else(|| Stamp::new(&folder).ok());
        }
    };
    std::thread::Builder::new().name("folder".to_owned()).spawn(watch).map(drop)
}
