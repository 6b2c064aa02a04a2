//! Limits that a child process puts on itself.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Lowers one of this process's limits for good. One that is lower already stays, since raising it takes a privilege.
pub fn lower_limit(resource: Resource, most: u64) -> io::Result<()> {
    let limit = Some(getrlimit(resource).current.map_or(most, |it| it.min(most)));
    Ok(setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}

#[test]
fn a_limit_is_never_raised() {
    lower_limit(Resource::Core, 0).unwrap();
    lower_limit(Resource::Core, 1 << 20).unwrap();
    assert_eq!(getrlimit(Resource::Core).maximum, Some(0));
}
