//! What a guest may ask of its actor's escrow. The kernel keeps the amounts, so an SDK only passes the words on.

use serde::{Deserialize, Serialize};

use crate::{Address, CallId};

/// What a type that has an escrow says of it in the manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splitting {
    /// One of its actors splits when it makes more changes a second than this.
    pub split_above: u64,
    /// Whether its actors exist only while they have a root value.
    pub has_constructor: bool,
}

/// One question to the escrow. Unless a variant says otherwise, the answer is a [`Progress`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EscrowAsk<'a> {
    /// Make or hold all of these [amounts](read_amounts), or none. One that is negative is taken out.
    Change(ChangeKind, #[serde(with = "serde_bytes")] &'a [u8]),
    /// End one of this task's holds.
    EndHold(HoldId, HoldEnd),
    /// The call that a [`Progress::Wait`] has named is over. A change stands or falls with the crank that is told it is done.
    Resume(CallId),
    /// Answer: [`Standing`].
    Standing,
    /// At the home: add all of these [amounts](read_amounts), or none. It never waits. One that is negative overflows.
    Deposit(#[serde(with = "serde_bytes")] &'a [u8]),
    /// At the home: split until the next `Merge`.
    Split,
    /// At the home: merge the branches, and wait until they are gone.
    Merge,
    /// In a view that a client reads: how much the actor and its branches own of one asset. Answer: `u64`.
    /// If the host must read the branches first, it does not return from this. It reads them, and then runs this view anew.
    Total(&'a str),
    /// The same for all assets that they own, from this place in the order of the names. Answer: [`Totals`].
    Totals(u32),
    /// Like `Change`, but wait for funds until this batch time.
    ChangeUntil(ChangeKind, u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Make all of these legs or none, perhaps waiting for funds until a batch time, and register the opposite as an undo. They are
    /// a postcard list of [`Leg`]s. The asking actor needs no escrow.
    Transfer(Option<u64>, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// An amount that goes from one actor's escrow to another's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type's comment covers its fields")]
pub struct Leg<'a> {
    #[serde(borrow)]
    pub from: Address<'a>,
    #[serde(borrow)]
    pub to: Address<'a>,
    pub asset: &'a str,
    pub amount: u64,
}

/// What is to be done with some changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// Make them, with no undo.
    Apply,
    /// Make them, and register their opposite as an undo.
    ApplyUndoable,
    /// Set aside what they need.
    Hold,
}

/// How a hold ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldEnd {
    /// Its changes are made, with no undo.
    Commit,
    /// They are made, and their opposite is registered as an undo.
    CommitUndoable,
    /// What it has set aside is freed.
    Release,
}

/// Names one hold among those that its task has open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId(pub u32);

/// How far an ask has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress<'a> {
    /// It is carried out.
    Done,
    /// The changes are held.
    Held(HoldId),
    /// Await this call, and then ask [`EscrowAsk::Resume`]. If the call fails the handler must fail, since it cannot know
    /// what became of its changes.
    Wait(CallId),
    /// The actor as a whole has too little of this asset.
    Short(&'a str),
    /// This asset would pass 2^63 - 1.
    Overflow(&'a str),
    /// It cannot be done here or now, for this reason.
    Objection(&'a str),
    /// This party to a transfer has too little of this asset.
    PartyShort(#[serde(borrow)] Address<'a>, &'a str),
    /// This party's asset would pass 2^63 - 1.
    PartyOverflow(#[serde(borrow)] Address<'a>, &'a str),
    /// This party does not exist.
    PartyAbsent(#[serde(borrow)] Address<'a>),
    /// This party had not answered by the deadline, so nothing was moved.
    Late(#[serde(borrow)] Address<'a>),
}

/// What the running part of an actor knows of the whole.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// At a branch: the last that it has heard is that its actor was destroyed.
    pub is_destroyed: bool,
    /// This is a branch, or a home that has branches.
    pub is_split: bool,
    /// At a home without branches: some hold is open.
    pub has_holds: bool,
}

/// The answer to [`EscrowAsk::Totals`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals<'a> {
    /// How many holds are open.
    pub holds: u64,
    /// Whether further amounts follow these.
    pub more: bool,
    /// Some assets, and their amounts. None is zero.
    #[serde(borrow)]
    pub amounts: Vec<(&'a str, u64)>,
}

/// Adds one amount to a list: the length of the asset's name in four bytes, the amount in eight, and the name. The
/// numbers are little-endian.
#[inline]
pub fn write_amount(list: &mut Vec<u8>, asset: &str, amount: i64) {
    list.reserve(12 + asset.len());
    list.extend_from_slice(&amount_head(asset, amount));
    list.extend_from_slice(asset.as_bytes());
}

/// What comes before the name there.
#[inline(always)]
pub fn amount_head(asset: &str, amount: i64) -> [u8; 12] {
    let mut head = [0; 12];
    head[..4].copy_from_slice(&(asset.len() as u32).to_le_bytes());
    head[4..].copy_from_slice(&amount.to_le_bytes());
    head
}

/// The amounts of a list that [`write_amount`] has made. Where it is malformed, the last item is `None`.
#[inline]
pub fn read_amounts(list: &[u8]) -> impl Iterator<Item = Option<(&str, i64)>> {
    read_amounts_with(list, |name| str::from_utf8(name).ok())
}

/// The same, with another way to check that a name is text.
#[inline]
pub fn read_amounts_with(
    mut list: &[u8],
    text: impl Fn(&[u8]) -> Option<&str>,
) -> impl Iterator<Item = Option<(&str, i64)>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut list)).filter(|rest| !rest.is_empty())?;
        let mut read = || {
            let (length, rest) = rest.split_first_chunk()?;
            let (amount, rest) = rest.split_first_chunk()?;
            let (asset, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let asset = text(asset)?;
            list = rest;
            Some((asset, i64::from_le_bytes(*amount)))
        };
        Some(read())
    })
}

#[test]
fn a_list_of_amounts_is_read_back_and_a_cut_one_ends_in_none() {
    let (amounts, mut list) = ([("", i64::MIN), ("é", 7)], Vec::new());
    amounts.iter().for_each(|(asset, amount)| write_amount(&mut list, asset, *amount));
    assert_eq!(Vec::from_iter(read_amounts(&list)), amounts.map(Some));
    for length in 13..list.len() {
        assert_eq!(Vec::from_iter(read_amounts(&list[..length])), [Some(amounts[0]), None]);
    }
}
