//! Small helps for reading and rewriting a function's tokens.

use proc_macro2::{Group, TokenStream, TokenTree};

pub fn is_punct(token: &TokenTree, wanted: char) -> bool {
    matches!(token, TokenTree::Punct(it) if it.as_char() == wanted)
}

/// The same brackets, at the same place, around other tokens.
pub fn regroup(group: &Group, inside: TokenStream) -> Group {
    let mut new = Group::new(group.delimiter(), inside);
    new.set_span(group.span());
    new
}
