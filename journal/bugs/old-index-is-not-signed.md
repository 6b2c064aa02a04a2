# Events and answers from before an upgrade were covered by no signature

- **Found by** reading. Whoever changed the runs of the old index in an export, and mended its hashes, passed `--keys`. A cluster that was restored from it would have served them.
- **Fix.** The segment at the seam has a digest of all those runs, which goes into the digest that replicas sign. `--keys` works it out again.
- **Test.** The end of `a_cluster_that_was_killed_under_load_keeps_every_answer_and_its_history`.
- **Cost.** An upgrade writes each kernel's last segment once more.
