# A paused payee ties up its payer

**Fixed in part.** An independent check of suspicions from reading found it.

A workflow reserves cash, and calls a broker with a timeout. The broker counts the call, and forwards it to a paused payee. The cash stayed reserved for as long as the pause lasted.

A call cannot be withdrawn once its forwarder has committed a change with no undo. A forwarder is [now one transaction with its callee](plain-forward-keeps-its-debit.md), which ends this. If it forwards to a workflow, it still commits by itself, and the payer still waits.

`a_paused_transaction_behind_a_forwarder_keeps_no_undo_waiting` passes, and `a_paused_workflow_behind_a_forwarder_keeps_no_undo_waiting` is expected to fail.
