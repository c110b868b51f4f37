# Small faults of hosts, commands and fsspec

| Fault | Rejected | Chosen |
| --- | --- | --- |
| A key with 400,000 dots overflowed the TOML parser's stack | A limit for each line: inline tables in arrays nest across lines. A limit on all dots: seeds have thousands | At most 256 dots outside strings and comments |
| The cuts of four killed backups blocked further ones for 60 s | A short expiry, which fails a backup that a slow disk delays. Always evicting the oldest, which fails a running one | When a replica has four cuts, a new one replaces one that has missed three keep-alives. The command pins again for up to 5 s |
| The package lowered a larger `rmem_max` | An earlier file name in `sysctl.d`, which still overrides a value that was set at run time | The unit runs a script that only raises it |
| Replicas in containers of one machine got no warning | A warning for any shared kernel, which every local cluster would get | The same boot id with different host names |
| A nested version 1 cgroup was ignored | Parsing `mountinfo` | The longest suffix of the cgroup's path that exists, and its ancestors. That also works where a container has mounted only its subtree |

## fsspec's speed

`ls` and `glob` built a dictionary with locations for every entry, even to return only names, and `sizes` made one request for each path.
These are the times now, over those of the client's own `list`, `walk` and `lookup_many`, for 200,000 files (`sizes`: 4,096). Each is the best
of three calls. The host had a load average above 50, and the two runs differ accordingly.

| Call | fsspec 2026.9 | fsspec 2022.11 |
| --- | --- | --- |
| `ls(detail=False)` | 0.9, 1.1 | 1.0, 1.0 |
| `sizes` | 1.2, 1.3 | 1.1, 1.3 |
| `glob("/data/*.tar")` | 1.2, 2.1 | 1.5, 2.0 |
| `glob("/**/*.tar")`, while each path was rebuilt from the caller's spelling of the root | 2.4 | 2.9 |
| The same, with canonical paths passed through | 1.2 | 2.2 |

That table missed the common case. `glob("/datasets/*/manifest.json")` still listed every dataset in full. `glob` now matches one component at a time, with
either version's pattern rules, and looks up a literal one in a batch. Over the client's own calls, with 2026.9 and 2022.11: that pattern 1.2 and 1.4, `*.tar` 1.1 and 1.1,
and `**/*.tar` 1.8 and 1.2.
