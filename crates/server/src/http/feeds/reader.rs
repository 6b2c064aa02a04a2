//! Reads feeds from the indexes of all kernels, in rounds.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use crank_index::{Audience, Cursor, Entry, Forked, Merge, Page, Place, Unanswered, rfc3339};
use crank_kernel::{Backdate, BatchIndex, Code, DeliveryId, Event, EventStamp, KernelId, Problem};
use crank_node::NodeId;
use crank_node::excerpt::decode_event;
use futures_util::future::{OptionFuture, join_all};
use tokio::time::{Instant, sleep, sleep_until};

use crate::http::ApiState;
use crate::http::ends::Occurrence;
use crate::http::error::ApiError;
use crate::http::events::frame;
use crate::http::guard::{Outbox, Places};
use crate::http::lookup::{INDEXES_MAX, not_indexed};
use crate::indexer::{Answer, PageWanted, Question};
use crate::timeouts::indexer::{LAG_MAX_MS, RETRY_PAUSE, ROUND_PAUSE, ROUND_PAUSE_A_NODE};
use crate::turns::Turns;

/// Rounds that are under way for single clients. The hub's do not wait for these.
static ROUNDS: Turns = Turns::new(16);
/// A slow client leaves much time between two rounds, so time alone does not show that a kernel's indexes fail.
const ATTEMPTS_MIN: usize = 4;
/// About how much is read ahead for a single client.
const READ_AHEAD_BYTES: usize = 2 << 20;
/// The same for one that reads all feeds. An index unpacks a whole run for each page of those, so pages must be large.
const WIDE_READ_AHEAD_BYTES: usize = 16 << 20;

/// The events of one round. Their frames are several times as large, so each is written only when it is wanted.
#[derive(Default)]
pub struct Round {
    entries: Vec<(Cursor, Entry)>,
    /// Only a reader of all feeds may know in which others an event is.
    names_recipients: bool,
}

/// One event, written once for all who listen.
pub struct Frame {
    pub cursor: Cursor,
    pub event: Event,
    pub occurrence: Occurrence,
    pub text: Vec<u8>,
}

pub struct Reader {
    sources: Sources,
    audience: Audience,
    /// Whether it reads all feeds, for one client.
    is_wide: bool,
    merge: Merge,
    /// Whether it may skip events that are no longer kept.
    wants_oldest: bool,
    next_round: Instant,
    /// For how long it has waited for a kernel in vain. A cursor that moves is no proof of progress, since a kernel's time may stand still.
    stalled: Duration,
    /// The single client that it reads for, if any, and what that is charged for the last round.
    client: Option<(Outbox, Places)>,
}

/// Which replica of each kernel is asked next.
struct Sources {
    api: Arc<ApiState>,
    kernels: Vec<Source>,
    /// Whose turns it takes, unless it reads for everybody.
    principal: Option<String>,
    /// How many nodes the last round asked.
    nodes: u32,
}

#[derive(Clone, Default)]
struct Source {
    turn: usize,
    /// An index that lacks this batch is behind the kernel's leader.
    at_least: BatchIndex,
    /// The rounds since it last gave a page.
    failures: usize,
    /// When the first of them began, and what went wrong in the last.
    failing: Option<(Instant, Unanswered)>,
    /// Where each of the last indexes begins, while one after another says that it cannot have what is wanted.
    lost: Vec<(NodeId, Place)>,
}

