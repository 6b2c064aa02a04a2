//! Whether a method is a transaction or a workflow, which its marks decide.

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::ext::IdentExt;
use syn::{Attribute, Error, Ident, ImplItemFn, LitInt, Meta, Result, parse_quote};

use crate::roll_back::context_of;

/// The same as the ABI's `FUEL_FACTOR_MAX`.
const FUEL_FACTOR_MAX: u8 = 64;

/// What only a workflow may ask of its context, and of its escrow.
const WORKFLOW_USES: [&str; 6] =
    ["sleep", "yield_now", "wait_until", "fetch", "point_of_no_return", "undo_by_hand"];
const WORKFLOW_USES_OF_ESCROW: [&str; 2] = ["hold", "merge"];

const CHOOSE: &str = "\
Make this method a workflow, in which each await commits and lets other deliveries run, with one of two marks:
  #[isolated]     if another delivery writes the actor after this method has read it, the method fails
                  with a conflict at its next write, call, send, fetch, hold or apply. Choose this if in doubt.
  #[overlapping]  it never meets a conflict. Choose this if many must run at once on one actor, and only if
                  it relies on nothing that it read before an await and that may have changed since.";

/// How a method is run.
#[derive(Clone, Copy)]
pub enum Kind {
    /// It is not `async`, and has no mark.
    Plain,
    Transaction {
        fuel_factor: u8,
    },
    Workflow,
}

impl Kind {
    /// Takes the marks off a function, and has it say what it is as it begins.
    pub fn take(function: &mut ImplItemFn, is_method: bool, is_view: bool) -> Result<Self> {
        let is_mark = |it: &mut Attribute| {
            ["atomic", "isolated", "overlapping"].iter().any(|mark| it.path().is_ident(mark))
        };
        let marks: Vec<_> = function.attrs.extract_if(.., is_mark).collect();
        let is_async = is_method && function.sig.asyncness.is_some();
        let refuse = |mark, advice| Err(Error::new_spanned(mark, advice));
        let fuel_factor = match &marks[..] {
            [] if is_async => 1,
            [] => return Ok(Self::Plain),
            [_, second, ..] => {
                return refuse(
                    second,
                    "a method has only one of `#[atomic]`, `#[isolated]` and `#[overlapping]`",
                );
            }
            [mark] if !is_method || is_view => {
                return refuse(
                    mark,
                    "only a method that is `#[public]` or `#[internal]`, and no view, takes this mark: remove it",
                );
            }
            [mark] if mark.path().is_ident("atomic") => fuel_factor(mark)?,
            [mark] if !is_async && mark.path().is_ident("isolated") => {
                return refuse(mark, "only an `async` method can be isolated: remove this mark");
            }
            [mark] => {
                if mark.meta.require_path_only()?.is_ident("isolated") {
                    let isolate = parse_quote!(::crankworks::__private::isolate(););
                    function.block.stmts.insert(0, isolate);
                }
                return Ok(Self::Workflow);
            }
        };
        if is_async {
            let name = function.sig.ident.unraw().to_string();
            let require = parse_quote!(::crankworks::__private::require_transaction(#name););
            function.block.stmts.insert(0, require);
        }
        refuse_workflow_uses(function)?;
        Ok(Self::Transaction { fuel_factor })
    }
}

fn fuel_factor(mark: &Attribute) -> Result<u8> {
    let mut factor = 1;
    if !matches!(mark.meta, Meta::Path(_)) {
        mark.parse_nested_meta(|option| {
            let advice = format!(
                "write `#[atomic(fuel = N)]`, for N times the usual fuel, where N is from 1 to {FUEL_FACTOR_MAX}"
            );
            let written = option.value().and_then(|it| it.parse::<LitInt>()?.base10_parse());
            let is_valid =
                |it: &u8| option.path.is_ident("fuel") && (1..=FUEL_FACTOR_MAX).contains(it);
            factor = written.ok().filter(is_valid).ok_or_else(|| option.error(advice))?;
            Ok(())
        })?;
    }
    Ok(factor)
}

/// Refuses what a transaction's own text shows that only a workflow can do. The SDK refuses the rest as it runs.
fn refuse_workflow_uses(function: &ImplItemFn) -> Result<()> {
    let context = context_of(function);
    match context.and_then(|context| workflow_use(function.block.to_token_stream(), context)) {
        Some(found) => {
            Err(Error::new(found.span(), format!("a transaction cannot use `{found}`. {CHOOSE}")))
        }
        None => Ok(()),
    }
}

fn workflow_use(text: TokenStream, context: &Ident) -> Option<Ident> {
    let tokens = Vec::from_iter(text);
    tokens.iter().enumerate().find_map(|(place, token)| match token {
        TokenTree::Group(group) => workflow_use(group.stream(), context),
        TokenTree::Ident(word) if word == context => {
            let (mut found, rest) = method_call(&tokens[place + 1..])?;
            let mut uses = &WORKFLOW_USES[..];
            if found == "escrow" {
                (found, uses) = (method_call(rest)?.0, &WORKFLOW_USES_OF_ESCROW);
            }
            uses.iter().any(|name| found == name).then(|| found.clone())
        }
        _ => None,
    })
}

/// The name in a leading `.name(..)`, and what follows that.
fn method_call(tokens: &[TokenTree]) -> Option<(&Ident, &[TokenTree])> {
    let [TokenTree::Punct(dot), TokenTree::Ident(name), TokenTree::Group(_), rest @ ..] = tokens
    else {
        return None;
    };
    (dot.as_char() == '.').then_some((name, rest))
}
