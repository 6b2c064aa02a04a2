//! What a method does follows from its types, however they are spelled.

use crankworks_test::{Outcome, Simulation, Value};

#[test]
fn an_error_behind_an_alias_leaves_no_effect() {
    Simulation::new().seeds(2).run(|cluster| {
        assert_eq!(cluster.call("account/a/open", -1).unwrap_err().outcome, Outcome::Failed);
        for account in ["a", "b"] {
            assert_eq!(cluster.call(&format!("account/{account}/open"), 15).unwrap(), Value::Null);
        }
        assert_eq!(cluster.call("account/a/pay", "b").unwrap(), 5);
        for path in ["account/a/pay", "account/a/pay_later"] {
            assert_eq!(cluster.call(path, "b").unwrap_err().outcome, Outcome::Failed);
        }
        cluster.settle();
        assert_eq!(cluster.read::<i64>("account/a/cash", ()), 5);
        assert_eq!(cluster.call("account/a/ask", "b").unwrap(), 25);
    });
}

#[test]
fn a_value_is_stored_as_it_is_or_its_call_fails() {
    Simulation::new().seeds(2).run(|cluster| {
        for method in ["set", "count", "count_in_a_closure"] {
            assert_eq!(cluster.call(&format!("store/s/{method}"), ()).unwrap(), Value::Null);
        }
        for as_row in [false, true] {
            assert_eq!(cluster.call("store/s/buy", as_row).unwrap_err().outcome, Outcome::Failed);
        }
        assert_eq!(cluster.read::<String>("store/s/show", ()), "(Some(None), Some(()), 2, 0)");
    });
}

#[test]
fn an_untagged_variant_is_not_stored_if_it_would_be_read_as_another() {
    Simulation::new().seeds(2).run(|cluster| {
        for as_row in [false, true] {
            let stored = ["sell", "buy", "sell", "cancel"]
                .map(|side| cluster.call("store/s/order", (side, as_row)).is_ok());
            assert_eq!(stored, [false, true, false, true]);
        }
    });
}

#[test]
fn an_untagged_variant_is_not_sent_to_an_actor_that_would_read_it_as_another() {
    Simulation::new().seeds(2).run(|cluster| {
        for as_result in [false, true] {
            let arrived = ["buy", "sell", "cancel"]
                .map(|side| cluster.call("store/s/pass", (side, as_result)).ok());
            assert_eq!(arrived, [Some(true.into()), None, Some(false.into())]);
        }
        // A client is given only JSON, which is as it should be.
        assert_eq!(cluster.call("store/s/write_order", "sell").unwrap()["qty"], 5);
    });
}

#[test]
fn an_untyped_call_does_not_turn_a_sale_into_a_purchase() {
    Simulation::new().seeds(1).run(|cluster| {
        let arrived = [5, 50].map(|qty| cluster.call("store/s/sell_untyped", qty).ok());
        assert_eq!(arrived, [None, Some(false.into())]);
    });
}

#[test]
fn nor_does_it_if_the_enum_is_generic() {
    Simulation::new().seeds(1).run(|cluster| {
        let arrived = cluster.call("store/s/pass_untyped", "sell").ok();
        assert_ne!(arrived, Some(true.into()), "generic-variant-misread");
    });
}

#[test]
fn nor_if_it_is_in_a_generic_type_or_borrows_or_has_bounds_or_is_a_borrowed_result() {
    Simulation::new().seeds(1).run(|cluster| {
        let arrived = ["generic", "held", "borrowed", "bound", "result"]
            .map(|way| [5, 50].map(|qty| cluster.call("store/s/sell_as", (way, qty)).ok()));
        assert_eq!(arrived, [(); 5].map(|()| [None, Some(false.into())]));
    });
}

#[test]
fn a_client_can_send_number_keys_beside_string_keys_that_spell_numbers() {
    let book = r#"{"kind": "Open", "by_price": {"7": 1}, "by_firm": {"007": 2}}"#;
    let book: Value = book.parse().unwrap();
    Simulation::new().seeds(1).run(|cluster| {
        assert_eq!(cluster.call("store/s/echo", &book).unwrap(), book);
    });
}

