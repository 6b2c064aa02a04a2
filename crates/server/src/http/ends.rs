//! Where an event stands among the [ends](crank_kernel::Event::is_end) of a name, and so which actor's it is.
//!
//! An event or an end that was published late counts at its [earlier place](crank_kernel::Backdate). The two are then ordered by the
//! first of these that applies:
//!
//! 1. Their [stamps](EventStamp), if one transaction has published them on different kernels.
//! 2. One kernel's own order, if it has committed both, or both count there.
//! 3. The end's [border](Border) with the event's kernel, if their clocks were found to differ.
//! 4. Their times. The event is first in a tie, since whatever learns of an end in the same millisecond has a border.
//!
//! An end from before an upgrade has no borders, and goes by the order of feeds, as it did when it was stored.

use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeMap, HashMap};

use crank_index::{End, EndsAround, Entry, Place};
use crank_kernel::{
    ActorId, Backdate, Border, DeliveryId, Event, EventStamp, KernelId, Subject, Time,
};
use tokio::time::Instant;

use super::error::ApiError;
use super::lookup::{Untold, ask_indexes};
use super::{ApiState, Pass};
use crate::indexer::{Answer, Question};
use crate::timeouts::indexer::CLOCK_SKEW_MAX_MS;

/// What one stream has found out about ends.
#[derive(Default)]
pub struct Ends {
    spans: HashMap<ActorId, Vec<Span>>,
    /// For an end and another kernel, the place before which that kernel's events precede it.
    borders: BTreeMap<(Place, KernelId), Place>,
}

/// All that tells whose an event is.
#[derive(Clone, Copy)]
pub struct Occurrence {
    /// Where it counts.
    pub place: Place,
    /// The crank that has committed it, if that is known.
    decision: Option<DeliveryId>,
    /// The kernel that has published it.
    publisher: KernelId,
    stamp: Option<EventStamp>,
    is_addressed: bool,
}

/// Where the life of an event's owner lies among the ends of its name.
pub struct Life {
    /// A place in it, from which the next end is its own.
    pub place: Place,
    /// It begins after this.
    pub after: Option<Place>,
}

/// The ends of a name on both sides of a place.
#[derive(Clone, Copy)]
struct Span {
    /// How far back it has looked, and where it was last asked for.
    since: Place,
    at: Place,
    previous: Option<End>,
    next: Option<End>,
    /// It has no next end, and one may have come since it was asked for.
    is_stale: bool,
}

/// Who asks, and of which kernel's index.
#[derive(Clone, Copy)]
struct Home<'a> {
    api: &'a ApiState,
    pass: &'a Pass,
    kernel: KernelId,
}

/// What the index knows of the first end of a name from some place on.
pub enum NextEnd {
    None,
    /// Its record is the last state.
    At(Entry, Option<EventStamp>),
    /// It knows nothing up to this place, for this reason.
    Lost(Place, String),
}

impl Occurrence {
    pub fn new(
        published: Place,
        (backdate, stamp): (Option<Backdate>, Option<EventStamp>),
        event: &Event,
    ) -> Self {
        let Place { kernel, batch, .. } = published;
        let decision =
            Backdate::decision_of(backdate, DeliveryId { kernel, batch, position: event.crank });
        let (place, is_addressed) = (published.backdated(backdate), !event.recipients.is_empty());
        Self { place, decision, publisher: kernel, stamp, is_addressed }
    }
}

impl Ends {
    /// Must precede the events of each further read, since those may follow an end that a feed has yet to come to.
    pub fn expect_more(&mut self) {
        self.spans.values_mut().flatten().for_each(|it| it.is_stale = it.next.is_none());
    }

