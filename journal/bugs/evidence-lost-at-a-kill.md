# A replica that is killed just after it halts loses its evidence

Reproduction: `evidence-lost-at-a-kill`

## How it showed

A replica was made to diverge, and its node was killed as soon as it said `halted`. In three of six tries `crank divergence` then found that it had "saved no evidence".
The halt held, with the right batch, and nothing wrong was served. Only the means to see which crank differed was gone.

## Cause

A replica says `halted` once its log has the halt. Its archive writes the evidence on another thread, after its own copy of the halt, and nothing waits for that.

## Still open

No fix has been tried. The replica could say `halted` only when the archive reports that write, but an archive that hangs or has panicked must not hide a halt.
A crash before the write loses the evidence in any design, since it is only in memory until then.

## Test

[A script](../../checks/known-bugs/scripts/evidence-lost-at-a-kill.py) that is expected to fail. It depends on a race.
