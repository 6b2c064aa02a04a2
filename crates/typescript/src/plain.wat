;; Reads and writes plain values as CBOR, without the interpreter. It is part of the module in `glue.wat`.
;;
;; It follows a *layout*, which `sdk/runtime/layout.ts` makes from a schema, and which says what each kind means.
;; It runs none of the app's code and reports no error. At anything unusual it gives up, and `sdk/runtime/codec.ts`
;; does the whole value again. Where both succeed, they give the same bytes and the same value.
;;
;;   a layout: | kind | words .. |        a name: | atom | length | UTF-8 .. |

(global $BOOLEAN i32 (i32.const 0))
(global $STRING i32 (i32.const 1))
(global $NUMBER i32 (i32.const 2))
(global $INTEGER i32 (i32.const 3))
(global $BIGINT i32 (i32.const 4))
(global $NULLABLE i32 (i32.const 5))
(global $ARRAY i32 (i32.const 6))
(global $OBJECT i32 (i32.const 7))
(global $WORD i32 (i32.const 8))
(global $ANY i32 (i32.const 10))

;; What becomes of a member that is left out.
(global $REQUIRED i32 (i32.const 0))
(global $NULL_IF_ABSENT i32 (i32.const 2))

(global $TEXT_HEAD i32 (i32.const 0x60))
(global $ARRAY_HEAD i32 (i32.const 0x80))
(global $MAP_HEAD i32 (i32.const 0xa0))
(global $VALUE_BYTES_MAX i32 (i32.const 0x100000))
(global $SAFE_INTEGER_MAX i64 (i64.const 0x1fffffffffffff))
;; The atom of an array's item is its index with this bit.
(global $INDEX_ATOM i32 (i32.const 0x80000000))
;; Configurable, writable and enumerable.
(global $USUAL_PROPERTY i32 (i32.const 7))

;; ---- Natives ----

(func $js_layout (param $context i32) (param i64) (param $count i32) (param $arguments i32) (result i64)
  (local $layout i32) (local $item i64)
  (local.set $layout (call $malloc (i32.const 0) (i32.shl (local.get $count) (i32.const 2))))
  (loop $each
    (local.set $count (i32.sub (local.get $count) (i32.const 1)))
    (local.set $item (i64.load (i32.add (local.get $arguments) (i32.shl (local.get $count) (i32.const 3)))))
    (i32.store (i32.add (local.get $layout) (i32.shl (local.get $count) (i32.const 2)))
      (if (result i32) (call $tag (local.get $item))
        (then (call $keep_name (local.get $item)))
        (else (i32.wrap_i64 (local.get $item)))))
    (br_if $each (local.get $count)))
  (i64.extend_i32_u (local.get $layout)))

(func $js_read_plain (param i32 i64 i32) (param $arguments i32) (result i64)
  (local $value i64)
  (i32.store (global.get $AT) (i32.add (global.get $WIRE) (i32.load offset=8 (local.get $arguments))))
  (i32.store (global.get $END) (i32.add (global.get $WIRE) (i32.load offset=16 (local.get $arguments))))
  (local.set $value (call $read (i32.load (local.get $arguments)) (i64.load offset=24 (local.get $arguments))))
  (if (i64.ne (local.get $value) (global.get $EXCEPTION)) (then
    (if (i32.eq (i32.load (global.get $AT)) (i32.load (global.get $END))) (then (return (local.get $value))))
    (call $release (local.get $value))))
  (call $JS_DupValue (call $context) (i64.load offset=32 (local.get $arguments))))

(func $js_write_plain (param i32 i64 i32) (param $arguments i32) (result i64)
  (local $start i32) (local $end i32) (local $length i32)
  (local.set $start (i32.add (i32.add (global.get $WIRE) (i32.load offset=16 (local.get $arguments))) (i32.const 3)))
  ;; Each item is begun before this end, and may pass it by a head.
  (local.set $end (i32.sub (i32.add (local.get $start) (global.get $VALUE_BYTES_MAX)) (i32.const 16)))
  (if (i32.gt_u (local.get $end) (i32.sub (global.get $HEAP) (i32.const 16))) (then
    (local.set $end (i32.sub (global.get $HEAP) (i32.const 16)))))
  (i32.store (global.get $END) (local.get $end))
  (local.set $end (call $write (i32.load (local.get $arguments)) (i64.load offset=8 (local.get $arguments)) (local.get $start)))
  (if (i32.eqz (local.get $end)) (then (return (i64.const 0))))
  ;; Postcard lets a varint be padded.
  (local.set $length (i32.sub (local.get $end) (local.get $start)))
  (i32.store8 (i32.sub (local.get $start) (i32.const 3)) (i32.or (local.get $length) (i32.const 0x80)))
  (i32.store8 (i32.sub (local.get $start) (i32.const 2)) (i32.or (i32.shr_u (local.get $length) (i32.const 7)) (i32.const 0x80)))
  (i32.store8 (i32.sub (local.get $start) (i32.const 1)) (i32.shr_u (local.get $length) (i32.const 14)))
  (i64.extend_i32_u (i32.sub (local.get $end) (global.get $WIRE))))

