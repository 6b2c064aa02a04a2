//! A method's return type, as questions to the compiler. The SDK's `returned.rs` has the answers.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{ReturnType, Signature, Type};

use crate::tokens::regroup;

pub struct Returned {
    /// With the actor's name for `Self`, so that it means the same outside the `impl` block.
    written: TokenStream,
    actor: TokenStream,
    has_receiver: bool,
}

impl Returned {
    pub fn of(signature: &Signature, actor: &Type) -> Self {
        let actor = actor.to_token_stream();
        let written = match &signature.output {
            ReturnType::Default => quote_spanned!(signature.ident.span()=> ()),
            ReturnType::Type(_, written) => name_self(written.to_token_stream(), &actor),
        };
        Self { written, actor, has_receiver: signature.receiver().is_some() }
    }

    /// A constant: whether it is an `Answer`, with or without a `Result`.
    pub fn is_answer(&self) -> TokenStream {
        self.probe(&quote!(IS_ANSWER))
    }

    /// A constant: whether the method makes the state.
    pub fn is_constructor(&self) -> TokenStream {
        if self.has_receiver { quote!(false) } else { self.probe(&quote!(IS_ACTOR)) }
    }

    /// A constant: whether it has a `Result` inside a wrapper, where an `Err` would be taken for a value.
    pub fn hides_result(&self) -> TokenStream {
        self.probe(&quote!(HIDES_RESULT))
    }

    /// A constant: whether it looks like a constructor, but has the state inside a wrapper.
    pub fn hides_state(&self) -> TokenStream {
        if self.has_receiver { quote!(false) } else { self.probe(&quote!(HIDES_ACTOR)) }
    }

    /// Turns what a call of the method gives into a `Result<Answer<_>>`.
    pub fn spell_out(&self, call: &TokenStream) -> TokenStream {
        let (parts, with_error) = (self.parts(), quote!(__sdk::with_error));
        quote_spanned!(self.written.span()=> #with_error(#parts::spell_out(#call)))
    }

    /// Runs such an expression, and stores its value if that is the state.
    pub fn make(&self, result: &TokenStream) -> TokenStream {
        let made = self.made();
        quote!(#made::make(|| #result))
    }

    /// The type that the caller gets.
    pub fn told(&self) -> TokenStream {
        let made = self.made();
        quote!(#made::Told)
    }

    /// Whether it borrows, as a `&str` does, and so has no decoder.
    pub fn is_borrowed(&self) -> bool {
        self.told().to_string().contains('&')
    }

    fn made(&self) -> TokenStream {
        let (parts, is_constructor) = (self.parts(), self.is_constructor());
        quote!(<#parts::Value as __sdk::Made<{ #is_constructor }>>)
    }

    fn parts(&self) -> TokenStream {
        let (written, is_result) = (&self.written, self.probe(&quote!(IS_RESULT)));
        let is_answer = self.is_answer();
        quote!(<#written as __sdk::Returned<{ #is_result }, { #is_answer }>>)
    }

    fn probe(&self, constant: &TokenStream) -> TokenStream {
        let Self { written, actor, .. } = self;
        quote!(__sdk::Probe::<#actor, #written>::#constant)
    }
}

fn name_self(tokens: TokenStream, actor: &TokenStream) -> TokenStream {
    let name = |token| match token {
        TokenTree::Ident(ident) if ident == "Self" => actor.clone(),
        TokenTree::Group(group) => {
            regroup(&group, name_self(group.stream(), actor)).into_token_stream()
        }
        other => other.into(),
    };
    tokens.into_iter().map(name).collect()
}
