//! Which of its actor's fields a method uses, if its text shows that.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use syn::ext::IdentExt;

/// Nothing unless every `self` in the body is followed by the name of a field. No macro can bring in a `self` of its own.
pub fn used_fields(body: TokenStream) -> Option<Vec<String>> {
    let (tokens, mut fields) = (Vec::from_iter(body), Vec::new());
    for (place, token) in tokens.iter().enumerate() {
        match token {
            TokenTree::Group(group) => fields.extend(used_fields(group.stream())?),
            TokenTree::Ident(word) if word == "self" => fields.push(field(&tokens[place + 1..])?),
            _ => {}
        }
    }
    fields.sort_unstable();
    fields.dedup();
    Some(fields)
}

fn field(after_self: &[TokenTree]) -> Option<String> {
    let [TokenTree::Punct(dot), TokenTree::Ident(name), rest @ ..] = after_self else {
        return None;
    };
    let is_call = match rest.first() {
        Some(TokenTree::Group(group)) => group.delimiter() == Delimiter::Parenthesis,
        Some(TokenTree::Punct(mark)) => mark.as_char() == ':',
        _ => false,
    };
    (dot.as_char() == '.' && !is_call).then(|| name.unraw().to_string())
}
