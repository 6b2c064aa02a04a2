//! The containers and the encoding that a kernel's state is made of.

pub mod encoding;
pub mod format_7;
pub mod index;
pub mod lazy_index;
pub mod lookup;
pub mod name;

pub mod prefetch;
