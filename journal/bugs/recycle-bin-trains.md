# A file in a share's recycle bin kept training

**Symptom.** A file server moved a deleted file to `#recycle` within the listed directory. The agent indexed it there and trained on it.

**Cause.** Only names that begin with `.`, `_` or `~$` were skipped.

**Fix.** Directories and patterns also skip the trash and snapshot directories of Synology, QNAP, Windows, NetApp, Samba and Nextcloud, in any letter case. A path that names such a directory is still read.
`Trash` is not in the list, because data sets use it as an ordinary name.

**Test.** `test_file_that_a_file_server_moves_to_its_trash_is_removed`.