;; ---- Values and names ----

(func $tag (param $value i64) (result i32) (i32.wrap_i64 (i64.shr_u (local.get $value) (i64.const 32))))

;; Only the tags from -9 to -1 count references.
(func $release (param $value i64)
  (if (i64.ge_u (local.get $value) (global.get $BIG_TAG)) (then (call $JS_FreeValue (call $context) (local.get $value)))))

;; An object that is no proxy, array or other exotic thing, so that to look into it runs no code.
(func $is_ordinary (param $value i64) (result i32) (i32.eq (call $JS_GetClassID (local.get $value)) (i32.const 1)))

(func $keep_name (param $string i64) (result i32)
  (local $text i32) (local $length i32) (local $name i32)
  (local.set $text (call $JS_ToCStringLen2 (call $context) (global.get $SCRATCH) (local.get $string) (i32.const 0)))
  (local.set $length (i32.load (global.get $SCRATCH)))
  (local.set $name (call $malloc (i32.const 0) (i32.add (local.get $length) (i32.const 8))))
  (i32.store (local.get $name) (call $JS_ValueToAtom (call $context) (local.get $string)))
  (i32.store offset=4 (local.get $name) (local.get $length))
  (memory.copy (i32.add (local.get $name) (i32.const 8)) (local.get $text) (local.get $length))
  (call $JS_FreeCString (call $context) (local.get $text))
  (local.get $name))

(func $is_name (param $name i32) (param $text i32) (param $length i32) (result i32)
  (if (i32.ne (i32.load offset=4 (local.get $name)) (local.get $length)) (then (return (i32.const 0))))
  (i32.eqz (call $memcmp (i32.add (local.get $name) (i32.const 8)) (local.get $text) (local.get $length))))

;; ---- Reading. Each function moves $AT on, and gives $EXCEPTION to give up ----

;; The number in a head of this major type, or a negative one.
(func $read_head (param $major i32) (result i64)
  (local $at i32) (local $code i32) (local $end i32) (local $number i64)
  (local.set $at (i32.load (global.get $AT)))
  (local.set $code (i32.sub (i32.load8_u (local.get $at)) (local.get $major)))
  (local.set $end (local.tee $at (i32.add (local.get $at) (i32.const 1))))
  (if (i32.gt_u (local.get $code) (i32.const 27)) (then (return (i64.const -1))))
  (if (i32.lt_u (local.get $code) (i32.const 24))
    (then (local.set $number (i64.extend_i32_u (local.get $code))))
    (else
      (local.set $end (i32.add (local.get $at) (i32.shl (i32.const 1) (i32.sub (local.get $code) (i32.const 24)))))
      (loop $each
        (local.set $number (i64.or (i64.shl (local.get $number) (i64.const 8)) (i64.load8_u (local.get $at))))
        (br_if $each (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (local.get $end))))))
  (if (i32.gt_u (local.get $end) (i32.load (global.get $END))) (then (return (i64.const -1))))
  (i32.store (global.get $AT) (local.get $end))
  (local.get $number))

;; The same for a length, which the bytes that are left must allow.
(func $read_length (param $major i32) (result i32)
  (local $length i64)
  (local.set $length (call $read_head (local.get $major)))
  (select (i32.wrap_i64 (local.get $length)) (i32.const -1)
    (i64.le_u (local.get $length) (i64.extend_i32_u (i32.sub (i32.load (global.get $END)) (i32.load (global.get $AT)))))))

;; Moves past a text, and gives its length or -1.
(func $pass_text (result i32)
  (local $length i32)
  (if (i32.ge_s (local.tee $length (call $read_length (global.get $TEXT_HEAD))) (i32.const 0)) (then
    (i32.store (global.get $AT) (i32.add (i32.load (global.get $AT)) (local.get $length)))))
  (local.get $length))

