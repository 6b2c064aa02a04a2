;; What joins QuickJS to the sandbox: the two entry points, an allocator, and the few functions that the
;; SDK cannot write in JavaScript. `link.rs` makes one module of this, `plain.wat`, `copies.wat`, `wire.wat` and the engine.
;;
;;   0          1 MiB            $RUNTIME $WIRE              $HEAP
;;   | stack <- | engine's data | ours   | entries and asks | JavaScript's heap -> |
;;
;; A JavaScript value is an i64 with its tag in the upper half. The tag of an integer is 0.
(import "crank" "ask" (func $ask (param i32 i32) (result i32)))
(import "crank" "take" (func $take (param i32)))
(import "engine" "memory" (memory 0))
(import "engine" "_initialize" (func $initialize))
(import "engine" "memcmp" (func $memcmp (param i32 i32 i32) (result i32)))
(import "engine" "JS_NewRuntime2" (func $JS_NewRuntime2 (param i32 i32) (result i32)))
(import "engine" "JS_NewContext" (func $JS_NewContext (param i32) (result i32)))
(import "engine" "JS_SetMaxStackSize" (func $JS_SetMaxStackSize (param i32 i32)))
(import "engine" "JS_SetGCThreshold" (func $JS_SetGCThreshold (param i32 i32)))
(import "engine" "JS_RunGC" (func $JS_RunGC (param i32)))
(import "engine" "JS_ComputeMemoryUsage" (func $JS_ComputeMemoryUsage (param i32 i32)))
(import "engine" "qjs_set_runtime_and_context" (func $set_runtime_and_context (param i32 i32)))
(import "engine" "JS_SetHostPromiseRejectionTracker" (func $JS_TrackRejections (param i32 i32 i32)))
(import "engine" "JS_Eval" (func $JS_Eval (param i32 i32 i32 i32 i32) (result i64)))
(import "engine" "JS_Call" (func $JS_Call (param i32 i64 i64 i32 i32) (result i64)))
(import "engine" "JS_ExecutePendingJob" (func $JS_ExecutePendingJob (param i32 i32) (result i32)))
(import "engine" "JS_PromiseState" (func $JS_PromiseState (param i32 i64) (result i32)))
(import "engine" "JS_PromiseResult" (func $JS_PromiseResult (param i32 i64) (result i64)))
(import "engine" "JS_GetException" (func $JS_GetException (param i32) (result i64)))
(import "engine" "JS_GetPropertyUint32" (func $JS_GetPropertyUint32 (param i32 i64 i32) (result i64)))
(import "engine" "JS_FreeValue" (func $JS_FreeValue (param i32 i64)))
(import "engine" "JS_NewCFunction2" (func $JS_NewCFunction2 (param i32 i32 i32 i32 i32 i32) (result i64)))
(import "engine" "JS_NewUint8Array" (func $JS_NewUint8Array (param i32 i32 i32 i32 i32 i32) (result i64)))
(import "engine" "JS_NewStringLen" (func $JS_NewStringLen (param i32 i32 i32) (result i64)))
(import "engine" "JS_ToCStringLen2" (func $JS_ToCStringLen2 (param i32 i32 i64 i32) (result i32)))
(import "engine" "JS_GetClassProto" (func $JS_GetClassProto (param i32 i32) (result i64)))
(import "engine" "JS_GetProperty" (func $JS_GetProperty (param i32 i64 i32) (result i64)))
(import "engine" "JS_GetOwnPropertyNames" (func $JS_GetOwnPropertyNames (param i32 i32 i32 i64 i32) (result i32)))
(import "engine" "JS_FreePropertyEnum" (func $JS_FreePropertyEnum (param i32 i32 i32)))
(import "engine" "JS_FreeCString" (func $JS_FreeCString (param i32 i32)))
(import "engine" "JS_NewArrayBufferCopy" (func $JS_NewArrayBufferCopy (param i32 i32 i32) (result i64)))
(import "engine" "JS_GetArrayBuffer" (func $JS_GetArrayBuffer (param i32 i32 i64) (result i32)))
(import "engine" "memchr" (func $memchr (param i32 i32 i32) (result i32)))
(import "engine" "JS_DupValue" (func $JS_DupValue (param i32 i64) (result i64)))
(import "engine" "JS_ValueToAtom" (func $JS_ValueToAtom (param i32 i64) (result i32)))
(import "engine" "JS_AtomToString" (func $JS_AtomToString (param i32 i32) (result i64)))
(import "engine" "JS_GetClassID" (func $JS_GetClassID (param i64) (result i32)))
(import "engine" "JS_IsArray" (func $JS_IsArray (param i64) (result i32)))
(import "engine" "JS_IsStrictEqual" (func $JS_IsStrictEqual (param i32 i64 i64) (result i32)))
(import "engine" "JS_NewObject" (func $JS_NewObject (param i32) (result i64)))
(import "engine" "JS_NewArray" (func $JS_NewArray (param i32) (result i64)))
(import "engine" "JS_NewNumber" (func $JS_NewNumber (param i32 f64) (result i64)))
(import "engine" "JS_NewBigInt64" (func $JS_NewBigInt64 (param i32 i64) (result i64)))
(import "engine" "JS_ToBigInt64" (func $JS_ToBigInt64 (param i32 i32 i64) (result i32)))
(import "engine" "JS_ToFloat64" (func $JS_ToFloat64 (param i32 i32 i64) (result i32)))
(import "engine" "JS_GetLength" (func $JS_GetLength (param i32 i64 i32) (result i32)))
(import "engine" "JS_GetPrototype" (func $JS_GetPrototype (param i32 i64) (result i64)))
(import "engine" "JS_GetOwnProperty" (func $JS_GetOwnProperty (param i32 i32 i64 i32) (result i32)))
(import "engine" "JS_DefinePropertyValue" (func $JS_DefinePropertyValue (param i32 i64 i32 i64 i32) (result i32)))

