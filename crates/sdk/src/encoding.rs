//! Arguments, results and state as CBOR.

use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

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
    if let Err(error) = value.serialize(&mut serde_cbor_2::Serializer::new(&mut bytes)) {
        panic!("a value cannot be encoded: {error}");
    }
    bytes
}

/// Decodes exactly one value. Bytes left over are an error, and so is nesting without end.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    serde_cbor_2::from_slice(bytes).map_err(|error| error.to_string())
}

/// Decodes what this actor stored, which only a change to its types can make fail.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8], what: &str) -> T {
    decode(bytes).unwrap_or_else(|error| panic!("the stored {what} does not fit its type: {error}"))
}
