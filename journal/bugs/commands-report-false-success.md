# Commands and procedures exited with 0 without doing their work

Found by testers of release 0.2.0, all models.

## Repeated options

**Symptom.** `credentials revoke --serial A --serial B` left A valid. `find --server 17 --server 18` and `restore --path A --path B` omitted the first value.

**Cause.** `Command::AddParsed` accepted any number of occurrences, because `--location` needed that. Integers, numbers and optional texts are built on it, and their
parsers overwrite one variable. A flag had the same fault through CLI11's `--flag=false`.

**Fix.** An option takes one value unless it is declared as a list, and a flag takes none. The test reads every option of the three programs from `--help`, so it covers
new options too. A new list option fails it until someone has confirmed that its parser accumulates.

**Rejected.** Making `--serial`, `--server` and `--path` lists. Each needs its own rule for a failure after the first value, and the next option would have the bug again.

## Procedures

**Symptom.** The catch-up of an imported file system deleted the old paths of 100 renamed files after `import` had failed before their new paths.

**Cause.** The tests ran each block under `bash -euo pipefail`, which the manual did not print.

**Fix.** The commands of a procedure are joined with `&&`, and files replace its pipes. `test_procedure_errors.py` runs each block in a plain shell with mocked programs,
lets each call fail in turn, and expects no later call and a failure status.

**Rejected.** `set -e` at the top closes the terminal into which the block is pasted. In a subshell, bash ignores it as soon as the block is the condition of
`if` or `until`, which is how one automates "repeat until it exits with 0".

## Inputs that cannot be told from mistakes

The default was to accept each of these. Now the operator states what the program cannot know.

| Input | Looks like | Now |
| --- | --- | --- |
| The empty pipe of a killed `export` | The export of an empty directory | Needs `--allow-empty` |
| A mistyped serial from before checksums | A correct one | Needs `--unchecked`, unless a node uses it |

An input counts as empty if it has neither a record nor a CSV header. A test for zero bytes would accept `echo "$(ridgeway export /a)"`. Exempting `--update` would have kept
the old procedure for a storage server working, but that procedure had the bug: a crash of its Python program gave an empty pipe and the status 0. `export` still writes its
opening brace into a regular file at once, so `--allow-empty` is safe for such a file.

`garbage resume` now looks its reason up. The function below it stays idempotent, because `restore` repeats it.

## `cluster add` after a removal

The opposite fault: it did its work and failed, because it waited for every directory's node to appear in `status`, which omits removed nodes. It now asks such a node for
its id, and the controller whether that id is removed. A first version took "no member" for "removed", but a joining node is no member either, and a node that a recovery
has revoked joins again and must be awaited. So `NodeMembership` has the field `is_removed`.