    pub async fn life_of(
        &mut self,
        api: &ApiState,
        pass: &Pass,
        actor: &ActorId,
        event: Occurrence,
    ) -> Result<Life, ApiError> {
        let (home, mut place) = (Home::of(api, pass, actor).await?, event.place);
        if event.publisher == home.kernel && !event.is_addressed {
            // Its own actor has emitted it, so no end can pass it.
            return Ok(Life { place, after: None });
        }
        if event.publisher != home.kernel
            && let Some(stamp) = event.stamp.filter(|it| it.may_destroy(actor.address()))
            && let Some(by_stamp) = home.place_by_stamp(actor, stamp).await?
        {
            place = by_stamp;
        } else {
            while let Some(end) = self.span(home, actor, place).await?.previous
                && self.precedes(home, event, end).await?
            {
                place = end.place;
            }
            while let Some(end) = self.span(home, actor, place).await?.next
                && !self.precedes(home, event, end).await?
            {
                place = end.place.next();
            }
        }
        let after = self.span(home, actor, place).await?.previous.map(|it| it.place);
        Ok(Life { place, after })
    }

    async fn span(&mut self, home: Home<'_>, actor: &ActorId, at: Place) -> Result<Span, ApiError> {
        let holds = |span: &&Span| {
            let first = span.previous.map_or(span.since, |it| it.place.next());
            (first..=span.next.map_or(Place::END, |it| it.place)).contains(&at)
        };
        let known = self.spans.get(actor).and_then(|spans| spans.iter().rfind(holds)).copied();
        if let Some(span) = known.filter(|it| !it.is_stale) {
            return Ok(span);
        }
        let mut since = known.map_or(earliest_overtaken_by(at), |it| it.at.min(at));
        let EndsAround { previous, next } = loop {
            match home.ends_around(actor, since, at).await? {
                Ok(ends) => break ends,
                Err((until, _)) if since < until && until <= at => since = until,
                // The event is refused, as all are whose next end may be lost.
                Err(_) => {
                    return Ok(Span { since, at, previous: None, next: None, is_stale: true });
                }
            }
        };
        let (since, previous) =
            known.map_or((since, previous), |it| (it.since, previous.or(it.previous)));
        let span = Span { since, at, previous, next: next.map(|it| it.0), is_stale: false };
        let spans = self.spans.entry(actor.clone()).or_default();
        spans.retain(|it| !it.is_stale);
        spans.push(span);
        Ok(span)
    }

    async fn precedes(
        &mut self,
        home: Home<'_>,
        Occurrence { place, decision, .. }: Occurrence,
        end: End,
    ) -> Result<bool, ApiError> {
        if let Some(precedes) = precedes_without_border((place, decision), end) {
            return Ok(precedes);
        }
        let end = end.place;
        let border = match self.borders.entry((end, place.kernel)) {
            Occupied(known) => *known.get(),
            Vacant(unknown) => *unknown.insert(home.border(end, place.kernel).await?),
        };
        Ok(place < border)
    }
}

/// Whether an event precedes an end, unless only a border can tell.
fn precedes_without_border(
    (place, decision): (Place, Option<DeliveryId>),
    End { place: end, decision: ends, is_earlier }: End,
) -> Option<bool> {
    match decision.zip(ends) {
        _ if is_earlier => Some(place <= end),
        Some((own, ends)) if own.kernel == ends.kernel && own != ends => Some(own < ends),
        _ => (place.kernel == end.kernel || place.time.0.abs_diff(end.time.0) > CLOCK_SKEW_MAX_MS)
            .then_some(place <= end),
    }
}

/// No end before this comes after an event that is published at a place.
pub fn earliest_overtaken_by(place: Place) -> Place {
    Place { time: Time(place.time.0.saturating_sub(CLOCK_SKEW_MAX_MS)), ..Place::START }
}

/// The first end of a name that is not before a place.
pub async fn next_end(
    api: &ApiState,
    pass: &Pass,
    actor: &ActorId,
    from: Place,
) -> Result<NextEnd, ApiError> {
    Home::of(api, pass, actor).await?.next_end(actor, from).await
}

impl<'a> Home<'a> {
    async fn of(api: &'a ApiState, pass: &'a Pass, actor: &ActorId) -> Result<Self, ApiError> {
        Ok(Self { api, pass, kernel: api.kernel_of_named(actor).await? })
    }

