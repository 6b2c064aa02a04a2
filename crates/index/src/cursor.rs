//! One order for the events of all kernels, and a reader's position in it.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use crank_kernel::{Backdate, BatchIndex, KernelId, Mark, Time};
use serde::{Deserialize, Serialize};

/// The last moment that RFC 3339 can spell.
const TIME_MAX: Time = Time(253_402_300_799_999);

/// Where an event stands among those of all kernels. A kernel's time never goes back, so this order keeps each kernel's own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The time of its batch.
    pub time: Time,
    /// Its kernel.
    pub kernel: KernelId,
    /// Its batch.
    pub batch: BatchIndex,
    /// How many events that batch had emitted before it.
    pub position: u32,
}

/// A reader has had every event up to and including a place.
///
/// It prints and parses as `time-kernel-batch-position`. A restore or a forced recovery gives batches up, and then
/// what lies before a place may no longer be what the reader saw. So a cursor also has a *stamp*, printed as `.stamp`
/// unless it is 0: the sum, over all kernels, of the era of the first batch that ends at or after the place. If all of
/// those batches are still history, then so is everything before them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    place: Place,
    /// None for a reader that has yet to be given anything.
    stamp: Option<u32>,
}

/// Text that is not a cursor.
#[derive(Debug, thiserror::Error)]
#[error(
    "`after` must be the `id` of a feed's event, `0`, `now`, or a time like 2027-01-08T00:00:00Z"
)]
pub struct BadCursor;

impl Place {
    /// Before every event.
    pub const START: Self = Self::before(Time(0));
    /// After every event.
    pub const END: Self = Self::before(Time(u64::MAX));

    const fn before(time: Time) -> Self {
        Self { time, kernel: KernelId(0), batch: BatchIndex(0), position: 0 }
    }

    /// The first after it.
    pub fn next(self) -> Self {
        match self.position.checked_add(1) {
            Some(position) => Self { position, ..self },
            None => Self { batch: self.batch.next(), position: 0, ..self },
        }
    }

    /// Where an event counts that is published here.
    #[must_use]
    pub fn backdated(self, backdate: Option<Backdate>) -> Self {
        let Some(Backdate { time, position, .. }) = backdate else { return self };
        let (kernel, batch, position) =
            position.unwrap_or((self.kernel, self.batch, self.position));
        Self { time, kernel, batch, position }
    }

    /// Whether a client gave it as a time, and not as `0` or as a cursor that it was sent.
    pub(crate) fn is_chosen_time(self) -> bool {
        self != Self::START && self == Self::before(self.time)
    }

    /// After all that a kernel had emitted at a mark, and before all that it emits later.
    pub(crate) fn at(kernel: KernelId, mark: &Mark) -> Self {
        Self { time: mark.time, kernel, batch: mark.batch, position: u32::MAX }
    }
}

impl Cursor {
    /// That of a new reader, which is good in any history.
    pub fn starting_after(place: Place) -> Self {
        Self { place, stamp: None }
    }

    pub(crate) fn stamped(place: Place, stamp: u32) -> Self {
        Self { place, stamp: Some(stamp) }
    }

    /// How far it has come.
    pub fn place(&self) -> Place {
        self.place
    }

    /// Whether it was given out with this stamp.
    pub fn has_stamp(&self, stamp: u32) -> bool {
        self.stamp == Some(stamp)
    }

    /// The same, but before all events of a time or later.
    pub fn no_later_than(self, time: Time) -> Self {
        Self { place: self.place.min(Place::before(time)), ..self }
    }

    pub(crate) fn fits(&self, stamp: u32) -> bool {
        self.stamp.is_none_or(|own| own == stamp)
    }
}

/// A time as a reader may give it for a cursor.
pub fn rfc3339(time: Time) -> impl fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.min(TIME_MAX).0))
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Place { time, kernel, batch, position } = self.place;
        match position {
            u32::MAX => write!(out, "{}-{kernel}-{batch}-end", time.0)?,
            _ => write!(out, "{}-{kernel}-{batch}-{position}", time.0)?,
        }
        self.stamp.filter(|&stamp| stamp != 0).map_or(Ok(()), |stamp| write!(out, ".{stamp}"))
    }
}

/// Also takes `0` for the very start, and a time in UTC.
impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        if text == "0" {
            return Ok(Self::starting_after(Place::START));
        }
        if let Ok(time) = humantime::parse_rfc3339(text) {
            let since = time.duration_since(UNIX_EPOCH).map_err(|_| BadCursor)?;
            return Ok(Self::starting_after(Place::before(Time(since.as_millis() as u64))));
        }
        let parse = || {
            let (place, stamp) = text.split_once('.').unwrap_or((text, "0"));
            let parts: Vec<_> = place.split('-').collect();
            let [time, kernel, batch, position] = parts[..] else { return None };
            let place = Place {
                time: Time(time.parse().ok()?),
                kernel: KernelId(kernel.parse().ok()?),
                batch: BatchIndex(batch.parse().ok()?),
                position: if position == "end" { u32::MAX } else { position.parse().ok()? },
            };
            Some(Self::stamped(place, stamp.parse().ok()?))
        };
        parse().ok_or(BadCursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_reads_back_and_other_text_is_refused() {
        for text in ["1799087400000-3-812-5", "1799087400000-3-812-end", "1-0-1-0.4000000000"] {
            assert_eq!(text.parse::<Cursor>().unwrap().to_string(), text);
        }
        for text in ["42", "42.1", "1-2-3", "1-2-3-4-5", "1-2-3-4.", "-1-2-3-4", "2027-01-08", "x"]
        {
            assert!(text.parse::<Cursor>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_time_stands_before_its_first_event() {
        let time = Time(1_799_087_400_123);
        let place = rfc3339(time).to_string().parse::<Cursor>().unwrap().place();
        assert!(place < Place { time, kernel: KernelId(0), batch: BatchIndex(1), position: 0 });
        assert_eq!(place.time, time);
    }
}
