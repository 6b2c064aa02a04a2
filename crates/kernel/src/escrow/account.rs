//! What one part of an actor records of one asset.

use crank_format_5::escrow as old;
use serde::{Deserialize, Serialize};

use super::shares::Share;
use super::status::Status;

/// The least time for which an asset stays at the home after it was lacking there, so that recalls and grants do not
/// alternate quickly.
const STAY_HOME_MS: u64 = 100;
/// The first and the longest pause before a branch asks again for rights that have not come. Each of a burst of changes
/// would otherwise draw a grant, and leave none for the other branches.
const ASK_AGAIN_MS: (u64, u64) = (100, 1600);

/// The time of a credit takes six bytes, which last until the year 10889.
const CREDITED_BYTES: usize = 6;
const CREDITED_MS_MAX: u64 = (1 << (8 * CREDITED_BYTES)) - 1;

/// One part's share in one asset.
///
/// Ownership is apart from the right to spend. `owned` changes only when a change is made here, so the
/// actor's amount is the sum of `owned` over its parts, whatever rights are on their way. A right that is
/// given to another part is set aside just as for a hold, and one that is received is the negative of that.
/// So two accounts are merged by adding them, and a hold may be taken at one part and ended at another.
/// Only the rights that every branch begins with are recorded in none of these numbers. They follow from `share`.
///
/// The three numbers wrap around, since rights may go round any number of times. What is computed from
/// them is exact, because it always lies between 0 and 2^63 - 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Account {
    /// The sum of the changes that were made at this part.
    owned: i64,
    /// How much of that this part may not spend.
    #[serde(skip_serializing_if = "is_default")]
    outgoing: i64,
    /// How much of its room against overflow it may not fill.
    #[serde(skip_serializing_if = "is_default")]
    incoming: i64,
    /// A copy of what the table of this split says.
    #[serde(skip)]
    share: Share,
    #[serde(skip_serializing_if = "is_default")]
    last_heard: Word,
    #[serde(skip_serializing_if = "is_default")]
    loans: Loans,
    /// At the home: whether changes have a place in its [line](super::line).
    #[serde(skip_serializing_if = "is_default")]
    has_line: bool,
    /// When the latest credit was decided that is among its rights, or 0 if that was in format 7.
    #[serde(skip)]
    credited_ms: u64,
}

/// What a closing branch hands over of an [`Account`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Balance {
    pub owned: i64,
    pub set_aside: Rights,
}

/// What a branch has last heard of an asset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
enum Word {
    #[default]
    Nothing,
    Grant,
    Recall,
}

/// Where the rights to an asset are, as the home knows it. A branch uses only `awaited` and `until_ms`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
struct Loans {
    /// The split that this is about. In any other it means nothing.
    generation: u64,
    /// Bit `n % 64` is set if branch `n` may have rights, and has not been asked to return them.
    borrowers: u64,
    /// How many branches have yet to answer that recall. At a branch, how often it has asked since its last grant.
    awaited: u32,
    /// Nothing is granted before then. At a branch, nothing is asked for.
    until_ms: u64,
    /// While the asset is kept at the home: the size of a large recent change, to judge when it is plentiful.
    large_change: i64,
    /// Whether changes may be waiting for it.
    has_waiters: bool,
    /// While the actor has so many branches, the closing one has handed over this account, and its first rights with it.
    #[serde(skip_serializing_if = "is_default")]
    absorbed_at: u32,
}

/// The rights to one asset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Rights {
    /// How much may be taken out.
    pub spend: i64,
    /// How much may be put in.
    pub room: i64,
}

/// # Amounts and rights
impl Account {
    pub fn owned(&self) -> i64 {
        self.owned
    }

    /// The rights that are free here, at a part that began with these.
    #[inline]
    pub(super) fn rights(&self, first: Rights) -> Rights {
        Rights {
            spend: first.spend.wrapping_add(self.owned).wrapping_sub(self.outgoing),
            room: first.room.wrapping_sub(self.owned).wrapping_sub(self.incoming),
        }
    }

