use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ring::rand::SystemRandom;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::{Value, json};

use super::*;
use crate::{Role, Scope, jwt};

const NOW_S: u64 = 1_000_000;
const HEAD: &str = "issuer = 'https://login'\naudience = 'crank'\n";
const RULES: &str = r#"
    [[rule]]
    when = { "/realm/roles" = "audit", verified = true }
    principal = "staff/{sub}"
    role = "auditor"
    [[rule]]
    when = { scope = "trade" }
    principal = "firm/{firm}"
    role = "client"
    scopes = ["firm/{firm}/*"]
"#;

struct Issuer {
    private: Vec<u8>,
    set: Value,
}

impl Issuer {
    fn new() -> Self {
        let private =
            Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).unwrap().as_ref().to_vec();
        let x = BASE64.encode(Ed25519KeyPair::from_pkcs8(&private).unwrap().public_key());
        let others = [json!({"kty": "future"}), json!({"kty": "oct", "k": x})];
        let set = json!({"keys": [others[0], others[1], {"kty": "OKP", "crv": "Ed25519", "x": x}]});
        Self { private, set }
    }

    fn token(&self, changes: Value) -> String {
        let mut claims = json!({
            "iss": "https://login", "aud": ["other", "crank"], "sub": "ada", "iat": NOW_S,
            "exp": NOW_S + 9, "scope": "openid trade", "firm": "f1",
        });
        let members = claims.as_object_mut().unwrap();
        members.extend(changes.as_object().unwrap().clone());
        members.retain(|_, value| !value.is_null());
        jwt::encode(&claims, &self.private).unwrap()
    }

    fn check(&self, token: &str) -> Result<Grant, Rejection> {
        let (sign_on, mut keys) = ([HEAD, RULES].concat().parse::<SignOn>(), IssuerKeys::default());
        keys.replace(&self.set).unwrap();
        sign_on.unwrap().check(token, &keys, NOW_S * 1000).map(|(grant, _)| grant)
    }
}

#[test]
fn the_first_rule_that_matches_gives_the_grant() {
    let issuer = Issuer::new();
    let grant = |changes| issuer.check(&issuer.token(changes)).unwrap();
    let firm = grant(json!({"realm": {"roles": ["audit"]}, "verified": false}));
    assert_eq!((&*firm.principal, firm.role), ("firm/f1", Role::Client));
    assert_eq!(firm.scopes, ["firm/f1/*".parse::<Scope>().unwrap()]);
    assert_eq!((firm.issued_ms, firm.expires_s), ((NOW_S - LEEWAY_S) * 1000, NOW_S + 9));
    let staff = grant(json!({"realm": {"roles": ["x", "audit"]}, "verified": true}));
    assert_eq!((&*staff.principal, staff.role), ("staff/ada", Role::Auditor));
    assert_ne!(firm.id, staff.id);
    assert_eq!(grant(json!({})).id, grant(json!({})).id);
}

#[test]
fn a_token_is_rejected_with_its_reason() {
    let issuer = Issuer::new();
    for (changes, words) in [
        (json!({"iss": "https://login/"}), "nor its issuer"),
        (json!({"aud": "other"}), "`aud`"),
        (json!({"aud": null}), "`aud`"),
        (json!({"exp": null}), "`exp`"),
        (json!({"iat": null}), "`iat`"),
        (json!({"iat": NOW_S + 61}), "not valid yet"),
        (json!({"nbf": NOW_S + 61}), "not valid yet"),
        (json!({"scope": "trades"}), "no rule"),
        (json!({"firm": null}), "`firm`"),
        (json!({"firm": "*"}), "`firm`"),
        (json!({"firm": "a/b"}), "`firm`"),
        (json!({"firm": 1.2345678901234568e22}), "`firm`"),
        (
            json!({"events": {"http://schemas.openid.net/event/backchannel-logout": {}}}),
            "no access",
        ),
        (json!({"firm": "a b"}), "printable"),
        (json!({"firm": "x".repeat(8000)}), "longer"),
    ] {
        let rejection = issuer.check(&issuer.token(changes.clone())).unwrap_err().to_string();
        assert!(rejection.contains(words), "{changes}: {rejection}");
    }
}

#[test]
fn only_the_issuers_private_key_signs() {
    let issuer = Issuer::new();
    assert!(issuer.check(&Issuer::new().token(json!({}))).is_err());
    let token = issuer.token(json!({}));
    let secret = BASE64.decode(issuer.set["keys"][1]["k"].as_str().unwrap()).unwrap();
    let secret = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &secret);
    for algorithm in ["none", "HS256"] {
        let header = BASE64.encode(json!({"alg": algorithm}).to_string());
        let signed = format!("{header}.{}", token.split('.').nth(1).unwrap());
        for signature in
            [String::new(), BASE64.encode(ring::hmac::sign(&secret, signed.as_bytes()))]
        {
            assert!(issuer.check(&format!("{signed}.{signature}")).is_err(), "{algorithm}");
        }
    }
}

