# A combination seed with a long outage took many minutes of CPU time

**Found by.** A run of CI's seeds: seed 65 ran for over 7 CPU minutes instead of 2 to 8 s. Fifteen seeds share a timeout of 900 s.

**Cause.** The first guess, a loop of elections, was wrong. About 2% of the seeds draw an outage of 1 to 6 minutes, which extends the active phase.
Seed 65 drew 344 s. A recovery ended that outage after 20 s, but all features ran on at their full rate until 388 s, and each commit costs the checkers
time in proportion to the number of entries. Interrupted restores left 43 suspensions meanwhile. The final `garbage resume` of each read a backlog of
187,000 locations, and took 7.7 simulated seconds. The product did not loop.

**Fix.** In the simulator. If another fault ends the long outage, the extension ends too. Otherwise each feature acts about once in 5 s between the end of
the normal phase and the last 10 s of the outage. The outages keep their durations, and both of their ends keep the full load.

**Cost.** This makes about 2% of CI's fixed seeds weaker, which [a second reader](review-of-changed-tests-for-0.3.1.md) did not find justified. So it is an option that only those seeds use, and every other run keeps the full rate.
One range of fixed seeds had exceeded its 900 s at that rate. The option should go once the checkers' cost no longer grows with the entries. Seeds without a long outage do not change.

**Tests.** None of its own.
