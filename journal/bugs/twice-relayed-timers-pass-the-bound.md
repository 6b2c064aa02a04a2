# Timers filled a node's memory if their messages were relayed over further kernels

**Fixed.** An independent check of the guards found it. The last build of rules 2 has it too.

- **How it showed.** Repeating timers sent messages that actors on further kernels passed on to a paused or slow actor. They piled up in the outbox of the last relay's kernel, and the timers did not slow.
- **The cause.** A timer heeded only its own kernel and those of its receivers. A relay cannot wait, and adds nothing, so nothing stopped it either. [K39's bound](k39-messages-fill-memory.md) on large senders had the same gap.
  Also, [K62's fix](k62-timer-waits-for-its-own-flood.md) let small timers add without end to what a slow actor of their own kernel had waiting.
- **The fix.** Under rules 3 each kernel has a *ceiling* (`kernel/src/admission/ceilings.rs`): 640 MiB for a principal that is alone, where the stop is at 512. It tells all its peers whose messages have reached it.
  On every kernel those calls are then refused, their timers and sleeps wait if they send anything anywhere, and their other cranks fail if they add over 4 KiB. Deliveries, short replies and undos go on, so what waits can drain.
- **The tests.** Without the fix, `kernel/backlogs::senders_wait_for_a_paused_actor_at_the_end_of_a_chain_and_nobody_else_does` found all 760 messages of a megabyte waiting.
  `a_ceiling_ends_when_the_kernel_that_told_of_it_has_lost_those_batches` came with the fix. On a real node of four kernels, 400 timers of 3.5 KB stopped at 189,000 messages and 1,151 MiB of memory, and went on after the resume. Without the fix they had not slowed at 1,581 MiB.
- **The cost.** If a kernel goes down at its ceiling, that principal's calls of that method stay stopped everywhere until it is back or has been vouched for. No timer that sends can end a flood of its own method which is above the ceiling.
  Format and protocol: a new kind of frame and a new section of the checkpoint, both used only at a ceiling.

| Option | Verdict |
|---|---|
| Heed every kernel's stop, with no second level | Any ordinary flood before a paused actor would hold up, or fail, work that never goes there. A test forbids that |
| Pass a stop on from kernel to kernel | Two kernels that send to each other would keep it alive for ever |
| Have the relay wait | Other principals' messages are behind it in its lane |
| Let the word of a kernel that is down lapse, as its refusals do | It would take in another half GiB after each outage |

These four were reasoned about, and not built. A loop that needs no timer or sleep of its own, and adds at most 4 KiB at each reply or message, is still stopped only by parking its vat.
