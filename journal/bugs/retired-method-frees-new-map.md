# A retired method's name counted as a retired map

**Fixed.** An independent check of apps left it as a lead.

## How it showed

By reading: old code that had retired a method could destroy the rows of a later version's map of that name.

## Cause

`retired` lists methods and maps alike.

## Fix

A deploy is refused if it gives a new map a name that a kept release has retired.

## Test

`version_pairs::a_new_map_cannot_have_the_name_of_a_retired_method`, which also requires the old behaviour under rules 2.

## Cost

It needs rules 3.
