# Open bugs of sites

**Open.** An independent check of sites found them. Those with a † have a test that is expected to fail, in `control/tests/scenarios/sites.rs`.

| What shows | The cause |
|---|---|
| The list calls a site safe to lose while the link between the other two is cut | `lack_of_votes` asks only who hears the present leader |
| † It does so while a disk in another site is full | That function ignores `short_of_room` |
| When all of a kernel's standbys die, healing replaces one and stops, and the kernel refuses requests for ever | `standby_layout.rs` waits for the newcomer to serve, which no replica does while its kernel waits for standbys |
| † While one standby is down, the drain of another stops the kernel until a new one has copied it | The old one is dropped first |
| † A halted standby is never repaired | `repairs` looks only at the voters |
| † A node with a mistyped `--site` gets a vote of every kernel | `check_profile` lets a third site in |
| If a standby dies during a switch, that neither ends nor can be taken back | `may_promote` waits for it |
| `CrankSiteDown` cannot fire for the voters' site | Only the steward publishes its metric |
| Standbys cannot be promoted if the shared store is lost with the voters | A recovery copies all history |
| After a switch, calls to other servers fail if the standbys' nodes lack `--allow-outbound` | Only the leader's own flags count |
