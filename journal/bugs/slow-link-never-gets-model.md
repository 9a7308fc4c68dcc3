# A node on a slow link or a slow disk never trained

**Found by** the independent tester of the training step (a model).

**Symptom.** A protected node with 2 Mbit/s trained in every step until its agent restarted, and never again. A node that computed for more than about 1.5 s plus nine typical visits never trained at all.

**Cause.** The timeout followed the completed visits. The whole model took longer, a late visit measured nothing, and the model was outdated by the next attempt.

**Fix.** A timeout counts from the latest progress of a transfer. The worker also measures a reply that arrives after its visit has closed, if the node was not silent, and gives the member's next visit that time.
An agent whose last reply blocked its event loop computes the next on a thread, so that it answers pings. See [slow links](../slow-links.md).

**Tests.** `test_node_that_needs_seconds_for_the_whole_model_trains_in_every_step_after_restarts` and `test_node_that_computes_for_many_typical_visits_trains_in_rarer_visits`.
