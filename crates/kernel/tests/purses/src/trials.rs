//! A version that knows only whether a purse is enabled, and later ones that know of trials and notes.

use crankworks::{Context, Migration, OldWrites, Result};

pub mod old {
    use super::*;

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        pub enabled: bool,
    }

    #[crankworks::actor]
    impl Purse {
        #[public]
        fn disable(&mut self) {
            self.enabled = false;
        }

        #[public]
        #[overlapping]
        async fn expire(ctx: Context<Self>) -> Result<()> {
            ctx.sleep(std::time::Duration::from_secs(100)).await;
            ctx.with(Self::disable)
        }

        #[public]
        fn check(&self) -> bool {
            self.enabled
        }
    }
}

macro_rules! version {
    ($module:ident, $($note:ident)?) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                access: String,
                $($note: Option<String>,)?
            }

            struct Trials;

            impl OldWrites for Trials {}

            impl Migration for Trials {
                type Before = old::Purse;
                type After = Purse;

                fn up(old: old::Purse) -> Result<Purse> {
                    Ok(Purse { access: if old.enabled { "full" } else { "none" }.into(), $($note: None)? })
                }

                fn down(new: Purse) -> Result<old::Purse> {
                    Ok(old::Purse { enabled: new.access == "full" })
                }
            }

            #[crankworks::actor(migrations(Trials), retired(disable, expire, check))]
            impl Purse {
                #[public]
                fn allow(&mut self, access: String) {
                    self.access = access;
                }

                #[view]
                fn shown(&self) -> String {
                    self.access.clone()
                }
            }
        }
    };
}

version!(new,);
version!(noted, note);

/// It keeps `enabled`, and its `merge` ends a trial at any write that leaves the purse disabled.
pub mod added {
    use super::*;

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        enabled: bool,
        has_trial: bool,
    }

    struct Trials;

    impl Migration for Trials {
        type Before = old::Purse;
        type After = Purse;

        fn up(old: old::Purse) -> Result<Purse> {
            Ok(Purse { enabled: old.enabled, has_trial: false })
        }

        fn down(new: Purse) -> Result<old::Purse> {
            Ok(old::Purse { enabled: new.enabled })
        }
    }

    impl OldWrites for Trials {
        fn merge(stored: Purse, old::Purse { enabled }: old::Purse) -> Option<Purse> {
            Some(Purse { enabled, has_trial: stored.has_trial && enabled })
        }
    }

    #[crankworks::actor(migrations(Trials), retired(disable, expire, check))]
    impl Purse {
        #[public]
        fn start_trial(&mut self) {
            self.has_trial = true;
        }
    }
}
