# The tail of `peak`

**The question for a borrowed machine of 32 cores.** At 750,000/s, what do the lookups that take over 2 ms wait for, and does removing each cause
bring every window within the SLO? The development machine is shared with compilers, so it cannot show a p99.
