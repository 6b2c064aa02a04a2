//! The rows that a migration may insert.
//!
//! Its result is stored without its maps, so a row that it inserted would be lost. But it may use `..Default::default()`, whose rows
//! are meant only for new actors. So it may insert exactly what that does, in the same order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::marker::PhantomData;

use crate::draft::{Insertion, JUDGE};

thread_local! {
    static OF_DEFAULTS: RefCell<BTreeSet<Insertion>> = const { RefCell::new(BTreeSet::new()) };
}

/// Says that a migration is running.
pub fn allow_no_others() {
    JUDGE.set(Some(|insertion, make_default| {
        let is_first = || OF_DEFAULTS.with_borrow(|all| all.contains(&insertion));
        if !is_first() {
            JUDGE.set(Some(|it, _| _ = OF_DEFAULTS.with_borrow_mut(|all| all.insert(it))));
            make_default();
            allow_no_others();
            assert!(is_first(), "a migration cannot write rows");
        }
    }));
}

/// `DefaultOf::<T>::MAKE` makes and drops the default of a `T`. A constant of its own takes precedence over that of [`NoDefault`].
pub struct DefaultOf<T>(PhantomData<T>);

impl<T: Default> DefaultOf<T> {
    /// That of a type which has a default.
    pub const MAKE: fn() = || drop(T::default());
}

/// What [`DefaultOf`] says of any other type.
pub trait NoDefault {
    /// It does nothing.
    const MAKE: fn() = || {};
}

impl<T> NoDefault for DefaultOf<T> {}