    /// What each branch of this split began with.
    #[inline]
    pub(super) fn first_rights(&self, status: &Status) -> Rights {
        let is_lent = match self.share {
            Share::UNLISTED => !status.is_wide,
            share => share != Share::WITHHELD && status.branch_room > 0,
        };
        let rights = Rights { spend: self.share.spend(), room: status.branch_room };
        if is_lent { rights } else { Rights::default() }
    }

    /// The rights that are set aside or lent.
    pub(super) fn set_aside(&self) -> Rights {
        Rights { spend: self.outgoing, room: self.incoming }
    }

    /// Makes a change.
    pub(super) fn add(&mut self, change: i64) {
        self.owned = self.owned.wrapping_add(change);
    }

    pub(super) fn credited_ms(&self) -> u64 {
        self.credited_ms
    }

    /// Notes that there is more to spend since this time.
    #[inline]
    pub(super) fn note_credit(&mut self, at_ms: u64) {
        self.credited_ms = self.credited_ms.max(at_ms.min(CREDITED_MS_MAX));
    }

    /// Sets aside what a change needs: the asset if it is negative, room if it is positive.
    pub(super) fn hold(&mut self, change: i64) {
        self.give(Rights::needed_for(change));
    }

    /// Frees what a hold set aside and, if it commits, makes its change.
    pub(super) fn end_hold(&mut self, change: i64, commits: bool) {
        self.receive(Rights::needed_for(change));
        self.add(if commits { change } else { 0 });
    }

    /// Frees what was set aside for these amounts, and makes a change.
    pub(super) fn settle(&mut self, reserved: [i64; 2], change: i64) {
        reserved.into_iter().for_each(|amount| self.end_hold(amount, false));
        self.add(change);
    }

    pub(super) fn balance(&self) -> Balance {
        Balance { owned: self.owned, set_aside: self.set_aside() }
    }

    /// Adds a closed branch's account.
    pub(super) fn absorb(&mut self, other: Balance) {
        self.add(other.owned);
        self.give(other.set_aside);
    }

    /// The amounts alone.
    pub(super) fn without_loans(self) -> Self {
        Self { last_heard: Word::Nothing, loans: Loans::default(), ..self }
    }

    fn give(&mut self, rights: Rights) {
        self.outgoing = self.outgoing.wrapping_add(rights.spend);
        self.incoming = self.incoming.wrapping_add(rights.room);
    }

    fn receive(&mut self, rights: Rights) {
        self.outgoing = self.outgoing.wrapping_sub(rights.spend);
        self.incoming = self.incoming.wrapping_sub(rights.room);
    }
}

/// # At the home
///
/// Invariant: if there is no borrower and no answer is awaited, all free rights are at the home.
impl Account {
    /// The stored account, as it stands at a home with this status and this table.
    #[inline]
    pub(super) fn at_home(self, status: &Status, look_up: impl FnOnce() -> Share) -> Self {
        if status.branches > 0 && self.loans.generation == status.generation {
            return self;
        }
        let share = if status.branch_room > 0 { look_up() } else { Share::UNLISTED };
        Self { share, loans: Self { share, ..self }.first_loans(status), ..self }
    }

    /// The reverse of that. An asset that nothing has happened to takes no row.
    #[inline]
    pub(super) fn to_store(self, status: &Status) -> Self {
        let is_new = self.balance() == Balance::default() && self.loans == self.first_loans(status);
        if is_new && !self.has_line { Self::default() } else { self }
    }

    /// Branches that have begun with room for the asset may have been given some, and so have rights to spend it.
    #[inline]
    fn first_loans(&self, status: &Status) -> Loans {
        if status.branch_room == 0 {
            return Loans::default();
        }
        let borrowers = if self.first_rights(status).room > 0 { u64::MAX } else { 0 };
        Loans { generation: status.generation, borrowers, ..Loans::default() }
    }

    /// The rights that are free at the home. It has all that its branches did not begin with.
    #[inline]
    pub(super) fn home_rights(&self, status: &Status) -> Rights {
        let Rights { spend, room } = self.first_rights(status);
        let branches = i64::from(status.branches) - i64::from(self.is_absorbed(status));
        let room = i64::MAX.wrapping_sub(room.wrapping_mul(branches));
        self.rights(Rights { spend: spend.wrapping_mul(-branches), room })
    }

