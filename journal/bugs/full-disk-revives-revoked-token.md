# A token that was revoked while the disks were full works again after a restart

**Fixed.** An independent check of the core found it. The revocation got 200 and was heeded, but after a restart the nodes honoured the token until the control kernel served.

- **The cause.** The log has room set aside, but the map was saved as a new file. And a node that starts asked only for its peers' maps, which were all as old.
- **The fix.** Each copy of the map is padded by 32 KiB, and is overwritten in place if the disk takes no new file. Earlier builds read such a file. A node that has been away also reads the control kernel before it honours tokens, if most of that kernel's nodes answer.
- **The test.** `a_map_that_has_grown_is_saved_though_the_disk_takes_no_new_file` and `a_revocation_that_no_node_has_saved_holds_after_all_restart`.
- **The cost.** After a restart, tokens wait for the control kernel for up to 8 s. A node whose disk fails even an overwrite, and that then starts alone, is one that [cannot learn of the revocation](../../docs/limits.md#what-no-fix-can-reach).
