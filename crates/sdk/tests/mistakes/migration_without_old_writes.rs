use crankworks::{Migration, Result};

#[crankworks::data]
pub struct FirstWallet {
    cash: u64,
}

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    cash: u64,
    limit: u64,
}

struct WithLimit;

impl Migration for WithLimit {
    type Before = FirstWallet;
    type After = Wallet;

    fn up(before: FirstWallet, replaced: Option<Wallet>) -> Result<Wallet> {
        Ok(Wallet { cash: before.cash, ..replaced.unwrap_or_default() })
    }

    fn down(after: Wallet) -> Result<FirstWallet> {
        Ok(FirstWallet { cash: after.cash })
    }

    fn may_drop(_: Wallet) -> bool {
        true
    }
}

#[crankworks::actor(migrations(WithLimit))]
impl Wallet {}

fn main() {}
