//! The manifest of a module that was built for format 5.

use crank_abi::{ActorType, Manifest, Splitting};
use crank_format_5::escrow;
use crank_format_5::guest::{self as old};

use crate::collections::encoding::decode;

/// An old manifest in today's terms.
pub(crate) fn read_manifest(bytes: &[u8]) -> Option<Manifest> {
    let old::Manifest { name, version, types } = decode(bytes)?;
    let convert = |old: old::ActorType| {
        let old::ActorType {
            name,
            docs,
            vats,
            beside,
            state_schema,
            mut methods,
            mut maps,
            migrations,
            retired,
        } = old;
        // The rate was in the library's code. It is the rebuilt module's that counts.
        let splitting = Splitting { split_above: u64::MAX, has_constructor: false };
        let escrow = methods.iter().any(|it| it.name == escrow::VIEW).then_some(splitting);
        if escrow.is_some() {
            methods.retain(|it| it.name != escrow::METHOD && it.name != escrow::VIEW);
            maps.retain(|it| !escrow::MAPS.contains(&&*it.name));
        }
        ActorType {
            name,
            docs,
            vats,
            beside,
            escrow,
            moved_by: Vec::new(),
            state_schema,
            methods,
            maps,
            migrations,
            retired,
        }
    };
    Some(Manifest { name, version, types: types.into_iter().map(convert).collect() })
}
