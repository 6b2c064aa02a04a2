;; What joins QuickJS to the sandbox: the two entry points, an allocator, and the few functions that the
;; SDK cannot write in JavaScript. `link.rs` merges it with the engine into one module.
;;
;;   0          1 MiB            $RUNTIME $WIRE              $HEAP
;;   | stack <- | engine's data | ours   | entries and asks | JavaScript's heap -> |
;;
;; A JavaScript value is an i64 with its tag in the upper half. The tag of an integer is 0.
(module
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
  (import "engine" "JS_GetException" (func $JS_GetException (param i32) (result i64)))
  (import "engine" "JS_GetPropertyUint32" (func $JS_GetPropertyUint32 (param i32 i64 i32) (result i64)))
  (import "engine" "JS_FreeValue" (func $JS_FreeValue (param i32 i64)))
  (import "engine" "JS_NewCFunction2" (func $JS_NewCFunction2 (param i32 i32 i32 i32 i32 i32) (result i64)))
  (import "engine" "JS_NewUint8Array" (func $JS_NewUint8Array (param i32 i32 i32 i32 i32 i32) (result i64)))
  (import "engine" "JS_NewStringLen" (func $JS_NewStringLen (param i32 i32 i32) (result i64)))
  (import "engine" "JS_ToCStringLen2" (func $JS_ToCStringLen2 (param i32 i32 i64 i32) (result i32)))
  (import "engine" "JS_FreeCString" (func $JS_FreeCString (param i32 i32)))

  ;; Our variables are in memory, since memory is all that the snapshot keeps.
  (global $RUNTIME i32 (i32.const 0x120000))
  (global $CONTEXT i32 (i32.const 0x120004))
  (global $ON_CRANK i32 (i32.const 0x120008))
  (global $ON_REJECTION i32 (i32.const 0x120010))
  (global $MANIFEST i32 (i32.const 0x120018))
  (global $MANIFEST_BYTES i32 (i32.const 0x12001c))
  (global $TOP i32 (i32.const 0x120020))      ;; the end of the last block
  (global $FLOOR i32 (i32.const 0x120024))    ;; what $TOP was when the snapshot was taken
  (global $SCRATCH i32 (i32.const 0x120028))  ;; arguments and results of calls into the engine
  (global $NO_NAME i32 (i32.const 0x120078))  ;; an empty C string
  (global $LISTS i32 (i32.const 0x120080))    ;; the first free block of each size
  (global $LISTS_BYTES i32 (i32.const 448))
  (global $IV i32 (i32.const 0x120240))       ;; the digest's first state, of 64 bytes
  (global $SIGMA i32 (i32.const 0x120280))    ;; its ten orders of words, of 16 bytes each
  (global $HASH i32 (i32.const 0x120320))     ;; its state, of 64
  (global $BLOCK i32 (i32.const 0x120360))    ;; its input, of 128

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
  (global $EXCEPTION i64 (i64.const 0x600000000))

  ;; C's function pointers. They follow the engine's own.
  (table 1036 funcref)
  (elem (i32.const 1024) $calloc $malloc $free $realloc $usable_size)
  (elem (i32.const 1029) $js_ask $js_read_text $js_write_text $js_same $js_drain $js_digest)
  (elem (i32.const 1035) $on_rejection)
  (global $ALLOCATOR i32 (i32.const 1024))
  (global $NATIVES i32 (i32.const 1029))
  (global $NATIVES_COUNT i32 (i32.const 6))
  (global $TRACKER i32 (i32.const 1035))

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
    (call $lay_constants)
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
      (if (i32.gt_u (i32.add (local.get $start) (local.get $answer_bytes)) (global.get $HEAP)) (then unreachable))
      (call $take (local.get $start))))
    (i64.extend_i32_u (local.get $answer_bytes)))

  (func $js_read_text (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
    (call $JS_NewStringLen (local.get $context)
      (i32.add (global.get $WIRE) (i32.load (local.get $arguments))) (i32.load offset=8 (local.get $arguments))))

  (func $js_write_text (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
    (local $text i32) (local $bytes i32) (local $start i32)
    (local.set $text (call $JS_ToCStringLen2 (local.get $context) (global.get $SCRATCH)
      (i64.load offset=8 (local.get $arguments)) (i32.const 0)))
    (if (i32.eqz (local.get $text)) (then (return (global.get $EXCEPTION))))
    (local.set $bytes (i32.load (global.get $SCRATCH)))
    (local.set $start (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))
    (if (i32.le_u (i32.add (local.get $start) (local.get $bytes)) (global.get $HEAP)) (then
      (memory.copy (local.get $start) (local.get $text) (local.get $bytes))))
    (call $JS_FreeCString (local.get $context) (local.get $text))
    (i64.extend_i32_u (local.get $bytes)))

  (func $js_same (param i32 i64 i32) (param $arguments i32) (result i64)
    (i64.or (global.get $FALSE) (i64.extend_i32_u (i32.eqz (call $memcmp
      (i32.add (global.get $WIRE) (i32.load (local.get $arguments)))
      (i32.add (global.get $WIRE) (i32.load offset=8 (local.get $arguments)))
      (i32.load offset=16 (local.get $arguments)))))))

  (func $js_drain (param i32 i64 i32 i32) (result i64)
    (local $ran i32)
    (loop $each
      (local.set $ran (call $JS_ExecutePendingJob (i32.load (global.get $RUNTIME)) (global.get $SCRATCH)))
      (br_if $each (i32.gt_s (local.get $ran) (i32.const 0))))
    (select (global.get $EXCEPTION) (global.get $UNDEFINED) (local.get $ran)))

  ;; ---- The digest: BLAKE2b with 32 bytes of output (RFC 7693) ----

  ;; Each byte loses its top bit, so that the result is a text. That leaves 224 bits.
  (func $js_digest (param $context i32) (param i64 i32) (param $arguments i32) (result i64)
    (local $at i32) (local $left i32) (local $bytes i32) (local $text i64)
    (local.set $at (i32.add (global.get $WIRE) (i32.load (local.get $arguments))))
    (local.set $left (local.tee $bytes (i32.load offset=8 (local.get $arguments))))
    (memory.copy (global.get $HASH) (global.get $IV) (i32.const 64))
    (i64.store (global.get $HASH) (i64.xor (i64.load (global.get $IV)) (i64.const 0x01010020)))
    (loop $each
      (if (i32.gt_u (local.get $left) (i32.const 128)) (then
        (memory.copy (global.get $BLOCK) (local.get $at) (i32.const 128))
        (local.set $at (i32.add (local.get $at) (i32.const 128)))
        (local.set $left (i32.sub (local.get $left) (i32.const 128)))
        (call $compress (i32.sub (local.get $bytes) (local.get $left)) (i64.const 0))
        (br $each))))
    (memory.fill (global.get $BLOCK) (i32.const 0) (i32.const 128))
    (memory.copy (global.get $BLOCK) (local.get $at) (local.get $left))
    (call $compress (local.get $bytes) (i64.const -1))
    (local.set $at (global.get $HASH))
    (loop $each
      (i64.store (local.get $at) (i64.and (i64.load (local.get $at)) (i64.const 0x7f7f7f7f7f7f7f7f)))
      (br_if $each (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (global.get $BLOCK))))
    (local.set $text (call $JS_NewStringLen (local.get $context) (global.get $HASH) (i32.const 32)))
    ;; Or the hash and the block would be saved with a task.
    (memory.fill (global.get $HASH) (i32.const 0) (i32.const 192))
    (local.get $text))

  ;; Mixes $BLOCK into $HASH. A call for each step would nearly double the fuel, so a round is written out.
  ;; An offset cannot be named: the large one is $BLOCK.
  (func $compress (param $bytes i32) (param $is_last i64)
    (local $round i32) (local $order i32)
    (local $a0 i64) (local $a1 i64) (local $a2 i64) (local $a3 i64) (local $b0 i64) (local $b1 i64) (local $b2 i64) (local $b3 i64)
    (local $c0 i64) (local $c1 i64) (local $c2 i64) (local $c3 i64) (local $d0 i64) (local $d1 i64) (local $d2 i64) (local $d3 i64)
    (local.set $a0 (i64.load (global.get $HASH))) (local.set $a1 (i64.load offset=8 (global.get $HASH)))
    (local.set $a2 (i64.load offset=16 (global.get $HASH))) (local.set $a3 (i64.load offset=24 (global.get $HASH)))
    (local.set $b0 (i64.load offset=32 (global.get $HASH))) (local.set $b1 (i64.load offset=40 (global.get $HASH)))
    (local.set $b2 (i64.load offset=48 (global.get $HASH))) (local.set $b3 (i64.load offset=56 (global.get $HASH)))
    (local.set $c0 (i64.load (global.get $IV))) (local.set $c1 (i64.load offset=8 (global.get $IV)))
    (local.set $c2 (i64.load offset=16 (global.get $IV))) (local.set $c3 (i64.load offset=24 (global.get $IV)))
    (local.set $d0 (i64.xor (i64.load offset=32 (global.get $IV)) (i64.extend_i32_u (local.get $bytes))))
    (local.set $d2 (i64.xor (i64.load offset=48 (global.get $IV)) (local.get $is_last)))
    (local.set $d1 (i64.load offset=40 (global.get $IV))) (local.set $d3 (i64.load offset=56 (global.get $IV)))
    (loop $each
      (local.set $order (i32.add (global.get $SIGMA) (i32.shl (i32.rem_u (local.get $round) (i32.const 10)) (i32.const 4))))
      (local.set $a0 (i64.add (i64.add (local.get $a0) (local.get $b0)) (i64.load offset=0x120360 (i32.load8_u offset=0 (local.get $order)))))
      (local.set $d0 (i64.rotr (i64.xor (local.get $d0) (local.get $a0)) (i64.const 32)))
      (local.set $b0 (i64.rotr (i64.xor (local.get $b0) (local.tee $c0 (i64.add (local.get $c0) (local.get $d0)))) (i64.const 24)))
      (local.set $a0 (i64.add (i64.add (local.get $a0) (local.get $b0)) (i64.load offset=0x120360 (i32.load8_u offset=1 (local.get $order)))))
      (local.set $d0 (i64.rotr (i64.xor (local.get $d0) (local.get $a0)) (i64.const 16)))
      (local.set $b0 (i64.rotr (i64.xor (local.get $b0) (local.tee $c0 (i64.add (local.get $c0) (local.get $d0)))) (i64.const 63)))
      (local.set $a1 (i64.add (i64.add (local.get $a1) (local.get $b1)) (i64.load offset=0x120360 (i32.load8_u offset=2 (local.get $order)))))
      (local.set $d1 (i64.rotr (i64.xor (local.get $d1) (local.get $a1)) (i64.const 32)))
      (local.set $b1 (i64.rotr (i64.xor (local.get $b1) (local.tee $c1 (i64.add (local.get $c1) (local.get $d1)))) (i64.const 24)))
      (local.set $a1 (i64.add (i64.add (local.get $a1) (local.get $b1)) (i64.load offset=0x120360 (i32.load8_u offset=3 (local.get $order)))))
      (local.set $d1 (i64.rotr (i64.xor (local.get $d1) (local.get $a1)) (i64.const 16)))
      (local.set $b1 (i64.rotr (i64.xor (local.get $b1) (local.tee $c1 (i64.add (local.get $c1) (local.get $d1)))) (i64.const 63)))
      (local.set $a2 (i64.add (i64.add (local.get $a2) (local.get $b2)) (i64.load offset=0x120360 (i32.load8_u offset=4 (local.get $order)))))
      (local.set $d2 (i64.rotr (i64.xor (local.get $d2) (local.get $a2)) (i64.const 32)))
      (local.set $b2 (i64.rotr (i64.xor (local.get $b2) (local.tee $c2 (i64.add (local.get $c2) (local.get $d2)))) (i64.const 24)))
      (local.set $a2 (i64.add (i64.add (local.get $a2) (local.get $b2)) (i64.load offset=0x120360 (i32.load8_u offset=5 (local.get $order)))))
      (local.set $d2 (i64.rotr (i64.xor (local.get $d2) (local.get $a2)) (i64.const 16)))
      (local.set $b2 (i64.rotr (i64.xor (local.get $b2) (local.tee $c2 (i64.add (local.get $c2) (local.get $d2)))) (i64.const 63)))
      (local.set $a3 (i64.add (i64.add (local.get $a3) (local.get $b3)) (i64.load offset=0x120360 (i32.load8_u offset=6 (local.get $order)))))
      (local.set $d3 (i64.rotr (i64.xor (local.get $d3) (local.get $a3)) (i64.const 32)))
      (local.set $b3 (i64.rotr (i64.xor (local.get $b3) (local.tee $c3 (i64.add (local.get $c3) (local.get $d3)))) (i64.const 24)))
      (local.set $a3 (i64.add (i64.add (local.get $a3) (local.get $b3)) (i64.load offset=0x120360 (i32.load8_u offset=7 (local.get $order)))))
      (local.set $d3 (i64.rotr (i64.xor (local.get $d3) (local.get $a3)) (i64.const 16)))
      (local.set $b3 (i64.rotr (i64.xor (local.get $b3) (local.tee $c3 (i64.add (local.get $c3) (local.get $d3)))) (i64.const 63)))
      (local.set $a0 (i64.add (i64.add (local.get $a0) (local.get $b1)) (i64.load offset=0x120360 (i32.load8_u offset=8 (local.get $order)))))
      (local.set $d3 (i64.rotr (i64.xor (local.get $d3) (local.get $a0)) (i64.const 32)))
      (local.set $b1 (i64.rotr (i64.xor (local.get $b1) (local.tee $c2 (i64.add (local.get $c2) (local.get $d3)))) (i64.const 24)))
      (local.set $a0 (i64.add (i64.add (local.get $a0) (local.get $b1)) (i64.load offset=0x120360 (i32.load8_u offset=9 (local.get $order)))))
      (local.set $d3 (i64.rotr (i64.xor (local.get $d3) (local.get $a0)) (i64.const 16)))
      (local.set $b1 (i64.rotr (i64.xor (local.get $b1) (local.tee $c2 (i64.add (local.get $c2) (local.get $d3)))) (i64.const 63)))
      (local.set $a1 (i64.add (i64.add (local.get $a1) (local.get $b2)) (i64.load offset=0x120360 (i32.load8_u offset=10 (local.get $order)))))
      (local.set $d0 (i64.rotr (i64.xor (local.get $d0) (local.get $a1)) (i64.const 32)))
      (local.set $b2 (i64.rotr (i64.xor (local.get $b2) (local.tee $c3 (i64.add (local.get $c3) (local.get $d0)))) (i64.const 24)))
      (local.set $a1 (i64.add (i64.add (local.get $a1) (local.get $b2)) (i64.load offset=0x120360 (i32.load8_u offset=11 (local.get $order)))))
      (local.set $d0 (i64.rotr (i64.xor (local.get $d0) (local.get $a1)) (i64.const 16)))
      (local.set $b2 (i64.rotr (i64.xor (local.get $b2) (local.tee $c3 (i64.add (local.get $c3) (local.get $d0)))) (i64.const 63)))
      (local.set $a2 (i64.add (i64.add (local.get $a2) (local.get $b3)) (i64.load offset=0x120360 (i32.load8_u offset=12 (local.get $order)))))
      (local.set $d1 (i64.rotr (i64.xor (local.get $d1) (local.get $a2)) (i64.const 32)))
      (local.set $b3 (i64.rotr (i64.xor (local.get $b3) (local.tee $c0 (i64.add (local.get $c0) (local.get $d1)))) (i64.const 24)))
      (local.set $a2 (i64.add (i64.add (local.get $a2) (local.get $b3)) (i64.load offset=0x120360 (i32.load8_u offset=13 (local.get $order)))))
      (local.set $d1 (i64.rotr (i64.xor (local.get $d1) (local.get $a2)) (i64.const 16)))
      (local.set $b3 (i64.rotr (i64.xor (local.get $b3) (local.tee $c0 (i64.add (local.get $c0) (local.get $d1)))) (i64.const 63)))
      (local.set $a3 (i64.add (i64.add (local.get $a3) (local.get $b0)) (i64.load offset=0x120360 (i32.load8_u offset=14 (local.get $order)))))
      (local.set $d2 (i64.rotr (i64.xor (local.get $d2) (local.get $a3)) (i64.const 32)))
      (local.set $b0 (i64.rotr (i64.xor (local.get $b0) (local.tee $c1 (i64.add (local.get $c1) (local.get $d2)))) (i64.const 24)))
      (local.set $a3 (i64.add (i64.add (local.get $a3) (local.get $b0)) (i64.load offset=0x120360 (i32.load8_u offset=15 (local.get $order)))))
      (local.set $d2 (i64.rotr (i64.xor (local.get $d2) (local.get $a3)) (i64.const 16)))
      (local.set $b0 (i64.rotr (i64.xor (local.get $b0) (local.tee $c1 (i64.add (local.get $c1) (local.get $d2)))) (i64.const 63)))
      (br_if $each (i32.lt_u (local.tee $round (i32.add (local.get $round) (i32.const 1))) (i32.const 12))))
    (i64.store (global.get $HASH) (i64.xor (i64.load (global.get $HASH)) (i64.xor (local.get $a0) (local.get $c0))))
    (i64.store offset=8 (global.get $HASH) (i64.xor (i64.load offset=8 (global.get $HASH)) (i64.xor (local.get $a1) (local.get $c1))))
    (i64.store offset=16 (global.get $HASH) (i64.xor (i64.load offset=16 (global.get $HASH)) (i64.xor (local.get $a2) (local.get $c2))))
    (i64.store offset=24 (global.get $HASH) (i64.xor (i64.load offset=24 (global.get $HASH)) (i64.xor (local.get $a3) (local.get $c3))))
    (i64.store offset=32 (global.get $HASH) (i64.xor (i64.load offset=32 (global.get $HASH)) (i64.xor (local.get $b0) (local.get $d0))))
    (i64.store offset=40 (global.get $HASH) (i64.xor (i64.load offset=40 (global.get $HASH)) (i64.xor (local.get $b1) (local.get $d1))))
    (i64.store offset=48 (global.get $HASH) (i64.xor (i64.load offset=48 (global.get $HASH)) (i64.xor (local.get $b2) (local.get $d2))))
    (i64.store offset=56 (global.get $HASH) (i64.xor (i64.load offset=56 (global.get $HASH)) (i64.xor (local.get $b3) (local.get $d3)))))

  (func $lay_constants
    (i64.store offset=0 (global.get $IV) (i64.const 0x6a09e667f3bcc908)) (i64.store offset=8 (global.get $IV) (i64.const 0xbb67ae8584caa73b))
    (i64.store offset=16 (global.get $IV) (i64.const 0x3c6ef372fe94f82b)) (i64.store offset=24 (global.get $IV) (i64.const 0xa54ff53a5f1d36f1))
    (i64.store offset=32 (global.get $IV) (i64.const 0x510e527fade682d1)) (i64.store offset=40 (global.get $IV) (i64.const 0x9b05688c2b3e6c1f))
    (i64.store offset=48 (global.get $IV) (i64.const 0x1f83d9abfb41bd6b)) (i64.store offset=56 (global.get $IV) (i64.const 0x5be0cd19137e2179))
    (call $lay_order (i32.const 0) (i64.const 0x0123456789abcdef)) (call $lay_order (i32.const 1) (i64.const 0xea489fd61c02b753))
    (call $lay_order (i32.const 2) (i64.const 0xb8c052fdae367194)) (call $lay_order (i32.const 3) (i64.const 0x7931dcbe265a40f8))
    (call $lay_order (i32.const 4) (i64.const 0x905724afe1bc683d)) (call $lay_order (i32.const 5) (i64.const 0x2c6a0b834d75fe19))
    (call $lay_order (i32.const 6) (i64.const 0xc51fed4a0763928b)) (call $lay_order (i32.const 7) (i64.const 0xdb7ec13950f4862a))
    (call $lay_order (i32.const 8) (i64.const 0x6fe9b308c2d714a5)) (call $lay_order (i32.const 9) (i64.const 0xa2847615fb9e3cd0)))

  ;; Each digit names a word of the block. It is kept as that word's offset.
  (func $lay_order (param $round i32) (param $digits i64)
    (local $at i32)
    (local.set $at (i32.add (global.get $SIGMA) (i32.shl (local.get $round) (i32.const 4))))
    (loop $each
      (local.set $digits (i64.rotl (local.get $digits) (i64.const 4)))
      (i64.store8 (local.get $at) (i64.shl (i64.and (local.get $digits) (i64.const 15)) (i64.const 3)))
      (br_if $each (i32.and (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 15)))))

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
    (i32.const 0))

  ;; The C library asks once, for its stack's canary, and on this error takes a constant.
  (func (export "random_get") (param i32 i32) (result i32) (i32.const 52))

  ;; Every replica is in UTC.
  (func (export "host_get_timezone_offset") (param i32 i32) (result i32) (i32.const 0))
)
