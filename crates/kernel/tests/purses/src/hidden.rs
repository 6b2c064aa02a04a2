//! Types that would not come back as they went. An alias hides that from the macros.

type Same<T> = T;

#[crankworks::data]
#[serde(tag = "kind")]
enum Position {
    Open { notional: Same<i128> },
}

#[crankworks::state]
#[derive(Default)]
pub struct Wide {
    position: Option<Position>,
}

#[crankworks::actor]
impl Wide {}

#[crankworks::data]
#[serde(untagged)]
pub enum Order {
    Buy { qty: u64 },
    Sell { qty: Same<u64> },
}

#[crankworks::state]
#[derive(Default)]
pub struct Shadowed {}

#[crankworks::actor]
impl Shadowed {
    #[public]
    fn is_purchase(order: Order) -> bool {
        matches!(order, Order::Buy { .. })
    }
}
