# A stale unclosed fsspec writer replaced newer data

**Symptom.** A tester, a model, ran 60 programs on `LocalFileSystem` and on Ridgeway. Once [finalizers stored their writers](fsspec-unclosed-writers.md), a forgotten writer
replaced what `mv`, an append or another process had published since, and recreated removed files. The writers of forked `DataLoader` workers were lost without a message.

**Cause.** A local `open` binds a writer to an inode. Ours was bound to a path, and replaced whatever it found there.

**Rule.** An unclosed writer takes effect as if at its `open`. It replaces only the contents that it saw then, or that its process has stored since. It follows its process's
`mv` and `rm`, and the appends of one process join in the order of their `open`. Otherwise its bytes are stored beside the file. Each `open` for writing costs one more lookup.

| Option | Result |
| --- | --- |
| Compare the modification time with the time of `open` | No lookup, but clocks differ, and `mv` keeps the time |
| Compare versions | `touch` would count as a change. So the size and the locations are compared |
| Store the pending writers before `mv`, `rm` or an append | The program may still write to them, or fail |
| Only compare, and merge no appends | An unclosed header and closed rows end as two files, neither of them right |
| Let `close` follow a rename too | A block that moves the former file to a backup would overwrite that backup |

**Wrong guess.** *A writer may always replace what an earlier one has stored.* The earlier one may have been closed after the last write of the unclosed one, and is then newer.

## Other endings

- Forked workers of `multiprocessing` end with `os._exit`, but run `multiprocessing.util.Finalize`. That precedes the join of their threads, so our finalizer joins them first.
  It finalizes only `io` wrappers, because an inherited object's finalizer could damage the parent's files.
- Thread pools refuse work at the exit, and asyncio resolves names in one. fsspec's loop now gets an inline executor then. Only a mock store was tested.
- A warning to a `sys.stderr` that was itself a stored writer ended the loop over the writers.
- `sys.exit(0)` and `GeneratorExit` end the blocks of successful programs, but also follow a signal or a consumer's error. We first counted such a block as unclosed. That was wrong: with a SIGTERM handler that calls `sys.exit(0)`, a tester's `put_file` replaced a good file with 4 MiB of 30 MB. Such a block stores nothing, as in 0.2.0.

**Open.** The trash copy and the sibling both need a new entry, which a quota or a grant can refuse. The object is then kept and named; the fix is an operation that replaces and trashes on the server.
A failed `TarFile` block makes no call on its file, so it looks like a success. A signal loses flushed bytes, because `flush` stores nothing.

**Tests.** `test_fsspec_write_order.py` and `test_fsspec_process_exit.py`.
