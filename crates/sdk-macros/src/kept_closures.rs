//! Shows the SDK that a closure of `keep_on_failure` has changed no field, where its type alone would leave that in doubt.
//!
//! Nothing here can hide a change: a closure that this passes over is judged by its type. See `kept.rs` in the SDK.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, Group, Ident, Span, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::{ExprClosure, Field, ImplItemFn, Pat, ReceiverKind, parse_quote};

/// A comparison borrows the state once more, which a closure's result may forbid. So there is none unless the actor `has_undos`.
pub fn clear(function: &mut ImplItemFn, has_undos: bool) {
    let state = function.sig.receiver().and_then(|receiver| match receiver.kind {
        ReceiverKind::Reference(_, _, is_mutable) => Some(State {
            name: Ident::new("self", receiver.self_token.span),
            is_mutable: is_mutable.is_some(),
            is_comparable: has_undos,
            context: None,
        }),
        _ => None,
    });
    let block = function.block.to_token_stream();
    if block.to_string().contains("keep_on_failure")
        && let Ok(cleared) = syn::parse2(rewrite(block, state.as_ref(), has_undos))
    {
        function.block = cleared;
    }
}

/// Has a field say so if it can change behind any reference.
pub fn note_shared<'a>(fields: impl IntoIterator<Item = &'a mut Field>) {
    let is_shared = |word: &str| {
        let bits = word.strip_prefix("AtomicU").or(word.strip_prefix("AtomicI"));
        bits.is_some_and(|it| it == "size" || it.parse::<u8>().is_ok())
            || ["AtomicBool", "Mutex", "RwLock"].contains(&word)
    };
    let words = |tokens: TokenStream| {
        let is_gap = |it: char| !it.is_alphanumeric() && it != '_';
        Vec::from_iter(tokens.to_string().split(is_gap).map(String::from))
    };
    for field in fields {
        let options = field.attrs.iter().filter(|it| it.path().is_ident("serde"));
        if words(field.ty.to_token_stream()).iter().any(|it| is_shared(it))
            && !words(quote!(#(#options)*)).iter().any(|it| it == "with" || it == "serialize_with")
        {
            let write = "::crankworks::__private::write_shared";
            field.attrs.push(parse_quote!(#[serde(serialize_with = #write)]));
        }
    }
}

/// A name that stands for a reference to a value of the actor's type.
#[derive(Clone)]
struct State {
    name: Ident,
    is_mutable: bool,
    /// It is not once the name may have been bound anew.
    is_comparable: bool,
    /// Whose `with` has lent it. That is a context only if it is also what `keep_on_failure` is called on.
    context: Option<Ident>,
}

fn rewrite(stream: TokenStream, state: Option<&State>, has_undos: bool) -> TokenStream {
    let (written, mut state) = (Vec::from_iter(stream), state.cloned());
    let mut tokens = written.clone();
    for (place, token) in written.iter().enumerate() {
        if let TokenTree::Group(group) = token {
            let descend = || rewrite(group.stream(), state.as_ref(), has_undos);
            let inside = match &written[..place] {
                [.., TokenTree::Ident(context), dot, TokenTree::Ident(method)] if is(dot, '.') => {
                    if method == "with" {
                        State::lent(context, group, has_undos).map(|it| it.rewrite_body(group))
                    } else {
                        let own =
                            state.as_ref().filter(|it| it.context.iter().all(|it| it == context));
                        own.filter(|_| method == "keep_on_failure").and_then(|it| it.clear(group))
                    }
                }
                _ => None,
            };
            tokens[place] = refilled(group, inside.unwrap_or_else(descend));
        }
        if let Some(state) = &mut state {
            state.is_comparable &= !state.may_be_bound_at(&written, place);
        }
    }
    tokens.into_iter().collect()
}

impl State {
    /// The parameter of a closure.
    fn lent(context: &Ident, argument: &Group, is_comparable: bool) -> Option<Self> {
        let closure = closure_in(argument)?;
        let input = closure.inputs.first()?;
        let input = if let Pat::Type(typed) = input { &typed.pat } else { input };
        let Pat::Ident(pattern) = input else { return None };
        let (name, context) = (pattern.ident.clone(), Some(context.clone()));
        Some(Self { name, is_mutable: true, is_comparable, context })
    }

    /// Rewrites that closure, after its parameter.
    fn rewrite_body(&self, closure: &Group) -> TokenStream {
        let tokens = Vec::from_iter(closure.stream());
        let end = (0..tokens.len()).filter(|place| is(&tokens[*place], '|')).nth(1).unwrap_or(0);
        let (head, body) = tokens.split_at(end);
        let body = rewrite(quote!(#(#body)*), Some(self), self.is_comparable);
        quote!(#(#head)* #body)
    }

    /// Whether this token may bind the name for those that follow. A function's arguments cannot.
    fn may_be_bound_at(&self, tokens: &[TokenTree], place: usize) -> bool {
        let is_function = |name: String| {
            name.starts_with(char::is_lowercase) && !["let", "for", "mut"].contains(&&*name)
        };
        match &tokens[..=place] {
            _ if self.name == "self" => false,
            [.., TokenTree::Ident(name), TokenTree::Group(_)] if is_function(name.to_string()) => {
                false
            }
            [.., TokenTree::Group(group)] => {
                let inside = Vec::from_iter(group.stream());
                (0..inside.len()).any(|place| self.may_be_bound_at(&inside, place))
            }
            _ => self.is_at(tokens, place) && !tokens.get(place + 1).is_some_and(|it| is(it, '.')),
        }
    }

    fn clear(&self, argument: &Group) -> Option<TokenStream> {
        let mut closure = closure_in(argument)?;
        let (name, uses) = (&self.name, self.uses(closure.body.to_token_stream()));
        let moves_state = closure.capture.is_some() && !uses.is_empty();
        if moves_state || uses.iter().any(|it| field(it).is_none()) {
            let mut closure = closure.into_token_stream();
            if moves_state {
                // It moves a second reference, so that the first is left to compare.
                let has_members = uses.iter().all(|it| it.first().is_some_and(|it| is(it, '.')));
                let renamed = (self.is_mutable && has_members).then(|| self.rename(closure))?;
                let lent = lent_name(name);
                closure = quote!({ let #lent = &mut *#name; #renamed });
            }
            return self.is_comparable.then(|| {
                quote_spanned! {Span::mixed_site()=>
                    ::crankworks::__private::watched(|| {
                        let watch = ::crankworks::__private::Watch::begin(&*#name);
                        let (result, watch) = watch.run(#closure);
                        watch.end(&*#name);
                        result
                    })
                }
            });
        }
        let written = uses.iter().filter(|it| self.is_mutable && is_written(it));
        let fields = BTreeSet::from_iter(written.filter_map(|it| field(it)));
        fields.first()?;
        let names = Vec::from_iter(fields.iter().copied().map(lent_name));
        let body = self.replace(closure.body.to_token_stream(), &fields);
        closure.body = syn::parse2(quote!({ #(let #names = #names.into_inner();)* #body })).ok()?;
        Some(quote!({
            #(let #names = ::crankworks::__private::LentField(&mut #name.#fields);)*
            #closure
        }))
    }

    /// The tokens that follow each use of the name. A format string that has it counts as a use.
    fn uses(&self, stream: TokenStream) -> Vec<Vec<TokenTree>> {
        let (tokens, hole) = (Vec::from_iter(stream), format!("{{{}", self.name));
        let uses = tokens.iter().enumerate().flat_map(|(place, token)| match token {
            TokenTree::Group(group) => self.uses(group.stream()),
            TokenTree::Literal(text)
                if [":", "}"]
                    .iter()
                    .any(|end| text.to_string().contains(&(hole.clone() + end))) =>
            {
                vec![Vec::new()]
            }
            _ if self.is_at(&tokens, place) => vec![tokens[place + 1..].to_vec()],
            _ => Vec::new(),
        });
        uses.collect()
    }

    /// Whether this token is the name, and not a member that is called the same.
    fn is_at(&self, tokens: &[TokenTree], place: usize) -> bool {
        matches!(&tokens[place], TokenTree::Ident(it) if *it == self.name)
            && !matches!(&tokens[..place], [.., owner, dot] if is(dot, '.') && !is(owner, '.'))
    }

    fn rename(&self, stream: TokenStream) -> TokenStream {
        let tokens = Vec::from_iter(stream);
        let renamed = tokens.iter().enumerate().map(|(place, token)| match token {
            TokenTree::Group(group) => refilled(group, self.rename(group.stream())),
            _ if self.is_at(&tokens, place) => lent_name(&self.name).into(),
            _ => token.clone(),
        });
        renamed.collect()
    }

    fn replace(&self, stream: TokenStream, fields: &BTreeSet<&Ident>) -> TokenStream {
        let mut tokens = Vec::from_iter(stream);
        for place in (0..tokens.len()).rev() {
            if let TokenTree::Group(group) = &tokens[place] {
                tokens[place] = refilled(group, self.replace(group.stream(), fields));
            } else if self.is_at(&tokens, place)
                && let Some(field) = field(&tokens[place + 1..]).filter(|it| fields.contains(it))
            {
                let lent = lent_name(field);
                tokens.splice(place..place + 3, quote!((*#lent)));
            }
        }
        tokens.into_iter().collect()
    }
}

fn closure_in(argument: &Group) -> Option<ExprClosure> {
    let mut tokens = Vec::from_iter(argument.stream());
    tokens.pop_if(|it| is(it, ','));
    syn::parse2(tokens.into_iter().collect()).ok()
}

/// The field that these tokens begin with, unless it is a method.
fn field(tokens: &[TokenTree]) -> Option<&Ident> {
    match tokens {
        [_, _, TokenTree::Group(it), ..] if it.delimiter() == Delimiter::Parenthesis => None,
        [_, _, colon, ..] if is(colon, ':') => None,
        [dot, TokenTree::Ident(field), ..] if is(dot, '.') => Some(field),
        _ => None,
    }
}

/// Whether that field is followed by what would write a row, were it a map.
fn is_written(tokens: &[TokenTree]) -> bool {
    matches!(tokens, [_, _, dot, TokenTree::Ident(method), TokenTree::Group(arguments), ..]
        if is(dot, '.') && !arguments.stream().is_empty() && ["insert", "remove", "take"].iter().any(|it| method == it))
}

fn lent_name(field: &Ident) -> Ident {
    format_ident!("lent_{}", field, span = Span::mixed_site())
}

pub fn refilled(group: &Group, stream: TokenStream) -> TokenTree {
    let mut new = Group::new(group.delimiter(), stream);
    new.set_span(group.span());
    new.into()
}

fn is(token: &TokenTree, sign: char) -> bool {
    matches!(token, TokenTree::Punct(it) if it.as_char() == sign)
}
