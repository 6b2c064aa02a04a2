//! A header's value that names secrets, such as API keys. Nodes fill those in, so no actor and no history has them.

use std::ops::Add;

use crank_abi::HeaderPart;

/// A value for [`Fetch::header`](crate::Fetch::header) that holds a secret. It is no text, so no client's words can pass for one.
#[derive(Debug, Clone)]
#[must_use = "a secret is only for a request's header"]
pub struct Secret(Vec<HeaderPart>);

/// The secret of this name in the nodes' `--outbound-secrets`: `.header("Authorization", "Bearer " + secret("pay"))`.
pub fn secret(name: &str) -> Secret {
    Secret(vec![HeaderPart::Secret(name.into())])
}

/// Text, or a [`Secret`].
#[diagnostic::on_unimplemented(
    message = "a header's value is a `&str` or a `Secret`, not a `{Self}`"
)]
pub trait HeaderValue {
    #[doc(hidden)]
    fn into_parts(self) -> Vec<HeaderPart>;
}

impl<T: AsRef<str> + ?Sized> HeaderValue for &T {
    fn into_parts(self) -> Vec<HeaderPart> {
        vec![HeaderPart::Text(self.as_ref().into())]
    }
}

impl HeaderValue for Secret {
    fn into_parts(self) -> Vec<HeaderPart> {
        self.0
    }
}

impl<T: HeaderValue> Add<T> for Secret {
    type Output = Self;

    fn add(mut self, rest: T) -> Self {
        self.0.extend(rest.into_parts());
        self
    }
}

impl Add<Secret> for &str {
    type Output = Secret;

    fn add(self, rest: Secret) -> Secret {
        Secret(self.into_parts()) + rest
    }
}
