//! Makes a secret of `{{secret:NAME}}` in a literal that is given to `.header(..)`, as apps once wrote it.
//!
//! Only the author can write a literal. No other text is ever searched for a secret.

use proc_macro2::{Span, TokenStream, TokenTree};
use quote::{ToTokens, quote_spanned};
use syn::{ImplItemFn, LitStr, parse_quote};

use crate::tokens::{is_punct, regroup};

pub fn convert_literals(function: &mut ImplItemFn) {
    if let Some(converted) = convert(function.block.to_token_stream(), false) {
        function.block = parse_quote!(#converted);
    }
}

/// Nothing, if there is no such literal.
fn convert(text: TokenStream, is_header: bool) -> Option<TokenStream> {
    let mut tokens = Vec::from_iter(text);
    let end = tokens.len() - usize::from(tokens.last().is_some_and(|it| is_punct(it, ',')));
    if let (true, [name @ .., comma, value]) = (is_header, &tokens[..end])
        && is_punct(comma, ',')
        && let Ok(literal) = syn::parse2::<LitStr>(value.to_token_stream())
    {
        let value = secrets_in(&literal.value(), literal.span())?;
        return Some(quote_spanned!(literal.span()=> #(#name)*, #value));
    }
    let mut is_converted = false;
    for place in 0..tokens.len() {
        let (before, [TokenTree::Group(group), ..]) = tokens.split_at_mut(place) else { continue };
        let is_header = matches!(before, [.., dot, TokenTree::Ident(name)] if is_punct(dot, '.') && name == "header");
        if let Some(inside) = convert(group.stream(), is_header) {
            (*group, is_converted) = (regroup(group, inside), true);
        }
    }
    is_converted.then(|| tokens.into_iter().collect())
}

fn secrets_in(text: &str, span: Span) -> Option<TokenStream> {
    let (before, rest) = text.split_once("{{secret:")?;
    let (name, after) = rest.split_once("}}")?;
    let after = secrets_in(after, span).unwrap_or_else(|| after.to_token_stream());
    Some(quote_spanned!(span=> #before + ::crankworks::secret(#name) + #after))
}

#[test]
fn only_a_headers_literal_is_converted() {
    let converted = |text: &str| convert(text.parse().unwrap(), false).map(|it| it.to_string());
    let expected =
        quote::quote!(f(it.header("key", "Bearer " + ::crankworks::secret("pay") + ";")));
    assert_eq!(
        converted(r#"f(it.header("key", "Bearer {{secret:pay}};",))"#),
        Some(expected.to_string())
    );
    assert_eq!(
        converted(r#"it.header("memo", &memo).body("{{secret:pay}}").header("a", "b")"#),
        None
    );
}
