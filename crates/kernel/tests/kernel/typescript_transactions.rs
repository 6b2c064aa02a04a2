//! The TypeScript SDK's half of a transaction. The handlers are in `tellers/src/teller.ts`, and the oracle tries random ones.

use std::sync::LazyLock;

use crank_abi::FailureKind;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::typescript::build_project;

static TELLERS: LazyLock<Vec<u8>> = LazyLock::new(|| build_project("tellers"));

/// Three tellers, of which the first takes the requests.
struct Tellers {
    cluster: Cluster,
    ids: [String; 3],
}

impl Tellers {
    /// Runs a test with the tellers on one kernel, and again with each on its own, under faults.
    fn anywhere(test: impl Fn(&mut Self, &str)) {
        for (kernels, weather) in [(1, Calm), (3, Stormy)] {
            let mut cluster = Cluster::new(kernels as u32, &["rust-peer"], weather, 1);
            cluster.deploy(&TELLERS).unwrap();
            let id = |nth| cluster.id_on(nth % kernels, "teller", &format!("t{nth}-"));
            let ids = std::array::from_fn(id);
            let other = ids[1].clone();
            test(&mut Self { cluster, ids }, &other);
        }
    }

    fn call(&mut self, method: &str, argument: Value) -> Fate {
        self.cluster.call(&format!("teller/{}", self.ids[0]), method, &argument)
    }

    fn result(&mut self, method: &str, argument: Value) -> Value {
        self.call(method, argument).result()
    }

    /// The cash, the coins and the count of notes of the first two.
    fn books(&mut self) -> [[i64; 3]; 2] {
        self.cluster.drain();
        [0, 1].map(|nth| self.cluster.view(&format!("teller/{}", self.ids[nth]), "books", &()))
    }

    fn arms(&self) -> Vec<String> {
        self.cluster.view("teller/a", "arms", &())
    }
}

#[test]
fn a_callee_that_calls_back_sees_its_callers_writes_and_its_own_are_kept() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.result("beCalledBack", json!(other)), json!([11, 111]));
        assert_eq!(it.result("beCalledBack", json!(it.ids[0])), json!([122, 222]));
        assert_eq!(it.books(), [[222, 4, 0], [0; 3]]);
        assert_eq!(it.result("descend", json!([other, 60])), 60);
        assert_eq!(it.books(), [[253, 4, 0], [30, 0, 0]]);
    });
}

#[test]
fn an_object_of_the_fields_outlasts_a_call_unless_a_callee_has_changed_them() {
    Tellers::anywhere(|it, other| {
        it.call("keepDrawer", json!([other, 0])).bytes();
        let stale = it.call("keepDrawer", json!([other, 1]));
        assert!(stale.failure().message.contains("get it from `this` again"));
        assert_eq!(it.books(), [[0, 2, 0], [0; 3]]);
    });
}

#[test]
fn a_method_that_rolls_back_answers_and_leaves_nothing_and_its_caller_goes_on() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.result("add", json!(-3)), -3);
        assert_eq!(it.result("regret", json!(other)), 8);
        assert_eq!(it.result("outliveARegret", json!(other)), json!([14, 1]));
        assert_eq!(it.books(), [[1, 0, 0], [0; 3]]);
        assert!(it.cluster.outputs().all(|it| it.emitted.iter().next().is_none()));
    });
}

#[test]
fn the_arms_of_a_join_run_one_after_another_however_they_are_written() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.result("noteInOrder", json!(other)), json!([1, 2, 3, 4, 5, 6, 7, 8]));
        for (way, done) in it.arms().iter().zip(1..) {
            assert_eq!(it.result("addInArms", json!([way, other])), 3 * done, "{way}");
        }
        assert_eq!(it.result("waitForLaterCode", json!(it.ids[2])), 2);
    });
}

#[test]
fn the_arms_of_a_long_transaction_run_in_turn_and_cost_in_proportion_to_their_number() {
    Tellers::anywhere(|it, other| {
        let mut cash = 0;
        let [few, many] = [50, 500].map(|count| {
            let fuel = |it: &Tellers| it.cluster.outputs().map(|it| it.fuel_used).sum::<u64>();
            let before = fuel(it);
            cash += count;
            assert_eq!(it.result("addInManyArms", json!([count, other])), cash);
            fuel(it) - before
        });
        assert!(many < 12 * few, "ten times the calls take {} times the fuel", many / few);
        it.cluster.assert_replays(500);
    });
}

