//! A cluster with no tokens, and the ways in which it is closed all the same.

use crank_client::Method;

use super::refusal;
use crate::stage::{is_open, setup};

#[test]
fn a_web_page_from_elsewhere_can_neither_change_nor_read_an_open_cluster() {
    let cluster = setup(3, 1).start().unwrap();
    let open = |headers: &[(&str, &str)]| {
        let request = (Method::POST, "/v1/actors/firm/a/open");
        cluster.http(1, request, headers, r#"{"cash": 1}"#).unwrap()
    };
    for origin in ["https://evil.example", "http://127.0.0.1:1", "null"] {
        assert_eq!(refusal(&open(&[("origin", origin)]), 403), "foreign_origin");
    }
    for host in ["evil.example:7401", "127.0.0.1.evil.example", "localhost.evil.example"] {
        let rebound = [("host", host), ("origin", &format!("http://{host}"))];
        assert_eq!(refusal(&open(&rebound), 403), "foreign_host");
    }
    let look = |path| cluster.http(1, (Method::GET, path), &[("sec-fetch-site", "cross-site")], "");
    assert_eq!(refusal(&look("/v1/cluster").unwrap(), 403), "foreign_origin");
    assert_eq!(look("/").unwrap().headers["x-frame-options"], "DENY");
    assert!(!is_open(&cluster, "a"));

    let own = [("origin", &cluster.node(1).url[..]), ("sec-fetch-site", "same-origin")];
    assert_eq!(open(&own).status, 200);
}
