//! The shapes that serde writes, and then cannot read or reads as something else.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Attribute, Data, DeriveInput, Error, Field, Fields, Meta, Variant, parse_quote};

/// The types that pass their contents to serde as they are. Another may have an encoding of its own.
const PLAIN: [&str; 9] =
    ["Option", "Box", "Vec", "BTreeMap", "BTreeSet", "String", "u64", "i128", "u128"];

/// Refuses each 128-bit integer that is in plain sight where serde cannot read one. The SDK finds the others in the schema.
pub fn refuse_unreadable(item: &DeriveInput) -> TokenStream {
    let Data::Enum(data) = &item.data else { return quote!() };
    let has = |word| says(&item.attrs, word);
    let is_buffered = (has("untagged") || has("tag") && !has("content")) && !is_converted(item);
    let is_plain = |attributes: &[Attribute]| {
        !["with", "serialize_with", "skip"].iter().any(|it| says(attributes, it))
    };
    let is_wide = |field: &&Field| {
        let words = words(field.ty.to_token_stream());
        words.iter().all(|word| PLAIN.contains(&word.as_str()))
            && words.iter().any(|word| word.ends_with("128"))
            && is_plain(&field.attrs)
    };
    let advice = "serde cannot read a 128-bit integer inside `untagged`, or `tag` alone: give the \
                  enum both `tag` and `content`, or neither";
    let variants = data.variants.iter().filter(|variant| is_buffered && is_plain(&variant.attrs));
    let wide = variants.flat_map(|variant| &variant.fields).filter(is_wide);
    wide.map(|field| Error::new_spanned(&field.ty, advice).into_compile_error()).collect()
}

/// Refuses each untagged variant that an earlier one plainly takes the place of. The SDK finds the others in the schema.
pub fn refuse_shadowed(item: &DeriveInput) -> TokenStream {
    let Data::Enum(data) = &item.data else { return quote!() };
    // Any other attribute may change what a variant takes, or whether it is there.
    let is_bare = |attributes: &[Attribute]| {
        let is_harmless = |word: &String| ["serde", "untagged"].contains(&word.as_str());
        let mut others = attributes.iter().filter(|it| !it.path().is_ident("doc"));
        others.all(|it| words(it.meta.to_token_stream()).iter().all(is_harmless))
    };
    let is_judged = |variant: &&Variant| {
        (says(&item.attrs, "untagged") || says(&variant.attrs, "untagged"))
            && is_bare(&variant.attrs)
            && variant.fields.iter().all(|field| is_bare(&field.attrs))
            && !is_converted(item)
    };
    let members = |fields: &Fields| -> Vec<_> {
        let member = |Field { ident, ty, .. }: &Field| quote!(#ident: #ty).to_string();
        fields.iter().map(member).collect()
    };
    let is_strict = says(&item.attrs, "deny_unknown_fields");
    let takes = |earlier: &Fields, later: &Fields| match (earlier, later) {
        (Fields::Named(_), Fields::Named(_)) => {
            members(earlier).iter().all(|member| members(later).contains(member))
                && (!is_strict || earlier.len() == later.len())
        }
        _ => discriminant(earlier) == discriminant(later) && members(earlier) == members(later),
    };
    let variants: Vec<_> = data.variants.iter().filter(is_judged).collect();
    let refusals = variants.iter().enumerate().filter_map(|(place, later)| {
        let earlier = &variants[..place].iter().find(|it| takes(&it.fields, &later.fields))?.ident;
        let advice = format!(
            "serde would read this as `{earlier}`: give the enum a `tag`, or put the variant with more fields first"
        );
        Some(Error::new_spanned(&later.ident, advice).into_compile_error())
    });
    refusals.collect()
}

/// Has an enum with untagged variants tell the SDK which one it writes, since its bytes do not say.
pub fn note_variants(item: &mut DeriveInput) -> TokenStream {
    let Data::Enum(data) = &item.data else { return quote!() };
    let is_untagged = says(&item.attrs, "untagged")
        || data.variants.iter().any(|variant| says(&variant.attrs, "untagged"));
    // With these, the bounds of serde's functions are not the usual ones.
    if !is_untagged || is_converted(item) || item.generics.lifetimes().next().is_some() {
        return quote!();
    }
    let (name, serde) = (&item.ident, quote!(::crankworks::__private::serde));
    let arms = data.variants.iter().map(|variant| {
        let (variant, mut hasher) = (&variant.ident, DefaultHasher::new());
        format!("{name}::{variant}").hash(&mut hasher);
        let mark = hasher.finish();
        quote!(Self::#variant { .. } => #mark)
    });
    let (mut writing, mut reading) = (item.generics.clone(), item.generics.clone());
    writing.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(#serde::Serialize)));
    reading.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(#serde::Deserialize<'de>)));
    reading.params.insert(0, parse_quote!('de));
    let (writing, reading) = (writing.split_for_impl().0, reading.split_for_impl().0);
    let (_, arguments, conditions) = item.generics.split_for_impl();
    // The parameters of a generic enum need have no decoder where it is written.
    let note_part =
        item.generics.params.is_empty().then(|| quote!(::crankworks::__private::note_part(self);));
    let traits = quote! {
        impl #writing #serde::Serialize for #name #arguments #conditions {
            fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                #note_part
                ::crankworks::__private::note_variant(match *self { #(#arms),* });
                Self::serialize(self, to)
            }
        }

        impl #reading #serde::Deserialize<'de> for #name #arguments #conditions {
            fn deserialize<__D: #serde::Deserializer<'de>>(from: __D) -> ::core::result::Result<Self, __D::Error> {
                Self::deserialize(from)
            }
        }
    };
    // Serde then derives the two functions that are called above, instead of the traits.
    let remote = name.to_string();
    item.attrs.push(parse_quote!(#[serde(remote = #remote)]));
    traits
}

/// Whether its author has taken its encoding in hand.
fn is_converted(item: &DeriveInput) -> bool {
    ["remote", "bound", "into", "from", "try_from"].iter().any(|word| says(&item.attrs, word))
}

/// Whether a `#[serde(..)]` has this word.
fn says(attributes: &[Attribute], word: &str) -> bool {
    attributes.iter().any(|attribute| match &attribute.meta {
        Meta::List(list) if list.path.is_ident("serde") => {
            words(list.tokens.clone()).iter().any(|it| it == word)
        }
        _ => false,
    })
}

fn words(tokens: TokenStream) -> Vec<String> {
    let within = |token| match token {
        TokenTree::Ident(word) => vec![word.to_string()],
        TokenTree::Group(group) => words(group.stream()),
        _ => Vec::new(),
    };
    tokens.into_iter().flat_map(within).collect()
}
