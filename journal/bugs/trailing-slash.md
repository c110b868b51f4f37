# A trailing slash

**Problem:** the client removed a trailing slash, so `mv --replace FILE /archive/` without that directory
created the file `/archive`, and a loop of such commands lost all files but the last.

| Option | Result |
| --- | --- |
| The client looks the path up before it writes | Not atomic: the entry can be replaced in between |
| The slash stays in the request's path | Routes, locks, grants and the cache all rely on one form of a path |
| A flag in the request | **Chosen.** It shares a byte with an existing flag, and is 0 in the logs of 0.1.0 |

One flag serves both paths of a rename, since a slash on either requires the source to be a directory. A
lookup does not send it: the reply has the entry's type, so the client's check is atomic, and one cache entry
serves both forms.

The comparison with a local file system first failed on a rename of `/b/c/file/` to `/b/c`. The expected
order was `ENOTDIR` before `ENOTEMPTY`, but Linux 7.3 returned `ENOTEMPTY`. POSIX allows either, so the test
adds no slash when the destination is an ancestor.

A final `/.` counts as a trailing slash. Linux also refuses `rmdir` and `rename` of such a path, but here `.`
components have always been ignored.
