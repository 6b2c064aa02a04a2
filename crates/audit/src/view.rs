//! Deliveries and state as people and programs are shown them: with JSON for CBOR, and names for ids.

use crank_abi::{Failure, LogLevel};
use crank_kernel::{
    ActorId, Alarm, BatchIndex, Content, Delivery, DeliveryId, Event, Invocation, KernelId,
    NestedCall, Outcome, Sent, Source, Time, Write,
};
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

use crate::legend::Legend;

/// A value as JSON text, so that no integer loses a digit. Bytes that are not CBOR, and each part that JSON cannot hold, are `{"$hex": ".."}`.
#[derive(Debug, Clone, Serialize)]
pub struct Json(Box<RawValue>);

/// One crank.
#[derive(Debug, Clone, Serialize)]
pub struct DeliveryView {
    /// Its name, as `kernel.batch.position`.
    #[serde(serialize_with = "text")]
    pub id: DeliveryId,
    /// The kernel that ran it.
    pub kernel: KernelId,
    /// The batch.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time_ms: Time,
    /// The delivery that sent its message, set its alarm, or opened the incident that it mends. None if a client did.
    pub cause: Option<String>,
    /// The request that it admitted, if it is the first crank of one.
    pub request: Option<String>,
    /// What was delivered.
    pub message: MessageView,
    /// Who asked, if it starts a method: an actor, or a client's principal.
    pub caller: Option<String>,
    /// The handler that it started or went on with. None if there was nobody left to get the message.
    pub handler: Option<CallView>,
    /// The calls of a transaction that ran inside it, in the order in which they began.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<NestedCallView>,
    /// How many earlier attempts that transaction has had.
    #[serde(skip_serializing_if = "is_zero")]
    pub attempt: u32,
    /// The actor's root value.
    pub state: Change,
    /// The rows of its maps that changed, and all that a transaction has changed in other actors.
    pub writes: Vec<WriteView>,
    /// The messages that it sent, replies and undo calls included.
    pub sends: Vec<SentView>,
    /// The timers, sleeps and timeouts that it set.
    pub alarms: Vec<AlarmView>,
    /// The events that it emitted.
    pub events: Vec<EventView>,
    /// The calls that it made to the world outside.
    pub fetches: Vec<FetchView>,
    /// Its log lines.
    pub logs: Vec<LogView>,
    /// What it cost.
    pub fuel: u64,
    /// Why it was rolled back, if it was.
    pub failure: Option<Failure>,
    /// How its handler answered, if it did so in this crank.
    pub outcome: Option<OutcomeView>,
}

/// A method of an actor, with its argument.
#[derive(Debug, Clone, Serialize)]
pub struct CallView {
    /// The actor, as `type/id`.
    pub actor: String,
    /// The method.
    pub method: String,
    /// Its argument.
    pub argument: Json,
}

/// A call inside a transaction.
#[derive(Debug, Clone, Serialize)]
pub struct NestedCallView {
    /// What was called.
    #[serde(flatten)]
    pub handler: CallView,
    /// How many handlers waited around it.
    pub depth: u8,
    /// How it ended, unless it was still waiting at the end of the crank.
    pub outcome: Option<OutcomeView>,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// What a message says.
#[derive(Debug, Clone, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum MessageView {
    /// Run a method.
    Start(CallView),
    /// A call has ended.
    Reply(OutcomeView),
    /// A sleep is over, a call has timed out, or what a condition read has been written.
    Wake,
    /// One step in cancelling a request.
    Cancel {
        /// Which, in words.
        step: String,
    },
    /// One step of a transaction that has waited, or has called other kernels.
    Transaction {
        /// Which, in words.
        step: String,
    },
    /// A server outside has answered. Only an answer that is still awaited is shown so.
    Fetch(FetchView),
}

/// How a handler ended.
#[derive(Debug, Clone, Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment covers its field")]
pub enum OutcomeView {
    /// With a result.
    Returned { result: Json },
    /// It left no effect, or all were undone.
    Failed { failure: Failure },
    /// It failed midway.
    Stalled { failure: Failure },
}

/// A value before and after. None where there was none.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct Change {
    pub before: Option<Json>,
    pub after: Option<Json>,
}

/// A change to one stored value.
#[derive(Debug, Clone, Serialize)]
pub struct WriteView {
    /// Whose it is, as `type/id`, unless that is the actor of the delivery's handler.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub actor: Option<String>,
    /// The map, or none for the root value.
    pub map: Option<String>,
    /// The row's key.
    pub key: Option<Json>,
    /// Its value.
    #[serde(flatten)]
    pub value: Change,
}

/// A message, and where it went.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct SentView {
    pub kernel: KernelId,
    #[serde(flatten)]
    pub message: MessageView,
}

/// A message, and when it falls due.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct AlarmView {
    pub due_ms: Time,
    #[serde(flatten)]
    pub message: MessageView,
}

/// Something that an actor told the world.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct EventView {
    pub topic: String,
    pub data: Json,
    /// Each as `type/id`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub recipients: Vec<String>,
}

/// A call to the world outside.
#[derive(Debug, Clone, Serialize)]
pub struct FetchView {
    /// The idempotency key of every attempt, unless the request has its own.
    pub key: String,
    /// What the actor asked for.
    pub request: Json,
}

/// A line that an actor logged.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct LogView {
    pub level: LogLevel,
    pub text: String,
}

