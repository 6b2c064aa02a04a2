//! An operation on its way from one thread to another.
//!
//! If the node's thread freed what another had allocated, each block would pass between their caches twice. As bytes, a usual
//! operation needs no block at all. Those of a call are the ones that its batch will hold.

use crank_kernel::Request;
use crank_node::{Operation, Until};
use smallvec::SmallVec;

/// An encoded [`Operation`].
pub struct Packed {
    bytes: SmallVec<[u8; 128]>,
    /// If it is a call, and the bytes are its request's.
    until: Option<Until>,
}

impl Packed {
    pub fn new(operation: Operation) -> Self {
        if let Operation::Call(request, until) = &operation {
            return Self { bytes: SmallVec::from_slice(request.bytes()), until: Some(*until) };
        }
        let empty = Self { bytes: SmallVec::new(), until: None };
        postcard::serialize_with_flavor(&operation, empty).expect("our own types always encode")
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn unpack(self) -> Operation {
        let operation = match self.until {
            Some(until) => Request::copy_of(&self.bytes).map(|it| Operation::Call(it, until)),
            None => postcard::from_bytes(&self.bytes).ok(),
        };
        operation.expect("this process has just encoded it")
    }
}

/// `postcard::to_extend` would copy a large argument byte by byte.
impl postcard::ser_flavors::Flavor for Packed {
    type Output = Self;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.bytes.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

#[test]
fn calls_and_reads_come_out_as_they_went_in() {
    let (actor, key) = (crank_kernel::ActorId::new("firm", "f1"), "key".into());
    let call = |bytes, until| {
        Operation::Call(Request::new("ada", &key, actor.address(), "pay", &vec![7; bytes]), until)
    };
    let read = Operation::Read(crank_kernel::Query::Ping, crank_node::Freshness::Linearizable);
    for operation in [call(1, Until::Finished), call(100_000, Until::Saved), read] {
        assert_eq!(Packed::new(operation.clone()).unpack(), operation);
    }
}
