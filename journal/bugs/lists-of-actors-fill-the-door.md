# One firm's lists of actors have others' calls refused

**Fixed.** An independent check of the guards found it. Beside one firm's 4,000 open lists on 64 kernels, others' settlements got 429.

- **The cause.** A list weighed as one read, though it makes an operation for each kernel.
- **The fix.** A route costs a hundredth of an allowance unless it is declared light, and a list is not.
- **The test.** Only its reproduction, which no longer shows it.
- **The cost.** A principal may list about 100 pages a second.
