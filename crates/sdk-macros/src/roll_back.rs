//! Tells the SDK which method a `ctx.roll_back(..)` stands in. Its `roll_back.rs` has the rule.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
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
    let (mut tokens, mut is_signed, mut helper) = (Vec::from_iter(text), false, None);
    for place in 0..tokens.len() {
        let (before, [token, ..]) = tokens.split_at_mut(place) else { break };
        let was_in_helper = helper.is_some();
        helper = Helper::after(helper, before.last(), token);
        let (TokenTree::Group(group), false) = (token, was_in_helper) else { continue };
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

/// Code in a method's body that is not the method's own.
#[derive(Clone, Copy)]
enum Helper {
    /// An `async` block or an inner function, which ends with its braces.
    Block,
    /// Where it ends is not known, but its statement does.
    Closure,
}

impl Helper {
    /// The one that is open after a token.
    fn after(open: Option<Self>, before: Option<&TokenTree>, token: &TokenTree) -> Option<Self> {
        let is_word = |it: &TokenTree, word| matches!(it, TokenTree::Ident(it) if it == word);
        let begins_value = before.is_none_or(|it| {
            is_punct(it, ',') || is_punct(it, '=') || is_word(it, "async") || is_word(it, "move")
        });
        match (open, token) {
            _ if is_punct(token, ';') => None,
            _ if begins_value && is_punct(token, '|') => Some(Self::Closure),
            (Some(Self::Block), TokenTree::Group(it)) if it.delimiter() == Delimiter::Brace => None,
            (None, _) if is_word(token, "async") || is_word(token, "fn") => Some(Self::Block),
            _ => open,
        }
    }
}

#[test]
fn only_a_methods_own_calls_are_signed() {
    let is_signed = |text| sign(text, &parse_quote!(ctx), "A::b").is_some();
    assert!(is_signed(quote!(let Ok(n) = async { 1 }.await else { return ctx.roll_back(1) };)));
    assert!(is_signed(quote!(
        fn one() -> u8 {
            1
        },
        ctx.roll_back(one())
    )));
    assert!(!is_signed(quote!(async move { ctx.roll_back(1) }.await)));
    assert!(!is_signed(quote!(let it = move || if a { 1 } else { ctx.roll_back(1) };)));
    assert!(!is_signed(quote!(let it = async |a| if a { 1 } else { ctx.roll_back(1) };)));
}