#[test]
fn bare_calls_have_the_results_of_their_order_whatever_their_sizes() {
    Tellers::anywhere(|it, other| {
        // These take several asks, and one is larger than a group.
        let lengths = [1, 0, 200_000, 100_000, 0, 300_000, 1];
        let numbers = json!([1, null, 2, 3, null, 4, 5]);
        assert_eq!(it.result("noteAll", json!([[other], lengths])), numbers);
        assert_eq!(it.result("noteAll", json!([[other], []])), json!([]));
        // Together these are more than the guest can take at once.
        let lengths = json!([4, 1_000_000, 5, 1_000_000, 1_000_000, 1_000_000, 7]);
        assert_eq!(it.result("hearLongReplies", json!(other)), lengths);
        assert_eq!(it.books(), [[3, 0, 0], [0, 0, 5]]);
    });
}

#[test]
fn bare_calls_to_other_kernels_travel_side_by_side() {
    let mut cluster = Cluster::new(3, &[], Calm, 1);
    cluster.deploy(&TELLERS).unwrap();
    let [first, cut_off, other] = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "teller", "t"));
    let spent =
        |cluster: &Cluster| cluster.members[2].log.iter().map(|it| it.1.fuel_used).sum::<u64>();
    let before = spent(&cluster);
    cluster.network.cut_off = Some(crank_kernel::KernelId(1));
    let request = cluster.start(&format!("teller/{first}"), "noteAtBoth", &[cut_off, other]);
    // The second callee runs although the first cannot be reached.
    cluster.run_until(|cluster| spent(cluster) > before + 100_000);
    cluster.network.cut_off = None;
    assert_eq!(cluster.wait(request).result::<Value>(), json!([1, 1, 2]));
}

#[test]
fn a_failed_call_leaves_nothing_and_fails_its_caller_unless_that_catches_it() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.result("catchFailure", json!(other)), json!(["the note is empty", true, 1]));
        for method in ["leaveWork", "addAndForward"] {
            assert_eq!(it.call(method, json!([other, ""])).failure().message, "the note is empty");
            it.call(method, json!([other, "a"])).bytes();
        }
        assert_eq!(it.books(), [[2, 1, 0], [0, 0, 3]]);
    });
}

#[test]
fn a_method_with_no_mark_that_forwards_fails_with_its_callee() {
    Tellers::anywhere(|it, other| {
        it.call("addAndPassOn", json!([other, ""])).failure();
        assert_eq!(it.result("addAndPassOn", json!([other, "a"])), 1);
        assert_eq!(it.books(), [[1, 0, 0], [0, 0, 1]]);
    });
}

#[test]
fn forwards_with_no_mark_may_end_at_a_workflow() {
    Tellers::anywhere(|it, other| {
        it.call("passOnToNap", json!([other])).bytes();
        it.call("passOnToNap", json!([other, it.ids[2], it.ids[0], other])).bytes();
        assert_eq!(it.books().map(|[cash, ..]| cash), [3, 1]);
    });
}

#[test]
fn a_helper_that_rolls_back_fails_the_method_unless_that_answers_with_its_value() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.result("payroll", json!(["returned", other])), "declined");
        for way in ["method", "value", "call"] {
            let fate = it.call("payroll", json!([way, other]));
            assert!(fate.failure().message.contains("ctx.me(..)"), "{way}: {}", fate.failure());
        }
        it.call("payQuietly", Value::Null).failure();
        assert_eq!(it.books(), [[0; 3]; 2]);
    });
}

#[test]
fn each_turn_of_a_loop_through_then_runs_at_once() {
    Tellers::anywhere(|it, _| assert_eq!(it.result("chain", json!(40)), 40));
}

