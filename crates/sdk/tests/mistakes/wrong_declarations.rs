#[crankworks::state]
pub struct Till {
    cash: u64,
}

#[crankworks::actor]
impl Till {
    #[view]
    fn empty(&mut self) {}

    #[public]
    fn sell(&mut self, _item: String, _price: u64) {}

    #[public]
    fn rename(&mut self, _name: &str) {}
}

fn main() {}
