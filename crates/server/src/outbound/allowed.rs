//! Which servers actors may call.
//!
//! A URL is parsed once, and that one value is both checked and sent. So there is no second reading of it for
//! `http://good@evil`, `http://good\.evil` or `http://0x7f.1` to mean something else in.

use std::str::FromStr;

use reqwest::Url;

/// `[APP=]ORIGIN`, with commas between. Nothing is allowed that is not listed.
#[derive(Debug, Clone, Default)]
pub struct Allowed(Vec<Entry>);

#[derive(Debug, Clone)]
struct Entry {
    /// Every app, if none.
    app: Option<String>,
    origin: String,
}

impl Allowed {
    /// The URL, and the place of its origin in the list; or why this app may not call it.
    pub(super) fn check(&self, app: &str, url: &str) -> Result<(Url, usize), String> {
        let url = parse(url)?;
        let origin = url.origin().ascii_serialization();
        let fits = |it: &Entry| it.origin == origin && it.app.as_ref().is_none_or(|it| it == app);
        let place = self.0.iter().position(fits).ok_or_else(|| {
            format!(
                "{origin} is not allowed; start every node with --allow-outbound {app}={origin}"
            )
        })?;
        Ok((url, place))
    }

    /// Whether some app may call this URL's server.
    pub(super) fn has_origin_of(&self, url: &Url) -> bool {
        self.0.iter().any(|it| it.origin == url.origin().ascii_serialization())
    }

    /// Each as `APP=ORIGIN`, with no name for every app.
    pub(crate) fn entries(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|it| format!("{}={}", it.app.as_deref().unwrap_or_default(), it.origin))
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }
}

fn parse(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|error| format!("the URL is malformed: {error}"))?;
    if !["http", "https"].contains(&url.scheme()) {
        return Err("a URL must start with http:// or https://".to_owned());
    }
    if !url.username().is_empty() || url.password().is_some() {
        return Err("a URL may hold no user or password; send a header".to_owned());
    }
    Ok(url)
}

impl FromStr for Allowed {
    type Err = String;

    fn from_str(list: &str) -> Result<Self, String> {
        let entry = |text: &str| {
            let (app, origin) = text.split_once('=').map_or((None, text), |it| (Some(it.0), it.1));
            let app = app.map(str::trim);
            if app.is_some_and(|it| it.is_empty() || it.contains([' ', '*', '/', ':'])) {
                return Err(format!("`{text}` has no app's name before its `=`"));
            }
            let url = parse(origin).map_err(|why| format!("`{text}`: {why}"))?;
            let origin = url.origin().ascii_serialization();
            // Whoever writes a path or a star believes that it means something.
            if url.as_str() != format!("{origin}/") || origin.contains('*') {
                return Err(format!("`{text}` is not one origin, such as https://api.example.com"));
            }
            Ok(Entry { app: app.map(str::to_owned), origin })
        };
        let entries = list.split(',').map(str::trim).filter(|text| !text.is_empty());
        entries.map(entry).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_origin_is_allowed() {
        let allowed: Allowed = "https://pay.example, shop=http://10.0.0.1:8080".parse().unwrap();
        for url in ["https://pay.example/a?b", "HTTPS://PAY.example:443", "http://10.0.0.1:8080/"] {
            assert!(allowed.check("shop", url).is_ok(), "{url}");
        }
        for url in [
            "http://pay.example/",
            "https://pay.example:444/",
            "https://pay.example.evil/",
            "https://evil/pay.example",
            "https://pay.example@evil/",
            "https://evil@pay.example/",
            "https://evil\\@pay.example/",
            "https://evil#@pay.example/",
            "https://sub.pay.example/",
            "blob:https://pay.example/",
            "file:///etc/passwd",
            "//pay.example/",
            "http://10.0.0.1/",
        ] {
            assert!(allowed.check("shop", url).is_err(), "{url}");
        }
        assert!(allowed.check("other", "http://10.0.0.1:8080/").is_err());
        assert!(Allowed::default().check("shop", "https://pay.example/").is_err());
    }

    #[test]
    fn an_entry_that_would_mislead_is_refused() {
        for entry in ["pay.example", "https://pay.example/v1", "https://*.example", "ftp://a"] {
            assert!(entry.parse::<Allowed>().is_err(), "{entry}");
        }
    }
}
