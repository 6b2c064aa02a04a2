//! A firm's token finds its own trades, and nobody else's.

use super::Token;
use crate::events::frames;
use crate::feeds::Market;
use crate::stage::{CALM, setup};

#[test]
fn a_token_reads_only_the_feeds_of_its_scopes_and_only_its_own_keys() {
    let cluster = setup(1, 2).shape(1, 2, 1).flags(["--secure"]).flags(CALM).start().unwrap();
    let market = Market::open(&cluster);
    market.trade(&cluster, 1);
    let key = format!("/v1/keys/contract/{}/ref%2F1", market.contract(1));
    let (feed, admins_key) = ("/v1/feeds/firm/ada?follow=false", format!("{key}?principal=admin"));
    for (terms, statuses, events) in [
        ("--principal firm/ada --scope firm/ada/* --scope contract/*/settle", [200, 404, 403], 1),
        ("--principal firm/bob --scope firm/bob/* --scope contract/*/*", [403, 404, 403], 0),
        (
            "--principal admin --scope firm/ada/balance --scope contract/*/settle",
            [403, 200, 200],
            0,
        ),
        ("--principal admin --scope firm/ada/@other", [200, 403, 403], 0),
        ("--principal firm/bob --scope */*/*", [403, 404, 403], 0),
        ("--principal eve --role auditor", [200, 404, 200], 1),
    ] {
        let token = Token::new(&cluster, terms);
        let responses = [feed, &key, &admins_key].map(|path| token.get(&cluster, 1, path));
        assert_eq!(responses.each_ref().map(|it| it.status), statuses, "{terms}");
        assert_eq!(frames(&responses[0].body).len(), events, "{terms}");
        let wide = ["firm/*", "*/*"].map(|it| format!("/v1/feeds/{it}?follow=false"));
        let status = if terms.contains("auditor") { 200 } else { 403 };
        assert_eq!(wide.map(|path| token.get(&cluster, 1, &path).status), [status; 2], "{terms}");
    }
}
