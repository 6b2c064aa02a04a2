//! Cargo sees a change to a file that is carried, but not a new file beside it.

fn main() {
    for folder in ["templates", "../abi/src", "../sdk/src", "../sdk-macros/src", "../test-kit/src"]
    {
        println!("cargo::rerun-if-changed={folder}");
    }
}
