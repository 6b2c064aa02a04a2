# A deploy made a transaction's callee a workflow

An independent check of the kernel found it.

A granted method that was not `async` could become a workflow, and the other app's transactions then all failed. In one app, a retired transaction's timer became a dead letter if its callee had become a workflow.

The deploy's check looked only at methods that were marked as transactions, and routing took a workflow for a stand-in of any method. Now no granted method can become a workflow. Old code's transactions call the last version in which their callee was none, while messages and timers for that method go to the new one.

The cost is that the old module is kept. One case is left: a module from format 7 or before whose methods are all plain. It cannot be told from those that list their workflows as plain methods, which must be free to be rebuilt.

`no_method_that_other_apps_transactions_can_call_becomes_a_workflow` and `a_retired_transaction_can_still_call_what_has_become_a_workflow` show it.