    /// Where another kernel's event stands among the ends of a name, if its own transaction has made some of those.
    async fn place_by_stamp(
        self,
        actor: &ActorId,
        stamp: EventStamp,
    ) -> Result<Option<Place>, ApiError> {
        let (mut from, mut after_own) = (Place { time: stamp.since(), ..Place::START }, None);
        loop {
            let (place, end) = match self.next_end(actor, from).await? {
                NextEnd::None => return Ok(after_own),
                NextEnd::At(Entry { place, .. }, end) => (place, end),
                NextEnd::Lost(..) => return Ok(Some(from)),
            };
            from = place.next();
            match end.and_then(|end| stamp.precedes(end)) {
                Some(true) => return Ok(Some(place)),
                Some(false) => after_own = Some(from),
                None if after_own.is_some() => return Ok(after_own),
                None => {}
            }
        }
    }

    /// The first place of another kernel that follows an end.
    async fn border(self, end: Place, kernel: KernelId) -> Result<Place, ApiError> {
        self.api.await_round_trip(self.kernel, kernel).await?;
        let (name, mut from) = (Border::name(kernel), end);
        let after = |time_ms: u64| Place { time: Time(time_ms + 1), ..Place::START };
        while let NextEnd::At(Entry { place, record }, _) = self.next_end(&name, from).await? {
            match Border::decode(&record) {
                Some(Border { ended, .. }) if ended.1 < end.batch => from = place.next(),
                Some(Border { ended, heard: (time, batch) }) if ended.1 == end.batch => {
                    // The other kernel has heard of a backdated end that much later.
                    return Ok(match ended.0.0.saturating_sub(end.time.0) {
                        0 => Place { time, kernel, batch, position: 0 },
                        delay_ms => after(time.0.saturating_sub(delay_ms)),
                    });
                }
                _ => break,
            }
        }
        Ok(after(end.time.0))
    }

    async fn next_end(self, name: &ActorId, from: Place) -> Result<NextEnd, ApiError> {
        Ok(match self.ends_around(name, from, from).await?.map(|it| it.next) {
            Ok(None) => NextEnd::None,
            Ok(Some((End { place, .. }, record))) => {
                let (stamp, last_state) = EventStamp::split(&record);
                NextEnd::At(Entry { place, record: record.slice_ref(last_state) }, stamp)
            }
            Err((until, why)) => NextEnd::Lost(until, why),
        })
    }

    /// The inner error says up to where the ends are lost, and why.
    async fn ends_around(
        self,
        name: &ActorId,
        since: Place,
        at: Place,
    ) -> Result<Result<EndsAround, (Place, String)>, ApiError> {
        let Self { api, pass, kernel } = self;
        let deadline = Instant::now() + api.settings.request_timeout;
        let at_least = api.await_commits(kernel, Subject::Ends(name.clone())).await?;
        let question = Question::Ends { kernel, at_least, actor: name.clone(), since, at };
        let ends = |it| if let Answer::Ends(ends) = it { Some(ends) } else { None };
        match ask_indexes(api, (kernel, pass.principal()), question, ends, deadline).await {
            Ok(ends) => Ok(Ok(ends)),
            Err(Untold::Lost(why, until)) => Ok(Err((until, why))),
            Err(untold) => Err(untold.into_error(kernel)),
        }
    }
}

#[test]
fn a_tie_with_an_end_from_before_an_upgrade_is_decided_as_it_was_then() {
    use crank_kernel::BatchIndex;
    let on = |kernel| Place {
        time: Time(5),
        kernel: KernelId(kernel),
        batch: BatchIndex(7),
        position: 0,
    };
    let verdicts = |seam| {
        let end = End { place: on(1), decision: None, is_earlier: false };
        let mut ends = EndsAround { previous: Some(end), next: None };
        ends.note_upgrade(BatchIndex(seam));
        [0, 2].map(|kernel| precedes_without_border((on(kernel), None), ends.previous.unwrap()))
    };
    assert_eq!(verdicts(7), [Some(true), Some(false)]);
    assert_eq!(verdicts(6), [None; 2]);
}
