# What a stalled request does with its undos

**Problem.** A request stalls if it fails after a change that has no undo. Its other undos were all sent, as promise D21 says, and that could make money:
a debit was refunded beside [a credit that stayed](bugs/k23-debit-refunded-credit-stays.md), or [a second time](bugs/k24-change-taken-back-twice.md).

**Chosen.** *A stalled request does not repeat what it has already done with no undo.* The kernel knows an app's undo only as a call, and an escrow's as amounts.
So a request's mark notes those two things, and travels with every reply, forward and stall (`tasks/mark.rs`). An undo that matches it is listed for `retry`, and every other is sent.

| Option | Why not |
|---|---|
| Send every undo | It makes money in both cases above |
| Send none once the request must stall | It loses money instead. A customer who is charged before one event is never refunded, against D21 |
| Take back the changes to escrows that have no undo | An app that passes the amount on by a one-way message would make money, and a fee that is meant to stay would go |
| Have each handler compare its own messages with its own undos, and put the directions of amounts into the text of a stall | This was built first. It [missed a forward](bugs/stalled-request-still-makes-money.md) and any callee, and an app could write that text |
| Tell a callee of its caller's credit, so that it withholds its own refund | See the second proof below |

Only the fourth and the chosen one were built.

**Cost.** A call that is made while the request holds an undo has two more bytes. Its reply has about ten more for each call or change that had no undo. A task notes at most 4,096 such calls, as it keeps at most 4,096 undos.
A refund waits for an operator even if the credit beside it had nothing to do with it.

A withheld undo keeps no request waiting: the request ends as `stalled` at once. One that waits for a refund after a restore waits for [a withheld call to another server](../docs/operations/incidents.md#withheld-calls), which is another rule.

## What no rule can do

Each of these takes a change for which the app has written no undo. The request is `stalled` and listed, as D4 promises.

**Money in fields, rows, messages or other servers.** Take two apps that run `a.n -= 100` with an undo, then `b.n += 100` with none, and then fail. In one, `b.n` is the payee's cash. In the other it counts turnover.
They can be the same module, so the kernel does the same for both. If it sends the refund, the first has made 100. If it does not, the second has lost 100 and D21 is broken.
The same holds if the second change is to `a`, by another call than the undo: it may be a refund, or an unrelated payment that came in. An app that keeps its amounts in escrows tells the kernel which it is.

**A callee that fails after its caller has credited.** The caller credits with no undo, and calls a payer, which debits with an undo and fails. The caller may catch that and ask a second payer, perhaps depending on a reply that has yet to come.
That request is sound, and succeeds only if the first payer was refunded before the caller heard (D3, D21 and D22). When the payer fails, the kernel cannot tell this run from one whose caller will give up, so it refunds in both.
The books are then as if the payer had never been called. Only taking the credit back could balance them, and its payee may have spent it.

**A refund that nobody waits for.** A one-way message's handler makes the refund, perhaps long after the request has ended. When the request fails, the kernel cannot tell that message from a notice, after which the refund is promised.
A call that is still open when its handler succeeds is not noted either, since no reply tells of it.

**A refund with an undo of its own.** It looks exactly like [the second hop of a payment](bugs/second-hop-makes-money.md), whose withdrawal equals the undo of the first hop's deposit. One needs that undo withheld, and the other needs it sent.

In `withheld_undos` and `refunds_by_hand`, a test for each is expected to fail.
