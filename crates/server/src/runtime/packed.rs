//! An operation on its way from one thread to another.
//!
//! A call has four blocks of memory. If the node's thread freed what another had allocated, each block would pass
//! between their caches twice. Encoded, a usual one needs no block at all.

use crank_node::Operation;
use smallvec::SmallVec;

/// An encoded [`Operation`].
pub struct Packed(SmallVec<[u8; 128]>);

impl Packed {
    pub fn new(operation: Operation) -> Self {
        let encoded = postcard::serialize_with_flavor(&operation, Self(SmallVec::new()));
        encoded.expect("our own types always encode")
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn unpack(self) -> Operation {
        postcard::from_bytes(&self.0).expect("this process has just encoded it")
    }
}

/// `postcard::to_extend` would copy a large argument byte by byte.
impl postcard::ser_flavors::Flavor for Packed {
    type Output = Self;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}
