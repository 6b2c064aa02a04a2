# A saved request is run again by a version that cannot take it

**Open.** An independent check of the kernel found it.

An order with `maxPrice: 10` had its 202, and waited for funds. After a rollback to a version without that field it bought at 50. After a deploy that retired its method, such a request failed as `unknown_method`. The same calls as messages are right.

A client's `Start` names no module, and admission notes none, so each later run goes to the active version. A fix would note the module at admission, and route the later runs as messages are.

`a_saved_request_keeps_its_whole_argument_across_a_rollback` and `a_saved_request_outlasts_the_retirement_of_its_method` are expected to fail.
