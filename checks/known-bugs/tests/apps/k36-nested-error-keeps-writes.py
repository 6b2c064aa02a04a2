"""K36: a Rust method returns an `Err` inside a tuple, a list or a struct. Its writes stay, and the call gets 200.

Promise: B3, D19. Takes: nothing but plain use. Cause: crates/sdk-macros/src/returned.rs looks only at the outermost type.
The error must be a type that can be sent, such as `String`. By reading, the SDK's own `Error` cannot be.
"""

from kit import *

SOURCE = """
#[crankworks::data]
pub struct Receipt { left: i64, paid: Result<u64, String> }
#[crankworks::state]
#[derive(Default)]
pub struct Purse { cash: i64 }
impl Purse {
    fn take(&mut self, n: u64) -> Result<u64, String> { self.cash -= n as i64; if self.cash < 0 { Err("too little".into()) } else { Ok(n) } }
}
#[crankworks::actor]
impl Purse {
    #[public] fn plain(&mut self, n: u64) -> crankworks::Result<u64> { self.take(n).map_err(crankworks::Error::new) }
    NESTED
    #[view] fn cash(&self) -> i64 { self.cash }
}
crankworks::app!("nested": Purse);
"""
NESTED = """
    #[public] fn tuple(&mut self, n: u64) -> (Result<u64, String>, i64) { (self.take(n), self.cash) }
    #[public] fn list(&mut self, n: u64) -> Vec<Result<u64, String>> { vec![self.take(n)] }
    #[public] fn record(&mut self, n: u64) -> Receipt { Receipt { paid: self.take(n), left: self.cash } }
"""
c = Live("nested", built("nested", SOURCE.replace("NESTED", "")), nodes=3)
if (c.call("purse/plain/plain", 5)[1].get("outcome"), c.read("purse/plain/cash")) != ("failed", 0):
    end(2, "the control kept its write")
try:
    nested = built("nested", SOURCE.replace("NESTED", NESTED))
except AssertionError:
    end(0, "the build refuses such methods")
c.deploy(nested)
kept = []
for how in "tuple", "list", "record":
    r = c.call(f"purse/{how}/{how}", 5)
    cash = c.read(f"purse/{how}/cash")
    print(how, r[0], r[1].get("result"), "cash", cash)
    if cash:
        kept.append(how)
end(1, f"an `Err` inside a {', '.join(kept)} got 200 and left the cash at -5") if kept else end(
    0, "no write stayed"
)
