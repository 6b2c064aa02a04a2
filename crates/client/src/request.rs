//! A call or a read and its answer, each one line of `/v1/batch`.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use crank_abi::Address;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use uuid::{NoContext, Timestamp, Uuid};

use crate::Attempts;
use crate::answer_line::is_plain;

/// Room for the type, the method, the key and a small argument, so that adding them moves nothing.
const ROOM_BYTES: usize = 96;

/// A call or a read. However often one `Request` is sent, it takes effect at most once.
#[derive(Clone)]
pub struct Request {
    /// The id, followed by the other members' texts. One allocation is one wait for memory, where thousands of
    /// requests are in flight.
    texts: String,
    id: Span,
    actor_type: Span,
    action: Action,
    /// As JSON, on one line.
    args: Option<Span>,
    key: Option<Span>,
    // Gains an earlier answer. Off because that has no result. Turn it on when it is enough to know
    // that the call is saved. No gain was measured, and there is no journal entry.
    until_saved: bool,
    // Gains an answer from any replica, even one without a majority. Off because the read is then
    // not linearizable. Turn it on when an older state will do. No gain was measured, and there is
    // no journal entry.
    min_batch: Option<u64>,
    /// How long a node is to wait, or 0 for as long as it will.
    wait_ms: u32,
    /// How many attempts of it and of its clones may have been saved. Nobody knows that of a caller's own
    /// key. Each time that the key is shown counts as one, since whoever sees it may send it.
    unrefused: Option<Arc<AtomicU64>>,
}

/// Where one member lies in a request's texts.
#[derive(Clone, Copy)]
struct Span(usize, usize);

#[derive(Clone, Copy)]
enum Action {
    Method(Span),
    View(Span),
}

/// The answer to a request that went well.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Answer {
    /// What the method or view returned, as JSON. A call that was only saved has none yet.
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub result: Option<Box<RawValue>>,
    /// The result's CBOR in hex, if JSON cannot hold it. `result` is then `null`, and means nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result_cbor: Option<String>,
    /// A call's name in the history.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// The kernel that answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kernel: Option<u32>,
    /// The batch of a call's last crank, or the batch that a read reflects.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch: Option<u64>,
    /// The chain hash of a call's batch, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<String>,
    /// For a read of a split actor: the batch that it reflects of each kernel that was read. Otherwise empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub batches: Vec<KernelBatch>,
    /// The attempts in vain that came before this answer.
    #[serde(skip)]
    pub attempts: Attempts,
}

/// A place in one kernel's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelBatch {
    /// The kernel.
    pub kernel: u32,
    /// One of its batches.
    pub batch: u64,
}

impl Request {
    /// A call of a method, with a fresh UUIDv7 as its idempotency key.
    pub fn call(actor_type: &str, id: impl Into<String>, method: &str) -> Self {
        let mut call = Self::new(actor_type, id.into(), method, Action::Method);
        // Not `now_v7`, whose counter is behind a lock that all threads share.
        let key = Uuid::new_v7(Timestamp::now(NoContext)).hyphenated();
        call.key =
            Some(Span::append(&mut call.texts, key.encode_lower(&mut Uuid::encode_buffer())));
        call.unrefused = Some(Arc::default());
        call
    }

    /// A linearizable read of a view.
    pub fn view(actor_type: &str, id: impl Into<String>, view: &str) -> Self {
        Self::new(actor_type, id.into(), view, Action::View)
    }

    fn new(actor_type: &str, mut texts: String, name: &str, action: fn(Span) -> Action) -> Self {
        let id = Span(0, texts.len());
        texts.reserve(ROOM_BYTES);
        let actor_type = Span::append(&mut texts, actor_type);
        let action = action(Span::append(&mut texts, name));
        let (args, key, until_saved, min_batch, wait_ms, unrefused) = Default::default();
        Self {
            texts,
            id,
            actor_type,
            action,
            args,
            key,
            until_saved,
            min_batch,
            wait_ms,
            unrefused,
        }
    }

