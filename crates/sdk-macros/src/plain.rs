//! Writes a type's plain code from its [`Layout`]. The SDK's `plain.rs` says what that code must do.

use proc_macro2::{Literal, TokenStream};
use quote::{ToTokens, format_ident, quote};
use syn::PathArguments::AngleBracketed;
use syn::{DeriveInput, Ident, Type};

use crate::layout::{Body, Field, Form, Layout};

/// The codec of a type that is spelled out. `__sdk::NotPlain` must be in scope.
pub fn codec(kind: &impl ToTokens) -> TokenStream {
    quote!(__sdk::CodecOf::<#kind>::CODEC)
}

/// Nothing, for a type whose layout is not certain.
pub fn expand(item: &DeriveInput) -> Option<TokenStream> {
    let Layout { forms, has_tag, is_checked } = Layout::of(item)?;
    let name = &item.ident;
    let patterns: Vec<_> = forms.iter().map(pattern).collect();
    let (conditions, bounds) = (forms.iter().map(condition), forms.iter().map(bytes_max));
    let (writes, reads) = (forms.iter().map(write), forms.iter().map(read));
    let restrict = has_tag.then(|| quote!(let __place = __place.restricted();));
    let (mut check, mut reads) = (None, quote!(#(#reads)* __sdk::None));
    if let (true, [Form { fields, .. }]) = (is_checked, &forms[..]) {
        // Serde gives `try_from` what it reads, but writes the field. So that must take the value as it is.
        let Field { member, kind, .. } = &fields[0];
        let convert = quote! {
            <Self as ::core::convert::TryFrom<#kind>>::try_from(::core::clone::Clone::clone(__source))
                .ok()
                .filter(|it| it.#member == *__source)
        };
        let codec = codec(kind);
        check = Some(quote!(let __source = &self.#member; #convert?;));
        reads = quote!(let __source = &#codec.read(__from)?; #convert);
    }
    let read_sent = match &forms[..] {
        [form] if !is_checked => read_in_any_order(form),
        _ => None,
    };
    Some(quote! {
        #[allow(deprecated, unreachable_code, unused, clippy::all, clippy::restriction)]
        const _: () = {
            use ::crankworks::__private as __sdk;
            use __sdk::NotPlain as _;

            #[automatically_derived]
            unsafe impl __sdk::Plain for #name {
                #[inline]
                fn is_plain(__place: __sdk::Place) -> bool {
                    #restrict
                    #(#conditions)&&*
                }

                #[inline]
                fn bytes_max(&self) -> u64 {
                    match self { #(#patterns => #bounds,)* }
                }

                #[inline]
                unsafe fn write(&self, mut __to: __sdk::Writer) -> __sdk::Option<__sdk::Writer> {
                    #check
                    unsafe { match self { #(#patterns => { #writes })* } }
                    __sdk::Some(__to)
                }

                #[inline]
                fn read(__from: &mut __sdk::Reader<'_>) -> __sdk::Option<Self> {
                    __from.with_copy(#[inline(always)] |__from| { #reads })
                }

                #read_sent
            }
        };
    })
}

/// The fields that are encoded, each with the name of its variable and its codec.
fn parts(form: &Form) -> impl Iterator<Item = (&Field, Ident, TokenStream)> {
    let kept = form.fields.iter().filter(|field| !field.is_skipped).enumerate();
    kept.map(|(place, field)| (field, format_ident!("__field{place}"), codec(&field.kind)))
}

fn pattern(form: &Form) -> TokenStream {
    let (path, fields) =
        (&form.path, parts(form).map(|(Field { member, .. }, name, _)| quote!(#member: #name)));
    quote!(#path { #(#fields,)* .. })
}

fn condition(form: &Form) -> TokenStream {
    let is_bare = form.prefix.is_empty() && matches!(form.body, Body::Values);
    let within = if is_bare { quote!(wraps) } else { quote!(holds) };
    let parts = parts(form).map(|(.., codec)| quote!(__place.#within(|it| #codec.is_plain(it))));
    let may_lose = form.fields.iter().any(|it| it.is_skipped || it.skip_if.is_some());
    let own = match () {
        () if form.is_null() => quote!(__place.takes_null()),
        // Two keys that differ only in what is left out would come back as one.
        () if may_lose => quote!(__place.is_free()),
        () => quote!(true),
    };
    let is_map = |field: &Field| {
        let Type::Path(path) = &field.kind else { return false };
        path.path.segments.last().is_some_and(|last| match &last.arguments {
            AngleBracketed(generics) => last.ident == "Map" && generics.args.len() == 3,
            _ => false,
        })
    };
    let skips = form.fields.iter().any(|it| it.is_skipped && !is_map(it));
    let skips = skips.then(|| quote!(&&__place.may_skip()));
    quote!(#own #skips #(&& #parts)*)
}

fn bytes_max(form: &Form) -> TokenStream {
    let keys = parts(form).map(|(field, ..)| field.key.len());
    let (head, tag) = match &form.body {
        Body::Values => (quote!(0), 0),
        Body::Members { tag } => (quote!(__sdk::Writer::HEAD_BYTES_MAX), tag.len()),
    };
    let constant = (form.prefix.len() + tag + keys.sum::<usize>()) as u64;
    let values = parts(form).map(|(_, name, codec)| quote!(#codec.bytes_max(#name)));
    quote!((#head + #constant) #(.wrapping_add(#values))*)
}

fn write(form: &Form) -> TokenStream {
    let prefix = Literal::byte_string(&form.prefix);
    let Body::Members { tag } = &form.body else {
        let values = parts(form).map(|(_, name, codec)| quote!(__to = #codec.write(#name, __to)?;));
        return quote!(__to = __to.constant(#prefix); #(#values)*);
    };
    let (mut choices, mut members) = (TokenStream::new(), TokenStream::new());
    let count = parts(form).count() as u32 + u32::from(!tag.is_empty());
    for (field, name, codec) in parts(form) {
        let key = Literal::byte_string(&field.key);
        let member = quote!(__to = #codec.write(#name, __to.constant(#key))?;);
        let Some(skip_if) = &field.skip_if else {
            members.extend(member);
            continue;
        };
        let (is_left_out, missing) = (format_ident!("{name}_is_left_out"), missing(field, &codec));
        choices.extend(quote! {
            let #is_left_out = #skip_if(#name);
            // What is read in its place must be left out as well.
            if #is_left_out && !#skip_if(&#missing) {
                return __sdk::None;
            }
            __count -= u32::from(#is_left_out);
        });
        members.extend(quote!(if !#is_left_out { #member }));
    }
    let tag = Literal::byte_string(tag);
    quote! {
        let mut __count = #count;
        #choices
        __to = __to.constant(#prefix).members(__count).constant(#tag);
        #members
    }
}

/// A statement that returns if this form is next.
fn read(form: &Form) -> TokenStream {
    let (path, prefix) = (&form.path, Literal::byte_string(&form.prefix));
    let Body::Members { tag } = &form.body else {
        let values = parts(form)
            .map(|(Field { member, .. }, _, codec)| quote!(#member: #codec.read(__from)?));
        return quote! {
            if __from.takes(#prefix) { return __sdk::Some(#path { #(#values),* }); }
        };
    };
    let mut values = TokenStream::new();
    for (field, _, codec) in parts(form) {
        let (member, key) = (&field.member, Literal::byte_string(&field.key));
        let missing = missing(field, &codec);
        values.extend(match &field.skip_if {
            None => quote!(#member: { __from.expect(#key)?; #codec.read(__from)? },),
            Some(skip_if) => quote! {
                #member: {
                    let __is_there = __optional > 0 && __from.takes(#key);
                    __optional -= usize::from(__is_there);
                    let __value = if __is_there { #codec.read(__from)? } else { #missing };
                    if #skip_if(&__value) == __is_there { return __sdk::None; }
                    __value
                },
            },
        });
    }
    for Field { member, default, .. } in form.fields.iter().filter(|it| it.is_skipped) {
        values.extend(quote!(#member: #default,));
    }
    let certain = parts(form).filter(|(field, ..)| field.skip_if.is_none()).count();
    let (certain, tag) = (certain + usize::from(!tag.is_empty()), Literal::byte_string(tag));
    quote! {
        let mut __ahead = *__from;
        if __ahead.takes(#prefix) {
            let __members = __ahead.members()?;
            if __ahead.takes(#tag) {
                *__from = __ahead;
                let mut __optional = __members.checked_sub(#certain)?;
                let __value = #path { #values };
                return (__optional == 0).then_some(__value);
            }
        }
    }
}

/// `read_sent`, for a struct that always has all its members.
fn read_in_any_order(form: &Form) -> Option<TokenStream> {
    let is_struct = matches!(&form.body, Body::Members { tag } if tag.is_empty());
    let is_fixed = form.fields.iter().all(|it| !it.is_skipped && it.skip_if.is_none());
    if !(is_struct && is_fixed && form.prefix.is_empty()) {
        return None;
    }
    let (path, count) = (&form.path, form.fields.len());
    let (members, names): (Vec<_>, Vec<_>) =
        parts(form).map(|(field, name, _)| (&field.member, name)).unzip();
    let tries = parts(form).map(|(field, name, codec)| {
        let key = Literal::byte_string(&field.key);
        quote! {
            if #name.is_none() && __from.takes(#key) {
                #name = __sdk::Some(#codec.read_sent(__from)?);
                __left = __left.wrapping_sub(1);
            }
        }
    });
    Some(quote! {
        #[inline]
        fn read_sent(__from: &mut __sdk::Reader<'_>) -> __sdk::Option<Self> {
            __from.with_copy(#[inline(always)] |__from| {
                let mut __left = __from.members().filter(|it| *it == #count)?;
                #(let mut #names = __sdk::None;)*
                // Members in their own order take one round.
                while __left > 0 {
                    let __before = __left;
                    #(#tries)*
                    if __left == __before {
                        return __sdk::None;
                    }
                }
                __sdk::Some(#path { #(#members: #names?),* })
            })
        }
    })
}

/// What a field is if it is left out. The expression returns `None` if it may not be.
fn missing(Field { default, kind, .. }: &Field, codec: &TokenStream) -> TokenStream {
    match default {
        Some(default) => quote!(::core::convert::identity::<#kind>(#default)),
        None => quote!(#codec.missing()?),
    }
}