;; Our variables are in memory, since memory is all that the snapshot keeps.
(global $RUNTIME i32 (i32.const 0x120000))
(global $CONTEXT i32 (i32.const 0x120004))
(global $ON_CRANK i32 (i32.const 0x120008))
(global $ON_REJECTION i32 (i32.const 0x120010))
(global $MANIFEST i32 (i32.const 0x120018))
(global $MANIFEST_BYTES i32 (i32.const 0x12001c))
(global $TOP i32 (i32.const 0x120020))      ;; the end of the last block
(global $FLOOR i32 (i32.const 0x120024))    ;; what $TOP was when the snapshot was taken
(global $SCRATCH i32 (i32.const 0x120250))  ;; arguments and results of calls into the engine
(global $NO_NAME i32 (i32.const 0x120078))  ;; an empty C string
(global $LISTS i32 (i32.const 0x120080))    ;; the first free block of each size
(global $LISTS_BYTES i32 (i32.const 448))
(global $DEPTH i32 (i32.const 0x120240))    ;; how deep `plain.wat` is in a value of any type
(global $AT i32 (i32.const 0x120070))       ;; where `plain.wat` is reading
(global $END i32 (i32.const 0x120074))      ;; and how far it may read or write

;; Room for the largest entry, and after it for the largest ask or answer. See `sdk/runtime/wire.ts`.
(global $WIRE i32 (i32.const 0x120400))
(global $WIRE_BYTES i32 (i32.const 0x31fc00))
(global $ENTRY i32 (i32.const 0x120410))
(global $HEAP i32 (i32.const 0x440000))

;; The engine throws a `RangeError`, with source lines, once it has used this much of its own stack.
(global $STACK_BYTES i32 (i32.const 0x14000))
;; A search for cycles writes to every object there is, so only a crank that keeps this much pays for one.
(global $BYTES_BEFORE_SEARCH i32 (i32.const 0x100000))

(global $UNDEFINED i64 (i64.const 0x300000000))
(global $FALSE i64 (i64.const 0x100000000))
(global $NULL i64 (i64.const 0x200000000))
(global $ABSENT i64 (i64.const 0x400000000))
(global $EXCEPTION i64 (i64.const 0x600000000))
(global $BIG_TAG i64 (i64.const 0xfffffff700000000)) ;; the lowest tag, that of a `bigint` on the heap

;; C's function pointers. They follow the engine's own.
(table 1051 funcref)
(elem (i32.const 1024) $calloc $malloc $free $realloc $usable_size)
(elem (i32.const 1029) $js_ask $js_read_text $js_write_text $js_same $js_drain $js_run_job $js_layout $js_read_plain $js_write_plain
  $js_copy_out $js_copy_in $js_find_long_integer $js_tell_copy $js_clone $js_differs $js_promise_state $js_promise_result
  $js_take_answer $js_read_entry $js_write_names $js_write_amounts)
