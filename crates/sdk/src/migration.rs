//! Changing the shape of stored state.

use crank_abi::{Ask, Direction, FailureKind};

use crate::encoding::{Encoded, decode_stored};
use crate::schema::schema;
use crate::{Data, Result, host};

/// One change to the shape of an actor's root value, or of the values of one of its maps.
///
/// List a type's migrations, oldest first, in `#[actor(migrations(..))]`, and never remove one: a
/// value keeps its shape until it is next written, however long that takes. The kernel converts each
/// value as it is read, so both functions see nothing but their arguments.
pub trait Migration {
    /// The map whose values change, or nothing for the root value.
    const MAP: Option<&'static str> = None;

    /// The shape as it was. Keep a copy of the old type for this.
    type Before: Data;
    /// The shape as it became: that of the next migration's `Before`, or else the one in use.
    type After: Data;

    /// Makes a new value of an old one.
    ///
    /// A task that began before the upgrade writes old values. If one takes the place of a new value,
    /// that is `replaced`: carry over from it whatever the old shape cannot say.
    fn up(before: Self::Before, replaced: Option<Self::After>) -> Result<Self::After>;

    /// Shows a new value to old code: such a task, or the version before after a rollback.
    fn down(after: Self::After) -> Result<Self::Before>;

    /// Whether a row that such a task adds to the map is one that it has taken out, under a new key.
    /// If so, `up` is shown the taken row as `replaced`.
    ///
    /// With no answer, a value that is unchanged has moved, and for any other [`may_drop`](Self::may_drop) is asked.
    fn is_move(_taken: Self::Before, _added: Self::Before) -> Option<bool> {
        None
    }

    /// Whether such a task may drop what the old shape cannot say of a value, when it reads the value and then removes it
    /// or destroys the actor. The task may have copied the rest of it anywhere.
    ///
    /// If not, the task is held back. A value that `up` can make again from `down` has nothing to lose, and is not asked about.
    fn may_drop(_value: Self::After) -> bool {
        false
    }
}

/// A migration, with its Rust types erased.
pub struct Step {
    pub(crate) convert: fn(&[u8], Direction<'_>),
    describe: fn() -> crank_abi::Migration,
}

impl Step {
    /// The entry for one migration.
    pub const fn of<M: Migration>() -> Self {
        Self { convert: convert::<M>, describe: describe::<M> }
    }

    /// Its part of the manifest.
    pub fn describe(&self) -> crank_abi::Migration {
        (self.describe)()
    }
}

fn describe<M: Migration>() -> crank_abi::Migration {
    crank_abi::Migration {
        map: M::MAP.map(Into::into),
        before_schema: schema::<M::Before>(),
        after_schema: schema::<M::After>(),
    }
}

fn convert<M: Migration>(value: &[u8], direction: Direction<'_>) {
    let what = M::MAP.unwrap_or("state");
    let converted = match direction {
        Direction::Up { replaced } => {
            let replaced = replaced.map(|replaced| decode_stored(replaced, what));
            M::up(decode_stored(value, what), replaced).map(|after| storable(&after, what))
        }
        Direction::Down => {
            M::down(decode_stored(value, what)).map(|before| storable(&before, what))
        }
        Direction::Moved { taken } => {
            let is_move = M::is_move(decode_stored(taken, what), decode_stored(value, what));
            Ok(is_move.map_or(vec![0], |is_move| vec![1, is_move.into()]))
        }
        Direction::Dropped => Ok(vec![M::may_drop(decode_stored(value, what)).into()]),
    };
    match converted {
        Ok(value) => host::tell(&Ask::Return(&value)),
        Err(error) => host::fail(FailureKind::Error, error.message()),
    }
}

fn storable<T: Data>(value: &T, what: &str) -> Vec<u8> {
    Encoded::of(value).checked(what)
}
