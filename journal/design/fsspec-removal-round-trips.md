# The round trips of fsspec's `rm` and `mv`

Following [links among a path's ancestors](../bugs/fsspec-links.md) gave `rm` one lookup, and `mv` two more. Most paths have no link.

- **`rm` of one path tries the delete first.** Below a link that is refused and changes nothing, and only then is the path resolved. The error need not be `ENOTDIR`: a grant or a seal above the link can refuse it first.
  A list is still resolved first, since it can name a link and paths below it.
- **`mv` resolves both sides in one batch,** whose entries also say whether the destination is a directory. It cannot try the rename first, which would replace an empty directory instead of moving into it.

The table has the median latency in µs of 400 calls, in three alternating runs on a busy host, with data and store on tmpfs.

| | 0.3.0 | Before | Now |
| --- | --- | --- | --- |
| `rm` | 416, 304, 399 | 771, 537, 720 | 317, 278, 301 |
| `mv` | 783, 570, 917 | 957, 953, 1,302 | 559, 577, 832 |
| `rm` below a link | Failed | 1,259, 925, 1,398 | 1,543, 1,269, 2,059 |
