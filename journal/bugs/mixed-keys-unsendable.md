# In Rust, a client cannot send number keys beside string keys that spell numbers

Reproduction: none but its test. It was left by [number-keys-unsendable](number-keys-unsendable.md).

Who found it is not recorded.

## How it showed

An argument has a `BTreeMap<u64, _>` and a `BTreeMap<String, _>`, both inside `tag` alone, `untagged` or `flatten`. If the second has a key such as `"7"`, a client's call is refused as a bad argument. Nothing is changed or misread.
Actors can send such a value, and it can be stored. An enum with both `tag` and `content` takes it, if the tag comes first.

## Cause

There serde takes each key before it knows what is wanted, and later turns neither kind into the other. The decoder gives all such keys as text, or all as numbers.

## Fix

If an argument fits no reading, it is copied with each map's keys of the kind that the type's schema wants there, and decoded again (`sdk/src/cbor/decode/keys.rs`). Of a union, the first form that the value fits is followed.
A new reading passes keys on as they were written, so that a flattened map with number keys can also stand beside such strings, in what is stored too.

To try each map both ways would take exponential time, and to refuse the type would refuse code that works for all other keys.

## Test

`a_client_can_send_number_keys_beside_string_keys_that_spell_numbers` was expected to fail before. It now calls the function that decodes arguments, and checks the value too.
It and `so_it_can_if_the_number_keys_are_flattened` were seen to fail without the fix. So was its namesake in `quirks`.

## Cost

An argument that does not fit takes more fuel: one more reading, and the making of its schema.

## Independent check

The copy is made only after every reading has failed, so by reading it changes no argument that was taken before. A very large argument that does not fit may run out of fuel instead of being called bad. No code of the actor has run either way.
TypeScript writes every key as text too, and the reply to a `ctx.call` was not copied. It now is. `so_can_an_actor_in_another_language_in_its_reply` in `quirks` covers it. It was seen to fail without the change.

A second check reproduced three faults, and they are fixed.

- The copy took exponential time for a type that holds itself, if each tag came after the content: two seconds, outside the sandbox, for a valid value eleven deep. A map's tags are now looked at first.
  `a_deep_value_is_read_by_its_schema_even_if_its_tags_come_last` did not end in 15 seconds without that. An untagged enum may still take so long, as it may in serde itself, and fuel bounds that.
- The copy made one number of the keys `"007"` and `"7"`, where a later variant took both as strings. It now converts only a number's usual spelling.
- A reading that succeeded [could drop a field](number-keys-drop-a-field.md).
