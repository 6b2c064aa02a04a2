# Calls pile up for a dead kernel behind a small window

**Fixed.** Found by the simulator's fault `dead-kernel`, in 5 of its first 40 seeds.

## How it shows

With a `window_messages` below 64, every call that needed a dead kernel was admitted, up to `kernel_backlog`. The manual says that 64 may wait. Large calls that fill `window_bytes` early have the same effect.

## Cause

A stream's limit counted only once 64 frames, and half of that limit, had been sent, so that a flood to a quick peer is not refused. A window that is full before then never sends so many.

## Fix

It also counts while the peer is silent (`queue/mail/admission.rs`).

## Test

`what_waits_for_a_dead_kernel_is_bounded_and_nothing_else_waits`.
