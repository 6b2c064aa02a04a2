//! Values as bytes.
//!
//! What a client may write or read is CBOR: its arguments, all results, and events. State, and the
//! arguments that actors send each other, are postcard, which only their type's schema can explain.

use postcard::ser_flavors::Flavor;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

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

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    cbor::encode(value).unwrap_or_else(|error| panic!("a value cannot be encoded: {error}"))
}

/// Decodes what this actor stored, which only a change to its types can make fail.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8], what: &str) -> T {
    unpack(bytes).unwrap_or_else(|error| panic!("the stored {what} does not fit its type: {error}"))
}

/// The compact form.
pub fn pack<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Packer(Vec::with_capacity(USUAL_PACKED_BYTES)))
        .unwrap_or_else(|error| panic!("a value cannot be encoded: {error}"))
}

pub fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    }
}

/// Holds most values whole, so that encoding one allocates once.
const USUAL_PACKED_BYTES: usize = 64;

struct Packer(Vec<u8>);

impl Flavor for Packer {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// A copy of any length is a call out of the guest, which a short piece is not worth.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}
