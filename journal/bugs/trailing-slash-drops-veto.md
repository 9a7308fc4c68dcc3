# A trailing slash turned a veto into an empty success

**Found by** an independent tester of clients (a model).

**Symptom.** `PUT .../profile/` got 307 without a body, so curl printed nothing and exited with 0. The profile was unchanged.

**Cause and fix.** Starlette redirects such paths by default. That is now off, and the answer is a 404 problem.

**What failed.** Turning the redirect off also removed that of `/dashboard`, which now has a route of its own.

**Test.** `test_path_with_a_trailing_slash_gets_a_problem_instead_of_a_redirect`.
