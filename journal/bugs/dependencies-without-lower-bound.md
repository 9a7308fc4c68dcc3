# Permitted versions of msgspec and typer did not work, and the manual excluded the installed etcd

**Found by** the independent tester of libraries (a model). With msgspec 0.19 a node passed its preflight and never trained, and with typer 0.18 the commands crashed.

**Cause.** Neither had a lower bound. The manual required etcd 3.5, although 3.4 is supported and Debian 12 installs it.

**Fix.** The bounds are msgspec 0.23 and typer 0.19, with which the tests of the commands and of API errors pass. The manual names the versions that the installer accepts.

**Test.** `tests/cli/test_dependencies.py`. No test installs the lowest versions.
