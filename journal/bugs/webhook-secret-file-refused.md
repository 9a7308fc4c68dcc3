# `verify_request` refused the content of the secret file

**Found by** the independent tester of other projects' bug reports (a model).

**Cause.** The file ends with a line feed.

**Fix.** `decode_secret` strips white space and a byte order mark.

**Test.** `test_receiver_accepts_the_content_of_the_secret_file`.