    /// Whether the first rights of the branch that is closing have come back already.
    #[inline]
    pub(super) fn is_absorbed(&self, status: &Status) -> bool {
        self.loans.absorbed_at == status.branches
    }

    /// They come with that branch's account, which may have used them. All others come with its last page.
    pub(super) fn note_absorbed(&mut self, status: &Status) {
        if self.first_rights(status) != Rights::default() {
            self.loans.absorbed_at = status.branches;
        }
    }

    /// Whether what the home lacks the actor lacks. This waits for no hold to end, since two actors could otherwise wait
    /// for each other's for ever.
    pub(super) fn has_all_rights(&self) -> bool {
        self.loans.borrowers == 0 && self.loans.awaited == 0
    }

    /// Whether a branch may have this share.
    pub(super) fn may_lend(&self, share: Rights, now_ms: u64) -> bool {
        let Loans { awaited, until_ms, large_change, .. } = self.loans;
        let is_plentiful = !self.has_line && share.spend.min(share.room) >= large_change;
        awaited == 0 && now_ms >= until_ms && is_plentiful
    }

    pub(super) fn has_lent_to(&self, branch: u32) -> bool {
        self.loans.borrowers & bit_of(branch) != 0
    }

    pub(super) fn lend(&mut self, generation: u64, branch: u32, rights: Rights) {
        let borrowers = self.loans.borrowers | bit_of(branch);
        self.loans = Loans { generation, borrowers, ..Loans::default() };
        self.give(rights);
    }

    /// Gives those of the branches that must now be asked to return their rights.
    pub(super) fn recall(&mut self, branches: u32) -> Vec<u32> {
        let borrowers = Vec::from_iter((0..branches).filter(|it| self.has_lent_to(*it)));
        self.loans.borrowers = 0;
        self.loans.awaited += borrowers.len() as u32;
        borrowers
    }

    /// Takes in a branch's answer to the recall of the given split.
    pub(super) fn take_back(&mut self, generation: u64, rights: Rights) {
        self.receive(rights);
        if self.loans.generation == generation {
            self.loans.awaited = self.loans.awaited.saturating_sub(1);
        }
    }

    /// Keeps the asset at the home for so much longer than the least time, and then until it is plentiful.
    pub(super) fn keep_at_home(&mut self, generation: u64, change: i64, from_ms: u64) {
        self.loans.generation = generation;
        self.loans.large_change = self.loans.large_change.max(change.saturating_abs());
        self.stay_from(from_ms);
    }

    pub(super) fn stay_from(&mut self, from_ms: u64) {
        self.loans.until_ms = self.loans.until_ms.max(from_ms + STAY_HOME_MS);
    }

    pub(super) fn is_scarce(&self) -> bool {
        self.loans.large_change > 0
    }

    /// Notes the size of a change to an asset that a split actor has not lent. An unusually large one is forgotten over the
    /// next few dozen.
    pub(super) fn note_size(&mut self, change: i64) {
        if self.is_scarce() || self.loans.generation > 0 && self.has_all_rights() {
            let before = self.loans.large_change;
            self.loans.large_change = (before - before / 16).max(change.saturating_abs());
        }
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.loans.has_waiters
    }

    pub(super) fn set_has_waiters(&mut self, has_waiters: bool) {
        self.loans.has_waiters = has_waiters;
    }

    pub(super) fn has_line(&self) -> bool {
        self.has_line
    }

    pub(super) fn set_has_line(&mut self, has_line: bool) {
        self.has_line = has_line;
    }
}

/// # At a branch
impl Account {
    /// The stored account, as it stands at a branch with this table.
    #[inline]
    pub(super) fn at_branch(self, look_up: impl FnOnce() -> Share) -> Self {
        if is_default(&self) { Self { share: look_up(), ..self } } else { self }
    }

    /// The reverse of that.
    #[inline]
    pub(super) fn to_store_at_branch(self) -> Self {
        // With nothing to spend, it has no credit to date.
        let credited_ms = if self.share.spend() > 0 { self.credited_ms } else { 0 };
        let is_new = is_default(&Self { share: Share::UNLISTED, credited_ms, ..self });
        if is_new { Self::default() } else { self }
    }

