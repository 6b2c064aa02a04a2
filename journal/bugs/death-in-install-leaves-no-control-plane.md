# A death during an install left no control plane

**Fixed.** An independent check of the recovery found it. `crank nodes lost` did not end the wait.

- **The cause.** The control kernel's group was founded on blank disks, and founding waits until every member has marked its disk.
- **The fix.** A recovery installs the control kernel like any other, with one batch behind it. Its replicas then start as after a power cut.
- **The test.** `the_control_plane_serves_though_a_node_dies_in_the_install`.
