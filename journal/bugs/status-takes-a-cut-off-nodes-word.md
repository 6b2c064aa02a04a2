# `crank status` takes a cut-off node's word

**Open.** An independent check of the sinks and clients found it. It shows the two sound sites as down, while `crank sites list` is right.

- **The cause.** It asks the first node, and does not survey.