#[test]
fn a_loop_through_then_does_not_grow_the_stack() {
    Tellers::anywhere(|it, _| {
        assert_eq!(it.result("chain", json!(400)), 400);
        for way in ["declared", "mutual", "retry", "method", "failing"] {
            assert_eq!(it.result("loop", json!([way, 400])), 400, "{way}");
        }
    });
}

#[test]
fn code_that_follows_a_turn_of_such_a_loop_sees_all_later_turns() {
    Tellers::anywhere(|it, _| assert_eq!(it.result("lookBack", json!(10)), json!(vec![10; 9])));
}

#[test]
fn a_generator_that_is_left_early_runs_all_of_its_finally() {
    Tellers::anywhere(|it, other| assert_eq!(it.result("leaveEarly", json!(other)), 1130));
}

#[test]
fn a_method_of_the_wrong_kind_fails_whole_and_is_told_what_to_do() {
    Tellers::anywhere(|it, _| {
        let mut assert_advised = |method, argument: Value, advice| {
            let fate = it.call(method, argument.clone());
            assert!(fate.failure().message.contains(advice), "{argument}: {}", fate.failure());
        };
        for way in ["sleep", "timeout", "fetch", "condition", "undone", "noReturn"] {
            assert_advised("overreach", json!(way), "make the method a workflow");
        }
        assert_advised("overreach", json!("workflow"), "which is a workflow");
        assert_advised("overreach", json!("inStep"), "await it before or after");
        assert_advised("overreach", json!("fromText"), "write this function in a source file");
        assert_advised("rollBackAWorkflow", Value::Null, "move this work into a transaction");
        assert_advised("inlineATransaction", Value::Null, "ctx.me(..).beCalledBack(..)");
        assert_eq!(it.books(), [[0; 3]; 2]);
    });
}

#[test]
fn the_method_that_begins_a_transaction_can_ask_for_more_fuel() {
    Tellers::anywhere(|it, other| {
        assert_eq!(it.call("spin", json!(4_000_000)).failure().kind, FailureKind::OutOfFuel);
        it.call("spinLonger", json!([other, 4_000_000])).bytes();
        assert_eq!(it.books(), [[0; 3], [1, 0, 0]]);
    });
}

#[test]
fn a_workflow_that_fails_gets_the_undos_of_the_transactions_that_it_has_called() {
    Tellers::anywhere(|it, other| {
        it.call("borrowAndFail", json!([other, true])).failure();
        assert_eq!(it.books()[1], [0; 3]);
        it.call("borrowAndFail", json!([other, false])).stall();
        assert_eq!(it.books()[1], [6, 0, 0]);
    });
}

#[test]
fn a_transaction_passes_through_rust_and_back() {
    Tellers::anywhere(|it, _| {
        let purse = it.cluster.id_on(it.cluster.members.len() - 1, "purse", "p");
        assert_eq!(it.result("drawOn", json!([purse, 60])), json!([40, 61]));
        assert_eq!(it.call("drawOn", json!([purse, 60])).failure().message, "the purse is empty");
        let order = json!({"amount": 41, "teller": it.ids[0]});
        it.cluster.call(&format!("purse/{purse}"), "spend", &order).failure();
        assert_eq!(it.books()[0], [61, 0, 0]);
    });
}

#[test]
fn a_deal_that_waits_for_funds_does_not_settle_once_its_firm_is_frozen() {
    Tellers::anywhere(|Tellers { cluster, .. }, _| {
        for (firm, is_frozen) in [("free", false), ("frozen", true)] {
            let (name, deal) = (&format!("firm/{firm}"), &format!("deal/{firm}"));
            cluster.call(name, "fund", &100).bytes();
            cluster.call("firm/seller", "fund", &0).bytes();
            let request = cluster.start(deal, "settle", &[firm, "seller"]);
            cluster.drain();
            is_frozen.then(|| cluster.call(name, "freeze", &()).bytes().len());
            cluster.call(name, "fund", &400).bytes();
            let fate = cluster.wait(request);
            match is_frozen {
                true => assert_eq!(fate.failure().message, "the firm is frozen"),
                false => _ = fate.bytes(),
            }
            cluster.drain();
            assert_eq!(cluster.view::<i64>(name, "cash", &()), if is_frozen { 500 } else { 0 });
        }
    });
}