/// Where the wanted pages end. A question for all readers does not wait behind those for single clients.
pub async fn last_places(
    api: &Arc<ApiState>,
    mut wanted: Vec<PageWanted>,
    principal: Option<&str>,
) -> Result<Vec<Place>, ApiError> {
    let mut sources =
        Sources { principal: principal.map(str::to_owned), ..Sources::new(Arc::clone(api)) };
    let mut ends = Vec::new();
    loop {
        for page in sources
            .fetch(&wanted, &Audience::default(), (1, Place::START))
            .await?
            .into_iter()
            .flatten()
        {
            wanted.retain(|it| it.kernel != page.through().kernel);
            ends.push(page.through());
        }
        if wanted.is_empty() {
            return Ok(ends);
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Reader {
    /// Without a cursor, it begins with the oldest events that are kept.
    pub fn new(api: Arc<ApiState>, audience: Audience, cursor: Option<Cursor>) -> Self {
        let start = cursor.unwrap_or(Cursor::starting_after(Place::START));
        Self {
            merge: Merge::new(start, api.settings.kernel.kernels),
            sources: Sources::new(api),
            is_wide: audience == Audience::everyone(),
            audience,
            wants_oldest: cursor.is_none(),
            next_round: Instant::now(),
            stalled: Duration::ZERO,
            client: None,
        }
    }

    /// All that it reads counts as unread by one client, until the next round.
    pub fn charged_to(mut self, outbox: Outbox) -> Self {
        self.sources.principal = Some(outbox.principal().to_owned());
        let client = Some((outbox, Places::default()));
        let bytes = if self.is_wide { WIDE_READ_AHEAD_BYTES } else { READ_AHEAD_BYTES };
        Self { merge: self.merge.holding(bytes), client, ..self }
    }

    /// From its cursor on, it reads for these feeds, on behalf of all who follow them.
    pub fn share(&mut self, audience: Audience) {
        if audience != self.audience {
            self.audience = audience;
            self.merge.restart(self.cursor());
        }
    }

    pub fn cursor(&self) -> Cursor {
        self.merge.cursor()
    }

    pub fn is_level(&self) -> bool {
        self.merge.is_level() && self.merge.is_confirmed()
    }

    /// The place of the last event that it holds, or else of its cursor.
    pub fn awaited(&self) -> Place {
        self.merge.awaited()
    }

    /// Whether it holds events that some kernel has yet to pass.
    fn is_waiting(&self) -> bool {
        self.cursor().place() < self.awaited()
    }

    /// Whether it has given out all that the kernels had emitted by these places.
    pub fn has_passed(&self, ends: &[Place]) -> bool {
        ends.iter().all(|&end| self.merge.has_passed(end))
    }

    /// Reads until the cursor is known to be good, and returns the first events.
    pub async fn confirm(&mut self) -> Result<Round, ApiError> {
        loop {
            let round = self.next().await?;
            if self.merge.is_confirmed() {
                return Ok(round);
            }
            self.require_progress()?;
        }
    }

    /// Fails if it has waited in vain for as long as a request may.
    pub fn require_progress(&self) -> Result<(), ApiError> {
        if self.stalled < self.sources.api.settings.request_timeout {
            return Ok(());
        }
        let failure =
            (0..).map(KernelId).zip(&self.sources.kernels).find_map(|(kernel, source)| {
                Some(not_indexed(kernel, &source.failing.as_ref()?.1.to_string()))
            });
        let detail = "feeds wait for a kernel that takes no new batch, or whose time is behind \
                      another's; see `crank status`";
        Err(failure.unwrap_or_else(|| ApiError::unavailable(detail)))
    }

    /// Waits until the next round is due.
    pub async fn rest(&self) {
        if self.next_round > Instant::now() {
            sleep_until(self.next_round).await;
        }
    }

    /// Makes one round, and returns the events from the old cursor to the new.
    pub async fn next(&mut self) -> Result<Round, ApiError> {
        let (called, before) = (Instant::now(), self.cursor());
        self.rest().await;
        let (began, mut has_more) = (Instant::now(), false);
        let was_waiting = self.is_waiting();
        let page = |(kernel, after): (KernelId, _)| PageWanted {
            kernel,
            after,
            at_least: self.sources.kernels[kernel.0 as usize].at_least,
        };
        let wanted: Vec<_> = self.merge.wanted_pages().map(page).collect();
        let terms = (self.merge.page_bytes(), self.merge.awaited());
        let pages = self.sources.fetch(&wanted, &self.audience, terms).await?;
        if let Some(&expired) = pages.iter().filter_map(|page| page.as_ref().err()).max() {
            return self.skip_to(expired).map(|()| Round::default());
        }
        let furthest_ms = pages.iter().flatten().map(|page| page.through().time.0).max();
        for page in pages.into_iter().flatten() {
            let (end, is_latest) = (page.through(), page.is_latest());
            let lags = is_latest && Some(end.time.0.saturating_add(LAG_MAX_MS)) < furthest_ms;
            // A replica that is cut off would say for ever that there is no news.
            self.sources.kernels[end.kernel.0 as usize].turn +=
                usize::from(!self.merge.take(page) || lags);
            has_more |= !is_latest;
        }
        if let Some((outbox, held)) = &mut self.client {
            drop(std::mem::take(held));
            *held = outbox.hold(self.merge.weight())?;
        }
        let entries = self.merge.advance().map_err(|Forked| {
            let time = rfc3339(before.place().time);
            let detail = format!(
                "cursor {before} is of batches that were given up in a reopening or a restore; read \
                 again from a time well before {time}, and compare with what you have"
            );
            Problem::new(Code::CursorExpired, detail)
        })?;
        let has_moved = self.cursor() != before;
        let is_idle = entries.is_empty() && !has_more;
        let is_stalled = is_idle && was_waiting == self.is_waiting();
        self.stalled = if is_stalled { self.stalled + called.elapsed() } else { Duration::ZERO };
        if self.is_waiting() {
            self.require_progress()?;
        }
        if is_idle {
            self.sources.heed_frontier().await?;
        }
        if !(has_more || (has_moved && !self.merge.is_level())) {
            self.next_round = began + ROUND_PAUSE + ROUND_PAUSE_A_NODE * self.sources.nodes;
        }
        Ok(Round { entries, names_recipients: self.is_wide })
    }

    fn skip_to(&mut self, expired: Place) -> Result<(), ApiError> {
        if !self.wants_oldest || self.merge.is_confirmed() {
            let time = rfc3339(expired.time);
            let detail = format!(
                "events from before {time} are now only in the history; without `after` you get all that are kept"
            );
            return Err(Problem::new(Code::CursorExpired, detail).into());
        }
        self.merge.restart(Cursor::starting_after(expired));
        Ok(())
    }
}

impl Sources {
    fn new(api: Arc<ApiState>) -> Self {
        let kernels = vec![Source::default(); api.settings.kernel.kernels as usize];
        Self { api, kernels, principal: None, nodes: 0 }
    }

    /// From now on, it takes no page from an index that is behind. Fails if some kernel's leader cannot be heard.
    async fn heed_frontier(&mut self) -> Result<(), ApiError> {
        for end in self.api.frontier.recent(&self.api).await?.iter() {
            self.kernels[end.kernel.0 as usize].at_least = end.batch;
        }
        Ok(())
    }

    /// Asks one replica of each kernel, with one question to each node. Returns the pages that came, and for a kernel
    /// whose events have expired, up to where. Fails once some kernel has given neither for as long as a request may wait.
    async fn fetch(
        &mut self,
        wanted: &[PageWanted],
        audience: &Audience,
        (page_bytes, awaited): (usize, Place),
    ) -> Result<Vec<Result<Page, Place>>, ApiError> {
        let _turn = OptionFuture::from(self.principal.as_deref().map(|it| ROUNDS.take(it))).await;
        let (began, mut by_node) = (Instant::now(), BTreeMap::<_, (Vec<_>, usize)>::new());
        for page in wanted {
            let source = &self.kernels[page.kernel.0 as usize];
            let (pages, failures) =
                by_node.entry(self.api.indexes.choose(page.kernel, source.turn)).or_default();
            pages.push(*page);
            *failures = source.failures.max(*failures);
        }
        let asked = by_node.iter().map(|(&node, (pages, failures))| {
            let (pages, audience) = (pages.clone(), audience.clone());
            self.api.indexes.ask(
                node,
                Question::Pages { pages, audience, page_bytes, awaited },
                *failures,
            )
        });
        let (answers, mut fetched) = (join_all(asked).await, Vec::new());
        self.nodes = by_node.len() as u32;
        for ((node, (asked, _)), answer) in by_node.into_iter().zip(answers) {
            let pages = match answer {
                Ok(Answer::Pages(pages)) => pages,
                other => {
                    vec![Err(Unanswered::Unreadable(other.err().unwrap_or_default())); asked.len()]
                }
            };
            for (PageWanted { kernel, .. }, page) in asked.into_iter().zip(pages) {
                let source = &mut self.kernels[kernel.0 as usize];
                match source.judge(node, page, |nodes| self.api.indexes.are_most(kernel, nodes)) {
                    Ok(page) => fetched.push(Ok(page)),
                    Err(Unanswered::Expired(place)) => fetched.push(Err(place)),
                    Err(why) => {
                        let since = source.failing.as_ref().map_or(began, |(since, _)| *since);
                        if source.failures >= ATTEMPTS_MIN
                            && since.elapsed() >= self.api.settings.request_timeout
                        {
                            return Err(not_indexed(kernel, &why.to_string()));
                        }
                        (source.turn, source.failures) = (source.turn + 1, source.failures + 1);
                        source.failing = Some((since, why));
                        continue;
                    }
                }
                (source.failures, source.failing) = (0, None);
            }
        }
        Ok(fetched)
    }
}

impl Source {
    /// Events that no replica's history can give have expired.
    fn judge(
        &mut self,
        node: NodeId,
        page: Result<Page, Unanswered>,
        are_most: impl Fn(&[NodeId]) -> bool,
    ) -> Result<Page, Unanswered> {
        let Err(Unanswered::Lost(start)) = page else {
            self.lost.clear();
            return page;
        };
        self.lost.push((node, start));
        if self.lost.len() < INDEXES_MAX
            || !are_most(&Vec::from_iter(self.lost.iter().map(|it| it.0)))
        {
            return page;
        }
        Err(Unanswered::Expired(self.lost.drain(..).map(|it| it.1).fold(start, Ord::min)))
    }
}

impl Round {
    pub fn into_frames(self) -> impl Iterator<Item = Result<Arc<Frame>, ApiError>> + Send {
        let Self { entries, names_recipients } = self;
        let frame = move |(cursor, entry)| Frame::new(cursor, &entry, names_recipients);
        entries.into_iter().map(move |it| frame(it).map(Arc::new))
    }
}

impl Frame {
    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.event.data.len() + self.text.capacity()
    }

    fn new(
        cursor: Cursor,
        Entry { place, record }: &Entry,
        names_recipients: bool,
    ) -> Result<Self, ApiError> {
        let Place { kernel, batch, time, .. } = *place;
        let event =
            decode_event(record).ok_or_else(|| not_indexed(kernel, "an event is damaged"))?;
        let mut text = frame::begin(cursor, (kernel, batch, time));
        if event.crank != Event::NO_CRANK {
            let delivery = DeliveryId { kernel, batch, position: event.crank };
            let _ = write!(text, ",\"delivery\":\"{delivery}\"");
        }
        if let Some(request) = event.request {
            let _ = write!(text, ",\"request\":\"{request}\"");
        }
        if names_recipients {
            frame::name_recipients(&mut text, &event.recipients);
        }
        frame::finish(&mut text, &event);
        let dates = (Backdate::split(record).0, EventStamp::split(record).0);
        let occurrence = Occurrence::new(*place, dates, &event);
        Ok(Self { cursor, event, occurrence, text })
    }
}
