//! The names of branches.
//!
//! A split actor has a branch on every kernel. A branch is an ordinary actor of the same type, in a vat
//! of its own, whose id names its kernel: `firm/ada@branch-3` is the branch of `firm/ada` on kernel 3.
//! Such ids are reserved in every type, so that an upgrade can make a type split without moving any actor.

use serde::{Deserialize, Serialize};

const MARK: &str = "@branch-";

/// The id of an actor's branch on a kernel.
pub fn branch_id(id: &str, kernel: u32) -> String {
    let mut branch = String::with_capacity(id.len() + BRANCH_SUFFIX_BYTES_MAX);
    branch.push_str(id);
    branch.push_str(MARK);
    push_number(&mut branch, kernel);
    branch
}

fn push_number(text: &mut String, number: u32) {
    if number >= 10 {
        push_number(text, number / 10);
    }
    text.push(char::from(b'0' + (number % 10) as u8));
}

/// How much longer a branch's id can be than its actor's.
pub const BRANCH_SUFFIX_BYTES_MAX: usize = MARK.len() + 5;

/// If this is a branch's id, the id of its actor and the number of its kernel.
#[inline(always)]
pub fn parse_branch_id(id: &str) -> Option<(&str, u32)> {
    // Every call and every caller is asked this, and nearly all end here: a branch's id has an `h` and a hyphen in its last eight bytes.
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let end = u64::from_le_bytes(*id.as_bytes().last_chunk()?);
    let has = |byte: u8| {
        let others = end ^ (ONES * u64::from(byte));
        others.wrapping_sub(ONES) & !others & ONES << 7 != 0
    };
    (has(b'h') && has(b'-')).then(|| split_branch_id(id))?
}

#[inline(never)]
fn split_branch_id(id: &str) -> Option<(&str, u32)> {
    let (mut rest, mut kernel, mut unit, mut first) = (id.as_bytes(), 0, 1, 0);
    while let [before @ .., digit @ b'0'..=b'9'] = rest
        && unit <= 10_000
    {
        first = u32::from(digit - b'0');
        (rest, kernel, unit) = (before, kernel + unit * first, 10 * unit);
    }
    let home = id.get(..rest.strip_suffix(MARK.as_bytes())?.len())?;
    ((unit == 10 || first != 0) && kernel <= u16::MAX.into()).then_some((home, kernel))
}

/// The id of the actor that an id belongs to: the id itself, unless it is a branch's.
#[inline]
pub fn home_id(id: &str) -> &str {
    parse_branch_id(id).map_or(id, |(home, _)| home)
}

/// Where the nearest part of an actor is, seen from the kernel that asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
    /// It lives on this kernel.
    Here,
    /// It would live on this kernel, but has nothing stored.
    Absent,
    /// It lives on another kernel, and has no branch on this one.
    Elsewhere,
    /// It has a branch on this kernel, whose number this is.
    Branch(u32),
}

#[test]
fn a_branch_has_exactly_one_id() {
    for kernel in [0, 7, 10, 999, 65_535] {
        assert_eq!(parse_branch_id(&branch_id("a1", kernel)), Some(("a1", kernel)));
    }
    for id in [
        "",
        "7",
        "a@7",
        "a@branch-",
        "a@branch-07",
        "a@branch-65536",
        "a@branch-+1",
        "a@branch-100001",
    ] {
        assert_eq!(parse_branch_id(id), None, "{id}");
    }
}
