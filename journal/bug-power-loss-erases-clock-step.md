# A power loss just after a clock step stops the writes of running clients

**Found by** simulation seed 304870 on b785a15, the only failure of 20,000. **Open;** no fix has been tried.

**Symptom.** After the faults had ended, each `restore_tree` timed out. The first guess, a livelock of concurrent restores, was wrong: no write
reached the log.

**Cause.** Two of three clocks jumped months ahead, and the issue time followed by 84 days. Clients learnt it. Then all nodes lost power, and restarted
with the earlier issue time, presumably because the controller had not stored the step yet. A leader refuses a write that is dated over 24 hours ahead, and a
client ignores an earlier time for 3 minutes.

**Options.** A replica could adopt the date of a logged write, but a client could then push the issue time forward, and the write may not be logged.
Or the client could adopt a time that is over 24 hours earlier. That needs an argument for its writes in doubt.

**Test.** `ClockScenarioTest.ClientWritesAfterAPowerLossErasesAClockStep` expects the failure, and that writes resume after 3 minutes.
