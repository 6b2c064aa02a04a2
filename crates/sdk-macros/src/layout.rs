//! How serde lays a type out, as far as that is certain from its definition.
//!
//! Every attribute of serde's must be understood here. One that is not leaves the whole type to serde.

use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Data, DeriveInput, Expr, ExprLit, Fields, Ident, Lit, Member, Meta, Path, Token,
    Type, parse_quote,
};

/// The first bytes of the CBOR that a layout's constants have.
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
const NULL: u8 = 0xf6;

/// A struct, which has one form, or an enum, which has one for each variant.
pub struct Layout {
    pub forms: Vec<Form>,
    /// Whether it is an enum with a `tag`, whose contents serde may read before it knows their type.
    pub has_tag: bool,
    /// Whether it is a newtype with a `try_from` of its own field's type.
    pub is_checked: bool,
}

/// A struct or a variant.
pub struct Form {
    /// `Self`, or `Self::Variant`.
    pub path: Path,
    /// The bytes that it begins with.
    pub prefix: Vec<u8>,
    pub fields: Vec<Field>,
    pub body: Body,
}

/// What follows a form's prefix.
pub enum Body {
    /// Its fields' values, end to end.
    Values,
    /// A map of its fields. An enum's `tag` is the first member, and these are its bytes.
    Members { tag: Vec<u8> },
}

pub struct Field {
    pub member: Member,
    pub kind: Type,
    /// Its name as CBOR, if it is in a map.
    pub key: Vec<u8>,
    pub is_skipped: bool,
    /// Leaves it out if this says so.
    pub skip_if: Option<Expr>,
    /// What it is if it is left out, unless that depends on its type.
    pub default: Option<Expr>,
}

impl Layout {
    pub fn of(item: &DeriveInput) -> Option<Self> {
        let is_packed = |it: &Attribute| {
            it.path().is_ident("repr")
                && it.meta.require_list().is_ok_and(|it| it.tokens.to_string().contains("packed"))
        };
        if !item.generics.params.is_empty() || item.attrs.iter().any(is_packed) {
            return None;
        }
        let mut options = Options::of(&item.attrs)?;
        // These change no byte, and an unknown member is left to serde in any case.
        options.value("crate");
        options.value("rename");
        options.flag("deny_unknown_fields");
        let layout = match &item.data {
            Data::Struct(data) => Self::of_struct(&data.fields, &mut options),
            Data::Enum(data) => Self::of_enum(data, &mut options),
            Data::Union(_) => None,
        };
        options.finish(layout?)
    }

    fn of_struct(fields: &Fields, options: &mut Options) -> Option<Self> {
        let (path, is_named) = (parse_quote!(Self), matches!(fields, Fields::Named(_)));
        let (case, default) = (options.value("rename_all"), options.default()?);
        let mut form = Form::of(path, Vec::new(), fields, case.as_deref(), default.as_ref())?;
        let source = options.value("try_from");
        let is_transparent = options.flag("transparent");
        match &form.fields[..] {
            _ if default.is_some() && !is_named => return None,
            _ if source.is_none() && !is_transparent => {}
            [only]
                if only.is_bare() && source.as_ref().is_none_or(|it| is_same(it, &only.kind)) =>
            {
                if is_named && !is_transparent {
                    return None;
                }
                form.body = Body::Values;
            }
            _ => return None,
        }
        Some(Self { forms: vec![form], has_tag: false, is_checked: source.is_some() })
    }

