#[crankworks::data]
#[serde(tag = "kind")]
pub enum Position {
    Open { notional: i128 },
}

#[crankworks::data]
#[serde(rename_all = "snake_case", untagged)]
pub enum Amounts {
    Many(Vec<u128>),
}

#[crankworks::data]
#[serde(tag = "kind", content = "content")]
pub enum Readable {
    Open { notional: i128 },
}

fn main() {}
