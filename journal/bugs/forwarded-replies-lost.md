# A follower dropped the slow replies to forwarded writes

Found by the code review, a model, by reading.

**Symptom.** In the simulator, at 4,000 forwarded frames/s and replies after 320 ms, writes got no reply.

**Cause.** A follower forwards up to 5,000 frames/s, and kept the origins of only the last 1,024. A write may take 450 ms.

**Fix.** An origin stays for at least 1 s. The forwarding budget bounds their number to about 5,600.

**Test.** `forwarded_reply_test.cc`.