    fn of_enum(data: &syn::DataEnum, options: &mut Options) -> Option<Self> {
        let (case, fields_case) = (options.value("rename_all"), options.value("rename_all_fields"));
        let (tag, content) = (options.value("tag"), options.value("content"));
        let (mut forms, mut names) = (Vec::new(), Vec::new());
        for variant in &data.variants {
            let mut own = Options::of(&variant.attrs)?;
            let name =
                own.value("rename").or_else(|| rename_variant(&variant.ident, case.as_deref()));
            let (name, case) = (text(&name?)?, own.value("rename_all").or(fields_case.clone()));
            let (ident, is_unit) = (&variant.ident, variant.fields == Fields::Unit);
            let path = parse_quote!(Self::#ident);
            let form = |prefix| Form::of(path, prefix, &variant.fields, case.as_deref(), None);
            let tagged = |tag| Some([text(tag)?, name.clone()].concat());
            let mut form = match (&tag, &content, &variant.fields) {
                (None, _, Fields::Unit) => form(name.clone())?,
                (None, _, _) => form([&[MAP | 1], &name[..]].concat())?,
                (Some(tag), Some(content), Fields::Named(_) | Fields::Unnamed(_)) => {
                    form([vec![MAP | 2], tagged(tag)?, text(content)?].concat())?
                }
                (Some(_), None, Fields::Unnamed(_)) => return None,
                (Some(tag), Some(_), Fields::Unit) => form([vec![MAP | 1], tagged(tag)?].concat())?,
                (Some(tag), None, _) => {
                    Form { body: Body::Members { tag: tagged(tag)? }, ..form(Vec::new())? }
                }
            };
            // A struct with no fields is null, but such a variant is only its name.
            if is_unit {
                form.prefix.pop();
            }
            forms.push(own.finish(form)?);
            names.push(name);
        }
        (!forms.is_empty() && are_distinct(names)).then_some(Self {
            forms,
            has_tag: tag.is_some(),
            is_checked: false,
        })
    }
}

impl Form {
    /// `default` makes a whole struct, whose fields stand in for those that are missing.
    fn of(
        path: Path,
        mut prefix: Vec<u8>,
        fields: &Fields,
        case: Option<&str>,
        default: Option<&Expr>,
    ) -> Option<Self> {
        let all = fields.iter().zip(fields.members());
        let all: Vec<_> =
            all.map(|(it, member)| Field::of(it, member, case, default)).collect::<Option<_>>()?;
        let body = match fields {
            Fields::Named(_) => {
                let keys = all.iter().filter(|it| !it.is_skipped).map(|it| it.key.clone());
                are_distinct(keys.collect()).then_some(Body::Members { tag: Vec::new() })?
            }
            _ if !all.iter().all(Field::is_bare) => return None,
            Fields::Unnamed(_) if all.len() == 1 => Body::Values,
            Fields::Unnamed(_) if (2..24).contains(&all.len()) => {
                prefix.push(ARRAY | all.len() as u8);
                Body::Values
            }
            Fields::Unnamed(_) => return None,
            Fields::Unit => {
                prefix.push(NULL);
                Body::Values
            }
        };
        Some(Self { path, prefix, fields: all, body })
    }