impl Json {
    /// A value that an actor stored or sent. No bytes at all are `null`.
    pub fn of(cbor: &[u8]) -> Self {
        let mut text = Vec::with_capacity(2 * cbor.len());
        let written = crank_json::write_json_with_hex(&mut text, cbor).ok();
        let text = written.and_then(|()| String::from_utf8(text).ok());
        match text.and_then(|text| RawValue::from_string(text).ok()) {
            Some(value) => Self(value),
            None if cbor.is_empty() => Self::plain(&()),
            None => Self::hex(cbor),
        }
    }

    /// The JSON.
    pub fn text(&self) -> &str {
        self.0.get()
    }

    pub(crate) fn hex(bytes: &[u8]) -> Self {
        let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        Self::plain(&serde_json::json!({"$hex": digits}))
    }

    pub(crate) fn plain(value: &impl Serialize) -> Self {
        Self(serde_json::value::to_raw_value(value).expect("plain data"))
    }
}

impl std::fmt::Display for Json {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.text())
    }
}

impl DeliveryView {
    pub(crate) fn of(delivery: Delivery, legend: &Legend) -> Self {
        let mut writes = Write::net(delivery.writes);
        let root = delivery.root.as_deref().map(Json::of);
        let actor = delivery.handler.as_ref().map(|handler| &handler.actor);
        let state = match writes.iter().position(|it| it.row.is_none() && Some(&it.actor) == actor)
        {
            Some(place) => Change::of(&writes.remove(place)),
            None => Change { before: root.clone(), after: root },
        };
        let call = |it: &NestedCall| NestedCallView {
            handler: (&it.handler).into(),
            depth: it.depth,
            outcome: it.outcome.as_ref().map(Into::into),
        };
        let log = |(level, text)| LogView { level, text };
        Self {
            id: delivery.id,
            kernel: delivery.id.kernel,
            batch: delivery.id.batch,
            time_ms: delivery.time,
            cause: match delivery.source {
                Source::Delivery(cause) => Some(cause.to_string()),
                _ => None,
            },
            request: delivery.admitted.map(|request| request.to_string()),
            message: (&delivery.content).into(),
            caller: delivery.caller,
            handler: delivery.handler.as_ref().map(Into::into),
            calls: delivery.calls.iter().map(call).collect(),
            attempt: delivery.attempt,
            state,
            writes: writes.iter().map(|write| WriteView::of(write, actor, legend)).collect(),
            sends: delivery.sends.iter().map(Into::into).collect(),
            alarms: delivery.alarms.iter().map(Into::into).collect(),
            events: delivery.events.iter().map(Into::into).collect(),
            fetches: delivery.fetches.iter().map(Into::into).collect(),
            logs: delivery.logs.into_iter().map(log).collect(),
            fuel: delivery.fuel,
            failure: delivery.failure,
            outcome: delivery.outcome.as_ref().map(Into::into),
        }
    }
}

impl Change {
    fn of(Write { before, after, .. }: &Write) -> Self {
        Self { before: before.as_deref().map(Json::of), after: after.as_deref().map(Json::of) }
    }

    /// Whether the two differ.
    pub fn is_change(&self) -> bool {
        self.before.as_ref().map(Json::text) != self.after.as_ref().map(Json::text)
    }
}

impl WriteView {
    pub(crate) fn of(write: &Write, actor: Option<&ActorId>, legend: &Legend) -> Self {
        let actor_type = &write.actor.actor_type;
        let name =
            |(map, key): &(String, bytes::Bytes)| (map.clone(), legend.key(actor_type, map, key));
        let (map, key) = write.row.as_ref().map(name).unzip();
        let actor = (actor != Some(&write.actor)).then(|| write.actor.to_string());
        Self { actor, map, key, value: Change::of(write) }
    }
}

impl From<&Invocation> for CallView {
    fn from(Invocation { actor, method, argument }: &Invocation) -> Self {
        Self { actor: actor.to_string(), method: method.clone(), argument: Json::of(argument) }
    }
}

impl From<&Content> for MessageView {
    fn from(content: &Content) -> Self {
        match content {
            Content::Start(invocation) => Self::Start(invocation.into()),
            Content::Reply(outcome) => Self::Reply(outcome.into()),
            Content::Wake => Self::Wake,
            Content::Cancel(step) => Self::Cancel { step: step.clone() },
            Content::Transaction(step) | Content::Signal(step) => {
                Self::Transaction { step: step.clone() }
            }
        }
    }
}

impl From<&Outcome> for OutcomeView {
    fn from(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Returned(result) => Self::Returned { result: Json::of(result) },
            Outcome::Failed(failure) | Outcome::Compensated(failure) => {
                Self::Failed { failure: failure.clone() }
            }
            Outcome::Stalled(failure) => Self::Stalled { failure: failure.clone() },
        }
    }
}

impl From<&Sent> for SentView {
    fn from(sent: &Sent) -> Self {
        Self { kernel: sent.kernel, message: (&sent.content).into() }
    }
}

impl From<&Alarm> for AlarmView {
    fn from(alarm: &Alarm) -> Self {
        Self { due_ms: alarm.due, message: (&alarm.content).into() }
    }
}

impl From<&Event> for EventView {
    fn from(event: &Event) -> Self {
        let recipients = event.recipients.iter().map(ToString::to_string).collect();
        Self { topic: event.topic.clone(), data: Json::of(&event.data), recipients }
    }
}

impl From<&crank_kernel::Fetch> for FetchView {
    fn from(fetch: &crank_kernel::Fetch) -> Self {
        Self { key: fetch.key.to_string(), request: Json::of(&fetch.request) }
    }
}

/// Serializes a value as it prints.
pub(crate) fn text<S: Serializer>(
    value: &impl std::fmt::Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}
