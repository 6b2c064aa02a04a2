//! A module's file, of which all kernels in a process share one copy.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Deserializer, Serialize};

use crate::Fault;
use crate::checkpoint::stored::Stored;

/// Every file that some kernel holds. Sharing changes no result, since only equal bytes are shared.
static FILES: Mutex<Vec<Weak<[u8]>>> = Mutex::new(Vec::new());

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub(crate) struct ModuleFile(Stored);

impl ModuleFile {
    pub fn new(wasm: &[u8]) -> Self {
        let mut files = FILES.lock().unwrap_or_else(PoisonError::into_inner);
        files.retain(|file| file.strong_count() > 0);
        let shared = files.iter().filter_map(Weak::upgrade).find(|file| **file == *wasm);
        Self(Stored::new(shared.unwrap_or_else(|| {
            let file = Arc::from(wasm);
            files.push(Arc::downgrade(&file));
            file
        })))
    }

    /// The bytes, if they are still what was installed.
    pub fn read(&self) -> Result<&[u8], Fault> {
        Ok(self.0.read()?)
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.0.check()
    }
}

impl<'de> Deserialize<'de> for ModuleFile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::new)
    }
}

#[test]
fn equal_files_are_one_copy() {
    let [one, same, other] = [b"module a", b"module a", b"module b"].map(|it| ModuleFile::new(it));
    assert!(std::ptr::eq(one.read().unwrap(), same.read().unwrap()));
    assert_eq!(other.read().unwrap(), b"module b");
}
