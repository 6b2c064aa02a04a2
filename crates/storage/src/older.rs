//! Reads the batches of formats 5 and 6, whose segments lie wrapped in those of [format 7](crate::format7).
//!
//! That is only to search their bytes. Whatever is found there is checked by the program of its format.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Era, Hash, KernelId, NodeId};
use serde::Deserialize;

use crate::envelope::unwrap_version;
use crate::packing::{self, UNPACKED_BYTES_MAX};
use crate::segment::Span;
use crate::{Damage, Moment, Summary, format7};

/// How a segment of any earlier format begins. From format 6 on, the segment that it wraps follows, if it does.
#[derive(Deserialize)]
struct Head<'a, Before> {
    _place: (KernelId, Span),
    _before: Before,
    _digest: Hash,
    packed: &'a [u8],
}

type Wrapper<'a, Before> = (Head<'a, Before>, Option<&'a [u8]>);

/// Since when, the epoch, four lists of nodes, and the demoted one.
type OldMembers = (BatchIndex, u64, [Vec<NodeId>; 4], Option<NodeId>);
type SummaryOfFormat5 = (BatchIndex, Hash, Era, OldMembers, BTreeMap<KernelId, Moment>);
/// With its seam.
type SummaryOfFormat6 = (SummaryOfFormat5, BatchIndex);

/// The format of the innermost segment in one of format 7, and its batches, still encoded.
pub fn innermost_batches(file: &[u8]) -> Result<(u16, Vec<Bytes>), Damage> {
    const KIND: [u8; 4] = *b"CWHS";
    let (head, older): Wrapper<'_, Summary> = unwrap_version(KIND, format7::FORMAT, file)?;
    let Some(file) = older else { return Ok((format7::FORMAT, unpack(head.packed)?)) };
    let (head, older): Wrapper<'_, SummaryOfFormat6> = unwrap_version(KIND, 6, file)?;
    let Some(file) = older else { return Ok((6, unpack(head.packed)?)) };
    let head: Head<'_, SummaryOfFormat5> = unwrap_version(KIND, 5, file)?;
    Ok((5, unpack(head.packed)?))
}

fn unpack(packed: &[u8]) -> Result<Vec<Bytes>, Damage> {
    let mut bytes = Vec::new();
    packing::unpack(packed, UNPACKED_BYTES_MAX, &mut bytes)?;
    let bytes = Bytes::from(bytes);
    let rows: Vec<(Hash, &[u8])> = postcard::from_bytes(&bytes).map_err(Damage::new)?;
    Ok(rows.into_iter().map(|(_, batch)| bytes.slice_ref(batch)).collect())
}
