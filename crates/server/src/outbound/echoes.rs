//! Finds where a response repeats a secret, also in the encodings that servers use when they quote a request.
//!
//! The text is searched as it is, and again after each of a few rounds that undo the escapes of URLs, JSON and HTML. Each
//! search is for the secret, its base64 and its hex, and heeds neither case nor line breaks. A server that means to give a
//! secret away can still do so, but it has the secret anyway.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use memchr::memmem;

/// A shorter value would turn up in responses by chance, and be replaced there.
pub const VALUE_BYTES_MIN: usize = 8;
/// As for a URL inside a URL inside JSON.
const ROUNDS: usize = 3;

/// What to search for.
#[derive(Clone)]
pub struct Spellings(Vec<Vec<u8>>);

/// A text with some escapes undone. Invariant: `starts` has the place in the original of each byte, and then its length.
struct Unescaped {
    bytes: Vec<u8>,
    starts: Vec<usize>,
}

impl Spellings {
    pub fn of(secret: &str) -> Self {
        let token = secret.rsplit(' ').next().unwrap_or(secret);
        let decoded = BASE64_STANDARD.decode(token).ok();
        let decoded = decoded.and_then(|it| String::from_utf8(it).ok()).unwrap_or_default();
        // Of `user:password` a server may quote only one half. But one may be a word that its responses have anyway.
        let halves = token.split(':').chain(decoded.split(':')).filter(|it| !is_word(it));
        let values = [secret, token, &decoded].into_iter().chain(halves);
        let values = Vec::from_iter(values.map(str::to_owned));
        let mut spellings = Vec::new();
        for value in values.iter().filter(|it| it.len() >= VALUE_BYTES_MIN) {
            let hex = value.bytes().map(|byte| format!("{byte:02x}")).collect();
            let whole = [value.clone(), hex, BASE64_STANDARD.encode(value)];
            for text in whole.into_iter().chain((0..3).map(|shift| base64_inside(value, shift))) {
                // What looks like an escape in the secret is undone in the text too.
                spellings.extend(Unescaped::rounds(&text).map(|it| it.folded().bytes));
            }
        }
        spellings.retain(|it| it.len() >= VALUE_BYTES_MIN);
        spellings.sort();
        spellings.dedup();
        Self(spellings)
    }
}

/// Replaces each repetition of these secrets with what stands for it. Repetitions that overlap are replaced as one.
pub fn replace(text: &str, secrets: &[(String, &Spellings)]) -> String {
    let mut found: Vec<(Range<usize>, &str)> = Vec::new();
    for Unescaped { bytes, starts } in Unescaped::rounds(text).map(|it| it.folded()) {
        for (shown, spellings) in secrets {
            for spelling in &spellings.0 {
                let range = |at: usize| starts[at]..starts[at + spelling.len()];
                found.extend(memmem::find_iter(&bytes, spelling).map(|at| (range(at), &**shown)));
            }
        }
    }
    found.sort_by_key(|(range, _)| (range.start, usize::MAX - range.end));
    let (mut replaced, mut passed) = (String::new(), 0);
    for (range, shown) in found {
        if range.start >= passed {
            replaced.extend([&text[passed..range.start], shown]);
        }
        // Line breaks after it were folded away, and are no part of it.
        passed = passed.max(trim_breaks(&text[..range.end]).len());
    }
    replaced + &text[passed..]
}

fn is_word(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_lowercase() || b"-_".contains(&byte))
}

fn trim_breaks(mut text: &str) -> &str {
    while let Some(rest) = ["\r", "\n", "\\r", "\\n"].iter().find_map(|it| text.strip_suffix(it)) {
        text = rest;
    }
    text
}

/// The digits of base64 that depend only on a value which begins so many bytes into a group of three.
fn base64_inside(value: &str, shift: usize) -> String {
    let digits = BASE64_STANDARD.encode([&[0; 2][..shift], value.as_bytes()].concat());
    digits[(shift * 8).div_ceil(6)..(shift + value.len()) * 8 / 6].to_owned()
}

impl Unescaped {
    /// The text itself, and then after each round that has changed it.
    fn rounds(text: &str) -> impl Iterator<Item = Self> {
        let first = Self { bytes: text.into(), starts: (0..=text.len()).collect() };
        let next = |last: &Self| {
            let next = last.rewrite(|rest| escape(rest).map(|(byte, length)| (Some(byte), length)));
            (next.bytes.len() < last.bytes.len()).then_some(next)
        };
        std::iter::successors(Some(first), next).take(1 + ROUNDS)
    }

    /// Without the differences of case, of lines, of the two alphabets of base64, and of a form's `+` for a space.
    fn folded(&self) -> Self {
        self.rewrite(|rest| {
            let byte = match rest[0] {
                b'\r' | b'\n' => None,
                b'-' | b' ' => Some(b'+'),
                b'_' => Some(b'/'),
                other => Some(other.to_ascii_lowercase()),
            };
            Some((byte, 1))
        })
    }

