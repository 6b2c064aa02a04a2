# An added record was revoked since its client wrote 10.0 as 10

- **Found by** an independent check of typed files.
- **It showed** with a record that JavaScript had saved.
- **Cause.** Results were compared as CBOR, in which a whole float is no integer.
- **Fix.** A record's result is compared as JSON, with numbers by value. Two answers of a kernel are compared by their bytes.
- **Test.** `a_record_is_compared_by_value` in `redo/src/answers.rs`.
- **Cost.** None.

An independent check of this fix had a request that was answered 10^18+51 stand with 10^18+1, since all large integers were compared as floats. Now only a record is, whose digits are just those that a float prints.
