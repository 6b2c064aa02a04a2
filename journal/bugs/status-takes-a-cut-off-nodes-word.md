# `crank status` takes a cut-off node's word

**Fixed.** An independent check of the sinks and clients found it. It shows the two sound sites as down, while `crank sites list` is right.

- **The cause.** It asks the first node, and does not survey.

- **The fix.** It surveys, as `crank nodes list` does.
- **The test** is `commands_pass_over_a_node_that_is_cut_off_from_its_peers`.
