# After a recovery, the manual's way to replace a lost store kept every node from starting

**Fixed.** An independent check of recoveries found it.

- **The cause.** The manual and the warning named `store-id`, where a later generation reads `generation-N/store-id`.
- **The fix.** Both name that file.
- **The test.** `a_later_generations_store_names_the_file_of_its_id`.