#[test]
fn a_key_is_withdrawn_only_by_a_set_that_lacks_it() {
    let (mut set, mut keys) = (Issuer::new().set, IssuerKeys::default());
    keys.replace(&set).unwrap();
    let key = keys.named(None).next().unwrap().clone();
    set["keys"][2]["x5t"] = "renewed".into();
    keys.replace(&set).unwrap();
    assert!(keys.replace(&json!({"error": "busy"})).is_err());
    assert!(!key.is_withdrawn());
    keys.replace(&Issuer::new().set).unwrap();
    assert!(key.is_withdrawn());
}

#[test]
fn rules_that_would_mislead_are_refused() {
    for (rule, words) in [
        ("when = {}, principal = 'a', role = 'admin'", "everyone"),
        ("when = {g = ['a']}, principal = 'a', role = 'admin'", "single values"),
        ("when = {g = 'a'}, principal = '{sub}', role = 'admin'", "fixed text"),
        ("when = {g = 'a'}, principal = 'a{sub}', role = 'admin'", "fixed text"),
        ("when = {g = 'a'}, principal = 'a/${sub}', role = 'admin'", "nothing else"),
        ("when = {g = 'a'}, principal = 'a/{ sub }', role = 'admin'", "nothing else"),
        ("when = {g = 'a'}, principal = 'a/{firm}{sub}', role = 'admin'", "between claims"),
        ("when = {g = 'a'}, principal = 'a/{sub', role = 'admin'", "lacks"),
        ("when = {g = 'a'}, principal = 'a', role = 'client'", "needs a scope"),
        ("when = {g = 'a'}, principal = 'a', role = 'admin', scopes = ['a/b/c']", "only a client"),
        ("when = {g = 'a'}, principal = 'a', role = 'admin', scope = ['a/b/c']", "unknown field"),
        ("principal = 'a', role = 'admin'", "`when`"),
    ] {
        let error = format!("{HEAD}rule = [{{{rule}}}]").parse::<SignOn>().unwrap_err().to_string();
        assert!(error.contains(words), "{rule}: {error}");
    }
}

#[test]
fn a_token_is_dated_no_later_than_it_is_first_accepted() {
    let issuer = Issuer::new();
    let grant = issuer.check(&issuer.token(json!({"iat": NOW_S + LEEWAY_S}))).unwrap();
    assert!(grant.issued_ms <= NOW_S * 1000, "a revocation made now would miss it");
}

#[test]
fn two_claims_never_give_the_name_of_two_others() {
    let rule: Rule =
        toml::from_str("when = {}\nprincipal = 'u/{firm}-{sub}'\nrole = 'client'").unwrap();
    let name = |firm, sub| rule.terms(&json!({"firm": firm, "sub": sub})).map(|it| it.principal);
    assert_eq!(name("a", "b-c").unwrap(), "u/a-b-c");
    assert!(name("a-b", "c").is_err());
}

#[test]
fn only_an_access_tokens_type_is_accepted() {
    let issuer = Issuer::new();
    let (token, key) =
        (issuer.token(json!({})), Ed25519KeyPair::from_pkcs8(&issuer.private).unwrap());
    let accepts = |kind| {
        let header = BASE64.encode(json!({"alg": "EdDSA", "typ": kind}).to_string());
        let text = format!("{header}.{}", token.split('.').nth(1).unwrap());
        issuer.check(&format!("{text}.{}", BASE64.encode(key.sign(text.as_bytes())))).is_ok()
    };
    assert_eq!(
        ["application/AT+JWT", "logout+jwt", "secevent+jwt"].map(accepts),
        [true, false, false]
    );
}

#[test]
fn a_key_that_does_not_fit_has_the_keys_fetched_and_a_padded_one_is_read() {
    let sign_on: SignOn = [HEAD, RULES].concat().parse().unwrap();
    let (issuer, mut keys) = (Issuer::new(), IssuerKeys::default());
    let header = BASE64.encode(json!({"alg": "EdDSA", "kid": "k"}).to_string());
    let text = format!("{header}.{}", issuer.token(json!({})).split('.').nth(1).unwrap());
    let signature = Ed25519KeyPair::from_pkcs8(&issuer.private).unwrap().sign(text.as_bytes());
    let token = format!("{text}.{}", BASE64.encode(signature));
    let mut check_with = |x: &str| {
        keys.replace(&json!({"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": x}]}))
            .unwrap();
        sign_on.check(&token, &keys, NOW_S * 1000).map(drop)
    };
    let x_of = |issuer: &Issuer| issuer.set["keys"][2]["x"].as_str().unwrap().to_owned();
    assert_eq!(check_with(&x_of(&Issuer::new())), Err(Rejection::UnknownKey));
    assert_eq!(check_with("?"), Err(Rejection::UnreadableKey));
    assert_eq!(check_with(&(x_of(&issuer) + "=")), Ok(()));
}
