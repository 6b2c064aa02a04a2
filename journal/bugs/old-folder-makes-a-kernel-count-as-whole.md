# An old copy of a folder made a kernel count as whole

**Fixed.** An independent check of the operator's tools found it. So `in_doubt` was empty, a payment that had been answered as failed was made unlisted, and `--add` refused true records.

- **The cause.** A folder was believed when it called itself intact.
- **The fix.** Only running nodes count towards a majority. A recovery from folders alone therefore lists all open requests as in doubt.
- **The test.** `an_old_copy_of_a_folder_does_not_make_a_kernel_whole_and_its_nodes_must_be_accounted_for`.
