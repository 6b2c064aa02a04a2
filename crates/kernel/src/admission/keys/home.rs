//! Which actor's key it is, as far as that decides where the key must go if actors move between kernels.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::actors::Slice;

/// The low 26 bits of a key's vat, of which 16 are its slot, and its actor's slice.
///
/// A key that is taken along with a vat that only shares those bits is never asked for there, and expires as usual. The rest
/// of the vat would add a tenth to every key. A directive's key stays with its kernel, and has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyHome([u8; 4]);

impl KeyHome {
    pub fn new(vat: VatId, actor_id: &str) -> Self {
        Self(
            ((vat.0 as u32) << Slice::BITS | u32::from(Slice::of(actor_id.as_bytes()).0))
                .to_le_bytes(),
        )
    }
}
