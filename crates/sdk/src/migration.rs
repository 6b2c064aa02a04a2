//! Changing the shape of stored state.

use crank_abi::{Ask, Direction, FailureKind};

use crate::encoding::{Encoded, decode_stored};
use crate::schema::{schema, state_schema};
use crate::{Data, Result, host};

/// One change to the shape of an actor's root value, or of the values of one of its maps.
///
/// List a type's migrations, oldest first, in `#[actor(migrations(..))]`, and never remove one: a
/// value keeps its shape until it is next written, however long that takes. The kernel converts each
/// value as it is read, so both functions see nothing but their arguments. Every migration also
/// implements [`OldWrites`].
pub trait Migration {
    /// The map whose values change, or nothing for the root value.
    const MAP: Option<&'static str> = None;

    /// The shape as it was. Keep a copy of the old type for this.
    type Before: Data;
    /// The shape as it became: that of the next migration's `Before`, or else the one in use.
    type After: Data;

    /// Makes a new value of an old one.
    fn up(before: Self::Before) -> Result<Self::After>;

    /// Shows a new value to old code: a task that began before the upgrade, or the version before after a rollback.
    fn down(after: Self::After) -> Result<Self::Before>;
}

/// What becomes of a value's new fields when old code, which cannot see them, overwrites or removes it.
///
/// With an empty `impl`, old code may do either only if `up(down(value)) == value`. Otherwise its crank fails and
/// nothing is lost. That is all that a migration needs if its `down` loses nothing.
#[diagnostic::on_unimplemented(
    message = "the migration `{Self}` does not say what old code may do to its new fields",
    note = "write `impl crankworks::OldWrites for {Self} {{}}`; an old task, or the old version after a rollback, then cannot overwrite or remove a value whose new fields are in use",
    note = "to let it overwrite one, add `fn merge(stored: Self::After, written: Self::Before) -> Option<Self::After>`, which replaces the second parameter of `up`; what it keeps stays under its key, so if old code moves or swaps rows, return `None` for those that must stay whole",
    note = "to let it remove one, add `const ALLOW_REMOVAL: bool = true;`, which replaces `may_drop`; delete `is_move`"
)]
pub trait OldWrites: Migration {
    /// Whether old code may remove a value, or destroy its actor, so that the new fields are gone.
    ///
    /// They do not come back if that code writes the value under another key, or after an await.
    const ALLOW_REMOVAL: bool = false;

    /// What to store when old code has `written` over a `stored` value. With `None`, the rule above decides.
    ///
    /// The result stays under the same key, even if the code meant to move or swap values.
    fn merge(_stored: Self::After, _written: Self::Before) -> Option<Self::After> {
        None
    }
}

/// A migration, with its Rust types erased.
pub struct Step {
    pub(crate) convert: fn(&[u8], Direction<'_>),
    is_of_root: bool,
}

impl Step {
    /// The entry for one migration.
    pub const fn of<M: OldWrites>() -> Self {
        Self { convert: convert::<M>, is_of_root: M::MAP.is_none() }
    }

    pub(crate) fn is_of_root(&self) -> bool {
        self.is_of_root
    }
}

/// A migration's part of the manifest.
pub fn describe_migration<M: Migration>() -> crank_abi::Migration {
    let is_of_root = M::MAP.is_none();
    crank_abi::Migration {
        map: M::MAP.map(Into::into),
        before_schema: if is_of_root { state_schema::<M::Before>() } else { schema::<M::Before>() },
        after_schema: if is_of_root { state_schema::<M::After>() } else { schema::<M::After>() },
    }
}

fn convert<M: OldWrites>(value: &[u8], direction: Direction<'_>) {
    crate::first_rows::allow_no_others();
    let what = M::MAP.unwrap_or("state");
    let converted = match direction {
        Direction::Up => M::up(decode_stored(value, what)).map(|after| storable(&after, what)),
        Direction::Down => {
            M::down(decode_stored(value, what)).map(|before| storable(&before, what))
        }
        Direction::Merge { stored } => {
            let merged = M::merge(decode_stored(stored, what), decode_stored(value, what));
            Ok(merged.map(|merged| storable(&merged, what)).unwrap_or_default())
        }
        Direction::Removal => Ok(vec![M::ALLOW_REMOVAL.into()]),
    };
    match converted {
        Ok(value) => host::tell(&Ask::Return(&value)),
        Err(error) => host::fail(FailureKind::Error, error.message()),
    }
}

fn storable<T: Data>(value: &T, what: &str) -> Vec<u8> {
    Encoded::of(value).checked(what)
}
