# A lack of memory halted replicas for good

- **Found by** an independent check of the limits.
- **It showed** under `ulimit -d`. They stayed halted after a restart with no limit.
- **Cause.** A stack of 264 MiB counted in full under that limit, and every fault of the sandbox was saved as a halt.
- **Fix.** Stacks are mapped as stacks. A shortage only drops the kernel, which is loaded again two seconds later.
- **Test.** `sandbox/tests/limited.rs`, and `shortages::a_lack_of_memory_is_no_halt` in `node/tests/node`.
- **Cost.** None.
