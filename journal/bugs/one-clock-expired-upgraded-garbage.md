# One clock ended the delay of garbage from before the upgrade

Found by a tester of the clock fixes, a model.

## How it showed

A location that feature version 4 had queued with a delay of one day was delivered after 10 s. A host whose clock was two days ahead had
started first in the upgrade of two domains, or had joined afterwards.

## Cause

The old timestamps have `wall_time_us` 0, so only the issue time was checked. A host that has a shard's majority can advance that alone.

## Fix

The issue time of such a timestamp also serves as its wall time, so the lower bound of the clocks must pass it by the delay. If it is in the
future, the queue needs a new timestamp. Stored data and the result of logged commands are unchanged.

## Test

`GarbageQueueTest.TimestampWithoutWallTimeDoesNotExpireByIssueTimeAlone`.

## Cost and limit

Old locations also wait while their leader hears no other host. A timestamp that the old release dated too early, because its issue time
lagged after an outage, stays too early.
