
;; ---- Copies of the fields ----
;;
;; `sdk/runtime/changes.ts` could do without these, but the interpreter takes many times their fuel for each member.

;; A copy in depth, or `undefined` for a value with anything but plain objects and arrays in it, or with a getter or a cycle.
(func $js_clone (param i32 i64 i32) (param $arguments i32) (result i64)
  (local $copy i64)
  (local.set $copy (call $clone (i64.load (local.get $arguments)) (i32.const 0)))
  (select (global.get $UNDEFINED) (local.get $copy) (i64.eq (local.get $copy) (global.get $EXCEPTION))))

;; It gives $EXCEPTION to give up, as `$own` does.
(func $clone (param $value i64) (param $depth i32) (result i64)
  (local $copy i64) (local $names i32) (local $count i32) (local $index i32) (local $name i32) (local $member i64) (local $own i64)
  (if (i32.ne (call $tag (local.get $value)) (i32.const -1)) (then (return (call $JS_DupValue (call $context) (local.get $value)))))
  (if (i32.gt_u (local.get $depth) (i32.const 64)) (then (return (global.get $EXCEPTION))))
  (local.set $copy (if (result i64) (call $JS_IsArray (local.get $value))
    (then (call $JS_NewArray (call $context)))
    (else
      (if (i32.eqz (call $is_ordinary (local.get $value))) (then (return (global.get $EXCEPTION))))
      (call $JS_NewObject (call $context)))))
  (local.set $names (call $list_names (local.get $value)))
  (local.set $count (i32.load offset=4 (global.get $SCRATCH)))
  (loop $each (if (local.tee $name (call $nth_name (local.get $names) (local.get $count) (local.get $index))) (then
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (local.set $member (call $clone (local.tee $own (call $own (local.get $value) (local.get $name))) (i32.add (local.get $depth) (i32.const 1))))
    (call $release (local.get $own))
    (if (i64.ne (local.get $member) (global.get $EXCEPTION)) (then
      (br_if $each (call $define (local.get $copy) (local.get $name) (local.get $member)))))
    (call $release (local.get $copy))
    (local.set $copy (global.get $EXCEPTION)))))
  (call $JS_FreePropertyEnum (call $context) (local.get $names) (local.get $count))
  (local.get $copy))

;; Whether a copy differs from a value. It puts the names that lead to the first difference into the third argument.
(func $js_differs (param i32 i64 i32) (param $arguments i32) (result i64)
  (i64.or (global.get $FALSE) (i64.extend_i32_u (call $differs
    (i64.load (local.get $arguments)) (i64.load offset=8 (local.get $arguments)) (i64.load offset=16 (local.get $arguments)) (i32.const 0)))))

(func $differs (param $one i64) (param $other i64) (param $path i64) (param $depth i32) (result i32)
  (local $names i32) (local $count i32) (local $other_names i32) (local $other_count i32)
  (local $index i32) (local $name i32) (local $other_name i32) (local $member i64) (local $other_member i64) (local $differs i32)
  (if (i64.eq (local.get $one) (local.get $other)) (then (return (i32.const 0))))
  ;; The tag of an object is -1.
  (if (i32.ne (i32.and (call $tag (local.get $one)) (call $tag (local.get $other))) (i32.const -1)) (then
    (return (i32.eqz (call $JS_IsStrictEqual (call $context) (local.get $one) (local.get $other))))))
  (if (i32.or (i32.gt_u (local.get $depth) (i32.const 64)) (i32.ne (call $JS_IsArray (local.get $one)) (call $JS_IsArray (local.get $other))))
    (then (return (i32.const 1))))
  (local.set $names (call $list_names (local.get $one)))
  (local.set $count (i32.load offset=4 (global.get $SCRATCH)))
  (local.set $other_names (call $list_names (local.get $other)))
  (local.set $other_count (i32.load offset=4 (global.get $SCRATCH)))
  (block $done (loop $each
    (local.set $name (call $nth_name (local.get $names) (local.get $count) (local.get $index)))
    (local.set $other_name (call $nth_name (local.get $other_names) (local.get $other_count) (local.get $index)))
    (br_if $done (local.tee $differs (i32.ne (local.get $name) (local.get $other_name))))
    (br_if $done (i32.eqz (local.get $name)))
    (local.set $member (call $JS_GetProperty (call $context) (local.get $one) (local.get $name)))
    (local.set $other_member (call $JS_GetProperty (call $context) (local.get $other) (local.get $name)))
    (local.set $differs (call $differs (local.get $member) (local.get $other_member) (local.get $path) (i32.add (local.get $depth) (i32.const 1))))
    (call $release (local.get $member))
    (call $release (local.get $other_member))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (br_if $each (i32.eqz (local.get $differs)))))
  ;; Of two names, that of the larger object is likelier to be one that the other lacks. The top bit makes an index a name.
  (if (local.get $differs) (then
    (drop (call $define (local.get $path) (i32.or (local.get $depth) (i32.const 0x80000000)) (call $JS_AtomToString (call $context)
      (select (local.get $name) (local.get $other_name) (i32.gt_u (local.get $count) (local.get $other_count))))))))
  (call $JS_FreePropertyEnum (call $context) (local.get $names) (local.get $count))
  (call $JS_FreePropertyEnum (call $context) (local.get $other_names) (local.get $other_count))
  (local.get $differs))

;; The names that `Object.keys` would give. Their count is left in the second word of $SCRATCH.
(func $list_names (param $object i64) (result i32)
  (if (call $JS_GetOwnPropertyNames (call $context) (global.get $SCRATCH) (i32.add (global.get $SCRATCH) (i32.const 4)) (local.get $object) (i32.const 17))
    (then unreachable))
  (i32.load (global.get $SCRATCH)))

;; Zero after the last.
(func $nth_name (param $names i32) (param $count i32) (param $index i32) (result i32)
  (if (i32.ge_u (local.get $index) (local.get $count)) (then (return (i32.const 0))))
  (i32.load offset=4 (i32.add (local.get $names) (i32.shl (local.get $index) (i32.const 3)))))
