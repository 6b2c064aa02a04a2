# Copies that advertised the live nodes' addresses shut every kernel

**Fixed.** Found by an independent check of the core.

## How it showed

Clones of three machines ran for 8 s. Afterwards every kernel said that its disks were blank or damaged.

## Cause

A start at its listed address asked nobody. Each live node heard of a later start at its own address, and came back as a damaged disk.

## Fix

[Every start asks first](old-machine-displaces-moved-node.md), also at its own address. If a member dials the node there, the start waits until a call to that address arrives.
A clone that neither a member nor its original answers still starts (K7).

## Test

`a_copy_that_advertises_its_original_s_address_is_refused`.

## Cost

A node that can call its peers, but that neither they nor it can call, does not start until that is mended.
