# A recovery gave kernels to nodes that it had not asked

**Fixed.** An independent check of the operator's tools found it. Nothing served, and a second recovery began a kernel empty.

- **The cause.** The nodes were checked against the survivors' map, and a folder's newer map was installed.
- **The fix.** They are checked against the map that is installed, before the seal.
- **The test.** `an_old_copy_of_a_folder_does_not_make_a_kernel_whole_and_its_nodes_must_be_accounted_for`.