#[test]
fn so_can_an_actor_in_another_language_in_its_reply() {
    let book = r#"{"kind": "Open", "by_price": {"7": 1}, "by_firm": {"7": 2}}"#;
    let book: Value = book.parse().unwrap();
    Simulation::new().seeds(1).run(|cluster| {
        assert_eq!(cluster.call("store/s/fetch_book", ()).unwrap(), book);
        assert_eq!(cluster.call("store/s/fetch_forwarded_book", ()).unwrap(), book);
    });
}

#[test]
fn a_call_that_changes_no_value_has_no_effect_whatever_the_order_of_its_hash_maps() {
    Simulation::new().seeds(2).run(|cluster| {
        for count in [7, 14, 28] {
            cluster.call("wallet/w/pay", count).unwrap();
            let outcome = cluster.call("wallet/w/pay_and_fail", count).unwrap_err().outcome;
            assert_eq!(outcome, Outcome::Failed);
        }
    });
}

#[test]
fn to_store_the_same_values_with_other_bytes_is_no_effect() {
    Simulation::new().seeds(2).run(|cluster| {
        cluster.call("wallet/w/pay", 1).unwrap();
        cluster.call("wallet/w/note", ()).unwrap();
        assert_eq!(cluster.call("wallet/w/pay_and_fail", 1).unwrap_err().outcome, Outcome::Failed);
    });
}

#[test]
fn a_row_is_not_written_for_an_actor_that_its_handler_has_destroyed() {
    Simulation::new().seeds(2).run(|cluster| {
        assert_eq!(cluster.call("wallet/w/begin_again", ()).unwrap_err().outcome, Outcome::Failed);
    });
}

#[test]
fn a_map_cannot_be_taken_out_of_the_state() {
    Simulation::new().seeds(2).run(|cluster| {
        cluster.call("wallet/w/pay", 3).unwrap();
        for how in ["take", "swap"] {
            let failure = cluster.call("wallet/w/take_rates", how).unwrap_err();
            assert!(failure.detail.contains("to empty `rates`"), "{failure:?}");
        }
        assert_eq!(cluster.call("wallet/w/take_rates", "another field").unwrap(), 3);
    });
}

#[test]
fn json_does_not_change_a_float() {
    Simulation::new().seeds(2).run(|cluster| {
        let read = cluster.call("wallet/w/read_json", "449.49106478873813").unwrap();
        assert_eq!(read, 449.49106478873813);
        cluster.call("wallet/w/write_json", 1).unwrap();
        assert!(cluster.call("wallet/w/write_json", 0).unwrap_err().detail.contains("NaN"));
    });
}

#[test]
fn a_second_value_of_an_actors_type_has_rows_of_its_own() {
    Simulation::new().seeds(2).run(|cluster| {
        cluster.call("shop/s/set", (1, 500)).unwrap();
        cluster.call("shop/s/reset_discount", ()).unwrap();
        assert_eq!(cluster.call("shop/s/rehearse", ()).unwrap().to_string(), "[10,[[3,0],[2,0]]]");
        assert_eq!(cluster.read::<Vec<(u64, u64)>>("shop/s/all", ()), [(1, 500)]);
    });
}

#[test]
fn first_rows_are_seen_by_a_view_and_are_no_effect_of_the_first_call() {
    Simulation::new().seeds(2).run(|cluster| {
        assert_eq!(cluster.read::<Vec<(u64, u64)>>("shop/s/all", ()), [(1, 10)]);
        assert_eq!(cluster.call("shop/s/look_and_fail", ()).unwrap_err().outcome, Outcome::Failed);
        cluster.call("shop/s/set", (2, 7)).unwrap();
        assert_eq!(cluster.read::<Vec<(u64, u64)>>("shop/s/all", ()), [(1, 10), (2, 7)]);
    });
}
