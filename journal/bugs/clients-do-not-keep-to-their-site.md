# Go and Java knew no sites, and no client returned to its own

**Fixed.** A review found it (L66). After one outage of its site, a client paid the way to another for good.

- **The fix.** All four clients try the nodes in their first address's site first. While one is away, it asks those for `/readyz` every five seconds, and goes back to the first that passes. `/readyz/traffic` would make a node wait for a balancer when it stops.
- **A second check** found that one whose first address was down at its start had no site for good. It now takes the site of the first that answers, and goes to an earlier one once that is ready. Only Go has a test of that.
- **The tests.** `TestAClientKeepsToItsSiteAndReturnsToIt`, `Sites.java`, and the tests of sites in Python and TypeScript.
