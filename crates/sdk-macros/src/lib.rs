//! The attributes of the `crankworks` crate. Use them through it.

mod actor;
mod data;
mod kind;
mod layout;
mod method;
mod notes;
mod plain;
mod returned;
mod roll_back;
mod secrets;
mod shape;
mod tokens;

use proc_macro::TokenStream;
use syn::parse::Nothing;
use syn::parse_macro_input;

/// Makes an actor type of a [`state`](macro@state) struct, from the `impl` block with its methods.
///
/// | Option | Meaning |
/// |---|---|
/// | `vats = 4096` | Hash the actors into a pool of this many vats. By default each is a vat |
/// | `beside = Firm` | An id `PREFIX:NAME` lives on the same kernel as the `Firm` whose id is `PREFIX` |
/// | `split` | It keeps amounts in `ctx.escrow()`, and splits into branches above 1,000 changes a second |
/// | `split_above = 200` | The same at another rate |
/// | `name = "firm"` | The `type` of `type/id`. By default the struct's name, in snake case |
/// | `migrations(A, B)` | The `Migration`s that its state has had, oldest first |
/// | `retired(a, b)` | Methods and maps that earlier versions had. An upgrade may drop no others |
///
/// | On a function | Who may call it |
/// |---|---|
/// | `#[public]` | Clients, and the app's actors |
/// | `#[internal]` | The app's actors |
/// | `#[internal(Contract, Drill)]` | Actors of those types |
/// | `#[view]` | Anyone, unless it is also `#[internal]`. It only reads |
/// | `#[grant("billing")]` | The actors of that other app as well |
/// | nothing | Nobody: it is an ordinary function |
///
/// A method takes, in this order and each only if it wants it: `&self` or `&mut self`, a
/// `Context<Self>`, and one argument. It returns `T` or `Answer<T>`, bare or in a `Result`.
/// An `async` method takes no `self`, and reaches the state through `Context::with`.
///
/// | On a method | How it runs |
/// |---|---|
/// | nothing, or `#[atomic]` | As a *transaction*: it and all that it calls happen wholly or not at all, as if nothing else ran meanwhile |
/// | `#[atomic(fuel = 8)]` | The same, with so many times the usual fuel, up to 64 |
/// | `#[isolated]` | As a *workflow*, which can sleep, wait and fetch, and commits at each await. If another delivery writes the actor after it has read that, it fails with a conflict at its next effect |
/// | `#[overlapping]` | As a workflow that never meets a conflict. It must not rely on what it read before an await |
///
/// A method that returns `Self` is a constructor, and fails if the actor exists. If a type has one,
/// methods that take `self` fail until it has been called. A type with none starts as its `Default`.
///
/// For `Firm` this also defines `FirmRef`, through which other actors call those methods.
#[proc_macro_attribute]
pub fn actor(options: TokenStream, block: TokenStream) -> TokenStream {
    let mut parsed = actor::Options::default();
    let parser = syn::meta::parser(|option| parsed.parse(&option));
    parse_macro_input!(options with parser);
    actor::expand(&parsed, parse_macro_input!(block)).into()
}

/// Lets a struct or an enum be an argument, a result or a stored value.
///
/// It derives serde's traits and a JSON Schema, so `#[serde(..)]` and `#[schemars(..)]` apply.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as Nothing);
    data::expand_data(parse_macro_input!(item)).into()
}

/// Declares an actor's state: like [`data`](macro@data), but fields may be a `Map<K, V>`.
///
/// The other fields are the root value, which is read and written whole, so keep it small.
/// A map's rows are stored apart, under the field's name.
#[proc_macro_attribute]
pub fn state(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as Nothing);
    data::expand_state(parse_macro_input!(item)).into()
}

/// Part of [`data`](macro@data) and [`state`](macro@state). As a derive, it sees exactly what serde's derives see.
#[doc(hidden)]
#[proc_macro_derive(Plain, attributes(serde))]
pub fn plain(item: TokenStream) -> TokenStream {
    plain::expand(&parse_macro_input!(item)).unwrap_or_default().into()
}
