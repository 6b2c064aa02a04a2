//! Shorthand for Tidewater's firms and contracts, and for the three steps of a combined read.

use crank_kernel::{Answer, BranchRead, BranchResults, Query};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, actor, decode, encode};
use crate::fate::Fate;

/// A firm's cash, its shares of ACME, and its open holds.
pub type Books = (i64, i64, i64);

impl Cluster {
    /// Opens a firm that lives on the given kernel, and gives its id.
    pub fn open_firm(
        &mut self,
        kernel: usize,
        (cash, shares): (i64, i64),
        is_split: bool,
    ) -> String {
        let stem = self.fresh_stem();
        let id = self.id_on(kernel, "firm", &stem);
        let opening = json!({"cash": cash, "holdings": {"ACME": shares}});
        self.call(&format!("firm/{id}"), "open", &opening).bytes();
        if is_split {
            self.call(&format!("firm/{id}"), "split", &()).bytes();
            self.drain();
        }
        id
    }

    /// Opens a contract with a plain id that lives on the given kernel, and gives its name.
    pub fn open_contract(&mut self, kernel: usize, buyer: &str, seller: &str) -> String {
        let stem = self.fresh_stem();
        let name = format!("contract/{}", self.id_on(kernel, "contract", &stem));
        self.call(&name, "open", &terms(buyer, seller)).bytes();
        name
    }

    pub fn offer(&mut self, contract: &str, qty: i64, price: i64) -> Ticket {
        self.start(contract, "settle", &json!({"qty": qty, "price": price}))
    }

    /// `settled`, or the reason for the rejection.
    #[track_caller]
    pub fn trade(&mut self, contract: &str, qty: i64, price: i64) -> String {
        let ticket = self.offer(contract, qty, price);
        verdict(&self.wait(ticket))
    }

    #[track_caller]
    pub fn books(&self, firm: &str) -> Books {
        let balance: Value = self.combined(&format!("firm/{firm}"), "balance");
        let shares = balance["holdings"]["ACME"].as_i64().unwrap_or(0);
        (balance["cash"].as_i64().unwrap(), shares, balance["open_holds"].as_i64().unwrap())
    }

    pub fn has_branches(&self, name: &str, view: &str) -> bool {
        matches!(self.view_bytes(name, view, encode(&())), Answer::NeedsBranches(_))
    }

    /// Reads a view of an actor that may be split, with no batch between the steps.
    #[track_caller]
    pub fn combined<T: DeserializeOwned>(&self, name: &str, view: &str) -> T {
        let answer = match self.view_bytes(name, view, encode(&())) {
            Answer::NeedsBranches(read) => {
                let results = (0..read.branches as usize).map(|kernel| match kernel {
                    _ if kernel == self.home(&actor(name)) => bytes::Bytes::new(),
                    _ => self.read_branch(name, &read, kernel),
                });
                self.combine(name, view, BranchResults { results: results.collect(), read })
            }
            whole => whole,
        };
        let Answer::View(Ok(result)) = answer else { panic!("{name} {view}: {answer:?}") };
        decode(&result)
    }

    pub fn read_branch(&self, name: &str, read: &BranchRead, kernel: usize) -> bytes::Bytes {
        let (actor, BranchRead { view, argument, .. }) = (actor(name), read.clone());
        match self.query(kernel, &Query::Branch { actor, view, argument }) {
            Answer::Branch(result) => result,
            other => panic!("branch {kernel} of {name}: {other:?}"),
        }
    }

    pub fn combine(&self, name: &str, view: &str, branches: BranchResults) -> Answer {
        let (principal, actor, branches) = ("exchange".into(), actor(name), Box::new(branches));
        let (home, view, argument) = (self.home(&actor), view.into(), encode(&()));
        self.query(home, &Query::Combine { principal, actor, view, argument, branches })
    }

    pub fn assert_no_incidents(&self) {
        (0..self.members.len()).for_each(|kernel| assert_eq!(self.incidents(kernel), []));
    }

    fn fresh_stem(&self) -> String {
        format!("n{}-", self.members.iter().map(|member| member.log.len()).sum::<usize>())
    }
}

/// The result of a branch that is open in its actor's first split, and owns this.
pub fn branch_result(owned: &[(String, i64)]) -> bytes::Bytes {
    let (generation, pages, sent, holds) = (1_u64, 0_u32, Vec::<()>::new(), 0_i64);
    postcard::to_extend(&(generation, pages, sent, holds, owned), Vec::new()).unwrap().into()
}

pub fn terms(buyer: &str, seller: &str) -> Value {
    json!({"buyer": buyer, "seller": seller, "symbol": "ACME"})
}

#[track_caller]
pub fn verdict(fate: &Fate) -> String {
    let outcome: Value = fate.result();
    outcome["reason"].as_str().or(outcome["status"].as_str()).unwrap().into()
}
