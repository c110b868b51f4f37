# The simulator's environment

## Problem

A crash must be able to land between a background task's write and its sync, but the task is blocking code and the
simulator has one thread.

## Options

| Option | Verdict |
| --- | --- |
| A thread or fiber for each lane | Not built: a context switch for each disk call, and stacks to unwind at each crash |
| Fail every disk call after the Nth | Not built: the task sees errors that a real crash never shows, and may abort on them |
| Copy the disk image at the Nth mutation, let the task finish, then restore the copy | Chosen. A disk is a value of a few KiB, and only a crash pays for the copy |

The same crash point works inside blocking start-up code, so the log's test also crashes during recovery.

## Other choices

- Unsynced blocks and directory operations survive independently, with a probability drawn for each file and crash from
  0, 0.5, 0.9 and 1. A fair coin almost never keeps all blocks but one.
- A kill keeps unsynced data in the page cache, and a later power loss can still drop it. Recovery must therefore sync
  what it read.
- Handlers take no virtual time and there are no kernel queues. The simulator checks safety and liveness; overload and
  isolation need real processes.

## Measured

Echoing 100-byte peer messages costs 217 ns a message with 5 machines and 220 ns with 1,000 (one run each, one core of a
shared 32-core VM). The log's crash test, 1,000 seeds of 20 restarts, takes under 3 s, and fails with
`RIDGEWAY_BUG=log_skips_sync`.
