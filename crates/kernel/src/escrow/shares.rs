//! What every branch of a split begins with.
//!
//! All branches get the same share of an asset, so one table says it all. The home builds it once and sends it to each.
//! Every part keeps it as it came, and looks an asset up when it first uses it. So neither a split nor a merge writes or
//! sends anything for an asset that a branch has not used: its share is the home's again as soon as the branch is gone.

use serde::{Deserialize, Serialize};

const MANTISSA_BITS: u32 = 10;

/// What the table says of one asset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Share(pub(super) u16);

/// The table: a finite state transducer, in which names share both their beginnings and their ends.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Shares(#[serde(with = "serde_bytes")] Vec<u8>);

impl Share {
    /// The table does not name it. The branches have room for it, unless the actor is wide.
    pub const UNLISTED: Self = Self(0);
    /// The branches have no right to it.
    pub const WITHHELD: Self = Self(1);
    const FIRST_LENT: u16 = 2;

    /// Each branch has room for it, and may spend so much. That is rounded down to three digits or so.
    pub fn lent(spend: i64) -> Self {
        let spend = spend.max(0).cast_unsigned();
        let exponent = (u64::BITS - spend.leading_zeros()).saturating_sub(MANTISSA_BITS);
        Self(Self::FIRST_LENT + (exponent << MANTISSA_BITS) as u16 + (spend >> exponent) as u16)
    }

    #[inline]
    pub fn spend(self) -> i64 {
        let bits = self.0.saturating_sub(Self::FIRST_LENT);
        i64::from(bits % (1 << MANTISSA_BITS)) << (bits >> MANTISSA_BITS)
    }
}

impl Shares {
    /// Lists assets, which must come in the order of their names, until the table has about so many bytes.
    pub fn new(shares: impl Iterator<Item = (String, Share)>, bytes_max: u64) -> Self {
        let mut table = fst::MapBuilder::memory();
        for (asset, Share(share)) in shares {
            if table.bytes_written() >= bytes_max {
                break;
            }
            table.insert(asset, share.into()).expect("the names are in order");
        }
        Self(table.into_inner().expect("memory takes any write"))
    }

    /// What to store, unless it was garbled on its way.
    pub fn checked_bytes(&self) -> Option<&[u8]> {
        open(&self.0).map(|_| &*self.0)
    }

    /// All that such bytes say, unless they are damaged.
    pub fn list(bytes: &[u8]) -> Option<Vec<(String, Share)>> {
        let all = open(bytes)?.stream().into_str_vec().ok()?.into_iter();
        all.map(|(asset, share)| Some((asset, Share(share.try_into().ok()?)))).collect()
    }

    /// Looks in such bytes, unless they are damaged.
    pub fn find(bytes: &[u8], asset: &str) -> Option<Share> {
        let found = open(bytes)?.get(asset);
        found.map_or(Some(Share::UNLISTED), |share| share.try_into().ok().map(Share))
    }
}

/// Checks a table before it is used, since the library would panic on a damaged one, or find a wrong share.
///
/// A table ends with its CRC-32C, masked as in Snappy's frames. The library's own check does not use the processor's instruction
/// for that, and every first use of an asset at a branch pays for it.
fn open(bytes: &[u8]) -> Option<fst::Map<&[u8]>> {
    let (table, checksum) = bytes.split_last_chunk()?;
    let masked = crc_fast::crc32_iscsi(table).rotate_right(15).wrapping_add(0xa282_ead8);
    (masked == u32::from_le_bytes(*checksum)).then(|| fst::Map::new(bytes).ok())?
}

#[test]
fn a_share_is_never_more_than_was_meant_and_is_exact_if_small() {
    for spend in (0..63).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (i64::MAX / 3) >> bits]) {
        let share = Share::lent(spend);
        assert!(share != Share::UNLISTED && share != Share::WITHHELD);
        assert!((spend - spend / 512..=spend).contains(&share.spend()), "{spend}");
        assert!(spend > 1024 || share.spend() == spend);
    }
}

#[test]
fn a_table_has_just_the_first_names_that_fit() {
    let name = |number: u64| format!("{number:04}{:x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let table = Shares::new((0..2000).map(|it| (name(it), Share::lent(it as i64))), 10_000);
    let bytes = table.checked_bytes().unwrap();
    let find = |number| Shares::find(bytes, &name(number)).unwrap();
    let listed = (0..).take_while(|it| find(*it) == Share::lent(*it as i64)).count() as u64;
    assert!(listed > 300 && bytes.len() < 11_000, "{listed} in {}", bytes.len());
    assert!((listed..3000).all(|it| find(it) == Share::UNLISTED));
    assert_eq!(Shares::find(bytes, "000"), Some(Share::UNLISTED));
    let all = (0..listed).map(|it| (name(it), Share::lent(it as i64)));
    assert_eq!(Shares::list(bytes), Some(all.collect()));
    let mut drilled = bytes.to_vec();
    drilled.iter_mut().rev().take(8).for_each(|byte| *byte ^= 0x55);
    assert_eq!(Shares::find(&drilled, "000"), None);
    assert_eq!(Shares::list(&drilled), None);
}
