//! Reads one method's declaration, and says what is wrong with it in the author's terms.

use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Error, Expr, ExprLit, FnArg, GenericArgument, Ident, ImplItemFn, Lit, LitStr, Meta,
    Pat, PathArguments, ReceiverKind, Result, ReturnType, Signature, Token, Type, parse_quote,
};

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
    pub takes_context: bool,
    pub argument: Option<(Ident, Type)>,
    /// Whether the function returns a `Result`.
    pub is_fallible: bool,
    /// Whether the function returns an `Answer`.
    pub may_forward: bool,
    /// What the caller gets.
    pub result: Type,
}

pub enum Access {
    Public,
    Internal,
    Only(Vec<Type>),
}

/// What a method does with the root value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Untouched,
    Read,
    Written,
    Created,
}

/// The attributes that make a function a method.
pub fn take_markers(function: &mut ImplItemFn) -> Vec<Attribute> {
    let is_marker = |attribute: &mut Attribute| {
        let markers = ["public", "internal", "view", "grant"];
        markers.iter().any(|marker| attribute.path().is_ident(marker))
    };
    function.attrs.extract_if(.., is_marker).collect()
}

impl Method {
    pub fn parse(function: &ImplItemFn, markers: &[Attribute], actor: &Type) -> Result<Self> {
        let signature = &function.sig;
        let is_view = markers.iter().any(|marker| marker.path().is_ident("view"));
        let mut inputs = (signature.inputs.iter())
            .filter_map(|input| if let FnArg::Typed(input) = input { Some(input) } else { None })
            .peekable();
        let takes_context =
            inputs.next_if(|input| inside("Context", &input.ty).is_some()).is_some();
        let argument = inputs.next().map(|input| match &*input.pat {
            Pat::Ident(name) => (name.ident.clone(), (*input.ty).clone()),
            _ => (parse_quote!(argument), (*input.ty).clone()),
        });
        if let Some(extra) = inputs.next() {
            let advice = "a method takes a `Context<Self>` and then at most one argument: \
                          gather several in a `#[crankworks::data]` struct";
            return Err(Error::new_spanned(extra, advice));
        }

        let returned = match &signature.output {
            ReturnType::Default => &parse_quote!(()),
            ReturnType::Type(_, returned) => &**returned,
        };
        let in_result = inside("Result", returned);
        let in_answer = inside("Answer", in_result.unwrap_or(returned));
        let result = in_answer.or(in_result).unwrap_or(returned);
        let is_actor = *result == parse_quote!(Self) || result == actor;
        let state = match signature.receiver().map(|receiver| &receiver.kind) {
            Some(ReceiverKind::Reference(_, _, Some(_mutable))) => State::Written,
            Some(_) => State::Read,
            None if is_actor => State::Created,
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
            takes_context,
            argument,
            is_fallible: in_result.is_some(),
            may_forward: in_answer.is_some(),
            result: match state {
                State::Created => parse_quote!(()),
                _ if is_actor => actor.clone(),
                _ => result.clone(),
            },
        };
        method.check(signature)?;
        Ok(method)
    }

    /// The name by which it is called.
    pub fn name(&self) -> String {
        self.ident.unraw().to_string()
    }

    fn check(&self, signature: &Signature) -> Result<()> {
        let refuse = |at: &dyn quote::ToTokens, advice| Err(Error::new_spanned(at, advice));
        match signature.receiver() {
            Some(receiver) if self.is_async => refuse(
                receiver,
                "an `async` method cannot take `self`, because other deliveries change the state \
                 while it waits: take `ctx: Context<Self>` and use `ctx.with(|state| ..)`",
            ),
            Some(receiver) if !matches!(receiver.kind, ReceiverKind::Reference(..)) => {
                refuse(receiver, "take `&self` or `&mut self`; to end an actor, `ctx.destroy()`")
            }
            Some(receiver) if self.is_view && self.state == State::Written => {
                refuse(receiver, "a view only reads: take `&self`, or make it `#[public]` instead")
            }
            _ if self.is_view && (self.is_async || self.may_forward) => {
                refuse(signature, "a view answers at once, from its own actor's state")
            }
            _ if self.state == State::Created && (self.is_async || self.may_forward) => refuse(
                signature,
                "a constructor makes the state in one crank: return `Self` without waiting",
            ),
            _ if self.state == State::Created && self.is_view => {
                refuse(signature, "a view cannot be a constructor")
            }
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
    let is_view = markers.iter().any(|marker| is(marker, "view"));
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

/// The `T` of `Wrapper<T, ..>`. A macro sees only spelling, so an alias hides the wrapper.
fn inside<'a>(wrapper: &str, outer: &'a Type) -> Option<&'a Type> {
    let Type::Path(path) = outer else { return None };
    let last = path.path.segments.last().filter(|last| last.ident == wrapper)?;
    let PathArguments::AngleBracketed(generics) = &last.arguments else { return None };
    let GenericArgument::Type(inner) = generics.args.first()? else { return None };
    Some(inner)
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