(func $read (param $layout i32) (param $into i64) (result i64)
  (local $kind i32) (local $at i32) (local $first i32) (local $length i32) (local $left i32) (local $value i64)
  (local.set $kind (i32.load (local.get $layout)))
  (if (i32.ge_u (local.tee $at (i32.load (global.get $AT))) (i32.load (global.get $END))) (then (return (global.get $EXCEPTION))))
  (local.set $first (i32.load8_u (local.get $at)))
  (block $unusual
    (if (i32.eq (local.get $kind) (global.get $OBJECT)) (then (return (call $read_object (local.get $layout) (local.get $into)))))
    (if (i32.eq (local.get $kind) (global.get $STRING)) (then
      (br_if $unusual (i32.lt_s (local.tee $length (call $pass_text)) (i32.const 0)))
      (return (call $JS_NewStringLen (call $context) (i32.sub (i32.load (global.get $AT)) (local.get $length)) (local.get $length)))))
    (if (i32.eq (local.get $kind) (global.get $BOOLEAN)) (then
      (br_if $unusual (i32.ne (i32.and (local.get $first) (i32.const 0xfe)) (i32.const 0xf4)))
      (i32.store (global.get $AT) (i32.add (local.get $at) (i32.const 1)))
      (return (i64.or (global.get $FALSE) (i64.extend_i32_u (i32.and (local.get $first) (i32.const 1)))))))
    (if (i32.le_u (local.get $kind) (global.get $BIGINT)) (then (return (call $read_number (local.get $layout) (local.get $first)))))
    (if (i32.eq (local.get $kind) (global.get $NULLABLE)) (then
      (if (i32.eq (local.get $first) (i32.const 0xf6)) (then
        (i32.store (global.get $AT) (i32.add (local.get $at) (i32.const 1)))
        (return (select (global.get $UNDEFINED) (global.get $NULL) (i32.load offset=8 (local.get $layout))))))
      (br_if $unusual (i32.eqz (i32.load offset=4 (local.get $layout))))
      (return (call $read (i32.load offset=4 (local.get $layout)) (global.get $UNDEFINED)))))
    (if (i32.eq (local.get $kind) (global.get $ARRAY)) (then (return (call $read_array (i32.load offset=4 (local.get $layout))))))
    ;; One of some words, or of some layouts.
    (local.set $left (i32.load offset=4 (local.get $layout)))
    (if (i32.eq (local.get $kind) (global.get $WORD)) (then (local.set $length (call $pass_text))))
    (loop $each
      (if (i32.eq (local.get $kind) (global.get $WORD))
        (then (if (call $is_name (i32.load offset=8 (local.get $layout)) (i32.sub (i32.load (global.get $AT)) (local.get $length)) (local.get $length))
          (then (return (call $JS_AtomToString (call $context) (i32.load (i32.load offset=8 (local.get $layout))))))))
        (else
          (i32.store (global.get $AT) (local.get $at))
          (local.set $value (call $read (i32.load offset=8 (local.get $layout)) (global.get $UNDEFINED)))
          (if (i64.ne (local.get $value) (global.get $EXCEPTION)) (then (return (local.get $value))))))
      (local.set $layout (i32.add (local.get $layout) (i32.const 4)))
      (br_if $each (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
  (global.get $EXCEPTION))

(func $read_number (param $layout i32) (param $first i32) (result i64)
  (local $is_negative i32) (local $number i64)
  (local.set $is_negative (i32.ge_u (local.get $first) (i32.const 0x20)))
  (local.set $number (call $read_head (i32.shl (local.get $is_negative) (i32.const 5))))
  (if (i64.lt_s (local.get $number) (i64.const 0)) (then (return (global.get $EXCEPTION))))
  (if (local.get $is_negative) (then (local.set $number (i64.sub (i64.const -1) (local.get $number)))))
  (if (i32.eqz (call $is_in_range (local.get $layout) (local.get $number))) (then (return (global.get $EXCEPTION))))
  (if (i32.eq (i32.load (local.get $layout)) (global.get $BIGINT)) (then (return (call $JS_NewBigInt64 (call $context) (local.get $number)))))
  (call $JS_NewNumber (call $context) (f64.convert_i64_s (local.get $number))))

(func $is_in_range (param $layout i32) (param $number i64) (result i32)
  (local $most i64)
  (if (i32.eq (i32.load (local.get $layout)) (global.get $NUMBER)) (then
    (return (i64.le_u (i64.add (local.get $number) (global.get $SAFE_INTEGER_MAX)) (i64.shl (global.get $SAFE_INTEGER_MAX) (i64.const 1))))))
  (local.set $most (i64.shr_u (i64.const -1) (i64.sub (i64.const 64) (i64.load32_u offset=4 (local.get $layout)))))
  (if (i64.ge_s (local.get $number) (i64.const 0)) (then (return (i64.le_u (local.get $number) (local.get $most)))))
  (i32.and (i32.load offset=8 (local.get $layout)) (i64.le_u (i64.sub (i64.const -1) (local.get $number)) (local.get $most))))

(func $read_array (param $item i32) (result i64)
  (local $length i32) (local $index i32) (local $array i64) (local $value i64)
  (if (i32.lt_s (local.tee $length (call $read_length (global.get $ARRAY_HEAD))) (i32.const 0)) (then (return (global.get $EXCEPTION))))
  (local.set $array (call $JS_NewArray (call $context)))
  (block $unusual
    (br_if $unusual (i64.eq (local.get $array) (global.get $EXCEPTION)))
    (loop $each
      (if (i32.eq (local.get $index) (local.get $length)) (then (return (local.get $array))))
      (br_if $unusual (i64.eq (local.tee $value (call $read (local.get $item) (global.get $UNDEFINED))) (global.get $EXCEPTION)))
      (br_if $unusual (i32.eqz (call $define (local.get $array) (i32.or (local.get $index) (global.get $INDEX_ATOM)) (local.get $value))))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br $each)))
  (call $release (local.get $array))
  (global.get $EXCEPTION))

(func $define (param $object i64) (param $atom i32) (param $value i64) (result i32)
  (i32.gt_s (call $JS_DefinePropertyValue (call $context) (local.get $object) (local.get $atom) (local.get $value) (global.get $USUAL_PROPERTY))
    (i32.const 0)))

;; Where a member's three words are, less eight.
(func $member (param $layout i32) (param $index i32) (result i32) (i32.add (local.get $layout) (i32.mul (local.get $index) (i32.const 12))))

(func $read_object (param $layout i32) (param $object i64) (result i64)
  (local $count i32) (local $left i32) (local $length i32) (local $index i32) (local $tries i32) (local $member i32) (local $seen i32) (local $value i64)
  (local.set $count (i32.load offset=4 (local.get $layout)))
  (if (i32.gt_u (local.tee $left (call $read_length (global.get $MAP_HEAD))) (local.get $count)) (then (return (global.get $EXCEPTION))))
  (local.set $object (if (result i64) (i64.eq (local.get $object) (global.get $UNDEFINED))
    (then (call $JS_NewObject (call $context)))
    (else (call $JS_DupValue (call $context) (local.get $object)))))
  (block $unusual
    (br_if $unusual (i32.eqz (call $is_ordinary (local.get $object))))
    (loop $each (if (local.get $left) (then
      ;; Members mostly come in the layout's order, so the search begins after the last one.
      (local.set $length (call $pass_text))
      (local.set $tries (local.get $count))
      (loop $search
        (br_if $unusual (i32.lt_s (local.tee $tries (i32.sub (local.get $tries) (i32.const 1))) (i32.const 0)))
        (if (i32.eq (local.get $index) (local.get $count)) (then (local.set $index (i32.const 0))))
        (local.set $member (call $member (local.get $layout) (local.get $index)))
        (local.set $index (i32.add (local.get $index) (i32.const 1)))
        (br_if $search (i32.eqz
          (call $is_name (i32.load offset=8 (local.get $member)) (i32.sub (i32.load (global.get $AT)) (local.get $length)) (local.get $length)))))
      (br_if $unusual (i32.and (local.get $seen) (i32.shl (i32.const 1) (local.get $index))))
      (br_if $unusual (i64.eq (local.tee $value (call $read (i32.load offset=12 (local.get $member)) (global.get $UNDEFINED))) (global.get $EXCEPTION)))
      (if (i64.ne (local.get $value) (global.get $UNDEFINED)) (then
        (local.set $seen (i32.or (local.get $seen) (i32.shl (i32.const 1) (local.get $index))))
        (br_if $unusual (i32.eqz (call $define (local.get $object) (i32.load (i32.load offset=8 (local.get $member))) (local.get $value))))))
      (local.set $left (i32.sub (local.get $left) (i32.const 1)))
      (br $each))))
    (local.set $index (i32.const 0))
    (loop $each
      (if (i32.eq (local.get $index) (local.get $count)) (then (return (local.get $object))))
      (local.set $member (call $member (local.get $layout) (local.get $index)))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br_if $each (i32.and (local.get $seen) (i32.shl (i32.const 1) (local.get $index))))
      (br_if $unusual (i32.eq (i32.load offset=16 (local.get $member)) (global.get $REQUIRED)))
      (br_if $each (i32.ne (i32.load offset=16 (local.get $member)) (global.get $NULL_IF_ABSENT)))
      (br_if $each (call $define (local.get $object) (i32.load (i32.load offset=8 (local.get $member))) (global.get $NULL)))))
  (call $release (local.get $object))
  (global.get $EXCEPTION))

;; ---- Writing. Each function is told where to begin, and gives where it has ended, or 0 to give up ----

(func $write_head (param $major i32) (param $number i64) (param $at i32) (result i32)
  (local $width i32) (local $end i32)
  (if (i64.lt_u (local.get $number) (i64.const 24)) (then
    (i32.store8 (local.get $at) (i32.or (local.get $major) (i32.wrap_i64 (local.get $number))))
    (return (i32.add (local.get $at) (i32.const 1)))))
  (local.set $width (i32.add (i64.gt_u (local.get $number) (i64.const 0xff))
    (i32.add (i64.gt_u (local.get $number) (i64.const 0xffff)) (i64.gt_u (local.get $number) (i64.const 0xffffffff)))))
  (i32.store8 (local.get $at) (i32.or (local.get $major) (i32.add (i32.const 24) (local.get $width))))
  (local.set $width (i32.shl (i32.const 1) (local.get $width)))
  (local.set $end (i32.add (i32.add (local.get $at) (local.get $width)) (i32.const 1)))
  (loop $each
    (i64.store8 (i32.add (local.get $at) (local.get $width)) (local.get $number))
    (local.set $number (i64.shr_u (local.get $number) (i64.const 8)))
    (br_if $each (local.tee $width (i32.sub (local.get $width) (i32.const 1)))))
  (local.get $end))

(func $write_text (param $text i32) (param $length i32) (param $at i32) (result i32)
  (local.set $at (call $write_head (global.get $TEXT_HEAD) (i64.extend_i32_u (local.get $length)) (local.get $at)))
  (if (i32.gt_u (i32.add (local.get $at) (local.get $length)) (i32.load (global.get $END))) (then (return (i32.const 0))))
  (memory.copy (local.get $at) (local.get $text) (local.get $length))
  (i32.add (local.get $at) (local.get $length)))

(func $write (param $layout i32) (param $value i64) (param $at i32) (result i32)
  (local $kind i32) (local $end i32) (local $left i32)
  (local.set $kind (i32.load (local.get $layout)))
  (block $unusual
    (br_if $unusual (i32.ge_u (local.get $at) (i32.load (global.get $END))))
    (if (i32.eq (local.get $kind) (global.get $OBJECT)) (then (return (call $write_object (local.get $layout) (local.get $value) (local.get $at)))))
    (if (i32.or (i32.eq (local.get $kind) (global.get $STRING)) (i32.eq (local.get $kind) (global.get $WORD))) (then
      (return (call $write_string (local.get $layout) (local.get $value) (local.get $at)))))
    (if (i32.eq (local.get $kind) (global.get $BOOLEAN)) (then
      (br_if $unusual (i32.ne (call $tag (local.get $value)) (call $tag (global.get $FALSE))))
      (i32.store8 (local.get $at) (i32.add (i32.const 0xf4) (i32.ne (i32.wrap_i64 (local.get $value)) (i32.const 0))))
      (return (i32.add (local.get $at) (i32.const 1)))))
    (if (i32.le_u (local.get $kind) (global.get $BIGINT)) (then (return (call $write_number (local.get $layout) (local.get $value) (local.get $at)))))
    (if (i32.eq (local.get $kind) (global.get $NULLABLE)) (then
      (if (i32.or (i64.eq (local.get $value) (global.get $NULL)) (i64.eq (local.get $value) (global.get $UNDEFINED))) (then
        (i32.store8 (local.get $at) (i32.const 0xf6))
        (return (i32.add (local.get $at) (i32.const 1)))))
      (br_if $unusual (i32.eqz (i32.load offset=4 (local.get $layout))))
      (return (call $write (i32.load offset=4 (local.get $layout)) (local.get $value) (local.get $at)))))
    (if (i32.eq (local.get $kind) (global.get $ARRAY)) (then
      (return (call $write_array (i32.load offset=4 (local.get $layout)) (local.get $value) (local.get $at)))))
    (if (i32.eq (local.get $kind) (global.get $ANY)) (then (return (call $write_any (local.get $layout) (local.get $value) (local.get $at)))))
    (local.set $left (i32.load offset=4 (local.get $layout)))
    (loop $each
      (if (local.tee $end (call $write (i32.load offset=8 (local.get $layout)) (local.get $value) (local.get $at))) (then (return (local.get $end))))
      (local.set $layout (i32.add (local.get $layout) (i32.const 4)))
      (br_if $each (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
  (i32.const 0))

(func $write_string (param $layout i32) (param $value i64) (param $at i32) (result i32)
  (local $text i32) (local $length i32) (local $end i32) (local $left i32)
  ;; A string has the tag -7, and one that is still in pieces -6.
  (if (i32.gt_u (i32.add (call $tag (local.get $value)) (i32.const 7)) (i32.const 1)) (then (return (i32.const 0))))
  (if (i32.eqz (local.tee $text (call $JS_ToCStringLen2 (call $context) (global.get $SCRATCH) (local.get $value) (i32.const 0))))
    (then (return (i32.const 0))))
  (local.set $length (i32.load (global.get $SCRATCH)))
  (block $unusual
    (block $ascii
      (if (i32.gt_u (local.get $length) (i32.const 256)) (then
        (drop (call $JS_GetLength (call $context) (local.get $value) (global.get $SCRATCH)))
        (br_if $ascii (i32.eq (i32.load (global.get $SCRATCH)) (local.get $length)))))
      ;; Half of a surrogate pair begins with this byte.
      (br_if $unusual (call $memchr (local.get $text) (i32.const 0xed) (local.get $length))))
    (if (i32.eq (i32.load (local.get $layout)) (global.get $WORD)) (then
      (local.set $left (i32.load offset=4 (local.get $layout)))
      (loop $each
        (br_if $unusual (i32.lt_s (local.tee $left (i32.sub (local.get $left) (i32.const 1))) (i32.const 0)))
        (local.set $layout (i32.add (local.get $layout) (i32.const 4)))
        (br_if $each (i32.eqz (call $is_name (i32.load offset=4 (local.get $layout)) (local.get $text) (local.get $length)))))))
    (local.set $end (call $write_text (local.get $text) (local.get $length) (local.get $at))))
  (call $JS_FreeCString (call $context) (local.get $text))
  (local.get $end))

(func $write_number (param $layout i32) (param $value i64) (param $at i32) (result i32)
  (local $tag i32) (local $number i64)
  (local.set $tag (call $tag (local.get $value)))
  (local.set $number (i64.extend32_s (local.get $value)))
  (block $unusual
    (if (i32.eq (i32.load (local.get $layout)) (global.get $BIGINT))
      (then
        (br_if $unusual (i32.or (i32.eqz (local.get $tag)) (i32.eqz (call $is_i64 (local.get $value)))))
        (local.set $number (i64.load (global.get $SCRATCH))))
      ;; A float has any tag but those from -9 to 7.
      (else (if (local.get $tag) (then
        (br_if $unusual (i32.lt_u (i32.add (local.get $tag) (i32.const 9)) (i32.const 17)))
        (br_if $unusual (call $JS_ToFloat64 (call $context) (global.get $SCRATCH) (local.get $value)))
        (local.set $number (i64.trunc_sat_f64_s (f64.load (global.get $SCRATCH))))
        (br_if $unusual (f64.ne (f64.convert_i64_s (local.get $number)) (f64.load (global.get $SCRATCH))))))))
    (br_if $unusual (i32.eqz (call $is_in_range (local.get $layout) (local.get $number))))
    (if (i64.lt_s (local.get $number) (i64.const 0)) (then
      (return (call $write_head (i32.const 0x20) (i64.sub (i64.const -1) (local.get $number)) (local.get $at)))))
    (return (call $write_head (i32.const 0) (local.get $number) (local.get $at))))
  (i32.const 0))

;; Whether a value is a 32-bit integer, or a `bigint` that fits an `i64`. If so, that is left in $SCRATCH.
(func $is_i64 (param $value i64) (result i32)
  (local $again i64) (local $is_same i32)
  ;; A `bigint` of 32 bits has the tag 7. The engine cuts a larger one to 64 bits without a word.
  (i64.store (global.get $SCRATCH) (i64.extend32_s (local.get $value)))
  (if (i32.or (i32.eqz (call $tag (local.get $value))) (i32.eq (call $tag (local.get $value)) (i32.const 7))) (then (return (i32.const 1))))
  (if (i32.ne (call $tag (local.get $value)) (call $tag (global.get $BIG_TAG))) (then (return (i32.const 0))))
  (if (call $JS_ToBigInt64 (call $context) (global.get $SCRATCH) (local.get $value)) (then (return (i32.const 0))))
  (local.set $again (call $JS_NewBigInt64 (call $context) (i64.load (global.get $SCRATCH))))
  (local.set $is_same (call $JS_IsStrictEqual (call $context) (local.get $value) (local.get $again)))
  (call $release (local.get $again))
  (local.get $is_same))

;; An object's own member: $ABSENT if it has none, and $EXCEPTION unless it is an enumerable value.
(func $own (param $object i64) (param $atom i32) (result i64)
  (local $found i32)
  (local.set $found (call $JS_GetOwnProperty (call $context) (global.get $SCRATCH) (local.get $object) (local.get $atom)))
  (if (i32.le_s (local.get $found) (i32.const 0)) (then (return (select (global.get $EXCEPTION) (global.get $ABSENT) (local.get $found)))))
  ;; The descriptor has flags, a value, a getter and a setter.
  (if (i32.eq (i32.and (i32.load (global.get $SCRATCH)) (i32.const 0x34)) (i32.const 4)) (then (return (i64.load offset=8 (global.get $SCRATCH)))))
  (call $release (i64.load offset=8 (global.get $SCRATCH)))
  (call $release (i64.load offset=16 (global.get $SCRATCH)))
  (call $release (i64.load offset=24 (global.get $SCRATCH)))
  (global.get $EXCEPTION))

;; Whether every prototype of an object is a class's, and lacks this member.
(func $stays_absent (param $object i64) (param $atom i32) (param $constructor i32) (result i32)
  (loop $each
    ;; The object keeps its prototype alive.
    (call $release (local.tee $object (call $JS_GetPrototype (call $context) (local.get $object))))
    (if (i64.eq (local.get $object) (global.get $NULL)) (then (return (i32.const 1))))
    (if (call $is_ordinary (local.get $object)) (then
      (br_if $each (i32.and (i32.eqz (call $JS_GetOwnProperty (call $context) (i32.const 0) (local.get $object) (local.get $atom)))
        (i32.eq (call $JS_GetOwnProperty (call $context) (i32.const 0) (local.get $object) (local.get $constructor)) (i32.const 1)))))))
  (i32.const 0))

;; Writes a value that `$own` gave, and lets go of it.
(func $write_own (param $layout i32) (param $value i64) (param $at i32) (result i32)
  (if (i32.or (i64.eq (local.get $value) (global.get $EXCEPTION)) (i64.eq (local.get $value) (global.get $ABSENT))) (then (return (i32.const 0))))
  (if (local.get $at) (then (local.set $at (call $write (local.get $layout) (local.get $value) (local.get $at)))))
  (call $release (local.get $value))
  (local.get $at))

(func $write_array (param $item i32) (param $array i64) (param $at i32) (result i32)
  (local $length i64) (local $index i32)
  (if (i32.eqz (call $JS_IsArray (local.get $array))) (then (return (i32.const 0))))
  (if (call $JS_GetLength (call $context) (local.get $array) (global.get $SCRATCH)) (then (return (i32.const 0))))
  (local.set $at (call $write_head (global.get $ARRAY_HEAD) (local.tee $length (i64.load (global.get $SCRATCH))) (local.get $at)))
  (loop $each (if (i64.lt_u (i64.extend_i32_u (local.get $index)) (local.get $length)) (then
    (local.set $at (call $write_own (local.get $item) (call $own (local.get $array) (i32.or (local.get $index) (global.get $INDEX_ATOM))) (local.get $at)))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (br_if $each (local.get $at)))))
  (local.get $at))

(func $write_object (param $layout i32) (param $object i64) (param $start i32) (result i32)
  (local $count i32) (local $at i32) (local $index i32) (local $present i32) (local $member i32) (local $name i32) (local $value i64)
  (if (i32.eqz (call $is_ordinary (local.get $object))) (then (return (i32.const 0))))
  (local.set $count (i32.load offset=4 (local.get $layout)))
  (local.set $at (i32.add (local.get $start) (i32.const 1)))
  (loop $each (if (i32.lt_u (local.get $index) (local.get $count)) (then
    (local.set $name (i32.load offset=8 (local.tee $member (call $member (local.get $layout) (local.get $index)))))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (local.set $value (call $own (local.get $object) (i32.load (local.get $name))))
    (if (i32.ne (i32.load offset=16 (local.get $member)) (global.get $REQUIRED)) (then
      (br_if $each (i64.eq (local.get $value) (global.get $UNDEFINED)))
      (if (i64.eq (local.get $value) (global.get $ABSENT)) (then
        (br_if $each (call $stays_absent (local.get $object) (i32.load (local.get $name))
          (i32.load (i32.load offset=8 (call $member (local.get $layout) (local.get $count))))))))))
    (local.set $present (i32.add (local.get $present) (i32.const 1)))
    (local.set $at (call $write_text (i32.add (local.get $name) (i32.const 8)) (i32.load offset=4 (local.get $name)) (local.get $at)))
    (br_if $each (local.tee $at (call $write_own (i32.load offset=12 (local.get $member)) (local.get $value) (local.get $at)))))))
  (i32.store8 (local.get $start) (i32.or (global.get $MAP_HEAD) (local.get $present)))
  (local.get $at))

(func $write_any (param $layout i32) (param $value i64) (param $at i32) (result i32)
  (if (i32.ne (call $tag (local.get $value)) (i32.const -1)) (then
    (return (call $write (i32.load offset=4 (local.get $layout)) (local.get $value) (local.get $at)))))
  (if (i32.ge_u (i32.load (global.get $DEPTH)) (i32.const 16)) (then (return (i32.const 0))))
  (i32.store (global.get $DEPTH) (i32.add (i32.load (global.get $DEPTH)) (i32.const 1)))
  (local.set $at (if (result i32) (call $JS_IsArray (local.get $value))
    (then (call $write_array (local.get $layout) (local.get $value) (local.get $at)))
    (else (call $write_literal (local.get $layout) (local.get $value) (local.get $at)))))
  (i32.store (global.get $DEPTH) (i32.sub (i32.load (global.get $DEPTH)) (i32.const 1)))
  (local.get $at))

;; An object of no class, whose head fits one byte.
(func $write_literal (param $layout i32) (param $object i64) (param $start i32) (result i32)
  (local $prototype i64) (local $plain i64) (local $names i32) (local $count i32) (local $index i32) (local $name i32) (local $at i32)
  (local $present i32) (local $value i64) (local $key i64)
  (if (i32.eqz (call $is_ordinary (local.get $object))) (then (return (i32.const 0))))
  (call $release (local.tee $prototype (call $JS_GetPrototype (call $context) (local.get $object))))
  (call $release (local.tee $plain (call $JS_GetClassProto (call $context) (i32.const 1))))
  (if (i64.ne (local.get $prototype) (local.get $plain)) (then (return (i32.const 0))))
  (local.set $names (call $list_names (local.get $object)))
  (local.set $count (i32.load offset=4 (global.get $SCRATCH)))
  (if (i32.lt_u (local.get $count) (i32.const 24)) (then
    (local.set $at (i32.add (local.get $start) (i32.const 1)))
    (loop $each (if (local.tee $name (call $nth_name (local.get $names) (local.get $count) (local.get $index))) (then
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br_if $each (i64.eq (local.tee $value (call $own (local.get $object) (local.get $name))) (global.get $UNDEFINED)))
      (local.set $present (i32.add (local.get $present) (i32.const 1)))
      (local.set $at (call $write (local.get $layout) (local.tee $key (call $JS_AtomToString (call $context) (local.get $name))) (local.get $at)))
      (call $release (local.get $key))
      (br_if $each (local.tee $at (call $write_own (local.get $layout) (local.get $value) (local.get $at)))))))))
  (call $JS_FreePropertyEnum (call $context) (local.get $names) (local.get $count))
  (i32.store8 (local.get $start) (i32.or (global.get $MAP_HEAD) (local.get $present)))
  (local.get $at))
