#[crankworks::data]
#[serde(untagged)]
pub enum Order {
    Buy { qty: u64 },
    Sell { qty: u64 },
    Limit { price: u64, qty: u64 },
    Cancel(String),
    Suspend(String),
}

#[crankworks::data]
#[serde(untagged)]
pub enum LargestFirst {
    Limit { price: u64, qty: u64 },
    Market { qty: u64 },
    Number(u64),
    Name(String),
    Nothing,
}

#[crankworks::data]
#[serde(untagged, deny_unknown_fields)]
pub enum Strict {
    Market { qty: u64 },
    Limit { price: u64, qty: u64 },
}

fn main() {}