(elem (i32.const 1050) $on_rejection)
(global $ALLOCATOR i32 (i32.const 1024))
(global $NATIVES i32 (i32.const 1029))
(global $NATIVES_COUNT i32 (i32.const 21))
(global $TRACKER i32 (i32.const 1050))

;; ---- Entry points ----

(func (export "crank_run") (param $length i32) (result i32)
  (local $status i64)
  (if (i32.gt_u (local.get $length) (i32.sub (global.get $HEAP) (global.get $ENTRY))) (then unreachable))
  (call $take (global.get $ENTRY))
  ;; `Entry::Describe`, whose answer was written when the module was built.
  (if (i32.eqz (i32.load8_u (global.get $ENTRY))) (then
    (drop (call $ask (i32.load (global.get $MANIFEST)) (i32.load (global.get $MANIFEST_BYTES))))
    (return (i32.const 0))))
  (i64.store (global.get $SCRATCH) (i64.extend_i32_u (local.get $length)))
  (local.set $status (call $call (i64.load (global.get $ON_CRANK)) (i32.const 1)))
  (if (i64.gt_u (local.get $status) (i64.const 1)) (then unreachable))
  (i32.wrap_i64 (local.get $status)))

;; Runs once, when the module is built. It takes the manifest's ask and then the script, which is one
;; function of the wire and the natives. If that fails, it asks with the words of the failure.
(func (export "crank_boot") (param $manifest_bytes i32) (param $script_bytes i32)
  (local $script i32) (local $value i64) (local $index i32)
  (call $initialize)
  (i32.store (global.get $TOP) (global.get $HEAP))
  (i32.store (global.get $MANIFEST) (call $receive (local.get $manifest_bytes)))
  (i32.store (global.get $MANIFEST_BYTES) (local.get $manifest_bytes))
  (local.set $script (call $receive (local.get $script_bytes)))
  (call $start_engine)

  (i32.store (global.get $SCRATCH) (i32.const 0x707061)) ;; "app", the script's name in stack traces
  (local.set $value (call $JS_Eval (call $context)
    (local.get $script) (local.get $script_bytes) (global.get $SCRATCH) (i32.const 0)))
  (call $free (i32.const 0) (local.get $script))
  (call $report_if_thrown (local.get $value))

  (i64.store (global.get $SCRATCH) (call $JS_NewUint8Array (call $context)
    (global.get $WIRE) (global.get $WIRE_BYTES) (i32.const 0) (i32.const 0) (i32.const 0)))
  (loop $each
    (i64.store offset=8 (i32.add (global.get $SCRATCH) (i32.shl (local.get $index) (i32.const 3)))
      (call $JS_NewCFunction2 (call $context) (i32.add (global.get $NATIVES) (local.get $index))
        (global.get $NO_NAME) (i32.const 0) (i32.const 0) (i32.const 0)))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (br_if $each (i32.lt_u (local.get $index) (global.get $NATIVES_COUNT))))
  (call $keep_hooks (local.get $value))
  (call $seal))

(func $receive (param $bytes i32) (result i32)
  (local $block i32)
  ;; The byte beyond is the zero that ends a C string.
  (local.set $block (call $malloc (i32.const 0) (i32.add (local.get $bytes) (i32.const 1))))
  (call $take (local.get $block))
  (local.get $block))

(func $start_engine
  (local $index i32) (local $runtime i32)
  (loop $each
    (i32.store (i32.add (global.get $SCRATCH) (i32.shl (local.get $index) (i32.const 2)))
      (i32.add (global.get $ALLOCATOR) (local.get $index)))
    (br_if $each (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 5))))
  (local.set $runtime (call $JS_NewRuntime2 (global.get $SCRATCH) (i32.const 0)))
  (i32.store (global.get $RUNTIME) (local.get $runtime))
  (i32.store (global.get $CONTEXT) (call $JS_NewContext (local.get $runtime)))
  (call $set_runtime_and_context (local.get $runtime) (call $context))
  (call $JS_SetMaxStackSize (local.get $runtime) (i32.const 0x80000)))