    #[inline]
    pub(super) fn branch_rights(&self, status: &Status) -> Rights {
        self.rights(self.first_rights(status))
    }

    /// Whether the home counts this branch among the borrowers. Only then may it have free rights.
    pub(super) fn is_borrower(&self, status: &Status) -> bool {
        self.last_heard == Word::Grant
            || self.last_heard == Word::Nothing && self.first_rights(status).room > 0
    }

    /// Takes in a grant.
    pub(super) fn borrow(&mut self, rights: Rights) {
        *self = Self { last_heard: Word::Grant, ..self.without_loans() };
        self.receive(rights);
    }

    /// Gives up all free rights, and gains none until the next grant.
    pub(super) fn give_back(&mut self, status: &Status) -> Rights {
        let rights = self.branch_rights(status);
        self.give(rights);
        self.last_heard = Word::Recall;
        rights
    }

    /// Says whether it is time to ask for rights, and notes that it has.
    pub(super) fn ask_for_rights(&mut self, now_ms: u64) -> bool {
        let Loans { awaited: asks, until_ms, .. } = &mut self.loans;
        let is_due = now_ms >= *until_ms;
        if is_due {
            let pause_ms = ASK_AGAIN_MS.0 << (*asks).min(u32::BITS);
            (*asks, *until_ms) = (asks.saturating_add(1), now_ms + pause_ms.min(ASK_AGAIN_MS.1));
        }
        is_due
    }
}

/// # As it is stored
///
/// A byte of flags and the three amounts, then the share and the loans if there are any, and the time of a credit if there was one. A change leaves the length as it is.
impl Account {
    /// Without the time of a credit, and unless a merge of several pages has passed over it.
    pub const BYTES_USUAL: usize = 63;
    const BYTES_MAX: usize = 67 + CREDITED_BYTES;
    const BYTES_MIN: usize = 25;

    #[inline]
    pub fn write<'r>(&self, row: &'r mut [u8; Self::BYTES_MAX]) -> &'r [u8] {
        let end = self.write_without_time(row);
        if self.credited_ms == 0 {
            return &row[..end];
        }
        row[0] |= 16;
        row[end..][..CREDITED_BYTES]
            .copy_from_slice(&self.credited_ms.to_le_bytes()[..CREDITED_BYTES]);
        &row[..end + CREDITED_BYTES]
    }

    /// Gives the number of bytes.
    #[inline]
    fn write_without_time(&self, row: &mut [u8; Self::BYTES_MAX]) -> usize {
        let Self { owned, outgoing, incoming, share, last_heard, loans, has_line, credited_ms: _ } =
            self;
        row[0] = u8::from(*has_line) << 3 | (*last_heard as u8) << 1 | u8::from(loans.has_waiters);
        row[1..9].copy_from_slice(&owned.to_le_bytes());
        row[9..17].copy_from_slice(&outgoing.to_le_bytes());
        row[17..25].copy_from_slice(&incoming.to_le_bytes());
        if is_default(share) && is_default(loans) {
            return Self::BYTES_MIN;
        }
        row[25..27].copy_from_slice(&share.0.to_le_bytes());
        if is_default(loans) {
            return 27;
        }
        row[27..35].copy_from_slice(&loans.generation.to_le_bytes());
        row[35..43].copy_from_slice(&loans.borrowers.to_le_bytes());
        row[43..47].copy_from_slice(&loans.awaited.to_le_bytes());
        row[47..55].copy_from_slice(&loans.until_ms.to_le_bytes());
        row[55..63].copy_from_slice(&loans.large_change.to_le_bytes());
        row[63..67].copy_from_slice(&loans.absorbed_at.to_le_bytes());
        if loans.absorbed_at == 0 { Self::BYTES_USUAL } else { 67 }
    }

    #[inline]
    pub fn read(mut row: &[u8]) -> Option<Self> {
        let ([flags], mut credited) = (take(&mut row)?, [0; 8]);
        if flags & 16 != 0 {
            let (rest, time) = row.split_last_chunk::<CREDITED_BYTES>()?;
            credited[..CREDITED_BYTES].copy_from_slice(time);
            row = rest;
        }
        let owned = i64::from_le_bytes(take(&mut row)?);
        let outgoing = i64::from_le_bytes(take(&mut row)?);
        let incoming = i64::from_le_bytes(take(&mut row)?);
        let share = Share(u16::from_le_bytes(take(&mut row).unwrap_or_default()));
        let loans = match row {
            [] => Loans::default(),
            _ => Loans {
                generation: u64::from_le_bytes(take(&mut row)?),
                borrowers: u64::from_le_bytes(take(&mut row)?),
                awaited: u32::from_le_bytes(take(&mut row)?),
                until_ms: u64::from_le_bytes(take(&mut row)?),
                large_change: i64::from_le_bytes(take(&mut row)?),
                has_waiters: flags & 1 != 0,
                absorbed_at: u32::from_le_bytes(take(&mut row).unwrap_or_default()),
            },
        };
        let last_heard =
            *[Word::Nothing, Word::Grant, Word::Recall].get(usize::from(flags >> 1 & 3))?;
        let (has_line, credited_ms) = (flags & 8 != 0, u64::from_le_bytes(credited));
        Some(Self { owned, outgoing, incoming, share, last_heard, loans, has_line, credited_ms })
    }
}

