# A load that is easy once a firm is split shuts that firm for tens of seconds if it comes while the firm is whole

**Open.** An independent check of heavy load found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/load/cold-start-collapse.py) is expected to fail.

A load that is easy once a firm is split shuts that firm for tens of seconds if it comes while the firm is whole.
The split's own steps (probe, answers, pages of shares) each queue behind thousands of one-message lanes at the overloaded home, and while the
home is busy every request that names the firm gets 429, even beside a branch that has the rights.

Unchanged Tidewater, on 64 kernels. The largest firm's kernel has a node of its own, which stands for one small machine of many: it is held,
by SIGSTOP and SIGCONT every few milliseconds, to 2.5 times the CPU that an average kernel needs. The same market is traded twice, split by
hand and then cold. Both the rate and that node's CPU come from a measurement. Needs target/release/tidewater. CRANK_PORT moves the ports.
