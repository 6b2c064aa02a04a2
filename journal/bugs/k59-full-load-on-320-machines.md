# The full load collapsed on 320 machines (K59)

**Fixed.** At c45a34cd, 79,000 of 134,000 trades a second settled. At `520cdd7d` all settle on those machines, with clearing skew or uniform trades, and three times as many with clearing skew.
[The journal](../carriers.md) has the causes and the runs. Their waits still miss the target.
