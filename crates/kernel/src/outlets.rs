//! What a crank has put anywhere but in its own memory, so that a row which it has [taken out](crate::taken) can be found there.

use crank_abi::Ask;

/// The values that one crank has written or sent.
#[derive(Default)]
pub(crate) struct Outlets {
    /// A character for each byte, since a search of text takes linear time.
    values: String,
    has_answer: bool,
}

impl Outlets {
    #[cold]
    pub fn note(&mut self, ask: &Ask<'_>) {
        let value = match *ask {
            Ask::SetRoot(value)
            | Ask::Put { value: Some(value), .. }
            | Ask::SetTimer { argument: value, .. }
            | Ask::Emit { data: value, .. }
            | Ask::Fetch(value) => value,
            Ask::Send(message)
            | Ask::Call { message, .. }
            | Ask::Undo(message)
            | Ask::AttachUndo(message) => message.argument,
            Ask::Return(_) | Ask::Forward(_) => return self.has_answer = true,
            _ => return,
        };
        self.values.extend(characters(value));
    }

    pub fn has_answer(&self) -> bool {
        self.has_answer
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn contain(&self, value: &[u8], fuel: &mut u64) -> bool {
        *fuel += self.values.len() as u64;
        self.values.contains(&characters(value).collect::<String>())
    }
}

fn characters(bytes: &[u8]) -> impl Iterator<Item = char> {
    bytes.iter().copied().map(char::from)
}
