//! `#[isolated]` and `#[overlapping]`, one of which every `async` method must have.

use syn::{Attribute, Error, ImplItemFn, Result, parse_quote};

const CHOOSE: &str = "\
other deliveries run on this actor while an `async` method waits, so it must have one of two marks:
  #[isolated]     if another delivery writes the actor after this method has read it, the method fails
                  with a conflict at its next write, call, send, fetch, hold or apply. Choose this if in doubt.
  #[overlapping]  it never meets a conflict. Choose this if many must run at once on one actor, and only if
                  it relies on nothing that it read before an await and that may have changed since.";

/// Takes the marks off a function, and has an isolated one say so as it begins.
pub fn apply(function: &mut ImplItemFn, is_method: bool) -> Result<()> {
    let is_mark = |it: &mut Attribute| {
        ["isolated", "overlapping"].iter().any(|mark| it.path().is_ident(mark))
    };
    let marks: Vec<_> = function.attrs.extract_if(.., is_mark).collect();
    let waits = is_method && function.sig.asyncness.is_some();
    match &marks[..] {
        [] if waits => Err(Error::new_spanned(&function.sig.ident, CHOOSE)),
        [] => Ok(()),
        [mark, ..] if !waits => {
            let advice = "only an `async` method that is `#[public]` or `#[internal]` takes this \
                          mark: remove it";
            Err(Error::new_spanned(mark, advice))
        }
        [mark] => {
            if mark.meta.require_path_only()?.is_ident("isolated") {
                function.block.stmts.insert(0, parse_quote!(::crankworks::__private::isolate();));
            }
            Ok(())
        }
        [_, second, ..] => {
            Err(Error::new_spanned(second, "a method is either `#[isolated]` or `#[overlapping]`"))
        }
    }
}
