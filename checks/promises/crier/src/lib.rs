//! Tidewater says nothing to the world outside, so the check brings an actor that does.
//!
//! All that a crier lets out bears the caller's word and the crier's next number, and the caller is told
//! that number. So a judge can tell which events and calls there must be, and in which order.

use crankworks::{Context, Result, ensure};

#[crankworks::state]
#[derive(Default)]
struct Crier {
    count: u64,
}

#[crankworks::data]
struct Cry {
    word: String,
    /// Fail after emitting, which must take the event back.
    chokes: bool,
}

#[crankworks::data]
struct Errand {
    word: String,
    url: String,
}

#[crankworks::data]
struct Numbered {
    word: String,
    number: u64,
}

#[crankworks::actor]
impl Crier {
    /// Emits one event.
    #[public]
    fn cry(&mut self, ctx: Context<Self>, cry: Cry) -> Result<Numbered> {
        let numbered = self.number(cry.word);
        ctx.emit("cried", &numbered);
        ensure!(!cry.chokes, "it choked, as it was asked to");
        Ok(numbered)
    }

    /// Calls a server, and gives what it sent with what it heard.
    #[public]
    #[overlapping]
    async fn ask(ctx: Context<Self>, errand: Errand) -> Result<(Numbered, u64)> {
        let numbered = ctx.with(|crier| crier.number(errand.word))?;
        let request = ctx.fetch("POST", &errand.url).json(&numbered);
        let heard =
            request.timeout(std::time::Duration::from_secs(600)).await?.success()?.json()?;
        Ok((numbered, heard))
    }

    fn number(&mut self, word: String) -> Numbered {
        self.count += 1;
        Numbered { word, number: self.count }
    }
}

crankworks::app!("crier": Crier);
