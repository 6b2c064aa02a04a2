//! Arguments, results and state as CBOR.

use schemars::JsonSchema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cbor;
pub use crate::cbor::decode;

/// What can be an argument, a result or state: it has an encoding and a schema.
///
/// Numbers, strings, options and collections are. [`data`](crate::data) makes your own types so.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be sent or stored",
    note = "put `#[crankworks::data]` on its definition"
)]
pub trait Data: Serialize + DeserializeOwned + JsonSchema {}

impl<T: Serialize + DeserializeOwned + JsonSchema> Data for T {}

/// Holds most values whole, so that encoding one allocates once.
const USUAL_VALUE_BYTES: usize = 128;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_VALUE_BYTES);
    encode_onto(&mut bytes, value);
    bytes
}

#[inline(always)]
pub fn encode_onto<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    if let Err(error) = cbor::encode_onto(bytes, value) {
        unencodable(error);
    }
}

#[cold]
fn unencodable(error: cbor::Error) -> ! {
    panic!("a value cannot be encoded: {error}")
}

/// Decodes what this actor stored, which only a change to its types can make fail.
pub fn decode_stored<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &str) -> T {
    decode(bytes).unwrap_or_else(|error| panic!("the stored {what} does not fit its type: {error}"))
}
