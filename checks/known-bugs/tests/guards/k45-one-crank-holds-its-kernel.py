"""K45. One call, within its fuel, holds its whole kernel for many seconds. docs/limits.md says "about 100 ms".
Promises: N217, B14. Takes: a handler that follows pointers through 32 MiB. The control does the same steps in 16 KiB.
Cause: fuel counts a load the same whether it hits a cache or not (crates/sandbox/src/rules.rs)."""

from _secure import *

c = Secure("k45", guarded(), nodes=3, kernels=1)
token = c.token("ada", "shelf/ada/*")


def beside(bits):
    victim = Victim(c, "shelf/other/touch")
    time.sleep(0.5)
    began = time.time()

    def walk():
        r = c.call(
            "shelf/ada/walk",
            [bits, 4_000_000_000],
            token=token,
            headers={"Idempotency-Key": f"k{bits}"},
        )
        return r[0] in (200, 422) and r

    answer = until(walk, 150)
    assert answer, "the call never ended"
    took = time.time() - began
    time.sleep(1)
    print(
        f"a table of {64 << bits >> 10} KiB: {answer[0]} {answer[1].get('code')} after {took:.1f} s; {victim.stop()}; {c.last_words(1, 1) + c.last_words(2, 1) + c.last_words(3, 1)}",
        flush=True,
    )
    return victim, took


victim, _ = beside(8)
if victim.failed or victim.slowest > 1.5:
    end(2, "the control failed")
victim, took = beside(19)
end(
    int(victim.failed > 0 or victim.slowest > 2),
    f"one call took {took:.1f} s; another actor waited {victim.slowest:.1f} s, and {victim.failed} of its calls failed",
)