/// # In format 5
impl Account {
    /// An account at a home with this status or, with none, at a branch.
    pub fn from_old(old: old::Account, home: Option<&Status>) -> Self {
        let old::Account { owned, outgoing, incoming, recall } = old;
        let account = Self { owned, outgoing, incoming, ..Self::default() };
        let Some(status @ &Status { generation, branches, .. }) = home else {
            // Without rights it waits for a grant, since the home may have no row that counts it as a borrower.
            let has_rights = account.rights(Rights::default()) != Rights::default();
            let granted = if has_rights { Word::Grant } else { Word::Nothing };
            return Self { last_heard: recall.map_or(granted, |_| Word::Recall), ..account };
        };
        let loans = match recall.filter(|it| it.generation == generation) {
            _ if branches == 0 => return account,
            Some(old::Recall { awaited, until_ms, large_change, .. }) => {
                Loans { generation, awaited, until_ms, large_change, ..Loans::default() }
            }
            None => Loans { generation, borrowers: u64::MAX, ..Loans::default() },
        };
        Self { loans, ..account }.to_store(status)
    }

    /// An account of a whole actor.
    pub fn to_old(self) -> old::Account {
        let Self { owned, outgoing, incoming, .. } = self;
        old::Account { owned, outgoing, incoming, recall: None }
    }
}

impl Rights {
    /// Whether they suffice for a change.
    pub(super) fn allow(self, change: i64) -> bool {
        if change < 0 { change >= self.spend.saturating_neg() } else { change <= self.room }
    }

    /// What is left of them after a change that they allow.
    pub(super) fn less(self, change: i64) -> Self {
        let needed = Self::needed_for(change);
        Self { spend: self.spend - needed.spend, room: self.room - needed.room }
    }

    fn needed_for(change: i64) -> Self {
        Self { spend: change.min(0).wrapping_neg(), room: change.max(0) }
    }
}

fn bit_of(branch: u32) -> u64 {
    1 << (branch % u64::BITS)
}

/// Takes the next bytes of a row.
#[inline]
pub(super) fn take<const N: usize>(row: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = row.split_first_chunk()?;
    *row = rest;
    Some(*first)
}

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[test]
fn an_account_is_read_as_it_was_written() {
    let plain = Account { owned: -1, outgoing: i64::MAX, incoming: 3, ..Account::default() };
    let (generation, borrowers, awaited, until_ms) = (4, 5 << 60, 6, 7);
    let loans = Loans {
        generation,
        borrowers,
        awaited,
        until_ms,
        large_change: 8,
        has_waiters: true,
        absorbed_at: 0,
    };
    let merged = Account { loans: Loans { absorbed_at: 9, ..loans }, has_line: true, ..plain };
    let lent = Account { share: Share::lent(9), last_heard: Word::Recall, ..plain };
    for account in [plain, lent, merged, Account { loans, ..plain }, Account { loans, ..lent }] {
        for account in [account, Account { credited_ms: CREDITED_MS_MAX - 1, ..account }] {
            assert_eq!(Account::read(account.write(&mut [0; _])), Some(account));
        }
    }
}
