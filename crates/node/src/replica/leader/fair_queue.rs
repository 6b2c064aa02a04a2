//! A queue that serves in turn: principals, within a principal the actor types that it calls, and within a type the actors.
//!
//! So whoever sends more than a kernel can do waits only behind itself. What one principal sends to one actor keeps its order.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::sender::{Flow, Sender};

pub struct FairQueue<T> {
    root: Branch<T>,
    flows: usize,
}

/// Invariants: a leaf has only `items`, and any other branch only `children`. No child is empty, and `turns` names each once.
struct Branch<T> {
    items: VecDeque<T>,
    children: FxHashMap<Sender, Self>,
    turns: VecDeque<Sender>,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { root: Branch::default(), flows: 0 }
    }
}

impl<T> Default for Branch<T> {
    fn default() -> Self {
        let (items, children, turns) = Default::default();
        Self { items, children, turns, len: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.root.len
    }

    /// How many flows have something here.
    pub fn flows(&self) -> usize {
        self.flows
    }

    /// At most so many of those that are here would be served before a newcomer.
    pub fn ahead_of(&self, flow: Flow) -> usize {
        self.root.ahead_of(&flow)
    }

    /// Whether a flow has something here.
    pub fn has(&self, flow: Flow) -> bool {
        flow.iter().try_fold(&self.root, |branch, name| branch.children.get(name)).is_some()
    }

    pub fn push(&mut self, flow: Flow, item: T) {
        let mut branch = &mut self.root;
        for name in flow {
            branch.len += 1;
            branch = branch.children.entry(name).or_insert_with(|| {
                branch.turns.push_back(name);
                Branch::default()
            });
        }
        if branch.len == 0 {
            // Most flows never have a second.
            branch.items.reserve_exact(1);
            self.flows += 1;
        }
        branch.len += 1;
        branch.items.push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.root.pop(&mut self.flows)
    }

    /// Shows each item, in no order that means anything.
    pub fn for_each(&self, mut look: impl FnMut(&T)) {
        self.root.for_each(&mut look);
    }
}

impl<T> Branch<T> {
    fn ahead_of(&self, path: &[Sender]) -> usize {
        let Some((name, rest)) = path.split_first() else { return self.len };
        let Some(child) = self.children.get(name) else { return self.turns.len() };
        ((child.ahead_of(rest) + 1) * self.turns.len() - 1).min(self.len)
    }

    fn pop(&mut self, flows: &mut usize) -> Option<T> {
        self.len = self.len.checked_sub(1)?;
        let Some(name) = self.turns.pop_front() else {
            *flows -= usize::from(self.len == 0);
            return self.items.pop_front();
        };
        let child = self.children.get_mut(&name).expect("a turn is a child's");
        let item = child.pop(flows);
        match child.len {
            0 => drop(self.children.remove(&name)),
            _ => self.turns.push_back(name),
        }
        item
    }

    fn for_each(&self, look: &mut impl FnMut(&T)) {
        self.items.iter().for_each(&mut *look);
        self.children.values().for_each(|child| child.for_each(look));
    }
}

#[test]
fn a_newcomer_waits_for_one_turn_of_the_others_and_for_all_of_its_own() {
    let flow = |principal: &str, id: &str| [principal, "firm", id].map(Sender::named);
    let mut queue = FairQueue::default();
    for (number, id) in ["hot", "hot", "hot", "hot", "cool"].into_iter().enumerate() {
        queue.push(flow("greedy", id), number);
    }
    let newcomers = [flow("greedy", "hot"), flow("greedy", "new"), flow("modest", "hot")];
    assert_eq!(newcomers.map(|it| queue.ahead_of(it)), [5, 2, 1]);

    queue.push(flow("modest", "hot"), 5);
    assert_eq!(queue.flows(), 3);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [0, 5, 4, 1, 2, 3]);
    assert_eq!((queue.len(), queue.flows()), (0, 0));
}
