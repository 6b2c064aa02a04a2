//! Versioned values that mean nothing to the kernel.
//!
//! The cluster map lives here, in a kernel of its own that hosts no vats. It is native, not an actor,
//! so that a cluster can form before anything has been compiled to WebAssembly. All that it offers is
//! compare-and-set on the whole, and "what has changed since".

use bytes::Bytes;

use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Code, Fault, Problem, Revision, Versioned};

/// Invariant: `version` is the highest among the values, none of which is ever removed.
pub(crate) struct Registry {
    values: Table<Bytes, (u64, Bytes)>,
    version: u64,
}

impl Registry {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let values: Table<_, (u64, _)> = Table::restore(Section::Registry, saved)?;
        let version = values.range(..).map(|(_, (version, _))| *version).max().unwrap_or(0);
        Ok(Self { values, version })
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Writes all of the values, unless another revision has come first.
    pub fn revise(&mut self, Revision { after, values }: &Revision) -> Result<(), Problem> {
        if *after != self.version || values.iter().any(|it| it.version <= *after) {
            let detail = format!("the registry is at version {}, not {after}", self.version);
            return Err(Problem::new(Code::Conflict, detail));
        }
        for Versioned { key, version, value } in values.iter().cloned() {
            self.values.insert(key, (version, value));
        }
        self.version = values.iter().map(|it| it.version).fold(*after, u64::max);
        Ok(())
    }

    pub fn since(&self, after: u64) -> Revision {
        let newer = self.values.range(..).filter(|(_, (version, _))| *version > after);
        let values = newer.map(|(key, (version, value))| Versioned {
            key: key.clone(),
            version: *version,
            value: value.clone(),
        });
        Revision { after, values: values.collect() }
    }
}

impl Part for Registry {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.values.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { values, version } = self;
        values.list(listing);
        listing.unsaved("Registry::version", || version);
    }
}

#[test]
fn of_two_revisions_of_one_version_only_the_first_is_taken() {
    let write = |after, key: &'static str, value: &'static str| {
        let written = Versioned { key: key.into(), version: after + 1, value: value.into() };
        Revision { after, values: vec![written] }
    };
    let mut registry = Registry::restore(&mut Saved::default()).unwrap();
    registry.revise(&write(0, "a", "first")).unwrap();
    assert_eq!(registry.revise(&write(0, "a", "second")).unwrap_err().code, Code::Conflict);
    registry.revise(&write(1, "b", "third")).unwrap();

    let mut listing = Listing::default();
    registry.list(&mut listing);
    let restored = Registry::restore(&mut Saved::new(listing.records)).unwrap();
    assert_eq!((restored.version(), restored.since(1)), (2, write(1, "b", "third")));
    assert_eq!(restored.since(0).values[0].value, "first");
}
