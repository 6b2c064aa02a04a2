//! Refuses a step that has an undo, and assigns to a field inside `keep_on_failure`.
//!
//! The fields are stored together as their step ends, so the SDK cannot tell that change from the one that the undo is for. It
//! would send the undo even if nothing else had changed.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Block, Error, Result};

const ADVICE: &str = "a step that has an undo cannot keep a field: this change alone would have the undo sent. Keep it in a row, \
                      or in a step of its own: `ctx.keep_on_failure(|| ctx.with(..))`";

pub fn check(block: &Block) -> Result<()> {
    check_step("self", &block.to_token_stream())
}

fn check_step(state: &str, step: &TokenStream) -> Result<()> {
    walk(step.clone(), Some(state).filter(|_| step.to_string().contains("undo_by")), false)
}

/// `state` is the name of the state, if its step has an undo.
fn walk(stream: TokenStream, state: Option<&str>, is_kept: bool) -> Result<()> {
    let tokens = Vec::from_iter(stream);
    for (place, token) in tokens.iter().enumerate() {
        let follows = |name| matches!(&tokens[..place], [.., TokenTree::Ident(it)] if it == name);
        match token {
            TokenTree::Group(closure) if follows("with") => {
                let is_name = |it: &TokenTree| matches!(it, TokenTree::Ident(it) if it != "move");
                let name = closure.stream().into_iter().find(is_name);
                check_step(&name.map(|it| it.to_string()).unwrap_or_default(), &closure.stream())?;
            }
            TokenTree::Group(group) => {
                walk(group.stream(), state, is_kept || follows("keep_on_failure"))?
            }
            TokenTree::Ident(name)
                if is_kept
                    && state.is_some_and(|it| name == it)
                    && is_assigned(&tokens[place + 1..]) =>
            {
                return Err(Error::new(name.span(), ADVICE));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether some members and indexes are followed by `=`, `+=` or the like.
fn is_assigned(tokens: &[TokenTree]) -> bool {
    let sign =
        |it: &TokenTree| if let TokenTree::Punct(it) = it { Some(it.as_char()) } else { None };
    match tokens {
        [TokenTree::Group(index), rest @ ..] if index.delimiter() == Delimiter::Bracket => {
            is_assigned(rest)
        }
        [dot, _, rest @ ..] if sign(dot) == Some('.') => is_assigned(rest),
        _ => {
            let signs = String::from_iter(tokens.iter().map_while(sign));
            signs.split_once('=').is_some_and(|(before, after)| {
                !["<", ">", "!"].contains(&before) && !after.starts_with(['=', '>'])
            })
        }
    }
}

#[test]
fn only_an_assignment_to_a_field_of_a_step_with_an_undo_is_refused() {
    let is_refused =
        |code: &str| check(&syn::parse_str(&format!("{{ {code} }}")).unwrap()).is_err();
    assert!(is_refused("ctx.undo_by(it); ctx.keep_on_failure(|| self.tries += 1)"));
    assert!(is_refused(
        "ctx.with(|me| { ctx.undo_by(it); ctx.keep_on_failure(|| me.lid[0] = -1) })"
    ));
    assert!(!is_refused(
        "ctx.undo_by(it); ctx.keep_on_failure(|| self.rows.insert(&1, &(self.tries == 1)))"
    ));
    assert!(!is_refused(
        "ctx.with(|_| ctx.undo_by(it)); ctx.keep_on_failure(|| ctx.with(|me| me.tries += 1))"
    ));
}
