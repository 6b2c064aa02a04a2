# `crank history export s3:/b/x` wrote a local folder

**Fixed.** An independent check of the manual gave the lead. A place that begins with `s3:` and lacks `//` is refused. The test is `a_mistyped_bucket_is_not_taken_for_a_folder`.
