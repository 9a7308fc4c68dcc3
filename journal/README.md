# Journal

One entry per design decision: the problem, the options with their measurements, the failures and the choice.
Figures describe the code at the time of the entry. The [manual](../README.md#documentation) describes it today.
A last section named "The design in release 0.5.0" has the formulas and details that the manual leaves out.

## Learning and credit

| Entry | Subject |
| --- | --- |
| [Version 4 of the smoothed rule](settlement-rule-4.md) | Pay that does not depend on who shared a step, when a score counts, and the formulas |
| [Independent visits](independent-visits.md) | A visit that depends only on its own member, and what the varying batch costs |
| [Reported lengths](reported-lengths.md) | Why a reported length raises a size instead of the pay |
| [Limits of the evidence](label-test-limits.md) | The label threshold, joiners, each task kind, and the evidence that the ledger cannot hold |
| [One interpretation per row](one-interpretation-per-row.md) | One policy for all readers, the rejected options, and what remains |
| [Flat parameters](flat-parameters.md) | Running an ordinary `nn.Module` from one weight vector |
| [Veto precision](veto-precision.md) | Float64 probe gradients, and float32 passes with a measured margin |
| [Incentives](incentives.md) | Why random labels were paid after convergence, and the learning-rate decay against it |
| [Convergence](convergence.md) | When training pauses by itself, and which version is the best. **Partly superseded** by [resumption without a quorum](resumption.md). |
| [Resumption](resumption.md) | Resuming without a quorum, retrying failing members, and the end of group scheduling |
| [Automatic quotas](automatic-quotas.md) | Growing a small cooperative's batch to the noise floor |
| [Stopped training](stopped-training.md) | Reporting members and tasks that no longer train, and what the losses cannot show |
| [Skills without a task](skills-without-a-task.md) | A ridge regression outside the model, and why its projected rule leaves out the whole encoder |
| [Task rules](task-rules.md) | Omitting a task, exact totals, and why a total alone stalled training |
| [Trials](trials.md) | Measuring a draft outside the step, what a protected node discloses, and how far the estimates are off |
| [Projected rules](projection.md) | Removing a skill's direction from an update, its noise and rounding, the margin that deadlocked, and what still leaks |
| [Profile cost](profile-cost.md) | Fewer contributions for a member with many probe samples |
| [Pay limits](pay-limits.md) | Discounts and the rate limit, their ablation, and what they cost honest members. **Partly superseded** by the [label test](label-test.md) and the [continuous settlement](continuous-settlement.md). |
| [Strategies against the limits](strategies-against-the-limits.md) | Forged activations, collusion, reported digests, and what a lag costs |
| [Pay with periods](period-pay.md) | Why early and long periods underpay, the bounds on them, and one budget for all distant members |
| [Sample inspection](sample-inspection.md) | Finding repeats from activations, and the earlier test for wrong labels. **Partly superseded** by the [label test](label-test.md). |
| [Label test](label-test.md) | Finding wrong labels from one dot product, for protected members too |
| [Label smoothing](label-smoothing.md) | What it gains, and why it is not the default |
| [Protected contributions](protected-contributions.md) | Shares without a modulus, session keys, and scores from dot products. **Partly superseded** by [16-bit shares](16-bit-shares.md) and the [noise floor](noise-floor.md). |
| [16-bit shares](16-bit-shares.md) | The unit, the mask's shape, norms below the rounding error, and a disclosure through the sum's last digits |
| [Custodian](custodian.md) | One answer per step, processes instead of threads, and why no seeds are sent ahead |
| [Sampled probe checks](sampled-probe-checks.md) | How a protected node checks the service's probe results with 4% of its CPU time |
| [Fingerprints](fingerprints.md) | Detecting a dropped or doubled update without storing updates |
| [Member keys](member-keys.md) | Which edits are signed, what a node remembers, and replacing lost keys |
| [Signed checkpoints](signed-checkpoints.md) | Where entries are hashed, attestations instead of a log, and the origin of the service's key |
| [Member recomputation](member-recomputation.md) | Previews and entry verification from a member's own data |

## Ledger and API

| Entry | Subject |
| --- | --- |
| [Locking the control log](log-lock.md) | Why edits wait for a model change only after a first conflict, and how a dead holder's lock ends |
| [Replaced checkpoints](replaced-checkpoints.md) | Cosigning replaced checkpoints, so that no member can prevent a cosignature |
| [Control log](control-log.md) | Ordering edits and steps when any transaction can execute twice |
| [Step store](step-store.md) | Segments with snapshots as the only index |
| [API operations](api-operations.md) | One table instead of four, and the import cycle that remains |
| [Snapshot deltas](snapshot-deltas.md) | Storing only the control state's changes, and reading totals without it |
| [Four thousand members](large-cooperative.md) | The time of each operation, and what grew with the members |
| [Settlements on the replicas](settlement-store.md) | A digest in etcd, and what limits the member count now |
| [Format versions](format-versions.md) | Unknown against damaged data, and keeping the first release off upgraded data |
| [Replica repair](replica-repair.md) | Copying the head first and the history later |
| [etcd guard](etcd-guard.md) | Restarting etcd safely on old, empty or corrupt disks |
| [Reconfiguration](reconfiguration.md) | Changing the hosts of a running cluster |
| [etcd failover](etcd-failover.md) | Starting an election from a stalled client, and why an absent replica is not evicted |
| [Restore](restore.md) | Suspending whatever a lost change could have withdrawn |
| [Money](money.md) | Recorded decimal places, payments within the revenue, and revenues that a shell cannot change |
| [Long ledger](long-ledger.md) | Statements and exports at a million steps |
| [Service memory](service-memory.md) | Slowly filling caches, heap fragmentation and connection buffers |
| [API requests](api-requests.md) | One linearizable read per request, and msgspec bodies |
| [Webhooks](webhooks.md) | Events derived from the ledger's state, and an outbox that all API servers share |

## Fault tolerance and verification

| Entry | Subject |
| --- | --- |
| [Orchestrator failover](orchestrator-failover.md) | Overlapping failure detection, and rollback as a takeover |
| [Machine failures](machine-failures.md) | Each phase of the gap at peak traffic, warm weights and estimates, and cascades of false failures |
| [Slow processes](slow-processes.md) | One rule for a slow leader, worker or custodian, a paused API server, and a slow replica beside a dead one |
| [Cold start](cold-start.md) | Where the 27 s after a restart of everything went |
| [Member routes](member-routes.md) | Two workers per member by rendezvous hashing |
| [Visits and scorers](visits-and-scorers.md) | Hedging slow nodes and paused scorers |
| [Benchmark harness](benchmark-harness.md) | Load, partitions, power loss and recomputation without root |
| [Benchmark figures](benchmark-figures.md) | Counting bytes per visit, and a gap that shows an outage of the custodians |
| [Simulator](simulator.md) | Running production coroutines on virtual time |
| [Fault campaign](fault-campaign.md) | Faults on ten machines: 76 before optimization and 54 after it |
| [Consent and certificates](consent-and-certificates.md) | Decoding a visit's words, and where renewal and expiry are decided |
| [Minimum group](minimum-group.md) | What two model versions reveal of a step, and how small steps were withheld. **Superseded** by the [noise floor](noise-floor.md). |
| [Noise floor](noise-floor.md) | Supplementary noise instead of withheld steps, and the norm limits that hide a newcomer |
| [Library assumptions](library-assumptions.md) | Where Python, uvicorn, PyTorch and float32 behaved differently than assumed |
| [Strict fault tests](strict-fault-tests.md) | Restoring loosened checks, and running the regression tests on the release that had the faults |
| [Independent check of 0.5.0](independent-check-0.5.md) | Faults aimed at the noise floor, keys, proofs, storage, projection and pay, and a review of the changed checks |
| [Test suite time](test-suite-time.md) | Where the tests spend CPU time on two cores |

## Speed and scale

| Entry | Subject |
| --- | --- |
| [Slow and lossy links](slow-links.md) | Deadlines, reports of progress, and the share of the time for long transfers |
| [Step timeline](step-timeline.md) | Where the time of a step goes in four workloads, beside its limit |
| [Dispatch order](dispatch-order.md) | Slow members first, fewer changes of node, and what the kernel's scheduler does to 2,000 agents |
| [Critical path of a step](step-critical-path.md) | Even and odd steps on links, a bug that sent the slowest requests last, and the priorities that gained nothing |
| [Model deltas](model-deltas.md) | What a protected node receives: exact deltas, dithered probe gradients, and sending them ahead |
| [Visit types](visit-types.md) | One type for each kind of visit, and one function that builds an update |
| [Baseline](baseline.md) | The unoptimized system's rate and CPU profile, beside Flower |
| [Scoring compiler](scoring-compiler.md) | Compiling the validation loss, one sample per SIMD lane |
| [Probes on many hosts](probe-exchange.md) | One owner per probe, 16-bit gradients with an error bound, and why float32 probes lost |
| [Gradient passes](gradient-passes.md) | Compiling the encoder, trunk and probe gradients |
| [Sums per visit](sums-per-visit.md) | Deferred outer products, trunk products on four samples, and the loss gradient one sample at a time |
| [Scorer jobs](scorer-jobs.md) | Scores without a vector of updated weights, why rules stay at the multiplication rate, and priorities that gained nothing |
| [Pretrained encoders](pretrained-encoders.md) | Cached layers, adapter placement, handwritten kernels and the wait for absent nodes; why bfloat16 and curvature terms lost |
| [Cheaper products for an encoder](encoder-products.md) | The roofline of MiniLM; why 16-bit integers, bfloat16 and Winograd's inner product lost |
| [The cost of a small cooperative](small-cooperative-cost.md) | CPU time against centralized PEFT, the nodes' cache, a draw that follows the quota, and the learning rate |
| [Checking the compiler](compiler-checks.md) | Differential tests, and comparisons on real samples and weights |
| [The compiled passes on AVX2](avx2-kernels.md) | Kernel profile, SMT tuning and agent read-ahead |
| [Validation pool](validation-pool.md) | Draws from a pool, and the noise that remains in pay |
| [Sampled scoring](sampled-scoring.md) | The sampling design and subset size, by payout distance |
| [Worker speed](worker-speed.md) | The host cache, hedging delay, worker count and scheduling priorities |
| [8-bit visits](rounded-visits.md) | The codec, elements on a rounding boundary, one round trip, and why the rate did not double |
| [Fused vector kernels](vector-kernels.md) | One way to compile a pass over a parameter vector |
| [The CPU time of a visit](visit-cost.md) | Saved products, deferred trunk gradients and inline replies, each by itself |
| [Member isolation](member-isolation.md) | Requests charged by CPU time, and a budget of permanent records |
| [Overload](overload.md) | Bounded queues, the index by member, and reads on slow disks |
| [Ledger reads](ledger-reads.md) | Reads without the Raft log, edits with fewer transactions, and paced refusals |
| [Service overhead](service-overhead.md) | The CPU time and latency of requests and commits |
| [Host arena](host-arena.md) | Shared memory and one scoring queue, each change's gain, and the CPU roofline |
| [Restricted hosts](restricted-hosts.md) | Address-space limits, CPU quotas, proxies, ARM, and the storage of a local cluster |
| [Settlement rule](settlement-rule.md) | Pay in converged and paused months, the operator's adjustments, and the breakdown. **Superseded** by the [continuous settlement](continuous-settlement.md). |
| [Continuous settlement](continuous-settlement.md) | Step weights, same-step comparison, partial months and memorized rows |
| [Strategies against the settlement](strategies-against-the-settlement.md) | Short months, joiners after convergence, forced pauses, and counting near repeats once. **Partly superseded** by the [continuous settlement](continuous-settlement.md). |
| [Worker failures](worker-failures.md) | Results that outlive their scorer, forks beside a thread, and descriptor reserves |
| [Near-ties](near-ties.md) | Why the float64 replay rejected correct gradients of a max-pool, and how it decides them |
| [Collective](collective.md) | The sum between hosts, and why the slowest host limits the rate |
| [Catching up](catch-up.md) | A replayed backlog of missed samples, and its bounds |
| [Periods](periods.md) | Fresh, larger visits for distant members, one estimate, and the profile on 32 hosts |
| [Step deadline](step-deadline.md) | Closing steps without stopped nodes, and how one slow step caused the next |
| [Late members](late-members.md) | Why constant lags underpaid distant members, and alternating halves. **Superseded** by [periods](periods.md). |
| [Relay tree](relay-tree.md) | Star against tree, and the serial part of a step. **Superseded** by the [collective](collective.md). |
| [Step barrier](step-barrier.md) | A trace of one step on 256 cores, and the reorderings that gained nothing |
| [4,000 members on many machines](many-machines.md) | A step on 256 cores, the directions that each host computes, and the gaps with power loss |
| [The leader's cost](leader-cost.md) | Planning, routes and epochs at 4,000 members |
| [Member assignment](member-assignment.md) | Equal member counts against measured costs and speeds |
| [Regions and staleness](regions-and-staleness.md) | Regional routes against overlapping traversals, at 80 ms round trips. **Partly superseded** by [periods](periods.md). |
| [Step rate](step-rate.md) | The remaining distance from the roofline, with AVX-512 and with AVX2 |
| [Measurements for release 0.3](measurements-0.3.md) | Every run on one machine: other models, MiniLM, one slow member and the internet |
| [Real TCP](real-tcp.md) | The step rate when links are not simulated |
| [Measurements for release 0.5](measurements-0.5.md) | Every run beside release 0.4.0, faults, many machines and the ledger at scale |
| [Measurements behind the manual](measurement-details.md) | The full tables for pay, disclosure and scoring, and the tolerances of the checks |
| [Large models](large-models.md) | A calculation of what 100 million parameters would need |
| [One dialect per file](one-dialect-per-file.md) | Using a CSV row only if all dialects that fit its file agree on it |
| [Task files](task-files.md) | The task of a row, the units of offsets, TMX unit by unit, and indexing rates |
| [Dataset index](dataset-index.md) | Positions instead of tokens, duplicates, appends, and why compressed files are copied |
| [Exports and the dashboard](exports-and-dashboard.md) | A model class for transformers, pinned revisions, and the URL as the only selection |
| [Rules in the dashboard](rules-in-the-dashboard.md) | Uploading a probe without its other columns, and signing in the browser |
| [Quality of each task](task-quality.md) | Metrics from the held-out pass, and reading them from a long ledger |
| [Warm-up and deadlines](warm-up-and-deadlines.md) | When a worker may train, limits that follow the model, and a budget for each member's delays |
| [Model changes](model-changes.md) | One atomic commit up to a checkpoint, and which rules and weights carry over |
| [Token pay](token-pay.md) | Verified lengths and tasks in the settlement and the deadlines |
| [Language model defaults](language-model-defaults.md) | Why perplexity lagged behind PEFT, and the attention kernel's float32 error |
| [Task heads](task-heads.md) | The adapters and heads of each kind, and how they compare with centralized PEFT |
| [Task kinds](task-kinds.md) | One readout per kind, the label test for several heads, pay, and the noise floors |
| [Masked tokens](masked-tokens.md) | One mask per sample, a frozen output layer, and why it does not hide the tokens |

## Bugs

[Bugs](bugs/README.md) has one entry for each bug, by area.
[The cost of the fixes](cost-of-fixes-0.4.md) has their combined effect on the step rate.
