//! What a method's return type means: whether it can fail, leaves the answering to another, or makes the state.
//!
//! A macro sees only spelling, and an alias hides a `Result` from it. So `#[actor]` asks the compiler: [`Probe`] turns the
//! type into constants, and those choose among the implementations of the traits here.

use std::marker::PhantomData;

use crate::{Actor, Answer, Error, Result, root};

/// Says what `R` is, in a method of the actor `A`. A constant of its own takes precedence over that of [`Ordinary`].
pub struct Probe<A, R>(PhantomData<(A, R)>);

/// What [`Probe`] says of any other type.
pub trait Ordinary {
    /// Whether it is a `Result`.
    const IS_RESULT: bool = false;
    /// Whether it is an `Answer`, or a `Result` of one.
    const IS_ANSWER: bool = false;
    /// Whether it is the actor's state, or a `Result` of that.
    const IS_ACTOR: bool = false;
    /// Whether it is a wrapper around a `Result`.
    const HIDES_RESULT: bool = false;
    /// Whether it is a wrapper around the actor's state, or a `Result` of one.
    const HIDES_ACTOR: bool = false;
}

impl<A, R> Ordinary for Probe<A, R> {}

macro_rules! probes {
    ($(<$($parameter:ident),*> $returned:ty: $constant:ident;)*) => {$(
        impl<$($parameter),*> Probe<A, $returned> {
            /// See [`Ordinary`].
            pub const $constant: bool = true;
        }
    )*};
}

probes! {
    <A, T, E> Result<T, E>: IS_RESULT;
    <A, T> Answer<T>: IS_ANSWER;
    <A, T, E> Result<Answer<T>, E>: IS_ANSWER;
    <A> A: IS_ACTOR;
    <A, E> Result<A, E>: IS_ACTOR;
    <A, T, E> Option<Result<T, E>>: HIDES_RESULT;
    <A, T, E> Box<Result<T, E>>: HIDES_RESULT;
    <A, T, E> Answer<Result<T, E>>: HIDES_RESULT;
    <A> Option<A>: HIDES_ACTOR;
    <A> Box<A>: HIDES_ACTOR;
    <A> Answer<A>: HIDES_ACTOR;
    <A, E> Result<Option<A>, E>: HIDES_ACTOR;
    <A, E> Result<Box<A>, E>: HIDES_ACTOR;
    <A, E> Result<Answer<A>, E>: HIDES_ACTOR;
}

/// What a method may fail with.
#[diagnostic::on_unimplemented(
    message = "a method cannot fail with a `{Self}`",
    note = "an `Err` takes back the method's writes, and tells its caller why in words: use \
            `crankworks::Error`, or implement `std::error::Error` for `{Self}`"
)]
pub trait Fails: Into<Error> {}

#[diagnostic::do_not_recommend]
impl<E: Into<Error>> Fails for E {}

/// A return type, taken apart.
pub trait Returned<const IS_RESULT: bool, const IS_ANSWER: bool> {
    /// What it holds if all goes well.
    type Value;
    /// What it fails with.
    type Error;

    /// The same in its most general form.
    fn spell_out(self) -> Result<Answer<Self::Value>, Self::Error>;
}

impl<T> Returned<false, false> for T {
    type Value = T;
    type Error = Error;

    fn spell_out(self) -> Result<Answer<T>> {
        Ok(Answer::Value(self))
    }
}

impl<T> Returned<false, true> for Answer<T> {
    type Value = T;
    type Error = Error;

    fn spell_out(self) -> Result<Self> {
        Ok(self)
    }
}

impl<T, E> Returned<true, false> for Result<T, E> {
    type Value = T;
    type Error = E;

    fn spell_out(self) -> Result<Answer<T>, E> {
        self.map(Answer::Value)
    }
}

impl<T, E> Returned<true, true> for Result<Answer<T>, E> {
    type Value = T;
    type Error = E;

    fn spell_out(self) -> Self {
        self
    }
}

/// Gives a method's error the one type that callers know.
pub fn with_error<T, E: Fails>(result: Result<T, E>) -> Result<T> {
    result.map_err(E::into)
}

/// The value of a method with no `self`. It is for the caller, unless the method is a constructor.
pub trait Made<const IS_CONSTRUCTOR: bool>: Sized {
    /// What the caller gets.
    type Told;

    /// Runs the method.
    fn make(method: impl FnOnce() -> Result<Answer<Self>>) -> Result<Answer<Self::Told>>;
}

impl<T> Made<false> for T {
    type Told = T;

    fn make(method: impl FnOnce() -> Result<Answer<T>>) -> Result<Answer<T>> {
        method()
    }
}

impl<A: Actor> Made<true> for A {
    type Told = ();

    fn make(method: impl FnOnce() -> Result<Answer<A>>) -> Result<Answer<()>> {
        let construct = || match method()? {
            Answer::Value(state) => Ok(state),
            _ => unreachable!("a constructor returns no `Answer`"),
        };
        root::create(construct).map(Answer::Value)
    }
}

/// How an actor with no stored state begins.
#[diagnostic::on_unimplemented(
    message = "nothing says how a `{Self}` actor begins",
    note = "derive `Default`, or write a constructor: a `#[public]` method that returns `Self`"
)]
pub trait Begins<const HAS_CONSTRUCTOR: bool>: Sized {
    /// Its state, unless a constructor has to make that.
    fn initial() -> Option<Self>;
}

#[diagnostic::do_not_recommend]
impl<A: Default> Begins<false> for A {
    fn initial() -> Option<A> {
        Some(A::default())
    }
}

#[diagnostic::do_not_recommend]
impl<A> Begins<true> for A {
    fn initial() -> Option<A> {
        None
    }
}
