//! `#[data]` and `#[state]`.

use heck::ToUpperCamelCase;
use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::{Attribute, DeriveInput, ItemStruct, Meta, PathArguments, Type, parse_quote};

use crate::plain::codec;
use crate::{notes, shape};

pub fn expand_data(mut item: DeriveInput) -> TokenStream {
    let (derives, refusals) = (derives(), shape::refuse_unreadable(&item));
    let shadowed = shape::refuse_shadowed(&item);
    let traits = shape::note_variants(&mut item);
    shape::demand_decoders(&mut item);
    shape::describe_flattened(&mut item);
    notes::note_field_names(&mut item);
    // The schema of a generic type cannot count on an encoder.
    if item.generics.params.is_empty() {
        notes::note_skipped(&item.attrs, notes::fields_of(&mut item.data));
    }
    let mark =
        item.attrs.iter().any(is_checked).then(|| quote!(#[schemars(extend("x-checked" = true))]));
    // The schema of a generic type cannot count on a decoder.
    let example = (mark.is_some() && item.generics.params.is_empty())
        .then(|| quote!(#[schemars(transform = ::crankworks::__private::find_example::<Self>)]));
    quote!(#derives #mark #example #item #traits #refusals #shadowed)
}

/// Whether an attribute has serde check a string or a number. Its schema must then differ from theirs, since it takes less.
fn is_checked(attribute: &Attribute) -> bool {
    let Meta::List(list) = &attribute.meta else { return false };
    let words: Vec<_> = list.tokens.clone().into_iter().map(|word| word.to_string()).collect();
    let is_plain = |source: &str| {
        let bits = source.strip_prefix(['u', 'i', 'f']);
        source == "String" || bits.is_some_and(|bits| bits.parse::<u8>().is_ok())
    };
    list.path.is_ident("serde")
        && words.windows(3).any(|it| it[0] == "try_from" && is_plain(it[2].trim_matches('"')))
}

/// Takes each map out of the root value, and gives it its field's name as a type.
pub fn expand_state(mut item: ItemStruct) -> TokenStream {
    let imports = quote! {
        use ::crankworks::__private as __sdk;
        #[allow(unused_imports)]
        use __sdk::NotPlain as _;
    };
    let (mut names, mut maps, mut map_names) = (TokenStream::new(), Vec::new(), Vec::new());
    let (mut binds, mut checks) = (TokenStream::new(), TokenStream::new());
    for field in &mut item.fields {
        let (Some(ident), Type::Path(path)) = (&field.ident, &mut field.ty) else { continue };
        let Some(last) = path.path.segments.last_mut() else { continue };
        let PathArguments::AngleBracketed(generics) = &mut last.arguments else { continue };
        if last.ident != "Map" || generics.args.len() != 2 {
            continue;
        }
        let name = ident.unraw().to_string();
        let marker = format_ident!("{}{}Map", item.ident, name.to_upper_camel_case());
        let (visibility, owner) = (&item.vis, &item.ident);
        let codec = codec(&generics.args[1]);
        generics.args.push(parse_quote!(#marker));
        maps.push(field.ty.clone());
        map_names.push(name.clone());
        let conditions = Vec::from_iter(field.attrs.iter().filter(|it| it.path().is_ident("cfg")));
        binds.extend(quote!(#(#conditions)* self.#ident.bind(_first_rows);));
        checks.extend(quote!(#(#conditions)* self.#ident.check();));
        field.attrs.push(parse_quote!(#[serde(skip)]));
        names.extend(quote! {
            #[doc(hidden)]
            #visibility enum #marker {}

            impl ::crankworks::MapName for #marker {
                const NAME: &'static str = #name;

                #[inline(always)]
                fn codec<__V>() -> ::crankworks::__private::Codec<__V> {
                    #imports
                    #codec.cast()
                }

                fn make_default() {
                    #[allow(unused_imports)]
                    use ::crankworks::__private::NoDefault as _;
                    ::crankworks::__private::DefaultOf::<#owner>::MAKE();
                }
            }
        });
    }
    notes::note_skipped(&item.attrs, &mut item.fields);
    let (derives, ident) = (derives(), &item.ident);
    let codec = codec(ident);
    let note = (!maps.is_empty())
        .then(|| quote!(#[schemars(transform = ::crankworks::__private::note_maps::<Self>)]));
    quote! {
        #derives #note #item #names

        impl ::crankworks::__private::State for #ident {
            const CODEC: ::crankworks::__private::Codec<Self> = { #imports #codec };
            const MAP_NAMES: &[&str] = &[#(#map_names),*];

            fn maps() -> ::std::vec::Vec<::crankworks::__private::abi::Map> {
                ::std::vec![#(<#maps>::describe()),*]
            }

            #[inline(always)]
            fn bind_maps(&mut self, _first_rows: ::crankworks::__private::FirstRows) { #binds }

            fn check_maps(&self) { #checks }
        }
    }
}

/// Refers to the SDK's own copies of the libraries, so that an app depends on the SDK alone.
fn derives() -> TokenStream {
    quote! {
        #[derive(
            ::crankworks::__private::serde::Serialize,
            ::crankworks::__private::serde::Deserialize,
            ::crankworks::__private::schemars::JsonSchema,
            ::crankworks::__private::Plain,
        )]
        #[serde(crate = "::crankworks::__private::serde")]
        #[schemars(crate = "::crankworks::__private::schemars")]
    }
}
