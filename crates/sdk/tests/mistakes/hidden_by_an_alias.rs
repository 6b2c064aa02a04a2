#[crankworks::data]
pub enum Refusal {
    Short,
}

type Paid<T> = Result<T, Refusal>;
type Later = crankworks::Answer<u64>;

#[crankworks::state]
#[derive(Default)]
pub struct Till {}

#[crankworks::actor]
impl Till {
    #[public]
    fn pay(&mut self) -> Paid<()> {
        Err(Refusal::Short)
    }

    #[view]
    fn cash(&self) -> Later {
        Later::Value(0)
    }
}

fn main() {}
