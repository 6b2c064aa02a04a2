# The console takes a 202 for a result

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/console-shows-running-call-as-done.py) is expected to fail.

The console takes a 202 for a result (N115, N6).

A call that outlasts the time limit and then fails is shown as a success, `null as of batch N`, just like one that
succeeded. Its key is forgotten too. Control: the same failure within the limit. Needs chromium and the package playwright.
