# One resolver of links for fsspec

fsspec had a resolver for reads, one for writes and none for `mkdir`, `mv`, `rm` or listings, which caused [eight bugs](../bugs/fsspec-links.md). Now each method first gets the path without links and its entry from
`src/client/resolve_path.cc`, which also serves `resolve_path`. Writers, transactions and the order of a process's writes know only resolved paths.

| Decision | Rejected | Reason |
| --- | --- | --- |
| Resolve in C++, with missing last components and a batch | A resolver in Python above `lookup_many` | That call gives `None` for both `not_found` and `not_directory`, and it would be a second implementation |
| Resolve first, and then write | Write first, and resolve after `not_directory` | It saves a lookup, but `mv` has two paths, and a transaction must know the path before the write. Listings still work that way |
| One operation remembers the links that it has read | Search for the link by halves | That would read ancestors above the link, whose shards or grants the caller may lack. A loop now takes 50 lookups, not 39,401 |
| A listed link keeps the type `other`, and pyarrow's handler follows it | The type `file` | It would differ from `LocalFileSystem` and from the manual, and pandas would still omit a linked directory |
| `du` asks the shards for the totals and the links in one walk | Walk all entries in the client | That transfers every entry. It remains for feature versions 5 and 6, which lack the filter |

**A new danger.** `rm` and `mv` used to fail below a link, which protected the target. So `rm` omits paths below a link that it removes, does not enter a link with `maxdepth`, and `link/.` still fails.
The first version resolved `link/.` to the target, and would have removed that tree.

## Cost

Release 0.3.0's package and this one alternated three times on one cluster of three nodes, with the store in memory. All shared four cores of a machine with a load average of about 60, so a round trip took 0.2 ms, and
differences below a factor of 2 are within the noise. The figures are milliseconds: each run's median, in ascending order.

| Call | Before | After |
| --- | --- | --- |
| `info` | 0.203 / 0.25 / 0.256 | 0.182 / 0.257 / 0.395 |
| `exists` of a missing path | 0.209 / 0.241 / 0.249 | 0.177 / 0.183 / 0.288 |
| `cat_file` | 0.204 / 0.221 / 0.361 | 0.21 / 0.286 / 0.367 |
| `sizes` of 20,000 files | 15.9 / 18.7 / 38.9 | 19 / 31.4 / 31.4 |
| `ls` of 20,000 files | 21.5 / 22.2 / 40 | 31.6 / 48.5 / 49.1 |
| Write of a new file | 0.984 / 1 / 3.17 | 1.22 / 1.88 / 2.4 |
| Overwrite | 0.839 / 0.911 / 2.91 | 1.23 / 1.35 / 2.74 |
| `makedirs` of an existing directory | 0.23 / 0.247 / 0.547 | 0.184 / 0.247 / 0.269 |
| `mv` | 0.506 / 0.509 / 1.71 | 0.931 / 1.29 / 1.71 |
| `rm` | 0.25 / 0.282 / 0.566 | 0.58 / 0.587 / 0.804 |
| `info`, below a link | 1.11 / 1.18 / 3.37 | 0.468 / 0.807 / 1.05 |
| `exists` of a missing path, below a link | 1.06 / 1.23 / 1.95 | 0.621 / 0.82 / 1.29 |
| `cat_file`, below a link | 1.15 / 1.27 / 2.7 | 0.909 / 0.921 / 1.22 |
| `sizes` of 20,000 files, below a link | 25854 / 29830 / 57424 | 94.3 / 102 / 105 |
| `ls` of 20,000 files, below a link | 37.1 / 37.6 / 40.7 | 45.6 / 46.2 / 50.2 |
| Write of a new file, below a link | 2.17 / 2.2 / 2.68 | 2.17 / 2.86 / 3.92 |
| Overwrite, below a link | 2.01 / 2.72 / 4.43 | 2.1 / 2.95 / 4.07 |
| `makedirs` of an existing directory, below a link | fails | 0.303 / 0.596 / 0.916 |
| `mv`, below a link | fails | 2.97 / 3.94 / 9.74 |
| `rm`, below a link | fails | 1.15 / 1.49 / 1.98 |
| `ls` of 20,000 links | 79.9 / 80.5 / 93.4 | 194 / 254 / 281 |
| `sizes` of 20,000 links | 15720 / 23982 / 33773 | 117 / 137 / 171 |
| `du` of 500,000 files | 11.1 / 14.2 / 25.9 | 14 / 25.2 / 38 |
| `du` of 20,000 links | 1.89 / 1.9 / 2.23 | 70 / 115 / 118 |

- Without links, reads take the same requests. `open` for writing takes one more round trip, for its [check](../bugs/fsspec-refusal-after-open.md). `rm` and `mkdir` take one more lookup, and `mv` two.
- `sizes` below a link takes 3 to 5 times as long as elsewhere, not over 1,000 times: a batch that fails, and one that resolves.
- `ls` and `du` of links were fast because they were wrong. Each link costs two lookups of a batch.
- `ls` of files only seems slower. The benchmark drops the result before the cycle collector would visit it, and the search for links now starts that collection. With a caller that uses the result, it took
  73 to 79 ms of CPU time before, and 66 to 83 ms after.

## The model test

`test_fsspec_link_model.py` makes 250 random calls for each of 8 seeds, on both file systems. With one fix undone at a time, this many seeds failed:

| Undone | Seeds |
| --- | --- |
| A dangling link is no pattern | 5 |
| A listed link has its target's size; `du` counts it; a writer follows a last link | 8 each |
| `symlink`, `rmdir` and `rm_file` resolve ancestors | 4 |
| `makedirs` accepts a link to a directory | 1 |
| `touch` follows links | 5 |
| An overwrite keeps the mode | 7 |
| `mv` resolves its destination | 3 |

It did not notice an `rm` with `maxdepth` that lists below a link, since the omission of such paths still protects them. Outages, transactions and pyarrow have tests of their own.
In 100 seeds the one difference was the model's: `shutil.rmtree` fails on a path through a link that it has just removed.
