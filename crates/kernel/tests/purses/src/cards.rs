//! A version whose tasks do all sorts of things with cards, and three that can freeze a card or the whole purse.

pub mod old {
    use std::time::Duration;

    use crankworks::{Context, Map, Result};

    #[crankworks::data]
    #[derive(Clone, Default)]
    pub struct Card {
        pub holder: String,
        pub coins: i64,
    }

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        pub in_hand: Option<Card>,
        cards: Map<u64, Card>,
        archive: Map<u64, Card>,
    }

    impl Card {
        fn plus(self, coins: i64) -> Self {
            Self { coins: self.coins + coins, ..self }
        }
    }

    #[crankworks::actor]
    impl Purse {
        #[public]
        fn issue(&mut self, count: u64) {
            for key in 0..count {
                let coins = 100 * (1 + key as i64);
                self.cards.insert(&key, &Card { holder: format!("holder {key}"), coins });
            }
        }

        #[internal]
        fn receive(&mut self, card: Card) {
            self.cards.insert(&0, &card);
        }

        /// Writes the first card back as it is.
        #[public]
        fn touch(&mut self) {
            self.cards.insert(&0, &self.cards.get(&0).unwrap_or_default());
        }

        /// Waits, and then does something with the first card.
        #[public]
        #[overlapping]
        async fn handle(ctx: Context<Self>, way: String) -> Result<Option<Card>> {
            ctx.sleep(Duration::from_secs(100)).await;
            let get = |key| ctx.read(|it| it.cards.get(&key).unwrap_or_default());
            let put = |key, card| ctx.with(|it| it.cards.insert(&key, &card));
            let take = || ctx.with(|it| it.cards.take(&0).unwrap_or_default());
            let other = ctx.actor::<Self>("other");
            match &*way {
                "archive" => take().and_then(|card| ctx.with(|it| it.archive.insert(&0, &card)))?,
                "hold" => take().and_then(|card| ctx.with(|it| it.in_hand = Some(card)))?,
                "send" => other.receive(take()?).send(),
                "return" => return take().map(Some),
                "show" => return get(0).map(Some),
                "ask to see" => {
                    put(0, ctx.actor::<Self>("p").handle("show".into()).await?.unwrap_or_default())?
                }
                "undo" => {
                    ctx.with(|it| {
                        ctx.undo_by(ctx.me().receive(it.cards.take(&0).unwrap_or_default()));
                    })?;
                    ctx.yield_now().await;
                }
                "wait and call" => {
                    let card = take()?;
                    ctx.yield_now().await;
                    other.receive(card).await?;
                }
                "ask and put back" => {
                    let card = take()?;
                    ctx.with(|it| it.in_hand = Some(Card::default()))?;
                    other.issue(1).await?;
                    put(0, card.plus(-1))?;
                }
                "call for a fee" | "call for a fee and fail" => {
                    other.receive(take()?.plus(-1)).await?;
                    if way.ends_with("fail") {
                        return Err(crankworks::Error::new("no"));
                    }
                }
                "wait and fail" => {
                    take()?;
                    ctx.yield_now().await;
                    return Err(crankworks::Error::new("no"));
                }
                "sweep" => loop {
                    if let Some(card) = ctx.with(|it| it.cards.take(&0))? {
                        ctx.with(|it| it.archive.insert(&0, &card.plus(-1)))?;
                    }
                    ctx.sleep(Duration::from_secs(100)).await;
                },
                "slow sweep" => loop {
                    if let Some(card) = ctx.read(|it| it.cards.get(&0))? {
                        ctx.with(|it| it.archive.insert(&0, &card))?;
                        ctx.yield_now().await;
                        ctx.with(|it| it.cards.remove(&0))?;
                    }
                    ctx.sleep(Duration::from_secs(100)).await;
                },
                "put back" => put(0, take()?.plus(-1))?,
                "poke" => {
                    ctx.actor::<Self>("p").touch().await?;
                    return Err(crankworks::Error::new("no"));
                }
                "destroy and issue" => {
                    ctx.destroy();
                    ctx.with(|it| it.issue(1))?;
                }
                "archive and blank" => {
                    let card = get(0)?;
                    put(0, Card { coins: 0, ..card.clone() })?;
                    ctx.with(|it| it.archive.insert(&0, &card))?;
                }
                "call and remove" => {
                    other.receive(get(0)?).await?;
                    ctx.with(|it| it.cards.remove(&0))?;
                }
                "send and destroy" => {
                    other.receive(get(0)?).send();
                    ctx.destroy();
                }
                "destroy" => ctx.destroy(),
                "remove" => ctx.with(|it| it.cards.remove(&0))?,
                "move and blank" => {
                    put(7, get(0)?)?;
                    put(0, Card::default())?;
                }
                "wait and copy" | "wait and send" | "wait and swap" | "wait and put back" => {
                    let [first, second] = [get(0)?, get(1)?];
                    ctx.sleep(Duration::from_secs(100)).await;
                    ctx.yield_now().await;
                    match &way["wait and ".len()..] {
                        "copy" => put(7, first)?,
                        "send" => other.receive(first).send(),
                        "swap" => put(1, first).and(put(0, second))?,
                        _ => put(0, first).and(put(7, second))?,
                    }
                }
                "copy for a fee" => put(7, get(0)?.plus(-1))?,
                "transfer" => {
                    put(0, get(0)?.plus(-30))?;
                    put(1, get(1)?.plus(30))?;
                }
                "charge and refund" => {
                    put(0, get(0)?.plus(-30))?;
                    ctx.yield_now().await;
                    put(0, get(0)?.plus(30))?;
                }
                "take all" => {
                    let cards = ctx.read(|it| it.cards.iter().collect::<Vec<_>>())?;
                    ctx.with(|it| cards.iter().for_each(|(key, _)| it.cards.remove(key)))?;
                    ctx.yield_now().await;
                    ctx.with(|it| cards.iter().for_each(|(key, card)| it.cards.insert(key, card)))?;
                }
                swap => {
                    let fee = if swap.contains("fee") { -1 } else { 0 };
                    let mut writes = [(0, get(1)?), (1, get(0)?)];
                    writes.rotate_left(swap.contains("backwards").into());
                    for (key, card) in writes {
                        put(key, card.plus(fee))?;
                        if swap.contains("slow") {
                            ctx.yield_now().await;
                        }
                    }
                }
            }
            Ok(None)
        }
    }
}

