use crankworks::Answer;

#[crankworks::data]
pub enum Refusal {
    Short,
}

type Paid = Result<u64, Refusal>;

#[crankworks::state]
#[derive(Default)]
pub struct Till {}

#[crankworks::actor]
impl Till {
    #[public]
    fn optional(&mut self) -> Option<Paid> {
        Some(Err(Refusal::Short))
    }

    #[public]
    fn boxed(&mut self) -> Box<Paid> {
        Box::new(Err(Refusal::Short))
    }

    #[internal]
    #[overlapping]
    async fn answered() -> Answer<Paid> {
        Answer::Value(Err(Refusal::Short))
    }

    #[public]
    fn maybe_open() -> Option<Self> {
        Some(Self {})
    }

    #[public]
    fn open_and_answer() -> crankworks::Result<Answer<Self>> {
        Ok(Answer::Value(Self {}))
    }

    #[public]
    fn errors_as_values(&mut self) -> crankworks::Result<Option<Paid>> {
        Ok(None)
    }

    #[view]
    fn peek(&self) -> Option<Paid> {
        None
    }
}

fn main() {}
