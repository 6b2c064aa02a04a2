# A small deposit at a split actor "would overflow"

Reproduction: `deposit-overflows`

Found by the review of `72f2b53`.

## How it showed

An actor with 8,000 assets was split, and one branch had a burst of credits. A deposit of 10^9 on top of 10^6 then failed for as long as the actor stayed split.

## Cause

The branches of so large an actor begin with no room. Each credit of the burst asked the home, and each was given a share of the room that was left, until there was
none. A deposit never waits, so it cannot recall any.

## Fix

The home never has more than 2^60 of an asset's room out at its branches (`Status::room_to_give`), which is what the documented limit assumed. One grant is also no larger than
1,024 such changes or 2^40, so a burst at one branch leaves room for the others.

## Test

`kernel/shops::a_burst_of_credits_at_a_branch_leaves_the_home_room_for_deposits`, in both languages, deposits up to the documented limit. It fails with the Rust SDK as it was.

## Cost

A branch that gains more than 2^40 of an asset may ask the home more often. Grants have other sizes, so hashes changed.

## Independent check

The reproduction no longer shows the bug, and the test fails with the Rust SDK as it was. **A sibling was reproduced:** what the branches have spent stays in the home's own account, so a deposit
could fail below the documented limit. The branches' bound went from 2^61 to 2^60, in both languages. `what_the_branches_have_spent_leaves_the_home_room_for_deposits` failed before that.
