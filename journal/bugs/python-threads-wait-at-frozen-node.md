# Threads that shared a Python client gave up at a frozen node

**Fixed.** An independent check of the clients found it.

- **How it showed.** One node of three froze, and some of 400 threads ended `unknown`, though the other two served.
- **The cause.** An attempt chose its node before it waited for one of the 128 connections. It then spent 15 s more on a node that the client had left.
- **The fix.** The node is chosen once the attempt has its turn.
- **The test.** `test_calls_that_waited_for_a_turn_avoid_a_node_that_fell_silent`.
- **The cost.** None.
