# A recovery fills the disks that it installs on

**Open.** An independent check of the operator's tools found it. With disks 53% full, the survivor exits at every start after the recovery.

- **The cause.** A node then holds its history three times, and nothing checks for room.