macro_rules! version {
    ($module:ident, merges: $merges:literal, allows_removal: $allows_removal:literal) => {
        pub mod $module {
            use crankworks::{Map, Migration, OldWrites, Result};

            use super::old;

            #[crankworks::data]
            pub struct Card {
                card: old::Card,
                is_frozen: bool,
            }

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                in_hand: Option<old::Card>,
                is_frozen: bool,
                cards: Map<u64, Card>,
                #[allow(dead_code, reason = "only old tasks use it")]
                archive: Map<u64, old::Card>,
            }

            /// A card with its fields in another order, as the copy that a migration keeps may have them.
            #[crankworks::data]
            struct SecondCard {
                is_frozen: bool,
                card: old::Card,
            }

            struct FrozenCards;

            impl Migration for FrozenCards {
                const MAP: Option<&'static str> = Some("cards");
                type Before = old::Card;
                type After = SecondCard;

                fn up(card: old::Card) -> Result<SecondCard> {
                    Ok(SecondCard { card, is_frozen: false })
                }

                fn down(new: SecondCard) -> Result<old::Card> {
                    Ok(new.card)
                }
            }

            impl OldWrites for FrozenCards {
                const ALLOW_REMOVAL: bool = $allows_removal;

                fn merge(stored: SecondCard, card: old::Card) -> Option<SecondCard> {
                    $merges.then_some(SecondCard { card, ..stored })
                }
            }

            struct FrozenPurse;

            impl Migration for FrozenPurse {
                type Before = old::Purse;
                type After = Purse;

                fn up(old: old::Purse) -> Result<Purse> {
                    Ok(Purse { in_hand: old.in_hand, ..Purse::default() })
                }

                fn down(new: Purse) -> Result<old::Purse> {
                    let mut old = old::Purse::default();
                    old.in_hand = new.in_hand;
                    Ok(old)
                }
            }

            impl OldWrites for FrozenPurse {
                const ALLOW_REMOVAL: bool = $allows_removal;

                fn merge(stored: Purse, written: old::Purse) -> Option<Purse> {
                    $merges.then_some(Purse { in_hand: written.in_hand, ..stored })
                }
            }

            #[crankworks::actor(
                migrations(FrozenCards, FrozenPurse),
                retired(issue, receive, touch, handle)
            )]
            impl Purse {
                /// Freezes or thaws so many cards.
                #[public]
                fn freeze(&mut self, (count, is_frozen): (u64, bool)) {
                    for (key, card) in self.cards.range(..count).collect::<Vec<_>>() {
                        self.cards.insert(&key, &Card { is_frozen, ..card });
                    }
                }

                #[public]
                fn freeze_purse(&mut self) {
                    self.is_frozen = true;
                }

                /// Whose cards are frozen.
                #[view]
                fn frozen(&self) -> Vec<String> {
                    let cards = self.cards.iter().filter(|(_, it)| it.is_frozen);
                    cards.map(|(_, it)| it.card.holder).collect()
                }
            }
        }
    };
}

version!(strict, merges: false, allows_removal: false);
version!(merging, merges: true, allows_removal: false);
version!(lenient, merges: true, allows_removal: true);
