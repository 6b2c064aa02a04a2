//! Who may do what at the exchange, judged by the principal of the caller's token.
//!
//! A token's scopes cannot say "the contracts that this firm is party to", since only a contract knows
//! its parties. So the actors check for themselves, and hold even against a token that is too wide.

use crankworks::{Caller, forbid};

/// The exchange's own principals. The empty one is everybody's, where the cluster has no tokens.
const EXCHANGE: [&str; 3] = ["", "exchange", "admin"];

/// Whether the caller is this very firm.
pub fn is_firm(caller: Caller, firm: &str) -> bool {
    matches!(caller, Caller::Client { principal } if principal.strip_prefix("firm/") == Some(firm))
}

/// Refuses everyone but the exchange.
pub fn require_exchange(caller: Caller) {
    require_firm(caller, &[]);
}

/// Refuses everyone but the exchange and these firms, whose principals are `firm/ID`.
pub fn require_firm(caller: Caller, firms: &[&str]) {
    // Only the exchange's own actors can call these.
    let Caller::Client { principal } = caller else { return };
    let is_named = principal.strip_prefix("firm/").is_some_and(|firm| firms.contains(&firm));
    if !is_named && !EXCHANGE.contains(&principal.as_str()) {
        let whose = if firms.is_empty() { "alone" } else { "and the firms that it concerns" };
        forbid(format!("this is for the exchange {whose}, not for `{principal}`"));
    }
}
