//! A handler's view of the world.

use std::fmt::Display;
use std::marker::PhantomData;
use std::ops::Deref;
use std::time::Duration;

use crank_abi::{Address, Ask, CallId, Location, LogLevel, TimerId, home_id};
use serde::Serialize;

use crate::actor::Handle;
use crate::bytes::{equal, to_string};
use crate::call::milliseconds;
use crate::encoding::{encode, encode_onto};
use crate::question::{Question, Tag};
use crate::roll_back::{self, Declined};
use crate::task::Reply;
use crate::undo::{self, RemovedUndo};
use crate::{
    Actor, Call, Data, Escrow, Fetch, Leg, Result, Splits, Transfer, crank, escrow, host,
    isolation, root, transaction,
};

/// Everything that a handler of an actor of type `A` can reach. It is free to copy.
///
/// Each effect is provisional: it happens only if the crank ends well. In a view, any effect fails
/// the view.
pub struct Context<A>(PhantomData<fn() -> A>);

/// Who sent a message. The kernel stamps it, so it cannot be forged.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Caller {
    /// A client.
    Client {
        /// Whose token it showed. Empty where the cluster has no tokens.
        principal: String,
    },
    /// Another actor, or this one through a timer.
    Actor {
        /// The `type` of `type/id`.
        actor_type: String,
        /// The `id` of `type/id`.
        id: String,
    },
}

/// A timer that was set. Keep it in the actor's state to [`cancel`](Context::cancel) it later.
#[crate::data]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timer(u64);

/// The nearest part of an actor. It has the actor's methods.
pub struct Nearest<'a, A: Actor> {
    /// Where that part is. A call to one on this kernel needs no further commit.
    pub location: Location,
    actor: A::Ref<'a>,
}

impl<'a, A: Actor> Deref for Nearest<'a, A> {
    type Target = A::Ref<'a>;

    fn deref(&self) -> &Self::Target {
        &self.actor
    }
}

/// The context of the crank that is running.
pub fn context<A>() -> Context<A> {
    Context(PhantomData)
}

/// # State
impl<A: Actor> Context<A> {
    /// Reads and changes the actor's state, which is how an `async` handler reaches it.
    ///
    /// In a transaction, only its own callees change the state between two of these. Other deliveries run while a workflow
    /// waits, so there each may see a different state. In an `#[isolated]` method it counts as a write, whatever the closure
    /// does, so it can meet a conflict, and is refused inside a join.
    /// It is an error if the actor has a constructor that has not been called.
    pub fn with<R>(self, change: impl FnOnce(&mut A) -> R) -> Result<R> {
        root::write(change)
    }

    /// Like [`with`](Self::with), but only reads, which is cheaper.
    pub fn read<R>(self, look: impl FnOnce(&A) -> R) -> Result<R> {
        root::read(look)
    }

    /// Whether the actor has state: it was constructed, or its type needs no constructor.
    pub fn exists(self) -> bool {
        if !transaction::is_open() {
            isolation::note_read();
        }
        root::is_stored()
            || A::initial().is_some()
            || root::is_branch::<A>() && !escrow::standing().is_destroyed
    }

    /// Removes the actor's state, maps and timers. Its name can be used again. A `self` that is at hand goes
    /// with it, whatever is done to its fields, and to write a row through it fails.
    ///
    /// An actor with an escrow must be whole, and have no open hold.
    pub fn destroy(self) {
        root::destroy();
    }

    /// The amounts that this actor owns, which its branches share while it is split.
    pub fn escrow(self) -> Escrow<A>
    where
        A: Splits,
    {
        Escrow::new()
    }

    /// Moves amounts among any escrows whose types are marked `moved_by` this one, all or nothing:
    /// `ctx.transfer([Leg::new::<Firm>("ada", "bob", "cash", 100)]).await?`.
    pub fn transfer(self, legs: impl IntoIterator<Item = Leg>) -> Transfer {
        Transfer::new(legs)
    }
}

/// # Messages
impl<A: Actor> Context<A> {
    /// The actor of type `B` with this id, to be called.
    pub fn actor<B: Actor>(self, id: &str) -> B::Ref<'_> {
        Handle::new(B::NAME, id).into()
    }

    /// The same, but if that actor is split, its branch on this kernel. A branch has no state but its
    /// [escrow](Self::escrow), so call only methods that need no other.
    pub fn nearest<B: Actor>(self, id: &str) -> Nearest<'_, B> {
        let mut question = Question::new(Tag::Locate);
        question.address(Address { actor_type: B::NAME, id });
        let location = question.ask(|answer| answer.location());
        let branch = if let Location::Branch(kernel) = location { Some(kernel) } else { None };
        Nearest { location, actor: Handle { actor_type: B::NAME, id: Some(id), branch }.into() }
    }

    /// This actor, to be called.
    pub fn me(self) -> A::Ref<'static> {
        Handle { actor_type: A::NAME, id: None, branch: None }.into()
    }

    /// A call that the compiler cannot check, to an actor whose Rust type is not at hand.
    pub fn call<T: Data>(
        self,
        actor_type: &'static str,
        id: &str,
        method: &'static str,
        argument: &impl Serialize,
    ) -> Call<T> {
        Handle::new(actor_type, id).call(method, argument)
    }
}

