//! The places at which a node has had its shared store. After a move, an earlier one may hold what the new one lacks.

use std::io;
use std::path::Path;

use crate::envelope::{self, Kind};
use crate::memo::{read_either, write_both};

pub(crate) const FILES: [&str; 2] = ["stores", "stores.copy"];
const KIND: Kind = *b"CWPL";

/// So many are remembered, in case a node was started with a wrong one in between.
const PLACES_MAX: usize = 4;

/// Notes the store's place in a data folder, and gives those that it had before, latest first.
pub fn former_places(folder: &Path, place: &str) -> io::Result<Vec<String>> {
    let noted: Option<Vec<String>> = read_either(folder, FILES, |it| envelope::unwrap(KIND, it))?;
    let mut places = vec![place.to_owned()];
    places.extend(noted.into_iter().flatten().filter(|it| it != place).take(PLACES_MAX - 1));
    // A node must start on a full disk.
    if let Err(error) = write_both(folder, FILES, &envelope::wrap(KIND, &places)) {
        tracing::warn!("cannot note where the shared store is: {error}");
    }
    Ok(places.split_off(1))
}
