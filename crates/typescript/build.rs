//! Cargo sees a change to a file that is carried, but not a new file beside it.

fn main() {
    println!("cargo::rerun-if-changed=compiler");
    println!("cargo::rerun-if-changed=kit");
    println!("cargo::rerun-if-changed=sdk");
}