;; Runs the script, which returns what to call at each crank, and what when a promise is rejected.
(func $keep_hooks (param $script i64)
  (local $hooks i64)
  (local.set $hooks (call $call (local.get $script) (i32.add (global.get $NATIVES_COUNT) (i32.const 1))))
  (call $JS_FreeValue (call $context) (local.get $script))
  (call $report_if_thrown (local.get $hooks))
  (i64.store (global.get $ON_CRANK) (call $JS_GetPropertyUint32 (call $context) (local.get $hooks) (i32.const 0)))
  (i64.store (global.get $ON_REJECTION) (call $JS_GetPropertyUint32 (call $context) (local.get $hooks) (i32.const 1))))

(func $report_if_thrown (param $value i64)
  (if (i64.ne (local.get $value) (global.get $EXCEPTION)) (then return))
  (drop (call $ask
    (call $JS_ToCStringLen2 (call $context) (global.get $SCRATCH) (call $JS_GetException (call $context)) (i32.const 0))
    (i32.load (global.get $SCRATCH))))
  unreachable)

;; Leaves the heap as every crank will find it: with no block free below its top, so that what a crank
;; takes lies together.
(func $seal
  (local $runtime i32)
  (call $JS_RunGC (local.tee $runtime (i32.load (global.get $RUNTIME))))
  ;; The first of these 26 figures is the one that the engine compares with its threshold.
  (call $JS_ComputeMemoryUsage (local.get $runtime) (global.get $ENTRY))
  (call $JS_SetGCThreshold (local.get $runtime) (i32.add (i32.load (global.get $ENTRY)) (global.get $BYTES_BEFORE_SEARCH)))
  (memory.fill (global.get $ENTRY) (i32.const 0) (i32.const 208))
  (call $JS_SetMaxStackSize (local.get $runtime) (global.get $STACK_BYTES))
  (call $JS_TrackRejections (local.get $runtime) (global.get $TRACKER) (i32.const 0))
  (memory.fill (global.get $LISTS) (i32.const 0) (global.get $LISTS_BYTES))
  (i32.store (global.get $FLOOR) (i32.load (global.get $TOP))))

(func $context (result i32) (i32.load (global.get $CONTEXT)))

;; Calls a function with the arguments that are in $SCRATCH.
(func $call (param $function i64) (param $count i32) (result i64)
  (call $JS_Call (call $context) (local.get $function) (global.get $UNDEFINED) (local.get $count) (global.get $SCRATCH)))

(func $on_rejection (param $context i32) (param $promise i64) (param $reason i64) (param $handled i32) (param i32)
  (i64.store (global.get $SCRATCH) (local.get $promise))
  (i64.store offset=8 (global.get $SCRATCH) (local.get $reason))
  (i64.store offset=16 (global.get $SCRATCH) (i64.or (global.get $FALSE) (i64.extend_i32_u (local.get $handled))))
  (drop (call $call (i64.load (global.get $ON_REJECTION)) (i32.const 3))))

;; ---- Natives: `sdk/runtime/engine.ts` says what each does. Their numbers are places in the wire ----

(func $js_ask (param i32 i64 i32) (param $arguments i32) (result i64)
  (local $start i32) (local $answer_bytes i32)
  (local.set $start (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))
  (local.set $answer_bytes (call $ask (local.get $start) (i32.load offset=8 (local.get $arguments))))
  (if (local.get $answer_bytes) (then
    (if (i32.le_u (i32.add (local.get $start) (local.get $answer_bytes)) (global.get $HEAP)) (then (call $take (local.get $start))))))
  (i64.extend_i32_u (local.get $answer_bytes)))

