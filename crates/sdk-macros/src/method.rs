//! Reads one method's declaration, and says what is wrong with it in the author's terms.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Error, Expr, ExprLit, FnArg, Ident, ImplItemFn, Lit, LitStr, Meta, Pat,
    PathArguments, ReceiverKind, Result, Signature, Token, Type, parse_quote,
};

use crate::kind::Kind;
use crate::returned::Returned;

const VIEW_WAITS: &str = "a view answers at once, from its own actor's state";

/// A function that the kernel can deliver to.
pub struct Method {
    pub ident: Ident,
    pub docs: String,
    pub access: Access,
    /// The other apps that may call it.
    pub grants: Vec<LitStr>,
    pub is_view: bool,
    pub is_async: bool,
    pub state: State,
    pub kind: Kind,
    pub takes_context: bool,
    pub argument: Option<(Ident, Type)>,
    pub returned: Returned,
}

pub enum Access {
    Public,
    Internal,
    Only(Vec<Type>),
}

/// What a method does with the root value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// It takes no `self`, though it may be a constructor.
    Untouched,
    Read,
    Written,
}

/// The attributes that make a function a method.
pub fn take_markers(function: &mut ImplItemFn) -> Vec<Attribute> {
    let is_marker = |attribute: &mut Attribute| {
        let markers = ["public", "internal", "view", "grant"];
        markers.iter().any(|marker| attribute.path().is_ident(marker))
    };
    function.attrs.extract_if(.., is_marker).collect()
}

pub fn is_view(markers: &[Attribute]) -> bool {
    markers.iter().any(|marker| marker.path().is_ident("view"))
}

impl Method {
    pub fn parse(
        function: &ImplItemFn,
        markers: &[Attribute],
        kind: Kind,
        actor: &Type,
    ) -> Result<Self> {
        let signature = &function.sig;
        let is_view = is_view(markers);
        let mut inputs = (signature.inputs.iter())
            .filter_map(|input| if let FnArg::Typed(input) = input { Some(input) } else { None })
            .peekable();
        let takes_context = inputs.next_if(|input| is_context(&input.ty)).is_some();
        let argument = inputs.next().map(|input| match &*input.pat {
            Pat::Ident(name) => (name.ident.clone(), (*input.ty).clone()),
            _ => (parse_quote!(argument), (*input.ty).clone()),
        });
        if let Some(extra) = inputs.next() {
            let advice = "a method takes a `Context<Self>` and then at most one argument: \
                          gather several in a `#[crankworks::data]` struct";
            return Err(Error::new_spanned(extra, advice));
        }

        let state = match signature.receiver().map(|receiver| &receiver.kind) {
            Some(ReceiverKind::Reference(_, _, Some(_mutable))) => State::Written,
            Some(_) => State::Read,
            None => State::Untouched,
        };

        let method = Self {
            ident: signature.ident.clone(),
            docs: docs(&function.attrs),
            access: access(markers)?,
            grants: grants(markers)?,
            is_view,
            is_async: signature.asyncness.is_some(),
            state,
            kind,
            takes_context,
            argument,
            returned: Returned::of(signature, actor),
        };
        method.check(signature)?;
        Ok(method)
    }

    /// The name by which it is called.
    pub fn name(&self) -> String {
        self.ident.unraw().to_string()
    }

    /// Has the compiler refuse the mistakes that depend on what the return type is.
    pub fn checks_of_type(&self) -> TokenStream {
        let is_constructor = self.returned.is_constructor();
        let checks = [
            (self.is_view, &self.returned.is_answer(), VIEW_WAITS),
            (self.is_view, &is_constructor, "a view cannot be a constructor"),
            (
                self.is_async,
                &is_constructor,
                "a constructor makes the state in one crank: return `Self` without waiting",
            ),
            (
                !self.is_view,
                &self.returned.hides_result(),
                "an `Err` in here would keep the method's writes: put the `Result` outermost",
            ),
            (
                !self.is_view,
                &self.returned.hides_state(),
                "this would store nothing: a constructor returns `Self` or `Result<Self>`",
            ),
        ];
        let checks = checks.iter().filter(|(applies, ..)| *applies).map(|(_, is_wrong, advice)| {
            quote_spanned!(self.ident.span()=> const _: () = ::core::assert!(!#is_wrong, #advice);)
        });
        quote!(#(#checks)*)
    }

    fn check(&self, signature: &Signature) -> Result<()> {
        let refuse = |at: &dyn quote::ToTokens, advice| Err(Error::new_spanned(at, advice));
        match signature.receiver() {
            Some(receiver) if self.is_async => refuse(
                receiver,
                "an `async` method cannot take `self`, because the state can change \
                 during an await: take `ctx: Context<Self>` and use `ctx.with(|state| ..)`",
            ),
            Some(receiver) if !matches!(receiver.kind, ReceiverKind::Reference(..)) => {
                refuse(receiver, "take `&self` or `&mut self`; to end an actor, `ctx.destroy()`")
            }
            Some(receiver) if self.is_view && self.state == State::Written => {
                refuse(receiver, "a view only reads: take `&self`, or make it `#[public]` instead")
            }
            _ if self.is_view && self.is_async => refuse(signature, VIEW_WAITS),
            _ if !signature.generics.params.is_empty() => {
                refuse(&signature.generics, "a method has one schema, so it cannot be generic")
            }
            _ => match &self.argument {
                Some((_, borrowed @ Type::Reference(_))) => {
                    refuse(borrowed, "a method owns its argument: take `String` for `&str`")
                }
                _ => Ok(()),
            },
        }
    }
}

fn access(markers: &[Attribute]) -> Result<Access> {
    let is = |marker: &Attribute, name| marker.path().is_ident(name);
    let is_view = is_view(markers);
    let mut markers = markers.iter().filter(|marker| !is(marker, "view") && !is(marker, "grant"));
    let Some(marker) = markers.next() else {
        return Ok(if is_view { Access::Public } else { Access::Internal });
    };
    if let Some(second) = markers.next() {
        return Err(Error::new_spanned(second, "a method is either `#[public]` or `#[internal]`"));
    }
    if marker.path().is_ident("public") {
        marker.meta.require_path_only().map(|_| Access::Public)
    } else if let Meta::Path(_) = marker.meta {
        Ok(Access::Internal)
    } else {
        let callers = marker.parse_args_with(Punctuated::<Type, Token![,]>::parse_terminated)?;
        Ok(Access::Only(callers.into_iter().collect()))
    }
}

fn grants(markers: &[Attribute]) -> Result<Vec<LitStr>> {
    let mut apps = Vec::new();
    for marker in markers.iter().filter(|marker| marker.path().is_ident("grant")) {
        apps.extend(marker.parse_args_with(Punctuated::<LitStr, Token![,]>::parse_terminated)?);
    }
    Ok(apps)
}

/// Under an alias a context is taken for the argument, which the compiler then refuses.
pub fn is_context(input: &Type) -> bool {
    match input {
        Type::Path(path) => path.path.segments.last().is_some_and(|last| {
            last.ident == "Context" && matches!(last.arguments, PathArguments::AngleBracketed(_))
        }),
        _ => false,
    }
}

/// The text of an item's doc comments.
pub fn docs(attributes: &[Attribute]) -> String {
    let line = |attribute: &Attribute| match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) if attribute.path().is_ident("doc") => {
            let text = text.value();
            Some(text.strip_prefix(' ').unwrap_or(&text).to_owned())
        }
        _ => None,
    };
    attributes.iter().filter_map(line).collect::<Vec<_>>().join("\n")
}
