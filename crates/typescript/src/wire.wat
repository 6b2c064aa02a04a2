
;; ---- The usual parts of entries and asks ----
;;
;; `sdk/runtime` could do without these, but the interpreter takes several times their fuel. Those that write give the place where they have
;; ended, or 0 at anything unusual, which they leave to the SDK.

;; Reads a `crank_abi::Entry::Deliver` from its second byte on, as far as a start's argument or a resumption's call.
(func $js_read_entry (param $context i32) (param i64 i32 i32) (result i64)
  (local $entry i64)
  (local.set $entry (call $JS_NewArray (local.get $context)))
  (i32.store (global.get $AT) (i32.add (global.get $ENTRY) (i32.const 1)))
  (call $add_item (local.get $entry) (i32.const 0) (call $next_string))
  (call $add_item (local.get $entry) (i32.const 1) (call $next_string))
  (f64.store (global.get $WIRE) (f64.convert_i64_u (call $next_varint)))
  ;; Where the root value's length is, and then its bytes and how many they are.
  (if (i64.eqz (call $next_varint))
    (then (call $add_item (local.get $entry) (i32.const 2) (i64.const 0)) (call $add_item (local.get $entry) (i32.const 3) (i64.const 0)))
    (else (call $add_item (local.get $entry) (i32.const 2) (call $place)) (call $add_item (local.get $entry) (i32.const 3) (call $pass_bytes))))
  (call $add_item (local.get $entry) (i32.const 4) (call $place))
  (if (i64.eqz (call $next_varint)) (then
    (call $add_item (local.get $entry) (i32.const 5)
      (if (result i64) (i64.eqz (call $next_varint)) (then (global.get $UNDEFINED)) (else (call $next_string))))
    (call $add_item (local.get $entry) (i32.const 6) (call $next_string))
    (call $add_item (local.get $entry) (i32.const 7) (call $next_string))
    (call $add_item (local.get $entry) (i32.const 8) (call $place))))
  (local.get $entry))

(func $add_item (param $array i64) (param $index i32) (param $item i64)
  (drop (call $define (local.get $array) (i32.or (local.get $index) (global.get $INDEX_ATOM)) (local.get $item))))

;; $AT, as a place in the wire.
(func $place (result i64) (i64.extend_i32_u (i32.sub (i32.load (global.get $AT)) (global.get $WIRE))))

(func $next_varint (result i64)
  (local $at i32) (local $byte i64) (local $shift i64) (local $number i64)
  (local.set $at (i32.load (global.get $AT)))
  (loop $each
    (local.set $byte (i64.load8_u (local.get $at)))
    (local.set $at (i32.add (local.get $at) (i32.const 1)))
    (local.set $number (i64.or (local.get $number) (i64.shl (i64.and (local.get $byte) (i64.const 0x7f)) (local.get $shift))))
    (local.set $shift (i64.add (local.get $shift) (i64.const 7)))
    (br_if $each (i64.ge_u (local.get $byte) (i64.const 0x80))))
  (i32.store (global.get $AT) (local.get $at))
  (local.get $number))

;; Passes over some bytes that have their length before them, and gives that.
(func $pass_bytes (result i64)
  (local $length i64)
  (local.set $length (call $next_varint))
  (i32.store (global.get $AT) (i32.add (i32.load (global.get $AT)) (i32.wrap_i64 (local.get $length))))
  (local.get $length))

(func $next_string (result i64)
  (local $length i32)
  (local.set $length (i32.wrap_i64 (call $pass_bytes)))
  (call $JS_NewStringLen (call $context) (i32.sub (i32.load (global.get $AT)) (local.get $length)) (local.get $length)))

