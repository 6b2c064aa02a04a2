# The status looked well while full disks refused every call

Reproduction: `full-disks-look-well`

Found by the review of `72f2b53`.

## How it showed

Every call got 503, while `crank status` said that all replicas served, and every `/readyz` was 200.

## Cause

At each heartbeat a leader tells its replicas what keeps it from taking operations. It asked that about reads, which need no room.

## Fix

It asks about writes. Every replica of such a kernel then says `its kernel is unavailable: its disks are full; free some room on them`. Any replica that does not serve adds
whether its own node's disk is short of room, which shows where to free it.

## Test

`progress::a_kernel_that_refuses_input_for_lack_of_room_says_so_and_names_the_disks`, which failed with the fix taken out.

## Cost

The nodes of such a kernel are not ready, though they still answer reads, and `crank nodes remove` does not count their replicas as serving.

## Independent check

The reproduction no longer shows it (run). By reading, the steward still sees such a kernel's leader, so its replicas can still be moved. Nothing else was tried.