/// # Undoing
impl<A: Actor> Context<A> {
    /// Has this transaction answer as usual, but leave nothing: `return Ok(ctx.roll_back(Outcome::Rejected))`.
    ///
    /// It gives back the value. When the method returns, all that it and its callees have done is dropped, as after an `Err`.
    /// Its caller gets the result and goes on. A workflow cannot roll back. If a helper calls this, the method must answer with
    /// that value at once, or it fails.
    #[must_use = "the method goes on until it returns, so return this"]
    pub fn roll_back<T: Declined<Form>, Form>(self, value: T) -> T {
        roll_back::ask_as_helper(value.told());
        value
    }

    /// What `#[actor]` makes of [`roll_back`](Self::roll_back) in a method's own body.
    #[doc(hidden)]
    #[must_use = "the method goes on until it returns, so return this"]
    pub fn roll_back_in<T>(self, path: &'static str, value: T) -> T {
        roll_back::ask_as_method(path);
        value
    }

    /// Names the method of this actor that takes back the current step's changes to its fields and rows:
    /// `ctx.undo_by(ctx.me().refund(amount))`. It is called if a workflow fails after the step has committed: this
    /// handler, or one of its callers. A transaction needs none for its own failure.
    ///
    /// A step is a method that has `&mut self`, a constructor, or the closure of [`with`](Self::with). Anywhere else this panics.
    /// The undo is registered exactly if the fields, or the rows written outside [`keep_on_failure`](Self::keep_on_failure),
    /// differ when the step ends.
    pub fn undo_by<T>(self, undo: Call<T>) {
        undo::register(undo.into_message());
    }

    /// Makes changes that may stay if a workflow fails after they have committed, which is then `failed` and not `stalled`:
    /// `ctx.keep_on_failure(|| ctx.emit("tried", &order))`.
    ///
    /// Fields are stored when their step ends, and count as that step's. To keep those, put a whole [`with`](Self::with) inside.
    pub fn keep_on_failure<R>(self, change: impl FnOnce() -> R) -> R {
        undo::waive(change)
    }

    /// Drops this handler's undos, also those to come. Should it or a caller fail in a later crank, the request stalls.
    pub fn point_of_no_return(self) {
        transaction::require_workflow("have a point of no return");
        Question::new(Tag::NoReturn).tell();
    }

    /// Promises that this handler answers [`Undone`](crate::Answer::Undone) if the one call that it awaits next fails and has
    /// [left no effect](crate::Error::left_no_effect). A cancel may then fail that call, though the handler has made changes with
    /// no undo. In an `#[isolated]` method it does nothing.
    pub fn undo_by_hand(self) {
        transaction::require_workflow("undo by hand");
        Question::new(Tag::UndoByHand).tell();
    }

    #[doc(hidden)]
    pub fn undo(self, _: impl RemovedUndo) {}
}

/// # Time
impl<A: Actor> Context<A> {
    /// The time, in milliseconds since the Unix epoch. It stands still within a transaction, and never goes back for an actor.
    pub fn now_ms(self) -> u64 {
        transaction::note_time_read();
        crank::with(|crank| crank.now_ms)
    }

    /// In a workflow, ends the crank, and goes on after this much batch time.
    pub async fn sleep(self, duration: Duration) {
        transaction::require_workflow("sleep or yield");
        let reply = Reply::to(&Ask::Sleep { duration_ms: milliseconds(duration) });
        reply.await.expect("a sleep cannot fail");
    }

    /// In a workflow, waits until a condition on this actor's fields and rows holds, and says whether it does. It is false only once the timeout has passed.
    ///
    /// The condition is looked at now, whenever what it has read is written, and at the timeout. It may only read. The handler goes on in
    /// the crank of the last look, and in an `#[isolated]` method only that look counts as a read.
    /// It is an error if the actor does not exist, or if this is a branch.
    pub async fn wait_until(
        self,
        timeout: Duration,
        condition: impl Fn(&A) -> bool,
    ) -> Result<bool> {
        transaction::require_workflow("wait for a condition");
        let deadline_ms = self.now_ms().saturating_add(milliseconds(timeout));
        let look = |actor: &A| {
            host::tell(&Ask::BeginCondition);
            let holds = condition(actor);
            let until_ms = if holds { 0 } else { deadline_ms };
            (holds, host::parse::<Option<CallId>>(&host::ask(&Ask::EndCondition { until_ms })))
        };
        loop {
            match isolation::peek(|| root::view(look)) {
                Ok((_, Some(change))) => _ = Reply::expect(change).await,
                last => {
                    isolation::note_read();
                    return last.map(|(holds, _)| holds);
                }
            }
        }
    }

