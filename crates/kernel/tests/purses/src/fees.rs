//! Versions that have the same state, and differ in their methods.

use std::time::Duration;

use crankworks::{Context, Result, bail, ensure};

#[crankworks::data]
#[derive(Clone)]
pub struct Plain {
    coins: i64,
}

#[crankworks::data]
#[derive(Clone)]
pub struct WithFee {
    coins: i64,
    #[serde(default)]
    fee: i64,
}

#[crankworks::data]
#[derive(Clone)]
pub struct Renamed {
    #[serde(default)]
    amount: i64,
}

#[crankworks::data]
pub enum Thanks {
    Thanks,
}

/// `$transfer` is worth `$worth`, and `take` answers it with `$thanks`.
macro_rules! version {
    ($module:ident, $take:ident, ($($options:tt)*),
     $argument:ident = $transfer:expr, $worth:expr, $result:ty = $thanks:expr) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                coins: i64,
                is_shut: bool,
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                #[internal]
                fn $take(&mut self, transfer: $argument) -> Result<$result> {
                    ensure!(!self.is_shut, "the purse is shut");
                    self.coins += Self::worth(transfer);
                    Ok($thanks)
                }

                /// Pays another purse by a call, a forward or a one-way message, or itself by a timer or an undo.
                #[public]
                #[overlapping]
                async fn pay(ctx: Context<Self>, (way, to): (String, String)) -> Result<()> {
                    let (to, later) = (ctx.actor::<Purse>(&to), Duration::from_secs(100));
                    ctx.with(|purse| {
                        purse.coins -= Self::worth($transfer);
                        (way == "undo").then(|| ctx.undo_by(ctx.me().$take($transfer)));
                    })?;
                    match &*way {
                        "call" => _ = to.$take($transfer).await?,
                        "forward" => _ = to.pass_on($transfer).await?,
                        "send" => to.$take($transfer).send(),
                        "timer" => _ = ctx.after(later, |me| me.$take($transfer)),
                        "ticks" => _ = ctx.after(later, |me| me.tick($transfer)),
                        _ => {
                            ctx.sleep(later).await;
                            bail!("no, after all");
                        }
                    }
                    Ok(())
                }

                #[internal]
                fn tick(&mut self, ctx: Context<Self>, it: $argument) {
                    self.coins += Self::worth(it.clone());
                    ctx.after(Duration::from_secs(100), |me| me.tick(it));
                }

                #[internal]
                fn pass_on(ctx: Context<Self>, it: $argument) -> crankworks::Answer<$result> {
                    ctx.me().$take(it).forward()
                }

                #[public]
                fn shut(&mut self, is_shut: bool) {
                    self.is_shut = is_shut;
                }

                #[view]
                fn coins(&self) -> i64 {
                    self.coins
                }

                fn worth(transfer: $argument) -> i64 {
                    let worth: fn($argument) -> i64 = $worth;
                    worth(transfer)
                }
            }
        }
    };
}

version!(plain, take, (), Plain = Plain { coins: 10 }, |it| it.coins, String = "ta".into());
version!(
    with_fee,
    take,
    (),
    WithFee = WithFee { coins: 10, fee: 7 },
    |it| it.coins + it.fee,
    String = "ta".into()
);
version!(
    pooled,
    take,
    (vats = 4),
    Plain = Plain { coins: 10 },
    |it| it.coins,
    String = "ta".into()
);
version!(polite, take, (), Plain = Plain { coins: 10 }, |it| it.coins, Thanks = Thanks::Thanks);
version!(renamed, take, (), Renamed = Renamed { amount: 10 }, |it| it.amount, String = "ta".into());
version!(
    retiring,
    receive,
    (retired(take)),
    Plain = Plain { coins: 10 },
    |it| it.coins,
    String = "ta".into()
);

/// Has no method but `take`, which has the same shape as in `plain`, and is closed to purses.
pub mod closed {
    use super::*;

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        coins: i64,
        is_shut: bool,
    }

    #[crankworks::actor(retired(pay, pass_on, tick))]
    impl Purse {
        #[internal(Auditor)]
        fn take(&mut self, transfer: Plain) -> String {
            self.coins += transfer.coins;
            "ta".into()
        }

        #[public]
        fn shut(&mut self, is_shut: bool) {
            self.is_shut = is_shut;
        }

        #[view]
        fn coins(&self) -> i64 {
            self.coins
        }
    }

    #[crankworks::state]
    #[derive(Default)]
    pub struct Auditor {}

    #[crankworks::actor]
    impl Auditor {}
}

/// Versions whose state differs only in what a schema does not usually say.
macro_rules! holding {
    ($($module:ident: $field:ty),*) => {$(
        pub mod $module {
            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                field: Option<$field>,
            }

            #[crankworks::actor]
            impl Purse {}
        }
    )*};
}

#[crankworks::data]
#[serde(try_from = "String")]
pub struct Word(String);

impl TryFrom<String> for Word {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.contains(' ') { Err("a word has no spaces") } else { Ok(Self(text)) }
    }
}

holding! {
    word: super::Word,
    wide_keys: std::collections::BTreeMap<u64, u64>,
    narrow_keys: std::collections::BTreeMap<u16, u64>,
    text: String,
    host: std::net::IpAddr,
    socket: std::net::SocketAddr
}
