# fsspec lost the files that a program did not close

**Symptom.** DuckDB's compressed `COPY` and `EXPORT DATABASE`, and `torch.save(value, file_system.open(path, "wb"))`, succeeded and stored nothing.

**Cause.** Our own decision: a finalizer discarded its writer, so that a partial file could never replace a complete one. But correct programs rely on the finalizer.

**Fix.** The finalizer or the exit stores the file. It cannot know whether the file is complete, so the former one stays recoverable.

| Way to keep the former file | Result |
| --- | --- |
| Rename it into a directory, and remove that | The path is missing until the create, and for good after a crash |
| Put a second entry with the same locations into the trash | The replacement passes them to the garbage queue, which frees the trashed file's data |
| A new operation that replaces a file and trashes the old one | Free of copies, but the trash holds only directories, and a cluster of 0.2.0 lacks it |
| **Copy its bytes into a directory, remove that, and update the file if its version is unchanged** | Chosen. It costs one copy and three more writes, only for an unclosed writer of an existing file |

If the copy fails, or an append finds its file changed, nobody can catch the error. So the new bytes are stored beside the file, and the error names that path.

**Wrong guesses.**

- *The finalizers suffice at the exit.* By then fsspec's I/O thread has stopped and `open` is gone, and a leaked writer is never finalized.
- *An `atexit` handler suffices.* Handlers that were registered earlier, such as that of `logging`, write after it. So the work starts when `atexit` releases its arguments.
  It first runs the finalizers of the writer's owners, outermost first, or a `GzipFile` would lack its trailer.
- *A flush shows which Arrow stream has our file.* A compressed stream does not flush the buffered one below it, and the test stored an empty file. If a writer is
  open at the exit, all buffering Arrow streams are now closed.
- *Any unclosed writer may be stored.* An existing test failed: the writer of a failed attempt was finalized after the retry, and replaced it. A writer is
  now dropped if the same process has opened the path later, and has overwritten it.
- *Any failed `write` marks the file.* Libraries write the wrong type to test for text mode. A rejected argument counts only in the last call.

## Copies were read as a concatenation

With the first of three copies cut to 4 bytes, `0123456789` read as `0123012345`. A store can now name its layout. Without one, a read beyond the first object needs proof
that the objects are no copies: none has the file's size, and their first 64 KiB differ. Accepting sizes that add up is not enough, since two copies that are cut in half do that.
Refusing every such read would have broken the concatenations that 0.2.0 documented.

**Tests.** `test_fsspec_unclosed_writers.py` and `test_fsspec_layouts.py`. Four known issues of fsspec's caches and zip files were dropped, because `LocalFileSystem` has them too.

## The last three cases

**An overwrite under a full quota, or with a grant for one file, stored nothing,** where a closed writer succeeds. Only the trash copy needed new entries.

| Option | Result |
| --- | --- |
| Replace the file without a copy, as a local file system does | An incomplete writer would destroy the only copy |
| Keep the old locations after the new ones in the same entry | Programs that read locations as copies would return the former bytes |
| Exempt the copy from quotas | It does not help a grant, and lets any writer exceed a limit |
| **Keep the copied object without an entry, name it in the warning, and replace the file** | Chosen. One object lacks a file either way, but now it has the bytes that the program meant to replace |

**A writer that `os._exit` or a signal ends loses its flushed bytes.** This stays open, as a known issue with an expected failure, since a local file system keeps those bytes. For a while the test asserted the loss instead, which a review rejected. `flush` cannot simply publish: text wrappers, compressors and
Arrow call it in the middle of a file and during a failed block, so each would replace a complete checkpoint with a prefix. Even for appends it would publish half a gzip member.
Such a process has not ended successfully, and the former contents stay.

**A failed `with tarfile.open(fileobj=...)` stores its partial archive.** `LocalFileSystem` does too, and we also keep the former file in the trash. It is no bug of ours. We [changed that later](fsspec-failed-tar-block.md).
