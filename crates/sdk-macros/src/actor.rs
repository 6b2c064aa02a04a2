//! `#[actor]`: from an `impl` block, a dispatcher, a part of the manifest and a typed reference.

use std::num::NonZeroU32;

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::parse::Parse;
use syn::punctuated::Punctuated;
use syn::spanned::Spanned;
use syn::{Error, Ident, ImplItem, ItemImpl, LitInt, LitStr, Result, Token, Type};

use crate::kind::Kind;
use crate::method::{self, Access, Method, State};
use crate::plain::codec;
use crate::{roll_back, secrets};

/// How many changes a second split an actor, unless its type says otherwise.
const SPLIT_ABOVE: u64 = 1_000;

#[derive(Default)]
pub struct Options {
    name: Option<String>,
    vats: Option<NonZeroU32>,
    // Placing saves the commits of a call between two kernels; that gain was not measured alone.
    // Off because the actors then share one core, and no upgrade can change it. Turn it on for two
    // that nearly always work together. See journal/settlement.md and
    // journal/handing-out-rights.md.
    beside: Option<Type>,
    // Splitting took the p99 at 150,000 requests a second from 59 to 30 ms. Off because it suits
    // only amounts, and its reads need every kernel; with thin funds, at 60,000 a second, the p99
    // was 93 ms against 58. Turn it on for one hot actor whose amounts are large beside single
    // changes. See journal/handing-out-rights.md.
    /// The rate at which it splits, if it has an escrow.
    split_above: Option<u64>,
    moved_by: Vec<Type>,
    migrations: Vec<Type>,
    retired: Vec<Ident>,
}

impl Options {
    pub fn parse(&mut self, option: &ParseNestedMeta<'_>) -> Result<()> {
        if option.path.is_ident("name") {
            self.name = Some(option.value()?.parse::<LitStr>()?.value());
        } else if option.path.is_ident("vats") {
            self.vats = Some(option.value()?.parse::<LitInt>()?.base10_parse()?);
        } else if option.path.is_ident("beside") {
            self.beside = Some(option.value()?.parse()?);
        } else if option.path.is_ident("split") {
            self.split_above.get_or_insert(SPLIT_ABOVE);
        } else if option.path.is_ident("split_above") {
            self.split_above = Some(option.value()?.parse::<LitInt>()?.base10_parse()?);
        } else if option.path.is_ident("moved_by") {
            self.moved_by.extend(listed::<Type>(option)?);
        } else if option.path.is_ident("migrations") {
            self.migrations.extend(listed::<Type>(option)?);
        } else if option.path.is_ident("retired") {
            self.retired.extend(listed::<Ident>(option)?);
        } else {
            return Err(option.error(
                "the options are `name = \"..\"`, `vats = N`, `beside = Type`, `split`, \
                 `split_above = N`, `moved_by(..)`, `migrations(..)` and `retired(..)`",
            ));
        }
        Ok(())
    }
}

fn listed<T: Parse>(option: &ParseNestedMeta<'_>) -> Result<Punctuated<T, Token![,]>> {
    let list;
    syn::parenthesized!(list in option.input);
    Punctuated::parse_terminated(&list)
}

