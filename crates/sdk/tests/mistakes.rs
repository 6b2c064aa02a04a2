//! Mistakes that must not compile, and what their authors are told.
//!
//! After a change of wording or of compiler, run with `TRYBUILD=overwrite` and read the difference.

#[test]
fn mistakes_do_not_compile() {
    trybuild::TestCases::new().compile_fail("tests/mistakes/*.rs");
}