    /// `step` gives the byte, if any, that takes the place of so many at the start of the rest.
    fn rewrite(&self, step: impl Fn(&[u8]) -> Option<(Option<u8>, usize)>) -> Self {
        let (mut bytes, mut starts, mut at) = (Vec::new(), Vec::new(), 0);
        while let rest @ [first, ..] = &self.bytes[at..] {
            let (byte, length) = step(rest).unwrap_or((Some(*first), 1));
            bytes.extend(byte);
            starts.extend(byte.map(|_| self.starts[at]));
            at += length;
        }
        starts.push(self.starts[at]);
        Self { bytes, starts }
    }
}

/// The character that an escape at the start stands for, and the escape's length. A secret is ASCII, so only that is undone.
fn escape(text: &[u8]) -> Option<(u8, usize)> {
    const ENTITIES: [(&str, u8); 5] =
        [("&amp;", b'&'), ("&lt;", b'<'), ("&gt;", b'>'), ("&quot;", b'"'), ("&apos;", b'\'')];
    let number = |digits: Range<usize>, radix| {
        let digits = str::from_utf8(text.get(digits)?).ok().filter(|it| !it.starts_with('+'))?;
        u8::from_str_radix(digits, radix).ok().filter(u8::is_ascii)
    };
    let entity = |start, radix| {
        let end = text.iter().take(10).position(|&byte| byte == b';')?;
        Some((number(start..end, radix)?, end + 1))
    };
    match text {
        [b'%', ..] => Some((number(1..3, 16)?, 3)),
        [b'\\', b'u', ..] => Some((number(2..6, 16)?, 6)),
        [b'\\', b'x', ..] => Some((number(2..4, 16)?, 4)),
        [b'\\', b'n' | b'r', ..] => Some((b'\n', 2)),
        [b'\\', byte, ..] if byte.is_ascii_punctuation() => Some((*byte, 2)),
        [b'&', b'#', b'x' | b'X', ..] => entity(3, 16),
        [b'&', b'#', ..] => entity(2, 10),
        [b'&', ..] => {
            let known = ENTITIES.iter().find(|(name, _)| text.starts_with(name.as_bytes()));
            known.map(|(name, byte)| (*byte, name.len()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use base64::prelude::BASE64_URL_SAFE_NO_PAD;

    use super::*;

    const SECRET: &str = "made/up+for?>this&test=";

    fn hide(text: &str, secrets: &[&str]) -> String {
        let spellings = Vec::from_iter(secrets.iter().map(|it| Spellings::of(it)));
        let shown = spellings.iter().enumerate().map(|(nth, it)| (format!("<{nth}>"), it));
        replace(text, &Vec::from_iter(shown))
    }

    #[test]
    fn a_secret_is_found_in_the_usual_encodings() {
        for echo in [
            SECRET,
            "MADE/UP+FOR?>THIS&TEST=",
            "made%2Fup%2bfor%3F%3Ethis%26test%3D",
            "made%252Fup%252Bfor%253F%253Ethis%2526test%253D",
            r"made\/up\u002Bfor?\u003ethis\u0026test=",
            r"made\\\/up+for?>this&test=",
            "made&#x2F;up&#43;for?&gt;this&amp;test=",
            "6d6164652f75702b666f723f3e7468697326746573743d",
            &BASE64_STANDARD.encode(SECRET),
        ] {
            assert_eq!(hide(&format!("é 5% {echo}\né"), &[SECRET]), "é 5% <0>\né", "{echo}");
        }
        assert_eq!(hide("a%2541%2Fsecret", &["a%41/secret"]), "<0>");
    }

    #[test]
    fn base64_is_found_at_any_offset_in_either_alphabet_and_across_lines() {
        for before in ["", "a", "ab", "Bearer "] {
            let mut echo = BASE64_URL_SAFE_NO_PAD.encode(format!("{before}{SECRET}!"));
            echo.insert_str(20, "\\r\\n");
            let hidden = hide(&echo, &[SECRET]);
            assert!(hidden.len() <= before.len() * 4 / 3 + "<0>".len() + 4, "{hidden}");
        }
    }

    #[test]
    fn nothing_is_left_of_secrets_that_overlap() {
        assert_eq!(
            hide("acct_12345678:hunter2", &["acct_12345678", "acct_12345678:hunter2"]),
            "<1>"
        );
        assert_eq!(hide("0123456789abcdef.", &["0123456789", "6789abcdef"]), "<0>.");
    }

    #[test]
    fn the_end_of_a_secret_is_one_too() {
        assert_eq!(hide("bad key sk_live_4eC39", &["Bearer sk_live_4eC39"]), "bad key <0>");
        let basic = format!("Basic {}", BASE64_STANDARD.encode("ada:hunter2hunter2"));
        assert_eq!(hide("hunter2hunter2 is not ada's", &[&basic]), "<0> is not ada's");
        let basic = format!("Basic {}", BASE64_STANDARD.encode("1971800d4d82:api_token"));
        assert_eq!(hide("api_token: 1971800d4d82", &[&basic]), "api_token: <0>");
    }
}