    /// In a workflow, ends the crank, and goes on with fresh fuel once others have had a turn.
    pub async fn yield_now(self) {
        self.sleep(Duration::ZERO).await;
    }

    /// Sends this actor a one-way message after a while: `ctx.after(delay, |me| me.close())`.
    pub fn after<T>(self, delay: Duration, write: impl FnOnce(A::Ref<'_>) -> Call<T>) -> Timer {
        self.at(self.now_ms().saturating_add(milliseconds(delay)), write)
    }

    /// Sends this actor a one-way message once the batch time reaches `at_ms`.
    pub fn at<T>(self, at_ms: u64, write: impl FnOnce(A::Ref<'_>) -> Call<T>) -> Timer {
        let message = write(self.me()).into_message();
        let crank_abi::Envelope { to, method, argument } = message.envelope();
        assert!(
            to.actor_type == A::NAME && crank::with(|crank| crank.id == to.id),
            "a timer's message goes to the actor that sets it: call the closure's argument"
        );
        let TimerId(id) = host::parse(&host::ask(&Ask::SetTimer { at_ms, method, argument }));
        Timer(id)
    }

    /// Cancels one of this actor's timers, and says whether it was still to be delivered.
    ///
    /// Any part of a split actor can cancel it, and waits for the part that has set it.
    pub fn cancel(self, timer: Timer) -> bool {
        host::parse(&host::ask(&Ask::CancelTimer(TimerId(timer.0))))
    }
}

/// # Surroundings
impl<A: Actor> Context<A> {
    /// This actor's id. A branch has its actor's.
    pub fn id(self) -> String {
        crank::with(|crank| to_string(home_id(crank.id)))
    }

    /// Who sent the message that started this handler.
    pub fn caller(self) -> Caller {
        crank::with(|crank| crank.caller())
    }

    /// A random number from the batch's logged seed. Whoever holds the history can compute it.
    pub fn random(self) -> u64 {
        let bytes = self.random_bytes();
        u64::from_le_bytes(std::array::from_fn(|index| bytes[index]))
    }

    /// Like [`random`](Self::random), but enough to seed a generator.
    pub fn random_bytes(self) -> [u8; 32] {
        // An array is encoded as its bare bytes.
        Question::new(Tag::Random)
            .ask(|answer| answer.0.try_into())
            .expect("the host draws 32 bytes")
    }

    /// Publishes an event to the world outside, in this actor's feed and in its kernel's.
    pub fn emit(self, topic: &str, data: &impl Serialize) {
        host::tell(&Ask::Emit { topic, data: &encode(data) });
    }

    /// Publishes an event in the feeds of 1 to 16 actors of type `B`, and nowhere else:
    /// `ctx.emit_to::<Firm>(&[&buyer, &seller], "settled", &trade)`. No code of theirs runs, and they need not exist.
    pub fn emit_to<B: Actor>(self, ids: &[&str], topic: &str, data: &impl Serialize) {
        let mut question = Question::new(Tag::EmitTo);
        question.bytes(B::NAME);
        question.number(ids.len() as u64);
        ids.iter().for_each(|id| question.bytes(id));
        question.bytes(topic);
        question.measured(|bytes| encode_onto(bytes, data));
        question.tell();
    }

    /// In a workflow, writes an HTTP request to a server that the operator has allowed: `ctx.fetch("GET", url).await?`.
    pub fn fetch(self, method: &str, url: &str) -> Fetch {
        transaction::require_workflow("fetch");
        Fetch::new(method, url)
    }

    /// Leaves a line for whoever traces this crank.
    pub fn log(self, level: LogLevel, text: impl Display) {
        host::tell(&Ask::Log { level, text: &text.to_string() });
    }
}

impl<A> Clone for Context<A> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<A> Copy for Context<A> {}

impl Caller {
    /// The caller's id, if it is an actor of type `A`.
    pub fn id_of<A: Actor>(self) -> Result<String> {
        match self {
            Self::Actor { actor_type, id } if equal(actor_type.as_bytes(), A::NAME.as_bytes()) => {
                Ok(id)
            }
            _ => crate::bail!("the caller is not a {}", A::NAME),
        }
    }
}

impl From<crank_abi::Caller<'_>> for Caller {
    fn from(caller: crank_abi::Caller<'_>) -> Self {
        match caller {
            crank_abi::Caller::Client(principal) => {
                Self::Client { principal: to_string(principal) }
            }
            crank_abi::Caller::Actor(actor) => Self::Actor {
                actor_type: to_string(actor.actor_type),
                id: to_string(home_id(actor.id)),
            },
        }
    }
}