    /// Gives the argument. It fails for an infinity or NaN, which JSON cannot hold.
    pub fn args(mut self, args: &(impl Serialize + ?Sized)) -> serde_json::Result<Self> {
        let mut json = serde_json::to_string(args)?;
        if json.contains("null") {
            args.serialize(crate::finite::Finite)?;
        }
        // Only raw JSON can hold a line break, and only between tokens. It would split our line.
        if json.contains('\n') {
            json = json.replace('\n', " ");
        }
        self.args = Some(Span::append(&mut self.texts, &json));
        Ok(self)
    }

    /// Replaces a call's key with one of the caller's own, which can outlive this process.
    ///
    /// It may have been sent before, so a refusal leaves the call [unknown](crate::api::Outcome::Unknown),
    /// unless the refusal is of the request itself: `bad_json`, `bad_argument` or `key_conflict`.
    pub fn key(mut self, key: impl Into<String>) -> Self {
        (self.key, self.unrefused) = (Some(Span::append(&mut self.texts, &key.into())), None);
        self
    }

    /// Has a call answered as soon as it is saved, without its result.
    pub fn until_saved(mut self) -> Self {
        self.until_saved = true;
        self
    }

    /// Lets any replica that has reached this batch answer a read.
    pub fn min_batch(mut self, batch: u64) -> Self {
        self.min_batch = Some(batch);
        self
    }

