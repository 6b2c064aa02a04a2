# A node whose name meant loopback started in silence

**Fixed.** Found by an independent check of addresses.

## How it showed

A node whose advertised name stood only for loopback on its own machine started without a word, though its seeds were elsewhere.

## Cause

Such a name was let through, since it often means a real address on other machines.

## Fix

The node says so as it joins. It cannot know what the name means elsewhere, but a seed can. So a seed refuses a newcomer from another machine whose name stands only for loopback at the seed too.

## Test

`addresses_that_cannot_work_together_are_refused`.
