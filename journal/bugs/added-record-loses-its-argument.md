# An added record with a misspelt member ran with no argument

- **Found by** an independent check of typed files.
- **It showed** with `argument` for `args`. A call whose argument is optional booked its default, unlisted.
- **Cause.** Unknown members were passed over.
- **Fix.** A line may have only the members of a call and of its answer. Its `status` and `kernel` are checked, `result_cbor` is read, and an empty file is refused.
- **Test.** `a_line_has_only_the_members_of_a_call_and_of_its_answer` in `cli/src/recover/records.rs`.
- **Cost.** None.
