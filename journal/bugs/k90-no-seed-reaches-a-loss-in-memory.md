# No seed reached a loss that only a running replica knows of, nor the inquiry

**Fixed.** This is K90, which a sweep of 24,000 seeds showed.

The first takes a replica that misses a move, is back before it is demoted, and is referred to the new members just as those lose their disks. Chance does not meet that. The second was answered before any replica could ask.

The new fault `old-majority` takes those steps on purpose. It also puts old copies back for a whole group, and has inquiries answered truly and late. Seeds below 86,000,000 do not draw it, so they keep their runs.

`a_loss_that_no_disk_of_its_group_shows_keeps_the_kernel_shut` demands that all three probes are reached.