(func $js_take_answer (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (call $take (call $JS_GetArrayBuffer (local.get $context) (global.get $SCRATCH) (i64.load (local.get $arguments))))
  (global.get $UNDEFINED))

(func $js_read_text (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (call $JS_NewStringLen (local.get $context)
    (i32.add (global.get $WIRE) (i32.load (local.get $arguments))) (i32.load offset=8 (local.get $arguments))))

(func $js_write_text (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (local $text i32) (local $bytes i32)
  (local.set $text (call $JS_ToCStringLen2 (local.get $context) (global.get $SCRATCH)
    (i64.load offset=8 (local.get $arguments)) (i32.const 0)))
  (if (i32.eqz (local.get $text)) (then (return (global.get $EXCEPTION))))
  (local.set $bytes (i32.load (global.get $SCRATCH)))
  (call $put (i32.load (local.get $arguments)) (local.get $text) (local.get $bytes))
  (call $JS_FreeCString (local.get $context) (local.get $text))
  (i64.extend_i32_u (local.get $bytes)))

(func $js_copy_out (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (call $JS_NewArrayBufferCopy (local.get $context)
    (i32.add (global.get $WIRE) (i32.load (local.get $arguments))) (i32.load offset=8 (local.get $arguments))))

(func $js_copy_in (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (call $put (i32.load (local.get $arguments))
    (call $JS_GetArrayBuffer (local.get $context) (global.get $SCRATCH) (i64.load offset=8 (local.get $arguments)))
    (i32.load (global.get $SCRATCH)))
  (i64.load32_u (global.get $SCRATCH)))

(func $js_tell_copy (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (drop (call $ask
    (call $JS_GetArrayBuffer (local.get $context) (global.get $SCRATCH) (i64.load (local.get $arguments)))
    (i32.load (global.get $SCRATCH))))
  (global.get $UNDEFINED))

;; Copies bytes to a place in the wire, if there is room.
(func $put (param $place i32) (param $from i32) (param $bytes i32)
  (if (i32.le_u (i32.add (local.get $place) (local.get $bytes)) (global.get $WIRE_BYTES)) (then
    (memory.copy (i32.add (global.get $WIRE) (local.get $place)) (local.get $from) (local.get $bytes)))))

(func $js_same (param i32 i64 i32) (param $arguments i32) (result i64)
  (i64.or (global.get $FALSE) (i64.extend_i32_u (i32.eqz (call $memcmp
    (i32.add (global.get $WIRE) (i32.load (local.get $arguments)))
    (i32.add (global.get $WIRE) (i32.load offset=8 (local.get $arguments)))
    (i32.load offset=16 (local.get $arguments)))))))

(func $js_find_long_integer (param i32 i64 i32) (param $arguments i32) (result i64)
  (local $words i32) (local $depth i32) (local $level i32) (local $at i32) (local $first i32) (local $byte i32) (local $flag i32)
  (local.set $depth (i32.load (local.tee $words (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))))
  (i32.store offset=4 (local.get $words) (local.get $depth))
  (local.set $at (i32.load offset=8 (local.get $words)))
  (loop $each
    (if (i32.eqz (local.tee $byte (call $wire_byte (local.tee $first (local.get $at))))) (then (return (i64.const 0))))
    (local.set $at (i32.add (local.get $at) (i32.const 1)))
    (local.set $level (i32.add (local.get $words) (i32.shl (local.get $depth) (i32.const 3))))
    (if (i32.eq (local.get $byte) (i32.const 0x22)) (then (loop $text ;; a quote
      (local.set $byte (call $wire_byte (local.get $at)))
      (local.set $at (i32.add (local.get $at) (i32.add (i32.const 1) (i32.eq (local.get $byte) (i32.const 0x5c))))) ;; a backslash
      (br_if $text (i32.ne (local.get $byte) (i32.const 0x22))))))
    (if (i32.eq (i32.or (local.get $byte) (i32.const 0x20)) (i32.const 0x7b)) (then ;; `[` or `{`
      (local.set $depth (i32.add (local.get $depth) (i32.const 1)))
      (i32.store offset=24 (local.get $level) (local.tee $flag (i32.eq (local.get $byte) (i32.const 0x7b))))
      (i32.store offset=20 (local.get $level) (i32.mul (local.get $flag) (local.get $at)))))
    (if (i32.eq (i32.or (local.get $byte) (i32.const 0x20)) (i32.const 0x7d)) (then ;; `]` or `}`
      (if (i32.lt_u (local.tee $depth (i32.sub (local.get $depth) (i32.const 1))) (i32.load offset=4 (local.get $words))) (then
        (i32.store offset=4 (local.get $words) (local.get $depth))))))
    (if (i32.eq (local.get $byte) (i32.const 0x3a)) (then (i32.store offset=16 (local.get $level) (local.get $first)))) ;; `:`
    (if (i32.eq (local.get $byte) (i32.const 0x2c)) (then (i32.store offset=12 (local.get $level) ;; `,`
      (select (local.get $at) (i32.add (i32.load offset=12 (local.get $level)) (i32.const 1)) (i32.load offset=16 (local.get $level))))))
    (br_if $each (i32.gt_u (i32.sub (local.get $byte) (i32.const 0x2d)) (i32.const 12))) ;; not from `-` to `9`
    ;; A number ends at a space, a comma or a bracket. The flag says whether it has more than digits.
    (local.set $flag (i32.const 0))
    (loop $number
      (if (i32.and (i32.gt_u (local.tee $byte (call $wire_byte (local.get $at))) (i32.const 0x20))
          (i32.and (i32.ne (local.get $byte) (i32.const 0x2c)) (i32.ne (i32.or (local.get $byte) (i32.const 0x20)) (i32.const 0x7d)))) (then
        (local.set $flag (i32.or (local.get $flag) (i32.gt_u (i32.sub (local.get $byte) (i32.const 0x30)) (i32.const 9))))
        (local.set $at (i32.add (local.get $at) (i32.const 1)))
        (br $number))))
    (br_if $each (i32.or (local.get $flag) (i32.lt_u (i32.sub (local.get $at) (local.get $first)) (i32.const 16)))))
  (i32.store (local.get $words) (local.get $depth))
  (i32.store offset=8 (local.get $words) (local.get $at))
  (i64.extend_i32_u (local.get $first)))

(func $wire_byte (param $place i32) (result i32) (i32.load8_u (i32.add (global.get $WIRE) (local.get $place))))

(func $js_drain (param i32 i64 i32 i32) (result i64)
  (local $ran i32)
  (loop $each
    (local.set $ran (call $JS_ExecutePendingJob (i32.load (global.get $RUNTIME)) (global.get $SCRATCH)))
    (br_if $each (i32.gt_s (local.get $ran) (i32.const 0))))
  (select (global.get $EXCEPTION) (global.get $UNDEFINED) (local.get $ran)))

(func $js_run_job (param i32 i64 i32 i32) (result i64)
  (local $ran i32)
  (local.set $ran (call $JS_ExecutePendingJob (i32.load (global.get $RUNTIME)) (global.get $SCRATCH)))
  (select (global.get $EXCEPTION) (i64.or (global.get $FALSE) (i64.extend_i32_u (local.get $ran))) (i32.lt_s (local.get $ran) (i32.const 0))))

(func $js_promise_state (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (i64.extend_i32_u (call $JS_PromiseState (local.get $context) (i64.load (local.get $arguments)))))

(func $js_promise_result (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
  (call $JS_PromiseResult (local.get $context) (i64.load (local.get $arguments))))

;; ---- The allocator ----
;;
;; It works as the Rust SDK's does, and for the same reasons (`crates/sdk/src/allocator.rs`): it bumps
;; a pointer, keeps a list for each size, and zeroes what is freed so that a waiting task leaves it out.
;; The engine cuts its small objects out of blocks of 4 KiB. Before each block are two words: its size,
;; and the next on its list.

;; Up to 512 bytes there is a size for every eight; beyond, for every power of two.
(func $list (param $size i32) (result i32)
  (i32.add (global.get $LISTS) (select
    (i32.shr_u (local.get $size) (i32.const 1))
    (i32.add (i32.const 256) (i32.shl (i32.ctz (local.get $size)) (i32.const 2)))
    (i32.le_u (local.get $size) (i32.const 512)))))

(func $malloc (param i32) (param $bytes i32) (result i32)
  (local $size i32) (local $list i32) (local $block i32) (local $end i32) (local $lacking i32)
  (if (i32.gt_u (local.get $bytes) (i32.const 0x4000000)) (then (return (i32.const 0))))
  (local.set $size (i32.and (i32.add (local.get $bytes) (i32.const 7)) (i32.const -8)))
  (if (i32.gt_u (local.get $size) (i32.const 512)) (then
    (local.set $size (i32.shl (i32.const 1) (i32.sub (i32.const 32) (i32.clz (i32.sub (local.get $size) (i32.const 1))))))))
  (local.set $block (i32.load (local.tee $list (call $list (local.get $size)))))
  (if (local.get $block)
    (then (i32.store (local.get $list) (i32.load offset=4 (local.get $block))))
    (else
      (local.set $block (i32.load (global.get $TOP)))
      (local.set $end (i32.add (i32.add (local.get $block) (i32.const 8)) (local.get $size)))
      (local.set $lacking (i32.sub (i32.shr_u (i32.add (local.get $end) (i32.const 0xffff)) (i32.const 16)) (memory.size)))
      (if (i32.gt_s (local.get $lacking) (i32.const 0)) (then (drop (memory.grow (local.get $lacking)))))
      (i32.store (global.get $TOP) (local.get $end))))
  (i64.store (local.get $block) (i64.extend_i32_u (local.get $size)))
  (i32.add (local.get $block) (i32.const 8)))

(func $free (param i32) (param $pointer i32)
  (local $block i32) (local $end i32) (local $word i32) (local $list i32)
  ;; What was there before the crank is cheapest left as it is. So is null.
  (if (i32.le_u (local.get $pointer) (i32.load (global.get $FLOOR))) (then return))
  (local.set $block (i32.sub (local.get $pointer) (i32.const 8)))
  (local.set $end (i32.add (local.get $pointer) (i32.load (local.get $block))))
  (local.set $list (call $list (i32.load (local.get $block))))
  (local.set $word (local.get $block))
  (loop $each
    (i64.store (local.get $word) (i64.const 0))
    (br_if $each (i32.lt_u (local.tee $word (i32.add (local.get $word) (i32.const 8))) (local.get $end))))
  (if (i32.eq (local.get $end) (i32.load (global.get $TOP)))
    (then (i32.store (global.get $TOP) (local.get $block)))
    (else
      (i32.store offset=4 (local.get $block) (i32.load (local.get $list)))
      (i32.store (local.get $list) (local.get $block)))))

(func $calloc (param i32) (param $count i32) (param $bytes i32) (result i32)
  (local $product i64)
  (local.set $product (i64.mul (i64.extend_i32_u (local.get $count)) (i64.extend_i32_u (local.get $bytes))))
  (if (i64.gt_u (local.get $product) (i64.const 0x4000000)) (then (return (i32.const 0))))
  (call $malloc (i32.const 0) (i32.wrap_i64 (local.get $product))))

(func $realloc (param i32) (param $pointer i32) (param $bytes i32) (result i32)
  (local $held i32) (local $moved i32)
  (local.set $held (call $usable_size (local.get $pointer)))
  (if (i32.le_u (local.get $bytes) (local.get $held)) (then (return (local.get $pointer))))
  (if (local.tee $moved (call $malloc (i32.const 0) (local.get $bytes))) (then
    (memory.copy (local.get $moved) (local.get $pointer) (local.get $held))
    (call $free (i32.const 0) (local.get $pointer))))
  (local.get $moved))

(func $usable_size (param $pointer i32) (result i32)
  (if (i32.eqz (local.get $pointer)) (then (return (i32.const 0))))
  (i32.load (i32.sub (local.get $pointer) (i32.const 8))))

;; ---- What the engine imports. `link.rs` makes the rest trap: nothing that we call leads to them ----

;; The wire starts with the batch's time in milliseconds, and then a byte that says it was read.
(func (export "clock_time_get") (param i32 i64) (param $nanoseconds i32) (result i32)
  (i64.store (local.get $nanoseconds) (i64.mul (i64.trunc_sat_f64_u (f64.load (global.get $WIRE))) (i64.const 1000000)))
  (i32.store8 offset=8 (global.get $WIRE) (i32.const 1))
  ;; Puts `Ask::ReadTime` once, unless the module is still being built.
  (if (i32.and (i32.ne (i32.load (global.get $FLOOR)) (i32.const 0)) (i32.eqz (i32.load8_u offset=9 (global.get $WIRE)))) (then
    (i32.store8 offset=9 (global.get $WIRE) (i32.const 38))
    (drop (call $ask (i32.add (global.get $WIRE) (i32.const 9)) (i32.const 1)))))
  (i32.const 0))

;; It is asked only as the app is built, for the stack's canary and the keys of the engine's hashes. A build must repeat, so
;; the bytes are always the same. They are well mixed, since some become multipliers.
(func (export "random_get") (param $bytes i32) (param $left i32) (result i32)
  (local $state i32)
  (loop $each (if (local.get $left) (then
    (local.set $state (i32.add (i32.mul (local.get $state) (i32.const 1664525)) (i32.const 1013904223)))
    (local.set $left (i32.sub (local.get $left) (i32.const 1)))
    (i32.store8 (i32.add (local.get $bytes) (local.get $left)) (i32.shr_u (local.get $state) (i32.const 24)))
    (br $each))))
  (i32.const 0))

;; Every replica is in UTC.
(func (export "host_get_timezone_offset") (param i32 i32) (result i32) (i32.const 0))