/// A faulty method is reported and left out, so that one mistake gives one error.
pub fn expand(options: &Options, mut block: ItemImpl) -> TokenStream {
    let mut methods = Vec::new();
    let mut errors = TokenStream::new();
    for item in &mut block.items {
        let ImplItem::Fn(function) = item else { continue };
        secrets::convert_literals(function);
        let markers = method::take_markers(function);
        let kind = Kind::take(function, !markers.is_empty(), method::is_view(&markers));
        let kind = kind.unwrap_or_else(|error| {
            errors.extend(error.into_compile_error());
            Kind::Plain
        });
        if !markers.is_empty() {
            roll_back::sign_calls(&block.self_ty, function);
            match Method::parse(function, &markers, kind, &block.self_ty) {
                Ok(method) => methods.push(method),
                Err(error) => errors.extend(error.into_compile_error()),
            }
        }
    }
    let generated = generate(options, &block, &methods).unwrap_or_else(Error::into_compile_error);
    quote!(#errors #block #generated)
}

fn generate(options: &Options, block: &ItemImpl, methods: &[Method]) -> Result<TokenStream> {
    let actor = &block.self_ty;
    let ident = match &**actor {
        Type::Path(path) if block.trait_.is_none() => path.path.get_ident(),
        _ => None,
    };
    let ident = ident.ok_or_else(|| Error::new_spanned(actor, "write `impl Name { .. }`"))?;
    let name = options.name.clone().unwrap_or_else(|| ident.to_string().to_snake_case());
    let reference = format_ident!("{ident}Ref");
    let reference_docs = format!("A `{name}` actor, to be called.");
    let docs = method::docs(&block.attrs);

    let constructors = methods.iter().map(|method| method.returned.is_constructor());
    let begins = quote!(__sdk::Begins<{ false #(| #constructors)* }>);
    let initial = quote_spanned!(actor.span()=> <#actor as #begins>::initial());
    let checks = methods.iter().map(Method::checks_of_type);
    let vats = match options.vats.map(NonZeroU32::get) {
        Some(size) => quote!(Pool(::core::num::NonZeroU32::new(#size).unwrap())),
        None => quote!(OneEach),
    };
    let beside = match &options.beside {
        Some(other) => quote!(Some(<#other as ::crankworks::Actor>::NAME.into())),
        None => quote!(None),
    };
    let splits = options.split_above.is_some();
    let movers = &options.moved_by;
    if let (Some(mover), false) = (movers.first(), splits) {
        return Err(Error::new_spanned(mover, "only an escrow can be moved: add `split`"));
    }
    let (implement_splits, escrow) = match options.split_above {
        Some(rate) => (
            quote!(impl ::crankworks::Splits for #actor { const SPLIT_ABOVE: u64 = #rate; }),
            quote!(Some(__sdk::abi::Splitting {
                split_above: #rate,
                has_constructor: <Self as ::crankworks::Actor>::initial().is_none(),
            })),
        ),
        None => (quote!(), quote!(None)),
    };
    let names = methods.iter().map(Method::name);
    let handlers = methods.iter().map(|method| handler(actor, method));
    let descriptions = methods.iter().map(description);
    let stubs = methods.iter().map(|method| stub(&name, method));
    let migrations = &options.migrations;
    let retired = options.retired.iter().map(|name| name.unraw().to_string());

    Ok(quote! {
        #[doc = #reference_docs]
        #[derive(Debug, Clone)]
        pub struct #reference<'a>(::crankworks::__private::Handle<'a>);

        const _: () = {
            use ::crankworks::__private as __sdk;
            #[allow(unused_imports)]
            use __sdk::{NotPlain as _, Ordinary as _};

            #(#checks)*

            impl ::crankworks::Actor for #actor {
                const NAME: &'static str = #name;
                const MIGRATIONS: &'static [__sdk::Step] = &[#(__sdk::Step::of::<#migrations>()),*];
                const SPLITS: bool = #splits;
                type Ref<'a> = #reference<'a>;

                fn initial() -> Option<Self> {
                    #initial
                }

                #[inline(always)]
                fn start(__method: &str, __bytes: &[u8]) {
                    #(if __sdk::is_named(__method, #names) {
                        return __sdk::handle(__bytes, |__bytes| { #handlers });
                    })*
                    __sdk::unknown_method(#name, __method)
                }

                fn describe() -> __sdk::abi::ActorType {
                    __sdk::abi::ActorType {
                        name: #name.into(),
                        docs: #docs.into(),
                        vats: __sdk::abi::Vats::#vats,
                        beside: #beside,
                        escrow: #escrow,
                        moved_by: ::std::vec![#(<#movers as ::crankworks::Actor>::NAME.into()),*],
                        state_schema: __sdk::state_schema::<Self>(),
                        methods: ::std::vec![#(#descriptions),*],
                        maps: <Self as __sdk::State>::maps(),
                        migrations: ::std::vec![#(__sdk::describe_migration::<#migrations>()),*],
                        retired: ::std::vec![#(#retired.into()),*],
                    }
                }
            }

            #implement_splits

            impl<'a> From<__sdk::Handle<'a>> for #reference<'a> {
                fn from(handle: __sdk::Handle<'a>) -> Self {
                    Self(handle)
                }
            }

            #[allow(dead_code, private_interfaces, clippy::new_ret_no_self)]
            #[allow(clippy::wrong_self_convention)]
            impl #reference<'_> {
                #(#stubs)*
            }
        };
    })
}

/// Decodes the argument, lends the state, runs the function and answers.
fn handler(actor: &Type, method: &Method) -> TokenStream {
    // Named here, since the argument's span may be another macro's, whose hygiene would hide them.
    let (name, bytes) = (quote!(__argument), quote!(__bytes));
    let (decode, argument) = match &method.argument {
        Some((_, argument)) => {
            let codec = codec(argument);
            let decode =
                quote_spanned!(argument.span()=> __sdk::argument::<#argument>(#bytes, #codec));
            (quote!(let #name = #decode;), Some(name))
        }
        None => (quote!(__sdk::no_argument(__bytes);), None),
    };
    let receiver = matches!(method.state, State::Read | State::Written).then(|| quote!(__state));
    let context = method.takes_context.then(|| quote!(__sdk::context::<Self>()));
    let inputs = [receiver, context, argument].into_iter().flatten();

    let ident = &method.ident;
    let wait = method.is_async.then(|| quote!(.await));
    let result = method.returned.spell_out(&quote!(Self::#ident(#(#inputs),*) #wait));
    let result = match method.state {
        State::Untouched if method.is_async => result,
        State::Untouched => method.returned.make(&result),
        State::Read if method.is_view => quote!(__sdk::view(|__state: &Self| #result).flatten()),
        State::Read => quote!(__sdk::read(|__state: &Self| #result).flatten()),
        State::Written => quote!(__sdk::write(|__state: &mut Self| #result).flatten()),
    };
    let codec = codec(&method.returned.told());
    let path = roll_back::path_of(actor, ident);
    let answer = match method.returned.is_borrowed() {
        true => quote!(__sdk::answer(#result, #path)),
        false => quote!(__sdk::answer_data(#result, #codec, #path)),
    };
    let handler = match (method.kind, method.is_async) {
        (Kind::Transaction { .. }, true) => quote! {
            __sdk::begin_transaction(); #decode __sdk::run_transaction(async move { #answer });
        },
        (Kind::Transaction { .. }, false) => quote!(__sdk::begin_transaction(); #decode #answer;),
        (Kind::Workflow, _) | (_, true) => {
            return quote!(#decode __sdk::spawn(async move { #answer }););
        }
        _ if method.is_view => quote!(__sdk::begin_view(); #decode #answer;),
        _ => quote!(#decode #answer;),
    };
    quote!(__sdk::open_nursery(); #handler)
}

fn description(method: &Method) -> TokenStream {
    let Method { docs, grants, .. } = method;
    let (name, result) = (method.name(), method.returned.told());
    let (kinds, may_forward) = (quote!(__sdk::abi::MethodKind), method.returned.is_answer());
    let kind = match method.kind {
        Kind::Plain if method.is_view => quote!(#kinds::View),
        Kind::Plain => quote!(if #may_forward { #kinds::Forwarder } else { #kinds::Update }),
        Kind::Transaction { fuel_factor } => {
            quote!(#kinds::Transaction { fuel_factor: #fuel_factor })
        }
        Kind::Workflow => quote!(#kinds::Workflow),
    };
    let access = match &method.access {
        Access::Public => quote!(Public),
        Access::Internal => quote!(Internal),
        Access::Only(types) => {
            quote!(Only(::std::vec![#(<#types as ::crankworks::Actor>::NAME.into()),*]))
        }
    };
    let argument = method.argument.as_ref().map_or(quote!(()), |(_, argument)| quote!(#argument));
    let result_schema =
        if method.returned.is_borrowed() { quote!(plain_schema) } else { quote!(schema) };
    let mut result_schema = quote!(__sdk::#result_schema::<#result>());
    if !method.is_view {
        result_schema = quote!(__sdk::without_errors(#name, #result_schema));
    }
    quote! {
        __sdk::abi::Method {
            name: #name.into(),
            docs: #docs.into(),
            kind: #kind,
            access: __sdk::abi::Access::#access,
            grants: ::std::vec![#(#grants.into()),*],
            argument_schema: __sdk::schema::<#argument>(),
            result_schema: #result_schema,
        }
    }
}

/// The method as its callers see it.
fn stub(actor_type: &str, method: &Method) -> TokenStream {
    let Method { ident, docs, .. } = method;
    let (name, result) = (method.name(), method.returned.told());
    let docs = if docs.is_empty() { &format!("Calls `{name}`.") } else { docs };
    let (parameter, argument, argument_codec) = match &method.argument {
        Some((name, argument)) => (quote!(#name: #argument), quote!(#name), codec(argument)),
        None => (quote!(), quote!(()), codec(&quote!(()))),
    };
    let result_codec = codec(&result);
    let receive = match method.returned.is_borrowed() {
        true => quote!(|_| ::core::unreachable!("a result that borrows cannot be awaited")),
        false => quote!(|__reply| #result_codec.receive(__reply)),
    };
    quote! {
        #[doc = #docs]
        #[inline]
        pub fn #ident(&self, #parameter) -> ::crankworks::Call<#result> {
            self.0.call_with((#actor_type, #name), &#argument, #argument_codec, #receive)
        }
    }
}
