# The console showed an old answer for a new trade

**Found by** an independent check of the console.

**How it showed.** After a lost answer was resolved elsewhere, the same values gave "settled" and made no trade. An answer could also stand beside values that were never sent, and a map's second page stayed old under a new batch.

**Cause.** The tab reused its key in silence, and showed neither what it had sent nor when it had read.

**Fix.** The form lists calls whose outcome it has not heard, marks a repeat's answer as the earlier call's, and shows what it sent. A look-up ends the doubt. Later pages follow the batch.

**Test.** `console/tests/pages.test.js`.
