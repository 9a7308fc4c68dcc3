# The dashboard stayed blank after its files were refused

**Found by** CI, once: the sign-in form stayed hidden for 120 s in `test_revocation_and_sign_out_remove_all_data`.

**Cause.** A page load is 25 requests without a token, and an address may send 20 per second in bursts of 300. Beyond that, the server answered 429.
A browser runs no module if one import fails and never retries it, and only the modules made anything visible. Loading the page in a loop reproduced it:
the 20th load, after 10.6 s, had 6 refused files and no form. The CI run kept no response log, so this cause is inferred for that run: the failing test is late in its module, and loads the page three times.
Users behind one proxy or NAT share an address, so a single client with an expired token could blank the page for all of them.

**Fix.** Beyond the limit, the dashboard's files are delayed by a second, like the health check, but not refused. They are served from memory, so a flood gains nothing by requesting them.
For every other cause, the page's HTML has a visible loading message, and an inline script reloads the page if a module or the style sheet fails. The security policy admits that script by its hash.

**Rejected.** A higher limit only moves the failure. One bundled file needs a build step, and can still fail to load.

**Tests.** `tests/api/test_dashboard_loading.py` and `tests/api/test_anonymous.py`.

**Cost.** The files have no ETag any more, so each load transfers their 80 KB.
