//! Two versions whose schemas are the same, though one takes fewer names.

macro_rules! version {
    ($module:ident, $longest:literal) => {
        pub mod $module {
            #[crankworks::data]
            #[derive(Default)]
            #[serde(try_from = "String")]
            pub struct Name(String);

            impl TryFrom<String> for Name {
                type Error = &'static str;

                fn try_from(text: String) -> Result<Self, Self::Error> {
                    if text.len() > $longest { Err("it is too long") } else { Ok(Self(text)) }
                }
            }

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                name: Name,
            }

            #[crankworks::actor]
            impl Purse {
                #[public]
                fn name(&mut self, name: Name) {
                    self.name = name;
                }
            }
        }
    };
}

version!(lax, 20);
version!(strict, 10);
