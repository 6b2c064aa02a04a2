//! Has the closures of `ctx.with` and `ctx.read` say which fields they use, so that the SDK can tell when the arms of a join lose
//! an update. This goes by tokens, and so also reads the arguments of macros. Where it is in doubt, a closure says nothing, and
//! then has no conflict.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, Ident, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Expr, ExprClosure, FnArg, ImplItemFn, Pat, Type};

use crate::kept_closures::refilled;

pub fn declare(function: &mut ImplItemFn) {
    if let Some(context) = function.sig.inputs.iter().find_map(context_name)
        && let Ok(declared) = syn::parse2(rewrite(context, function.block.to_token_stream()))
    {
        function.block = declared;
    }
}

fn context_name(input: &FnArg) -> Option<&Ident> {
    let FnArg::Typed(input) = input else { return None };
    let (Pat::Ident(name), Type::Path(kind)) = (&*input.pat, &*input.ty) else { return None };
    (kind.path.segments.last()?.ident == "Context").then_some(&name.ident)
}

fn rewrite(context: &Ident, stream: TokenStream) -> TokenStream {
    let mut tokens = Vec::from_iter(stream);
    for place in 0..tokens.len() {
        let TokenTree::Group(group) = &tokens[place] else { continue };
        let is_loan = matches!(&tokens[..place], [.., TokenTree::Ident(owner), dot, TokenTree::Ident(name)]
            if owner == context && is(dot, '.') && (name == "with" || name == "read"));
        let declared = is_loan.then(|| with_declaration(group.stream())).flatten();
        tokens[place] =
            refilled(group, declared.unwrap_or_else(|| rewrite(context, group.stream())));
    }
    tokens.into_iter().collect()
}

fn with_declaration(argument: TokenStream) -> Option<TokenStream> {
    let mut closure: ExprClosure = syn::parse2(argument).ok()?;
    let input = closure.inputs.first()?;
    let input = if let Pat::Type(typed) = input { &typed.pat } else { input };
    let Pat::Ident(state) = input else { return None };
    let statements = match &*closure.body {
        Expr::Block(it) if it.label.is_none() && it.attrs.is_empty() => {
            it.block.stmts.iter().map(|it| quote!(#it)).collect()
        }
        other => quote!(#other),
    };
    let mut uses = Uses::default();
    uses.add(&state.ident, statements.clone())?;
    let (read, is_alone) = (&uses.read, uses.all.len() == 1);
    let statements = with_assignments_noted(&state.ident, statements);
    let declaration = quote!(::crankworks::__private::uses_fields(&[#(#read),*], #is_alone););
    closure.body = syn::parse2(quote!({ #declaration #statements })).ok()?;
    Some(closure.into_token_stream())
}

/// Follows each statement that assigns to a field with a note, so that a branch which is not taken does not count.
fn with_assignments_noted(state: &Ident, block: TokenStream) -> TokenStream {
    let (mut noted, tokens) = (TokenStream::new(), Vec::from_iter(block));
    for statement in tokens.split_inclusive(|it| is(it, ';')) {
        let (mut is_first, mut note) = (true, None);
        for (place, token) in statement.iter().enumerate() {
            let is_macro = matches!(&statement[..place], [.., it] if is(it, '!'));
            if is_first && matches!(token, TokenTree::Ident(name) if name == state) {
                note = note.or(Use::of(&statement[place + 1..]).note());
            }
            is_first = matches!(token, TokenTree::Group(it) if it.delimiter() == Delimiter::Brace);
            noted.extend([match token {
                TokenTree::Group(inner) if is_first && !is_macro => {
                    refilled(inner, with_assignments_noted(state, inner.stream()))
                }
                _ => token.clone(),
            }]);
        }
        let end = statement.last().filter(|it| !is(it, ';')).map(|_| quote!(;));
        noted.extend(note.map(|note| quote!(#end #note)));
    }
    noted
}

/// The paths that a closure names.
#[derive(Default)]
struct Uses {
    all: BTreeSet<String>,
    read: BTreeSet<String>,
}

impl Uses {
    /// Gives nothing if the state is used as a whole.
    fn add(&mut self, state: &Ident, stream: TokenStream) -> Option<()> {
        let tokens = Vec::from_iter(stream);
        for (place, token) in tokens.iter().enumerate() {
            match token {
                TokenTree::Group(group) => self.add(state, group.stream())?,
                TokenTree::Ident(name) if name == state => {
                    let found =
                        Some(Use::of(&tokens[place + 1..])).filter(|it| !it.path.is_empty())?;
                    if found.operator() != Some("=") {
                        self.read.insert(found.path.clone());
                    }
                    self.all.insert(found.path);
                }
                _ => {}
            }
        }
        Some(())
    }
}

/// What follows the name of the state.
struct Use<'a> {
    /// The members before any index, each with a dot after it, as in `lid.coins.`.
    path: String,
    has_index: bool,
    rest: &'a [TokenTree],
}

impl<'a> Use<'a> {
    fn of(mut rest: &'a [TokenTree]) -> Self {
        let (mut path, mut has_index) = (String::new(), false);
        while let Some((part, after)) = next_part(rest) {
            has_index |= matches!(part, TokenTree::Group(_));
            if !has_index {
                path += &format!("{part}.");
            }
            rest = after;
        }
        Self { path, has_index, rest }
    }

    /// The sign of the assignment, if this is one.
    fn operator(&self) -> Option<&'static str> {
        let sign =
            |it: &TokenTree| if let TokenTree::Punct(it) = it { Some(it.as_char()) } else { None };
        let signs = String::from_iter(self.rest.iter().map_while(sign));
        let all = ["=", "+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=", "<<=", ">>="];
        all.into_iter()
            .find(|it| signs.strip_prefix(it).is_some_and(|it| !it.starts_with(['=', '>'])))
    }

    fn note(&self) -> Option<TokenStream> {
        let (path, is_plain) = (&self.path, self.operator()? == "=");
        let value = self.rest[1..].iter().filter(|it| !is(it, ';')).cloned().collect();
        let overwrites = is_plain && !self.has_index && !is_constant(value);
        Some(quote!(::crankworks::__private::assigns_field(#path, #overwrites);))
    }
}

/// Whether this is a value such as `true` or `Status::Done`, which cannot come from an earlier read.
fn is_constant(value: TokenStream) -> bool {
    match syn::parse2(value) {
        Ok(Expr::Path(it)) => it
            .path
            .segments
            .last()
            .is_some_and(|it| it.ident.to_string().starts_with(char::is_uppercase)),
        other => matches!(other, Ok(Expr::Lit(_))),
    }
}

/// A member or an index, and what follows it.
fn next_part(tokens: &[TokenTree]) -> Option<(&TokenTree, &[TokenTree])> {
    use proc_macro2::Delimiter::{Bracket, Parenthesis};
    match tokens {
        [index @ TokenTree::Group(it), rest @ ..] if it.delimiter() == Bracket => {
            Some((index, rest))
        }
        [_, _, TokenTree::Group(it), ..] if it.delimiter() == Parenthesis => None,
        [_, _, colon, ..] if is(colon, ':') => None,
        [dot, member, rest @ ..] if is(dot, '.') && !is(member, '.') => Some((member, rest)),
        _ => None,
    }
}

fn is(token: &TokenTree, sign: char) -> bool {
    matches!(token, TokenTree::Punct(it) if it.as_char() == sign)
}
