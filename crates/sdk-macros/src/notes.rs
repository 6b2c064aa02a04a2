//! What the deploy check needs to know of a type, and `schemars` leaves out.

use proc_macro2::TokenStream;
use quote::quote;
use syn::punctuated::Punctuated;
use syn::{Attribute, Data, DeriveInput, Expr, ExprLit, Field, Lit, Meta, Token, parse_quote};

/// Has a type tell the SDK the names of its fields, in case it is a map's key.
pub fn note_field_names(item: &mut DeriveInput) {
    let is_flat =
        fields_of(&mut item.data).iter().any(|it| setting(&it.attrs, "flatten").is_some());
    if is_flat || setting(&item.attrs, "tag").is_some() {
        let name = item.ident.to_string();
        let note = quote!(|it: &mut _| ::crankworks::__private::note_buffered(it, #name));
        item.attrs.push(parse_quote!(#[schemars(transform = #note)]));
    }
    let is_own =
        ["transparent", "from", "try_from"].iter().all(|it| setting(&item.attrs, it).is_none());
    if is_own && fields_of(&mut item.data).iter().any(|field| field.ident.is_some()) {
        item.attrs
            .push(parse_quote!(#[schemars(transform = ::crankworks::__private::note_field_names)]));
    }
}

/// Says in the schema of each field that serde may skip what it is then read as. `outer` are the attributes of their type.
pub fn note_skipped<'a>(outer: &[Attribute], fields: impl IntoIterator<Item = &'a mut Field>) {
    for Field { attrs, ident, ty, .. } in fields {
        let has = |word| setting(attrs, word).is_some();
        let is_plain = !["with", "serialize_with", "flatten", "skip"].into_iter().any(has);
        if ident.is_some() && has("skip_serializing_if") && is_plain {
            let of_outer = || default(outer).map(|it| quote!({ let all: Self = #it; all }.#ident));
            let value = match default(attrs).or_else(of_outer) {
                Some(value) => quote!(::<#ty>(&#value)),
                None => quote!((&())),
            };
            attrs.push(parse_quote!(#[schemars(extend("$comment" = ::crankworks::__private::if_left_out #value))]));
        }
    }
}

pub fn fields_of(data: &mut Data) -> Vec<&mut Field> {
    match data {
        Data::Struct(data) => data.fields.iter_mut().collect(),
        Data::Enum(data) => data.variants.iter_mut().flat_map(|it| &mut it.fields).collect(),
        Data::Union(_) => Vec::new(),
    }
}

/// The call that a `#[serde(default)]` stands for.
fn default(attributes: &[Attribute]) -> Option<TokenStream> {
    let Meta::NameValue(named) = setting(attributes, "default")? else {
        return Some(quote!(::core::default::Default::default()));
    };
    let Expr::Lit(ExprLit { lit: Lit::Str(path), .. }) = named.value else { return None };
    path.parse::<Expr>().ok().map(|path| quote!(#path()))
}

fn setting(attributes: &[Attribute], name: &str) -> Option<Meta> {
    let lists = attributes.iter().filter(|it| it.path().is_ident("serde"));
    let lists = lists
        .filter_map(|it| it.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).ok());
    lists.flatten().find(|it| it.path().is_ident(name))
}