    /// Whether it is written as null.
    pub fn is_null(&self) -> bool {
        self.prefix == [NULL]
    }
}

impl Field {
    fn of(
        field: &syn::Field,
        member: Member,
        case: Option<&str>,
        whole: Option<&Expr>,
    ) -> Option<Self> {
        let mut options = Options::of(&field.attrs)?;
        let key = match &field.ident {
            Some(ident) => text(&options.value("rename").or_else(|| rename_field(ident, case))?)?,
            None => Vec::new(),
        };
        let is_skipped = options.flag("skip");
        let skip_if = options.value("skip_serializing_if").map(|it| syn::parse_str(&it));
        let default = options.default()?.or_else(|| {
            whole.map(|whole| parse_quote!({ let whole: Self = #whole; whole.#member }))
        });
        let default = default.or_else(|| is_skipped.then(usual_default));
        let (kind, skip_if) = (field.ty.clone(), skip_if.transpose().ok()?);
        options.finish(Self { member, kind, key, is_skipped, skip_if, default })
    }

    fn is_bare(&self) -> bool {
        !self.is_skipped && self.skip_if.is_none() && self.default.is_none()
    }
}

/// What is left of the words in some `#[serde(..)]`, each with its value if it has one.
struct Options(Vec<(String, Option<String>)>);

impl Options {
    fn of(attributes: &[Attribute]) -> Option<Self> {
        let mut all = Vec::new();
        for attribute in attributes.iter().filter(|it| it.path().is_ident("serde")) {
            let parser = Punctuated::<Meta, Token![,]>::parse_terminated;
            for option in attribute.parse_args_with(parser).ok()? {
                let value = match &option {
                    Meta::Path(_) => None,
                    Meta::NameValue(it) => match &it.value {
                        Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) => Some(text.value()),
                        _ => return None,
                    },
                    Meta::List(_) => return None,
                };
                all.push((option.path().get_ident()?.to_string(), value));
            }
        }
        Some(Self(all))
    }

    fn flag(&mut self, word: &str) -> bool {
        self.0.extract_if(.., |it| it.0 == word && it.1.is_none()).count() > 0
    }

    fn value(&mut self, word: &str) -> Option<String> {
        self.0.extract_if(.., |it| it.0 == word && it.1.is_some()).next()?.1
    }

    /// The expression that `default` stands for, if that is there. The outer `None` is for a path that does not parse.
    fn default(&mut self) -> Option<Option<Expr>> {
        match self.value("default") {
            Some(path) => syn::parse_str(&format!("{path}()")).ok().map(Some),
            None => Some(self.flag("default").then(usual_default)),
        }
    }

    /// Passes the result on if every word was understood.
    fn finish<T>(&self, result: T) -> Option<T> {
        self.0.is_empty().then_some(result)
    }
}

fn usual_default() -> Expr {
    parse_quote!(::core::default::Default::default())
}

/// Whether a `try_from` names the field's own type, and that can be copied and compared.
fn is_same(source: &str, kind: &Type) -> bool {
    let is_integer = source.strip_prefix(['u', 'i']).is_some_and(|bits| bits.parse::<u8>().is_ok());
    (is_integer || source == "String") && quote::quote!(#kind).to_string() == source
}

fn are_distinct(mut names: Vec<Vec<u8>>) -> bool {
    names.sort();
    names.windows(2).all(|pair| pair[0] != pair[1])
}

/// A name as CBOR. One that spells a number is left to serde, which takes the number for it in some places.
fn text(name: &str) -> Option<Vec<u8>> {
    let head = match u8::try_from(name.len()).ok()? {
        _ if name.starts_with(|first: char| first == '-' || first.is_ascii_digit()) => return None,
        short @ ..24 => vec![TEXT | short],
        long => vec![TEXT | 24, long],
    };
    Some([&head, name.as_bytes()].concat())
}

/// Applies `rename_all` to a name in snake case. Serde's rules differ from those of `heck` around digits and capitals.
fn rename_field(ident: &Ident, case: Option<&str>) -> Option<String> {
    let name = ident.unraw().to_string();
    let Some(case) = case else { return Some(name) };
    let capital = |word: &str| word.get(..1).map(|first| first.to_ascii_uppercase() + &word[1..]);
    name.is_ascii().then_some(())?;
    let pascal: String = name.split('_').filter_map(capital).collect();
    Some(match case {
        "lowercase" | "snake_case" => name,
        "UPPERCASE" | "SCREAMING_SNAKE_CASE" => name.to_ascii_uppercase(),
        "PascalCase" => pascal,
        "camelCase" => pascal.get(..1)?.to_ascii_lowercase() + &pascal[1..],
        "kebab-case" => name.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => name.to_ascii_uppercase().replace('_', "-"),
        _ => return None,
    })
}

/// The same for a name in Pascal case.
fn rename_variant(ident: &Ident, case: Option<&str>) -> Option<String> {
    let name = ident.unraw().to_string();
    let Some(case) = case else { return Some(name) };
    name.is_ascii().then_some(())?;
    let mut snake = String::new();
    for (place, letter) in name.char_indices() {
        snake.extend((place > 0 && letter.is_ascii_uppercase()).then_some('_'));
        snake.push(letter.to_ascii_lowercase());
    }
    Some(match case {
        "PascalCase" => name,
        "lowercase" => name.to_ascii_lowercase(),
        "UPPERCASE" => name.to_ascii_uppercase(),
        "camelCase" => name[..1].to_ascii_lowercase() + &name[1..],
        "snake_case" => snake,
        "SCREAMING_SNAKE_CASE" => snake.to_ascii_uppercase(),
        "kebab-case" => snake.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => snake.to_ascii_uppercase().replace('_', "-"),
        _ => return None,
    })
}
