# Listing the stalled tasks took gigabytes

Reproduction: `listing-stalled-takes-gigabytes`

Found by the review of `72f2b53`.

## How it showed

Fifty requests of 1 MB had stalled. One listing of them took over thirty times that memory.

## Cause

A page was 100 incidents of any size, and the server turned each argument into a tree of JSON values. Nor did anything bound the stalled tasks themselves.

## Fix

A page takes no further incident once it has 2 MiB, and the server keeps arguments as text (`server/src/http/incidents.rs`). Stalled tasks count against
[their principal's quota](one-relay-exhausts-memory.md) until they are closed.

## Test

`quotas::a_page_of_incidents_is_bounded_in_bytes`. It failed with the bound taken out. Only the reproduction measures the server's memory.

## Cost

A page can have fewer than 100 incidents though more follow. `crank incidents list` already asked until a page was empty.

## Independent check

The kernel's paging and its count of stalled tasks were read, and no fault was found.
