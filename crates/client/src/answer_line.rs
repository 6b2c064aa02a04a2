//! One line of a `/v1/batch` response.

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::api::Problem;
use crate::pipeline::Told;
use crate::request::even_null;
use crate::{Answer, Attempts, KernelBatch};

/// What is left of a line that is being read.
struct Rest<'a>(&'a str);

/// Gives the index of a line's request, and what that request was told.
pub(crate) fn read_line(line: &[u8]) -> serde_json::Result<(u64, Told)> {
    // Checked as a whole, which is quicker than string by string.
    let text = str::from_utf8(line).map_err(serde::de::Error::custom)?;
    match read_usual(text) {
        Some((index, answer)) => Ok((index, Ok(answer))),
        None => read_any(text),
    }
}

/// Reads a call's result as nodes write it, without the cost of [`read_any`]. It gives nothing for any other line.
fn read_usual(text: &str) -> Option<(u64, Answer)> {
    let mut rest = Rest(text);
    let index = rest.after(r#"{"index":"#)?.number()?;
    let result = rest.after(r#","status":200,"result":"#)?.value()?;
    let request = rest.after(r#","request":""#)?.text()?;
    let kernel = rest.after(r#"","kernel":"#)?.number()?.try_into().ok()?;
    let batch = rest.after(r#","batch":"#)?.number()?;
    let hash = rest.after(r#","hash":""#)?.text()?;
    let answer = || Answer {
        result: Some(result.to_owned()),
        result_cbor: None,
        request: Some(request.to_owned()),
        kernel: Some(kernel),
        batch: Some(batch),
        hash: Some(hash.to_owned()),
        batches: Vec::new(),
        attempts: Attempts::default(),
    };
    (rest.0 == r#""}"#).then(|| (index, answer()))
}

fn read_any(text: &str) -> serde_json::Result<(u64, Told)> {
    // Spelled out, since serde can flatten neither raw JSON nor without buffering.
    #[derive(Deserialize)]
    struct Line {
        index: u64,
        status: u16,
        #[serde(default, deserialize_with = "even_null")]
        result: Option<Box<RawValue>>,
        result_cbor: Option<String>,
        request: Option<String>,
        kernel: Option<u32>,
        batch: Option<u64>,
        hash: Option<String>,
        #[serde(default)]
        batches: Vec<KernelBatch>,
    }

    let Line { index, status, result, result_cbor, request, kernel, batch, hash, batches } =
        serde_json::from_str(text)?;
    if !matches!(status, 200 | 202) {
        return Ok((index, Err(Problem::from_body(status, text.as_bytes()))));
    }
    let attempts = Attempts::default();
    Ok((index, Ok(Answer { result, result_cbor, request, kernel, batch, hash, batches, attempts })))
}

impl<'a> Rest<'a> {
    #[inline(always)]
    fn after(&mut self, expected: &str) -> Option<&mut Self> {
        self.0 = self.0.strip_prefix(expected)?;
        Some(self)
    }

    fn number(&mut self) -> Option<u64> {
        let digits = self.take(self.0.bytes().position(|byte| !byte.is_ascii_digit())?);
        digits.parse().ok().filter(|_| digits.len() == 1 || !digits.starts_with('0'))
    }

    /// The contents of a string, unless it has an escape.
    fn text(&mut self) -> Option<&'a str> {
        Some(self.take(memchr::memchr(b'"', self.0.as_bytes())?)).filter(|text| is_plain(text))
    }

    fn value(&mut self) -> Option<&'a RawValue> {
        let mut values = serde_json::Deserializer::from_str(self.0).into_iter();
        let value = values.next()?.ok()?;
        self.take(values.byte_offset());
        Some(value)
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.0) = self.0.split_at(bytes);
        taken
    }
}

/// Whether a text stands in JSON as it is. It looks at every byte, so that it can look at many at once.
pub(crate) fn is_plain(text: &str) -> bool {
    text.bytes().fold(true, |is_so, byte| is_so & (byte >= b' ') & (byte != b'"') & (byte != b'\\'))
}

#[test]
fn the_usual_line_is_read_as_any_would_be_whatever_byte_of_it_is_changed() {
    let mut agreed = 0;
    for result in [r#"{"a":["}",1]}"#, "17", "null", r#""é""#] {
        let line = format!(
            r#"{{"index":10,"status":200,"result":{result},"request":"3-7-ab","kernel":3,"batch":0,"hash":"0f"}}"#
        );
        assert!(read_usual(&line).is_some(), "{line}");
        for (place, old) in line.char_indices() {
            for new in ["", "0", "9999999999", "-", " ", "\"", "\\", "\\n", ",", "}", ".", "\t"] {
                let line = [&line[..place], new, &line[place + old.len_utf8()..]].concat();
                let Some((index, usual)) = read_usual(&line) else { continue };
                let (any_index, any) = read_any(&line).expect(&line);
                assert_eq!(
                    (index, format!("{usual:?}")),
                    (any_index, format!("{:?}", any.unwrap()))
                );
                agreed += 1;
            }
        }
    }
    assert!(agreed > 100);
}
