# An ignored TSV column trained, and valid multi-line CSV was refused

**Found by** the second independent tester of clients (a model).

**Symptom.** With a masked-token task, lines of a quoted `internal_note` cell became samples. A CSV file with multi-line texts was refused as mostly invalid.

**Cause.** The reader distrusts a quoted record if two of its lines are examples by themselves. With a masked-token task, almost every line is.

**Fix.** Only lines with a valid label count. A TSV record is invalid if a wrong choice between its quoted and plain readings could turn an ignored
column into text. Always preferring the quoted reading was rejected: in plain TSV, two stray quotes would put the notes between them into a text.

The independent reviewer (a model) showed that the first fix let two stray quotes in an unquoted CSV file join notes into a text. Such a record is
invalid again if its delimiters do not look like punctuation.

The tester's leads gave four smaller fixes. A CSV file that was empty when its layout was read is no longer read as plain text. A task is found
behind a symbolic link into a partition, and behind a byte order mark. An empty argument no longer enrolls the working directory.
`tests/data/test_file_problems.py` and `tests/member/test_enrollment.py` cover these.

**Test.** `tests/data/test_multiline_records.py` includes random quoted and plain files.

**Cost.** With a masked-token task, an earlier index of CSV or TSV files is rebuilt once. Its row order is kept for verification.
In a growing file without labels, the rows after an unclosed quote in CSV or in an ignored TSV column wait for another quote, or until the file has been idle for an hour.
