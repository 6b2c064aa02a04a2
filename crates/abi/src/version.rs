//! How a module says which version of this interface it was built for.
//!
//! It answers [`Entry::Describe`](crate::Entry) with its manifest and then [`VERSION_MARK`]. That entry, the
//! [`Ask::Return`](crate::Ask) that answers it and the place of the mark are the same in every version, so a
//! host can tell a module of another version before it reads anything else.

/// The version of this interface. A host runs only modules that were built for its own.
pub const VERSION: u8 = 4;

/// What follows a module's manifest.
pub const VERSION_MARK: [u8; 4] = [b'a', b'b', b'i', VERSION];

/// Stands between those two if the module puts [`Ask::ReadTime`](crate::Ask).
pub const REPORTS_TIME: u8 = 1;

/// The version that a module's description names, and its manifest. The first version had no mark.
pub fn split_version(description: &[u8]) -> (u8, &[u8]) {
    match description {
        [manifest @ .., b'a', b'b', b'i', version] => (*version, manifest),
        manifest => (1, manifest),
    }
}
