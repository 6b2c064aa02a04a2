# A stored `unknown` loses an array's extra members, and those of an object that are not enumerable

**Fixed.** An independent check of the SDKs left it as a lead.

The call got 200. The writer took only an array's items, and only what `Object.keys` lists.

## Fix

Such a value is refused, as is a member under a symbol. Where a type lists the members, others are passed over as before.

## Test

`stores::an_object_is_not_stored_without_what_it_hides`.

## Cost

The result of `text.match(..)` has such members, so an `unknown` takes only a copy of it.