    /// The actor that this is for.
    pub fn actor(&self) -> Address<'_> {
        Address { actor_type: self.text(self.actor_type), id: self.text(self.id) }
    }

    /// A call's idempotency key. Once it has been read, serialized or printed, it may be sent from
    /// elsewhere, and so counts as a [key of the caller's own](Self::key).
    pub fn idempotency_key(&self) -> Option<&str> {
        self.begin_attempt();
        self.key.map(|key| self.text(key))
    }

    /// Whether an attempt of this call may have been saved, here or in another process.
    pub fn may_be_saved(&self) -> bool {
        self.unrefused.as_ref().map_or(self.key.is_some(), |count| count.load(SeqCst) > 0)
    }

    /// Whether no follower may answer it.
    pub(crate) fn needs_leader(&self) -> bool {
        self.min_batch.is_none()
    }

    /// Whether it is a call that waits for its result.
    pub(crate) fn awaits_result(&self) -> bool {
        matches!(self.action, Action::Method(_)) && !self.until_saved
    }

    /// The same request, which a node is to answer within so long, if only to say that it still runs.
    pub fn answered_within(&self, wait: Duration) -> Self {
        Self { wait_ms: wait.as_millis().try_into().unwrap_or(0), ..self.clone() }
    }

    /// Counts an attempt from before it leaves, so that one that is dropped stays counted.
    pub(crate) fn begin_attempt(&self) {
        self.unrefused.iter().for_each(|count| _ = count.fetch_add(1, SeqCst));
    }

    /// Forgets an attempt that was refused.
    pub(crate) fn forget_attempt(&self) {
        self.unrefused.iter().for_each(|count| _ = count.fetch_sub(1, SeqCst));
    }

    pub(crate) fn write_line(&self, out: &mut Vec<u8>) {
        let mut write = |name: &str, span| {
            out.extend_from_slice(name.as_bytes());
            match self.text(span) {
                text if is_plain(text) => {
                    out.push(b'"');
                    out.extend_from_slice(text.as_bytes());
                    out.push(b'"');
                }
                text => serde_json::to_writer(&mut *out, text).expect("a Vec takes any write"),
            }
        };
        write(r#"{"type":"#, self.actor_type);
        write(r#","id":"#, self.id);
        match self.action {
            Action::Method(method) => write(r#","method":"#, method),
            Action::View(view) => write(r#","view":"#, view),
        }
        self.key.into_iter().for_each(|key| write(r#","key":"#, key));
        if let Some(args) = self.args {
            out.extend_from_slice(br#","args":"#);
            out.extend_from_slice(self.text(args).as_bytes());
        }
        if self.until_saved {
            out.extend_from_slice(br#","async":true"#);
        }
        if let Some(batch) = self.min_batch {
            out.extend_from_slice(format!(r#","min_batch":{batch}"#).as_bytes());
        }
        if self.wait_ms > 0 {
            out.extend_from_slice(format!(r#","wait_ms":{}"#, self.wait_ms).as_bytes());
        }
        out.extend_from_slice(b"}\n");
    }

    /// Its line, for someone who may send it from elsewhere.
    fn disclose(&self) -> serde_json::Result<Box<RawValue>> {
        self.begin_attempt();
        let mut line = Vec::new();
        self.write_line(&mut line);
        serde_json::from_slice(&line)
    }

    fn text(&self, Span(start, end): Span) -> &str {
        &self.texts[start..end]
    }
}

impl Span {
    fn append(texts: &mut String, text: &str) -> Self {
        texts.push_str(text);
        Self(texts.len() - text.len(), texts.len())
    }
}

impl Serialize for Request {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.disclose().map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Request({})", self.disclose().map_err(|_| fmt::Error)?)
    }
}

impl Answer {
    /// Whether it only says that a call runs, whose result is awaited.
    pub(crate) fn leaves_running(&self, request: &Request) -> bool {
        self.result.is_none() && request.awaits_result()
    }

    /// Decodes the result. One that is absent reads as `null`, and one that JSON cannot hold is an error.
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> serde_json::Result<T> {
        if self.result_cbor.is_some() {
            let advice =
                "the request succeeded, but JSON cannot hold its result: see `result_cbor`";
            return Err(serde::de::Error::custom(advice));
        }
        serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get))
    }
}

/// Keeps a result of `null` apart from no result.
pub(crate) fn even_null<'de, D>(deserializer: D) -> Result<Option<Box<RawValue>>, D::Error>
where
    D: serde::Deserializer<'de>,
{
    Deserialize::deserialize(deserializer).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::answer_line::read_line;

    #[test]
    fn a_call_whose_key_was_shown_may_have_been_sent_from_elsewhere() {
        let after = |action: fn(&Request)| {
            let call = Request::call("firm", "f1", "open");
            action(&call.clone());
            call.may_be_saved()
        };
        assert!(!after(|call| call.write_line(&mut Vec::new())));
        assert!(after(|call| _ = call.idempotency_key()));
        assert!(after(|call| _ = serde_json::to_string(call)));
        assert!(after(|call| _ = format!("{call:?}")));
    }

    #[test]
    fn a_line_has_every_member_as_it_was_given() {
        let line = |request: Request| serde_json::to_value(request).unwrap();
        let raw = RawValue::from_string("[1,\n2]".to_owned()).unwrap();
        let call = Request::call("t", "\"é\n", "m").args(&raw).unwrap().key("k\\").until_saved();
        let expected = serde_json::json!({
            "type": "t", "id": "\"é\n", "method": "m", "args": [1, 2], "key": "k\\", "async": true,
        });
        assert_eq!(line(call), expected);
        let expected = serde_json::json!({"type": "t", "id": "", "view": "v", "min_batch": 7});
        assert_eq!(line(Request::view("t", "", "v").min_batch(7)), expected);
    }

    #[test]
    fn a_value_that_json_cannot_hold_is_not_passed_off_as_null() {
        let line = br#"{"index":0,"status":200,"result":null,"result_cbor":"a1800a"}"#;
        let answer = read_line(line).unwrap().1.unwrap();
        assert!(answer.decode::<Option<u64>>().is_err());
        assert!(serde_json::to_string(&answer).unwrap().contains("a1800a"));

        let event = r#"{"cursor":"1","kernel":0,"batch":1,"time_ms":1,"type":"t","id":"i","topic":"",
                        "data":null,"cbor_hex":"a1800a"}"#;
        let event: crate::Event = serde_json::from_str(event).unwrap();
        assert!(serde_json::to_string(&event).unwrap().contains("a1800a"));
    }
}

#[test]
fn an_argument_with_a_float_that_json_cannot_hold_is_refused() {
    #[derive(Serialize)]
    enum Order {
        Limit { price: Option<f64>, steps: Vec<(f32, Option<u128>)> },
    }
    let is_taken = |price, step| {
        let order = Order::Limit { price, steps: vec![(step, None), (1.0, Some(1))] };
        Request::call("card", "a", "set_limit").args(&order).is_ok()
    };
    assert!(is_taken(Some(2.5), 0.5) && is_taken(None, 0.5));
    assert!(!is_taken(Some(f64::NAN), 0.5) && !is_taken(None, f32::NEG_INFINITY));
}
