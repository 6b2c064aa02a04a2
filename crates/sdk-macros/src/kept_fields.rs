//! Has the SDK shown the fields before and after each `keep_on_failure` whose closure names the state.
//!
//! The fields are stored together as their step ends, so it could not otherwise tell a kept change from the one that an undo is
//! for. This goes by tokens. A call that it leaves as it is builds only if its closure holds no `&mut`.

use proc_macro2::{Group, Ident, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{ExprClosure, FnArg, ImplItemFn, Pat};

use crate::used_fields::fields_of;

#[derive(Clone, Copy)]
enum Scope<'a> {
    /// A step, whose state has this name.
    Step(&'a str),
    NoStep,
    Unknown,
}

pub fn show(function: &mut ImplItemFn) {
    let body = function.block.to_token_stream();
    if find("keep_on_failure", body.clone()).is_none() {
        return;
    }
    let scope =
        match function.sig.inputs.iter().find(|it| find("mut", it.to_token_stream()).is_some()) {
            Some(FnArg::Receiver(_)) => Scope::Step("self"),
            Some(_) if function.sig.asyncness.is_none() => Scope::Unknown,
            _ if has_hidden_step(body.clone()) => Scope::Unknown,
            _ => Scope::NoStep,
        };
    if let Ok(block) = syn::parse2(rewrite(body, scope)) {
        function.block = block;
    }
}

fn rewrite(stream: TokenStream, scope: Scope<'_>) -> TokenStream {
    let mut tokens = Vec::new();
    for token in stream {
        let TokenTree::Group(group) = token else {
            tokens.push(token);
            continue;
        };
        let (is_loan, lent) = (calls(&tokens, "with"), || state_of(&group));
        let state = is_loan.then(lent).flatten();
        let inner =
            if is_loan { state.as_deref().map_or(Scope::Unknown, Scope::Step) } else { scope };
        let (mut inside, mut after) = (rewrite(group.stream(), inner), TokenStream::new());
        match scope {
            _ if !calls(&tokens, "keep_on_failure") => {}
            Scope::Step(name) => {
                let moves =
                    group.stream().into_iter().next().is_some_and(|it| it.to_string() == "move");
                if let Some(state) = find(name, group.stream()).filter(|_| !moves) {
                    let sdk = quote!(::crankworks::__private);
                    let used = fields_of(name, group.stream())
                        .map_or(quote!(None), |it| quote!(Some(&[#(#it),*])));
                    rename(&mut tokens, "keep_fields");
                    inside = quote!(#sdk::FieldsBefore::of::<Self>(&*#state, #sdk::#used), #inside);
                    after = quote!(.end::<Self>(&*#state));
                }
            }
            Scope::NoStep => rename(&mut tokens, "keep_outside_steps"),
            Scope::Unknown => {}
        }
        let mut new = Group::new(group.delimiter(), inside);
        new.set_span(group.span());
        tokens.push(new.into());
        tokens.extend(after);
    }
    tokens.into_iter().collect()
}

/// Whether these tokens end with the name of a method that is being called.
fn calls(tokens: &[TokenTree], method: &str) -> bool {
    matches!(tokens, [.., TokenTree::Punct(dot), TokenTree::Ident(name)] if dot.as_char() == '.' && name == method)
}

fn rename(tokens: &mut [TokenTree], method: &str) {
    if let Some(name) = tokens.last_mut() {
        *name = Ident::new(method, name.span()).into();
    }
}

/// What the closure of a `with` calls the state.
fn state_of(argument: &Group) -> Option<String> {
    let closure: ExprClosure = syn::parse2(argument.stream()).ok()?;
    let first = closure.inputs.first()?;
    match if let Pat::Type(typed) = first { &*typed.pat } else { first } {
        Pat::Ident(state) => Some(state.ident.to_string()),
        _ => None,
    }
}

/// Whether a `with` may be given a closure that was written elsewhere.
fn has_hidden_step(stream: TokenStream) -> bool {
    let tokens = Vec::from_iter(stream);
    tokens.iter().enumerate().any(|(place, token)| {
        matches!(token, TokenTree::Group(it) if calls(&tokens[..place], "with") && state_of(it).is_none() || has_hidden_step(it.stream()))
    })
}

fn find(word: &str, stream: TokenStream) -> Option<Ident> {
    stream.into_iter().find_map(|token| match token {
        TokenTree::Ident(it) if it == word => Some(it),
        TokenTree::Group(group) => find(word, group.stream()),
        _ => None,
    })
}
