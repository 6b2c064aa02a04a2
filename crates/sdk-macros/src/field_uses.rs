//! Has each `ctx.with` closure of an isolated method say which fields it uses, so that the SDK can tell whether the arms of a join
//! lose an update. This goes by tokens, and so also reads the arguments of macros. Where it is in doubt, a closure says nothing.

use proc_macro2::{Group, Ident, Spacing, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Block, ExprClosure, Pat};

pub fn declare(block: &mut Block) {
    if let Ok(declared) = syn::parse2(rewrite(block.to_token_stream())) {
        *block = declared;
    }
}

fn rewrite(stream: TokenStream) -> TokenStream {
    let mut tokens = Vec::from_iter(stream);
    for place in 0..tokens.len() {
        let TokenTree::Group(group) = &tokens[place] else { continue };
        let is_loan = matches!(&tokens[..place], [.., dot, TokenTree::Ident(name)] if is(dot, '.') && name == "with");
        let declared = is_loan.then(|| with_declaration(group.stream())).flatten();
        let mut new =
            Group::new(group.delimiter(), declared.unwrap_or_else(|| rewrite(group.stream())));
        new.set_span(group.span());
        tokens[place] = new.into();
    }
    tokens.into_iter().collect()
}

fn with_declaration(argument: TokenStream) -> Option<TokenStream> {
    let mut closure: ExprClosure = syn::parse2(argument).ok()?;
    let Pat::Ident(state) = closure.inputs.first()? else { return None };
    let (body, mut uses) = (&closure.body, Uses::default());
    uses.add(&state.ident, body.to_token_stream())?;
    let (used, overwritten) = (uses.mask(|_| true), uses.mask(|path| uses.is_overwritten(path)));
    let declaration = quote!(::crankworks::__private::uses_fields(#used, #overwritten););
    let statements = match &**body {
        syn::Expr::Block(it) if it.label.is_none() => {
            it.block.stmts.iter().map(|it| quote!(#it)).collect()
        }
        other => quote!(#other),
    };
    closure.body = syn::parse2(quote!({ #declaration #statements })).ok()?;
    Some(closure.into_token_stream())
}

/// Paths below the state, such as `lid.coins`.
#[derive(Default)]
struct Uses {
    assigned: Vec<Vec<String>>,
    read: Vec<Vec<String>>,
}

impl Uses {
    /// Gives nothing if the state is used as a whole.
    fn add(&mut self, state: &Ident, stream: TokenStream) -> Option<()> {
        let tokens = Vec::from_iter(stream);
        for (place, token) in tokens.iter().enumerate() {
            match token {
                TokenTree::Group(group) => self.add(state, group.stream())?,
                TokenTree::Ident(name) if name == state => {
                    let (mut path, mut rest) = (Vec::new(), &tokens[place + 1..]);
                    while let Some((part, after)) = next_part(rest) {
                        path.push(part.to_string());
                        rest = after;
                    }
                    path.first()?;
                    let is_lent =
                        matches!(&tokens[..place], [.., TokenTree::Ident(it)] if it == "mut");
                    let is_assigned = matches!(rest, [TokenTree::Punct(it), ..] if it.as_char() == '=' && (it.spacing() == Spacing::Alone || !is(&rest[1], '=')));
                    if is_lent || is_assigned { &mut self.assigned } else { &mut self.read }
                        .push(path);
                }
                _ => {}
            }
        }
        Some(())
    }

    fn is_overwritten(&self, path: &[String]) -> bool {
        !self.read.iter().any(|it| path.starts_with(it) || it.starts_with(path))
    }

    /// One bit for the field of each path that is wanted.
    fn mask(&self, is_wanted: impl Fn(&[String]) -> bool) -> u64 {
        let bit = |field: &str| {
            1 << (field.bytes().fold(0, |sum, it| (31 * sum + u64::from(it)) % 65_521) % 64)
        };
        let paths = self.assigned.iter().chain(&self.read).filter(|path| is_wanted(path));
        paths.fold(0, |mask, path| mask | bit(&path[0]))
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
