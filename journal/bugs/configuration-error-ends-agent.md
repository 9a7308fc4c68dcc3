# Some mistakes in a saved configuration ended the running agent

**Found by** the second independent tester of clients (a model), with the path `~data/x`, a host with two periods, and a partly copied model.

**Cause.** The agent waited for a correction only after its own errors and those of the operating system. Libraries raise others.

**Fix.** It waits after every error, and logs the traceback of an unexpected one. Converting each library's errors was rejected, because a custom model can raise anything.

**Test.** `test_running_agent_obeys_each_saved_configuration`.

**Cost.** A defect in the agent now causes a logged retry instead of an exit.
