//! The events by which a recovery takes earlier ones back.

use crank_client::Event;
use serde::Deserialize;
use serde_json::value::RawValue;

const PREFIX: &str = "retracted:";

/// What must be taken back, of the events of the retraction's own kernel.
#[derive(Debug, PartialEq, Eq)]
pub enum Retraction<'a> {
    /// One event of the same emitter.
    One { topic: &'a str, batch: u64, data: String, cbor_hex: Option<String> },
    /// All with a later batch.
    After { batch: u64 },
}

#[derive(Deserialize)]
struct One<'a> {
    batch: u64,
    #[serde(borrow)]
    data: &'a RawValue,
}

#[derive(Deserialize)]
struct After {
    after_batch: u64,
}

impl<'a> Retraction<'a> {
    /// An actor may choose any topic, but what it emits has a delivery.
    pub fn of(event: &'a Event) -> Option<Self> {
        let topic = event.topic.strip_prefix(PREFIX).filter(|_| event.delivery.is_none())?;
        if event.actor_type.is_empty() {
            let After { after_batch } = serde_json::from_str(event.data.get()).ok()?;
            return Some(Self::After { batch: after_batch });
        }
        if let Some(hex) = &event.cbor_hex {
            return Self::of_cbor(topic, hex);
        }
        let One { batch, data } = serde_json::from_str(event.data.get()).ok()?;
        Some(Self::One { topic, batch, data: data.get().into(), cbor_hex: None })
    }

    /// JSON could not hold the retraction. It may have held the event, which is nested less deeply.
    fn of_cbor(topic: &'a str, hex: &str) -> Option<Self> {
        let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
        let cbor: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect::<Option<_>>()?;
        let mut members = minicbor::Decoder::new(&cbor);
        members.map().and_then(|_| members.str()).ok()?;
        let batch = members.u64().ok()?;
        members.str().ok()?;
        let (start, mut json) = (members.position(), Vec::new());
        let (data, cbor_hex) = match crank_json::write_json(&mut json, &cbor[start..]) {
            Ok(()) => (String::from_utf8(json).ok()?, None),
            Err(_) => ("null".into(), Some(hex[2 * start..].into())),
        };
        Some(Self::One { topic, batch, data, cbor_hex })
    }
}

/// Whether it is a `retracted:*`.
pub fn is_for_batches(event: &Event) -> bool {
    matches!(Retraction::of(event), Some(Retraction::After { .. }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(members: &str) -> Event {
        let head = r#""cursor":"c","kernel":1,"batch":9,"time_ms":0,"id":"","#;
        serde_json::from_str(&format!("{{{head}{members}}}")).unwrap()
    }

    #[test]
    fn an_actor_cannot_retract_by_its_choice_of_topic() {
        let members = r#""type":"t","topic":"retracted:x","data":{"batch":7,"data":[1]}"#;
        let one = Retraction::One { topic: "x", batch: 7, data: "[1]".into(), cbor_hex: None };
        assert_eq!(Retraction::of(&event(members)), Some(one));
        assert_eq!(Retraction::of(&event(&format!(r#"{members},"delivery":"1-9-0""#))), None);
    }

    #[test]
    fn a_value_that_is_no_json_is_found_by_its_cbor() {
        let members = r#""type":"t","topic":"retracted:x","data":null,
            "cbor_hex":"a265626174636819010064646174611c""#;
        let (data, cbor_hex) = ("null".into(), Some("1c".into()));
        let one = Retraction::One { topic: "x", batch: 256, data, cbor_hex };
        assert_eq!(Retraction::of(&event(members)), Some(one));
    }
}
