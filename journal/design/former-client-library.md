# An upgrade keeps the former client library

The package `ridgeway` 0.2.0 owns `libridgeway.so.0.2`. dpkg deletes each file that the next version lacks, so a release with another SONAME would stop
every linked program at its next start, on all client machines.

| Option | Result |
| --- | --- |
| A package for each SONAME, as Debian's policy has it | Does not help for 0.2, whose file belongs to `ridgeway`. The documented `apt install ./ridgeway_VERSION_amd64.deb` would fail for a missing second file |
| Ship the former library too, built from the history | Each package build needs a full clone and a second compilation |
| Keep the former ABI with symbol versions | Types and inline functions of the headers are compiled into the caller, so it needs a translation layer for the whole API |
| `preinst` saves the file, and `postinst` restores it | The file is missing in between, and for good if the upgrade is interrupted. A job that starts then fails |
| `preinst` diverts the file without renaming it (chosen) | dpkg deletes the diverted name, which does not exist, and forgets the file. It is never missing |

`postinst`, or `postrm` after a failed unpacking, removes the diversions. Otherwise a rollback would install its library under the diverted name.

The price is that no package owns a kept library. `postrm` deletes it with the package. Its dependencies stay installed only because the new package has
the same ones, so a release that drops one of the client's libraries must keep it in `Depends`.

The tests run the real dpkg, maintainer scripts and loader in an overlay of the root directory. `dpkg --root` with scripts outside the chroot would have created
the user `ridgeway` on the test machine.
