//! Idempotency keys. Each is admitted and ended again, under its old batch, hash and age.
//!
//! Format 5 kept only a key's digest, and not its actor. So an old key has no [`KeyHome`], and stays with its kernel.

use crank_format_5::keys::{Item, OpenPage, Page, Running};
use crank_format_5::section;

use super::records::{OldRecords, damaged, decode_all};
use super::values::unchanged;
use crate::admission::keys::{Claim, KeyHome, Owner};
use crate::api::origin::Account;
use crate::state::State;
use crate::{BatchIndex, Fault, Hash, KeyDigest, Outcome, Time};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    old_window_ms: u64,
) -> Result<(), Fault> {
    for page in records.each::<[u8; 8], Page<'_>>(section::KEY_PAGES) {
        import_page(state, page?.1.items)?;
    }
    let OpenPage { pieces, clock: (clock, moved_at), .. } = records.only(section::OPEN_KEY_PAGE)?;
    import_page(state, &pieces.concat())?;
    state.keys.set_clock(Time(clock), Time(moved_at));
    state.keys.keep_expired(old_window_ms, state.head.time);

    for record in records.each(section::RUNNING_KEYS) {
        let (digest, Running { fingerprint, owner, admitted, made, account }) = record?;
        let claim = Claim {
            digest: KeyDigest(digest),
            fingerprint,
            made: made.map(Time),
            owner: unchanged(&owner)?,
        };
        state.keys.admit(claim, (account.into(), KeyHome::default()), BatchIndex(admitted));
    }
    Ok(())
}

fn import_page(state: &mut State, items: &[u8]) -> Result<(), Fault> {
    let now = state.head.time;
    let (keys, malformed) = (&mut state.keys, || damaged("a page of keys is out of order"));
    let (mut outcome, mut owner, mut account) = (None, Owner::default(), Account::default());
    // What was sent to other kernels' keys is backpressure.
    let items = decode_all::<Item>(items)?.into_iter().filter(|it| !matches!(it, Item::Sent(..)));
    let mut items = items.peekable();
    while let Some(first) = items.next() {
        let Item::Batch(batch, clock, hash) = first else { return Err(malformed()) };
        while let Some(item) = items.next_if(|it| !matches!(it, Item::Batch(..))) {
            match item {
                Item::Outcome(next) => outcome = Some(Outcome::from(next)),
                Item::Owner(next) => owner = unchanged(&next)?,
                Item::Large(of, _) => account = of.into(),
                Item::Sent(..) | Item::Batch(..) => {}
                Item::Key { digest, fingerprint, batches_run, ahead_ms } => {
                    // If it is a UUIDv7, it was made no later than this.
                    let made = Some(Time(now.0.saturating_add(ahead_ms)));
                    let (digest, fingerprint) =
                        (KeyDigest(digest), u64::from_le_bytes(fingerprint));
                    let admitted =
                        BatchIndex(batch.checked_sub(batches_run).ok_or_else(malformed)?);
                    keys.admit(
                        Claim { digest, fingerprint, made, owner },
                        (account, KeyHome::default()),
                        admitted,
                    );
                    keys.end(digest, BatchIndex(batch), outcome.clone().ok_or_else(malformed)?);
                }
            }
        }
        keys.set_clock(Time(clock), now);
        keys.finish_batch(now, Hash(hash))?;
    }
    Ok(())
}
