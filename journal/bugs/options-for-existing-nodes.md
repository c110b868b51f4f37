# Options that existing nodes ignore

A tester, a model, found that `cluster start --pin` and `host configure --failure-domain rack-2` exit with 0 on existing nodes, change nothing and say nothing. Only
`--credentials` printed a note.

| Option | Result |
| --- | --- |
| Fail if an option differs from the stored value | Not built. The manual says that the options apply to new nodes only, and that an operator changes a node by editing `node.toml`. A boot script that repeats its `host start` after such an edit would then start no node |
| Rewrite `node.toml` | Not built. It would undo that edit |
| Print the note for every such option | Chosen |

So the exit status is still 0 here. The command has done what these options are documented to do. A value that equals the default prints no note.
