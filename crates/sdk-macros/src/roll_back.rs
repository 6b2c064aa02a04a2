//! Tells the SDK which method a `ctx.roll_back(..)` stands in. Its `roll_back.rs` has the rule.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{FnArg, Ident, ImplItemFn, Pat, Type, parse_quote};

use crate::method::is_context;
use crate::tokens::{is_punct, regroup};

/// The name by which the SDK knows a method.
pub fn path_of(actor: &Type, method: &Ident) -> String {
    format!("{}::{method}", actor.to_token_stream())
}

/// The name under which a function takes its context.
pub fn context_of(function: &ImplItemFn) -> Option<&Ident> {
    function.sig.inputs.iter().find_map(|input| match input {
        FnArg::Typed(input) if is_context(&input.ty) => match &*input.pat {
            Pat::Ident(name) => Some(&name.ident),
            _ => None,
        },
        _ => None,
    })
}

/// Adds the method's name to each such call in its own body.
pub fn sign_calls(actor: &Type, function: &mut ImplItemFn) {
    let Some(context) = context_of(function) else { return };
    let path = path_of(actor, &function.sig.ident);
    if let Some(signed) = sign(function.block.to_token_stream(), context, &path) {
        function.block = parse_quote!(#signed);
    }
}

/// Nothing, if there is no such call. Closures, `async` blocks and inner functions are helpers like any other.
fn sign(text: TokenStream, context: &Ident, path: &str) -> Option<TokenStream> {
    let (mut tokens, mut is_signed, mut is_in_helper) = (Vec::from_iter(text), false, false);
    for place in 0..tokens.len() {
        let (before, [token, ..]) = tokens.split_at_mut(place) else { break };
        // Where a closure ends is not known, but its statement does.
        is_in_helper = begins_helper(before.last(), token) || is_in_helper && !is_punct(token, ';');
        let (TokenTree::Group(group), false) = (token, is_in_helper) else { continue };
        let mut inside = sign(group.stream(), context, path);
        if let [.., TokenTree::Ident(owner), dot, TokenTree::Ident(name)] = before
            && owner == context
            && is_punct(dot, '.')
            && name == "roll_back"
        {
            *name = Ident::new("roll_back_in", name.span());
            let value = inside.unwrap_or_else(|| group.stream());
            inside = Some(quote!(#path, #value));
        }
        if let Some(inside) = inside {
            (*group, is_signed) = (regroup(group, inside), true);
        }
    }
    is_signed.then(|| tokens.into_iter().collect())
}

fn begins_helper(before: Option<&TokenTree>, token: &TokenTree) -> bool {
    let begins_value = before.is_none_or(|it| is_punct(it, ',') || is_punct(it, '='));
    let is_keyword =
        matches!(token, TokenTree::Ident(it) if it == "async" || it == "move" || it == "fn");
    is_keyword || begins_value && is_punct(token, '|')
}
