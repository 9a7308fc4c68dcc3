# Permitted uploads failed, and their retries used up the budget

**Found by** the independent access tester (a model), as two leads.

**Symptoms.** A validation pool of the documented 1,048,576 examples got 503 after 60 s. By the code, each retry of a skill was charged to its member again.

**Cause.** The deadline ignored the upload's size. The budget counted attempts, although an asset is stored once.

**Fix.** The deadline and the client's timeout grow by 3 s per MB. Such a pool was then stored in 101 s on loaded cores. Each server charges a repeated asset once.

**Test.** `test_deadline_of_an_upload_grows_with_its_size` and `test_retried_asset_counts_once`.

**Cost.** A large upload to a hung server fails over later.
