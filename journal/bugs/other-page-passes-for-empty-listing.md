# A page that was no listing counted as an empty folder of a bucket

**Fixed.** An independent check of the operator's tools found it by reading.

## How it showed

A proxy that answers 200 with a page of its own would make a store's history look absent.

## Cause

The S3 client takes any XML without entries for an empty listing.

## Fix

An answer to a listing must be a `ListBucketResult`.

## Test

`a_page_that_is_no_listing_is_not_taken_for_an_empty_folder`.

## Cost

None.
