//! Writing names into a URL.

use std::fmt::Display;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

pub fn escape(text: &str) -> impl Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

/// The parameters that have a value, each led by `?` or `&`.
pub fn query<const N: usize>(parameters: [(&str, Option<&str>); N]) -> String {
    let given = parameters.into_iter().filter_map(|(name, value)| Some((name, escape(value?))));
    let leads = std::iter::once('?').chain(std::iter::repeat('&'));
    leads.zip(given).map(|(lead, (name, value))| format!("{lead}{name}={value}")).collect()
}
