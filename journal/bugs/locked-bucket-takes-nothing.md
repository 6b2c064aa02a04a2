# A bucket with an object lock took no history

Reproduction: `locked-bucket-takes-nothing`

## How it showed

The manual recommends an object lock, and such a bucket refused every upload.

## Cause

S3 then requires a checksum header, and `object_store` sends none by default.

## Fix

Uploads carry `x-amz-checksum-sha256`, which the signature has computed anyway. That alone does not satisfy moto, which wants `x-amz-sdk-checksum-algorithm` too.

Three more faults of the kind were fixed with it:

- Every transfer had 30 s in all, so a large file could never cross a slow link. Downloads now time out on silence. A read timeout does not do for uploads, since it
  runs from the start of the request, so their limit grows with their size.
- Errors said "error sending request" without the cause, such as a refused connection.
- A `~` or an accent in the prefix was percent-encoded, so other tools did not find the files.

Nothing has run against Amazon's S3.

## Test

`s3::tests`, against a scripted server.