;; Writes the strings that follow its first argument, each with its length in one byte.
(func $js_write_names (param i32 i64) (param $count i32) (param $arguments i32) (result i64)
  (local $at i32) (local $length i32)
  (local.set $at (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))
  (loop $each
    (local.set $arguments (i32.add (local.get $arguments) (i32.const 8)))
    (local.set $length (call $copy_name (i64.load (local.get $arguments)) (i32.add (local.get $at) (i32.const 1))))
    (if (i32.lt_s (local.get $length) (i32.const 0)) (then (return (i64.const 0))))
    (i32.store8 (local.get $at) (local.get $length))
    (local.set $at (i32.add (i32.add (local.get $at) (local.get $length)) (i32.const 1)))
    (br_if $each (i32.gt_u (local.tee $count (i32.sub (local.get $count) (i32.const 1))) (i32.const 1))))
  (i64.extend_i32_u (i32.sub (local.get $at) (global.get $WIRE))))

;; Copies a well-formed string of less than 128 bytes, and gives its length or else -1.
(func $copy_name (param $string i64) (param $at i32) (result i32)
  (local $text i32) (local $length i32) (local $passed i32) (local $byte i32)
  ;; A string has the tag -7, and one that is still in pieces -6.
  (if (i32.or (i32.gt_u (i32.add (call $tag (local.get $string)) (i32.const 7)) (i32.const 1))
      (i32.gt_u (local.get $at) (i32.sub (global.get $HEAP) (i32.const 256))))
    (then (return (i32.const -1))))
  (if (i32.eqz (local.tee $text (call $JS_ToCStringLen2 (call $context) (global.get $SCRATCH) (local.get $string) (i32.const 0))))
    (then (return (i32.const -1))))
  (if (i32.ge_u (local.tee $length (i32.load (global.get $SCRATCH))) (i32.const 0x80)) (then (local.set $length (i32.const -1))))
  (loop $each (if (i32.lt_s (local.get $passed) (local.get $length)) (then
    ;; Half of a surrogate pair begins with this byte.
    (if (i32.eq (local.tee $byte (i32.load8_u (i32.add (local.get $text) (local.get $passed)))) (i32.const 0xed)) (then (local.set $length (i32.const -1))))
    (i32.store8 (i32.add (local.get $at) (local.get $passed)) (local.get $byte))
    (local.set $passed (i32.add (local.get $passed) (i32.const 1)))
    (br $each))))
  (call $JS_FreeCString (call $context) (local.get $text))
  (local.get $length))

;; Writes an object's members as `crank_abi::write_amount` does, if each is a 32-bit integer or a `bigint` that fits an `i64`.
(func $js_write_amounts (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (local $amounts i64) (local $at i32) (local $names i32) (local $count i32) (local $index i32) (local $atom i32) (local $value i64) (local $length i32)
  (local.set $amounts (i64.load offset=8 (local.get $arguments)))
  (if (i32.eqz (call $is_ordinary (local.get $amounts))) (then (return (i64.const 0))))
  (local.set $at (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))
  (local.set $names (call $list_names (local.get $amounts)))
  (local.set $count (i32.load offset=4 (global.get $SCRATCH)))
  (loop $each (if (local.tee $atom (call $nth_name (local.get $names) (local.get $count) (local.get $index))) (then
    (local.set $length (call $copy_name (local.tee $value (call $JS_AtomToString (local.get $context) (local.get $atom))) (i32.add (local.get $at) (i32.const 12))))
    (call $release (local.get $value))
    (local.set $value (call $own (local.get $amounts) (local.get $atom)))
    (if (i32.and (i32.ge_s (local.get $length) (i32.const 0)) (call $is_i64 (local.get $value)))
      (then
        (i32.store (local.get $at) (local.get $length))
        (i64.store offset=4 (local.get $at) (i64.load (global.get $SCRATCH)))
        (local.set $at (i32.add (i32.add (local.get $at) (local.get $length)) (i32.const 12))))
      (else (local.set $at (global.get $WIRE))))
    (call $release (local.get $value))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (br_if $each (i32.ne (local.get $at) (global.get $WIRE))))))
  (call $JS_FreePropertyEnum (local.get $context) (local.get $names) (local.get $count))
  (i64.extend_i32_u (i32.sub (local.get $at) (global.get $WIRE))))
