//! The shapes that serde writes, and then cannot read or reads as something else.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{
    Attribute, Data, DeriveInput, Error, Field, Fields, GenericParam, Meta, TypeParamBound,
    Variant, parse_quote,
};

/// The types that pass their contents to serde as they are. Another may have an encoding of its own.
const PLAIN: [&str; 9] =
    ["Option", "Box", "Vec", "BTreeMap", "BTreeSet", "String", "u64", "i128", "u128"];

/// The generic types that are known to be no untagged enums.
const COLLECTIONS: [&str; 10] = [
    "Option", "Result", "Box", "Cow", "Vec", "VecDeque", "BTreeMap", "BTreeSet", "HashMap",
    "HashSet",
];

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
    // With these, it is another type that is written.
    if !is_untagged || says(&item.attrs, "remote") || says(&item.attrs, "into") {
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
    // `Data` is the most that bounds of the author's own can usefully ask.
    let [readable, decodable]: [TypeParamBound; 2] = match says(&item.attrs, "bound") {
        true => [parse_quote!(::crankworks::Data), parse_quote!(::crankworks::Data)],
        false => [
            parse_quote!(::crankworks::__private::Readable),
            parse_quote!(#serde::Deserialize<'de>),
        ],
    };
    writing.type_params_mut().for_each(|it| it.bounds.push(readable.clone()));
    reading.type_params_mut().for_each(|it| it.bounds.push(decodable.clone()));
    let borrows = |Field { ty, attrs, .. }: &Field| {
        says(attrs, "borrow") || ty.to_token_stream().to_string().contains('&')
    };
    let borrows =
        data.variants.iter().any(|it| says(&it.attrs, "borrow") || it.fields.iter().any(borrows));
    let borrowed = item.generics.lifetimes().filter(|_| borrows).map(|it| &it.lifetime);
    reading.params.insert(0, parse_quote!('de: #(#borrowed)+*));
    let (writing, reading) = (writing.split_for_impl().0, reading.split_for_impl().0);
    let (_, arguments, conditions) = item.generics.split_for_impl();
    // The copy borrows from the bytes that it is read from.
    let copy = item.generics.params.iter().map(|parameter| match parameter {
        GenericParam::Lifetime(_) => quote!('_),
        GenericParam::Type(it) => it.ident.to_token_stream(),
        GenericParam::Const(it) => it.ident.to_token_stream(),
    });
    let traits = quote! {
        impl #writing #serde::Serialize for #name #arguments #conditions {
            fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                ::crankworks::__private::note_part(self, |bytes| ::crankworks::__private::rewrite::<#name<#(#copy),*>>(bytes));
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
    let mark = quote!(|it: &mut _| ::crankworks::__private::mark_variants(it, #remote));
    item.attrs.push(parse_quote!(#[serde(remote = #remote)]));
    item.attrs.push(parse_quote!(#[schemars(transform = #mark)]));
    if !says(&item.attrs, "bound") {
        // It may hold itself, so the one that writes needs the same bounds as the trait.
        let parameters = item.generics.type_params().map(|it| &it.ident);
        let bounds = quote!(#(#parameters: #readable),*).to_string();
        item.attrs.push(parse_quote!(#[serde(bound(serialize = #bounds))]));
    }
    traits
}

/// Lets a generic type hold a generic enum with untagged variants, which can be written only if its parameters can be read.
pub fn demand_decoders(item: &mut DeriveInput) {
    let parameters: Vec<_> = item.generics.type_params().map(|it| it.ident.to_string()).collect();
    let own_name = item.ident.to_string();
    let fields: Vec<_> = match &mut item.data {
        _ if says(&item.attrs, "bound") => return,
        Data::Struct(data) => data.fields.iter_mut().collect(),
        Data::Enum(data) => {
            let variants = data.variants.iter_mut().filter(|it| !is_taken_in_hand(&it.attrs));
            variants.flat_map(|variant| &mut variant.fields).collect()
        }
        Data::Union(_) => return,
    };
    for field in fields.into_iter().filter(|field| !is_taken_in_hand(&field.attrs)) {
        let tokens = spell(field.ty.to_token_stream());
        let before = |marks: &'static [&str]| {
            tokens.windows(2).filter(|it| marks.contains(&&*it[1])).map(|it| &it[0])
        };
        let may_hold = before(&["<"]).any(|it| !COLLECTIONS.contains(&&**it) && *it != own_name);
        // Serde has bounds of its own for these.
        let is_indirect = tokens.iter().any(|it| it == "PhantomData")
            || before(&[":", "as"]).any(|it| parameters.contains(it));
        let used = parameters.iter().filter(|it| tokens.contains(it));
        let bounds: Vec<_> =
            used.map(|it| format!("{it}: ::crankworks::__private::Readable")).collect();
        if may_hold && !is_indirect && !bounds.is_empty() {
            let bounds = bounds.join(", ");
            field.attrs.push(parse_quote!(#[serde(bound(serialize = #bounds))]));
        }
    }
}

/// Keeps `schemars` from saying that each field of a flattened `Option` may be left out alone.
pub fn describe_flattened(item: &mut DeriveInput) {
    let fields: Vec<_> = match &mut item.data {
        Data::Struct(data) => data.fields.iter_mut().collect(),
        Data::Enum(data) => data.variants.iter_mut().flat_map(|it| &mut it.fields).collect(),
        Data::Union(_) => return,
    };
    for Field { attrs, ty, .. } in fields {
        let is_described = attrs.iter().any(|it| it.path().is_ident("schemars"));
        if says(attrs, "flatten") && !says(attrs, "with") && !is_described {
            let with = quote!(::crankworks::__private::Flattened<#ty>).to_string();
            attrs.push(parse_quote!(#[schemars(with = #with)]));
        }
    }
}

/// Whether a field or a variant is not written as its type would be.
fn is_taken_in_hand(attributes: &[Attribute]) -> bool {
    ["bound", "with", "serialize_with", "skip", "skip_serializing"]
        .iter()
        .any(|it| says(attributes, it))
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

/// The words and the marks between them.
fn spell(tokens: TokenStream) -> Vec<String> {
    let within = |token| match token {
        TokenTree::Group(group) => spell(group.stream()),
        other => vec![other.to_string()],
    };
    tokens.into_iter().flat_map(within).collect()
}
