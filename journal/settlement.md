# Settling a trade

Tidewater settles in five deliveries. Its first protocol took nine, and remains as the app `tidewater-nine`, so that runtimes can be compared
on the same work. The options that lost were reasoned about, not built.

## Five deliveries: the second firm decides

In the first protocol the contract asked both firms to hold, and then told both to commit. But once one firm has held its leg, the other's
yes is all that is missing, so that firm can make its leg at once. The contract calls the first firm, which holds and calls the second, and
two replies come back. No hold needs a name or a row, since it lives in the first firm's task.

- **Who goes first.** A firm on the contract's kernel goes first, since the call to it takes no commit. A firm with a branch goes second: it
  is near wherever the first firm is, and then holds nothing while a message travels.
- **No timeout and no undo.** Once the second firm has been asked, only its answer may end the hold. If it fails and has changed nothing, the
  first firm releases and answers `Answer::Undone`, so the trade is `failed`. If its answer is lost, the trade stalls with the hold in place.
- **The contract reserves first.** Nothing may be refused after the second firm has made its leg, so the contract sets aside room in
  `settled_qty` in its first crank. It counts the trade in its last, after both firms have it.
- **A firm learns of its own shortfall first.** If the firm that asked goes second and the first is short, the second is checked before the
  reason is given. Otherwise a firm could find another's balance by offering trades that it knows will fail.
- **A firm that trades with itself** holds both assets and releases them, in three deliveries.
- **A refusal is not an effect.** A firm that is [split](../docs/guide/splitting.md) may recall its branches' rights before it says no. Those writes
  and messages are marked as bookkeeping, or a trade that failed afterwards would stall though nothing had moved.

## Nine deliveries: the first protocol

A contract holds the buyer's cash and the seller's shares side by side, and then commits both or releases. No actor is locked
meanwhile, so any number of trades may be half way at one firm or one contract. These are the choices that follow from that.

### A commit must not be able to fail

After the point of no return there is no undo, so a hold reserves everything. An account keeps three numbers: what is owned, what
open holds would take out, and what they would bring in. A hold is granted only if `outgoing <= owned` and `owned + incoming`
fits in 63 bits. Then any subset of the holds can commit, in any order. The price is that a trade can be rejected for room, or for
cash, that another open hold later gives back. Those sums are kept in the account, so a hold reads one row and writes two,
however many are open. A test opens 10,000 holds at a firm with 2,000 symbols, and finds a settlement's fuel within 5% of an empty firm's.

The contract's own `settled_qty` can overflow too: a price of zero, or a firm that trades with itself, moves the same shares without
end. Adding it once both firms have confirmed would be a failure after the point of no return. Reserving it in the first crank would
be a second write, with an undo of its own. So it is added in the crank that decides, where an overflow is still an ordinary
rejection. `summary` therefore counts a trade a moment before the firms have committed it, though never one that they will not.

### Who names a hold

The undo is registered in the crank that sends the hold, so the firm cannot pick the name. A counter in the contract would cost a
write in the first crank, and would be an effect that a failed trade leaves behind. We use the contract's id, which the kernel stamps,
and 64 random bits. Two holds collide only if one contract draws the same bits for two trades that are open at once.

An undo can reach a firm that refused the hold, or that is not open at all, and one that fails stalls the trade. So `release` succeeds
with nothing to release, and does not take `self`, which would need the firm to exist.

### Rejected, or failed

A firm that says no returns an error, which also takes back whatever it had set aside so far. The contract releases the other side,
waits for that, and answers `rejected`. Any other failure of a hold (a trap, no fuel, a broken limit) is passed on at once, and the
kernel sends both undos.

The first version released by hand in that case too, and failed afterwards. That would have been reported as `stalled`: the crank that
sent the release had an effect with no undo.

### A firm that trades with itself

With ordinary legs it would reserve room for cash that it is itself paying, and a firm near the limit would be rejected though nothing
overflows. Committing the two legs in turn would also show a balance that is briefly wrong. So such a trade holds only what goes out,
which checks that the firm has both, and ends with two releases. It is still nine deliveries.

## Floods

A flood sends 250 notices in a crank and then yields. It takes their numbers in the crank that sends them: taken all at the start, two
floods from one drill would interleave out of order. It does not first ask whether the firm is open, since a flood must be able to
finish while the firm's kernel is unreachable. Notices to a firm that is not open become dead letters, and the gap is counted once.
