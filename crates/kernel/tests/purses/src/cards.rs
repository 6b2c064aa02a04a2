//! A version whose tasks do all sorts of things with cards, and two that can freeze a card or the whole purse.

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

        #[internal]
        #[overlapping]
        async fn nap(ctx: Context<Self>) {
            ctx.sleep(Duration::from_secs(10)).await;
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
                "undo" => {
                    ctx.undo(ctx.me().receive(take()?));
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
                "grow" | "put back and grow" => {
                    if way != "grow" {
                        let card = take()?;
                        ctx.sleep(Duration::from_secs(10)).await;
                        put(0, card)?;
                    }
                    let hoard = std::hint::black_box(vec![1_u8; 2_000_000]);
                    ctx.sleep(Duration::from_secs(100)).await;
                    std::hint::black_box(hoard);
                }
                "put back and say much" => {
                    let later = async {
                        ctx.yield_now().await;
                        take()
                    };
                    let (_, card) = crankworks::join(other.nap(), later).await;
                    put(0, card?)?;
                    return Ok(Some(Card { holder: "x".repeat(1000), coins: 0 }));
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
    ($module:ident, $may_drop:literal) => {
        pub mod $module {
            use crankworks::{Map, Migration, Result};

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

            struct FrozenCards;

            impl Migration for FrozenCards {
                const MAP: Option<&'static str> = Some("cards");
                type Before = old::Card;
                type After = Card;

                fn up(card: old::Card, replaced: Option<Card>) -> Result<Card> {
                    Ok(Card { card, is_frozen: replaced.is_some_and(|it| it.is_frozen) })
                }

                fn down(new: Card) -> Result<old::Card> {
                    Ok(new.card)
                }

                fn may_drop(_: Card) -> bool {
                    $may_drop
                }
            }

            struct FrozenPurse;

            impl Migration for FrozenPurse {
                type Before = old::Purse;
                type After = Purse;

                fn up(old: old::Purse, replaced: Option<Purse>) -> Result<Purse> {
                    Ok(Purse { in_hand: old.in_hand, ..replaced.unwrap_or_default() })
                }

                fn down(new: Purse) -> Result<old::Purse> {
                    let mut old = old::Purse::default();
                    old.in_hand = new.in_hand;
                    Ok(old)
                }

                fn may_drop(_: Purse) -> bool {
                    $may_drop
                }
            }

            #[crankworks::actor(
                migrations(FrozenCards, FrozenPurse),
                retired(issue, receive, nap, handle)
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

version!(strict, false);
version!(lenient, true);
