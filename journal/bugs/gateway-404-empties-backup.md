# A proxy's 404 made a repeated export delete what only the backup had

**Fixed.** An independent check of the operator's tools found it.

Any 404 counted as a missing file. So the export saw no earlier index, wrote its own, and cleared away the files that this did not list.

A 404 that has a body must now say `NoSuchKey`. One without a body is still believed, since the simplest stores send that. So an export that found no index also looks again before it writes its own, and fails if there is one.

`a_missing_bucket_is_not_taken_for_a_missing_file` failed before the fix. A first export takes one more request.
