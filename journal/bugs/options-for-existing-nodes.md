# Options that existing nodes ignore

A tester, a model, found that `cluster start --pin` and `host configure --failure-domain rack-2` exit with 0 on existing nodes, change nothing and say nothing. Only
`--credentials` printed a note.

| Option | Result |
| --- | --- |
| Fail if an option differs from the stored value | Not built. The manual says that the options apply to new nodes only, and that an operator changes a node by editing `node.toml`. A boot script that repeats its `host start` after such an edit would then start no node |
| Rewrite `node.toml` | Not built. It would undo that edit |
| Print the note for every such option | Chosen |

So the exit status is still 0 here. The command has done what these options are documented to do. A value that equals the default prints no note.

## The command now fails

A script could not tell that its option had no effect. The command now compares each given option with the `node.toml` files, after it has configured the new nodes. If no node has the value, it
still starts the nodes, so that a boot script with an outdated option causes no outage, and then exits with an error. If only some nodes differ, as after an addition with other options, it prints a note.
A repeated command prints nothing. The bootstrap marker now records the replica count; with an earlier marker, or on a host that has only joined, `--replicas` is not checked.

**Cost.** A script that repeats an option after an operator has changed that key on all nodes of the host gets an error status. **Tests.** `test_unapplied_options.py`.
