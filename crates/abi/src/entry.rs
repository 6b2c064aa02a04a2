//! What the host tells the guest as a crank starts.

use serde::{Deserialize, Serialize};

use crate::{CallId, Failure};

/// Why the guest is being run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// Return the encoded [`Manifest`](crate::Manifest). Run once, when the module is installed.
    Describe,
    /// One delivery to, or one view of, an actor.
    Deliver {
        /// The actor and its surroundings.
        #[serde(borrow)]
        scene: Scene<'a>,
        /// What is being delivered.
        #[serde(borrow)]
        cause: Cause<'a>,
        /// Whether the task's next effect is a conflict: see [`Watch`](crate::Ask::Watch). It is the entry's last byte.
        is_overtaken: bool,
    },
    /// Return one stored value in the next shape, or the one before. It runs in pristine memory, and
    /// may ask only `Return`, `Fail` and `Log`.
    Migrate(#[serde(borrow)] Conversion<'a>),
}

/// One value, to be taken across one [`Migration`](crate::Migration).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversion<'a> {
    /// The type whose state it is.
    pub actor_type: &'a str,
    /// The migration's place among all of that type's, from 0.
    pub migration: u32,
    /// The value.
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
    /// Which way.
    #[serde(borrow)]
    pub direction: Direction<'a>,
}

/// What is asked of a migration.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction<'a> {
    /// The value in the new shape.
    Up,
    /// The value in the old shape, for a task that began before the upgrade, or after a rollback.
    Down,
    /// Old code has written the value over one of the new shape. The result is what to store, in the new shape, or no
    /// bytes if the migration does not say.
    Merge {
        /// The value that was there.
        #[serde(with = "serde_bytes")]
        stored: &'a [u8],
    },
    /// Whether old code may remove values together with their new fields. There is no value, and the result is a `bool` in postcard.
    Removal,
}

/// What every crank is told, whatever it delivers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scene<'a> {
    /// The actor being run.
    #[serde(borrow)]
    pub actor: Address<'a>,
    /// The batch's time, in milliseconds since the Unix epoch.
    pub now_ms: u64,
    /// The actor's root value, if it has one.
    #[serde(borrow, with = "serde_bytes")]
    pub root: Option<&'a [u8]>,
}

/// What a crank delivers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause<'a> {
    /// Start a method or a view, in pristine memory.
    Start {
        /// Who asks, as stamped by the kernel.
        #[serde(borrow)]
        caller: Caller<'a>,
        /// The method's name.
        method: &'a str,
        /// Its argument.
        #[serde(with = "serde_bytes")]
        argument: &'a [u8],
    },
    /// Resume a task, in the memory that it left, because one of its calls or sleeps has ended.
    Resume {
        /// Which one.
        call: CallId,
        /// The callee's result. A sleep ends with no bytes.
        #[serde(borrow)]
        reply: Result<&'a [u8], Failure>,
    },
    /// The same for several, in the order in which they ended. Only for a task that has asked for
    /// [`Together`](crate::Ask::Together).
    ResumeAll(#[serde(borrow)] Vec<(CallId, Result<&'a [u8], Failure>)>),
}

/// An actor's name: `type/id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address<'a> {
    /// The actor's type, as the manifest names it.
    pub actor_type: &'a str,
    /// Which actor of that type.
    pub id: &'a str,
}

/// Who sent a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller<'a> {
    /// A client, by its principal. The principal is empty where the cluster has no tokens.
    Client(&'a str),
    /// Another actor, or this one through a timer.
    Actor(#[serde(borrow)] Address<'a>),
}
