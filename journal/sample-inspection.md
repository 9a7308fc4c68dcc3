# Sample inspection

**Partly superseded** by the [label test](label-test.md). The detection of repeats and copies remains.

## Problem

A modified node can report any size and digest. The service sees only activations, and they change with the model.
Workers keep no state about a member, entries must stay small, and the orchestrator has about 2 ms per step to spare.

## Recognizing a sample under a later model

Cosine of a row with its own activation 32 to 96 steps earlier, in steps 100 to 200 (5th percentile), against that with the nearest
different row of its class in steps 400 to 600 (95th percentile):

| Representation | Synthetic | CLINC150 |
| --- | --- | --- |
| Normalized activation | 0.79, 0.90 | 0.94, 0.93 |
| Whitened | 0.86, 0.75 | 0.96, 0.91 |
| Minus the running class mean | 0.82, 0.68 | 0.92, 0.85 |
| **Both** | 0.85, 0.60 | 0.94, 0.84 |

Raw activations do not separate the two. The threshold is 0.88, on 256 sign bits in 16 hash tables, so a lookup's cost does not grow with the history.
On CLINC150, at most 4% of an honest member's samples match another member's, and 3% the validation pool; a finding needs 30%.

The class means also test labels without logits: a correctly labelled sample is nearer to its own mean than to another label's. Validation samples of
the same task give the expected rate, so a task that the model has not yet learned discounts nobody.

Signatures are a cache. Only counts enter the entries, from which the audit derives the discounts. With the norms they add 7 compressed bytes per entry.

## Wrong guesses

- 1,024 sketches per step were estimated at 1.5 ms, and took 4. With 512 and twice the window, the lookup takes 2.6 ms of CPU on a saturated machine, after the next
  plan is sent. Evidence, standings and discounts take 0.8 ms more at 400 members and 1.4 ms at 2,000. A worker spends 0.08 ms per visit.
- The method was expected to carry over to MiniLM. With the pretrained dropout it found 19% of repeats and 9% of validation texts: the 5th percentile of true
  pairs is 0.55, below the 0.68 of false ones, and less whitening does not help. Without dropout it finds 98% of both, with 2% false matches, at the initial weights.

## Discounts without evidence

Version 0.2 discounted honest members in three ways. Only the inspector changed, so the audit's arithmetic and all formats are the same.

- **Unknown class means.** A new inspector's means were zero, so every label of its first step failed. On CLINC150 all 13 members got 99% in step 4, and every
  failover recorded the same failures. An untested label now counts as exactly chance, with no expected agreement.
- **Too few samples.** At 400 members a member has about one sketch per step. Its first evidence now waits for 24 sketches, or for a shortfall of 3 standard deviations.
- **The second pass.** Ages were compared with the median, which is the whole window until most members start their second pass. A member with 1,400 distinct rows
  among three with 4,000 lost 32% over 200 steps, and now nothing. A sighting records its node and pass. A recurrence in another pass is free unless the member's
  rows also recur within passes. A small dataset is now limited by its quota and size discount alone.

Replayed sketches of three 400-member runs of 60 steps, each with 20 members that have random labels:

| First evidence | Honest members ever discounted, of 1,140; the largest discount | Steps of pay for random labels |
| --- | --- | --- |
| Version 0.2 | 15; 99% | 27.9 |
| At once, without unknown means | 7; 92% | 31.4 |
| After 16 sketches | 4; 95% | 32.3 |
| After 24 | 3; 59% | 34.7 |
| After 24, or at 2.75 standard deviations | 4; 97% | 32.0 |
| **After 24, or at 3** | 3; 59% | 32.4 |

Most of the cost comes from the first fix: the failed first step had also counted against random labels.

Percent of a clean member's pay before and after, with the narrow model and 13 strategies. Lists have one value per seed.

| Member | Text, steps 0-300 | 100 members, 0-500 | 400 members, 0-500 |
| --- | --- | --- | --- |
| Random labels | 0, 0, 0 to 0, 0, 0 | 0 to 1 | 6, 8 to 7, 7 |
| The same with `max_skill_loss` | 1, 2, 0 to 0, 2, 0 | 11 to 14 | 6, 10 to 6, 14 |
| Flipped labels | 0, 0, 0 to 0, 0, 0 | 0 to 0 | 0, 0 to 6, 1 |
| 61 repeated rows | 36, 31, 40 to 35, 28, 38 | 9 to 9 | 36, 36 to 37, 38 |
| Hidden copies, together | 130, 127, 141 to 122, 124, 132 | 216 to 216 | 191, 205 to 203, 201 |
| Overstated size | 73, 95, 111 to 61, 70, 78 | 93 to 97 | 86, 86 to 83, 89 |
| Honest hard data | 92, 86, 98 to 97, 94, 101 | 119 to 120 | 116, 117 to 115, 118 |

On the text, 9 to 12% of honest entries had a discount before, and none has now.

What failed:

- Counting only a member's own matches as duplicates paid hidden copies of text 152 to 166.
- Ending the exemption at 25% duplicates instead of 50% paid honest hard data 77 to 84.
- The median age over samples let one large visit set it, so repeats with period 4 got a discount of only 40%. Each member now has one vote.
- A majority over three rival labels found random labels one step sooner, but flipped labels passed 78% of its tests when a third of the data was flipped.
- A shorter horizon for the expected agreement gained 1.5 steps and enlarged the false discounts.

## Copies

Two members with the same rows each lost about half. The node that reported first now keeps its novelty, and a member with 30% of its
sketches from one earlier supplier gets none for them. The digest of a set of rows also catches shuffled copies that sketches miss.
Percent of a clean member's pay with hidden copies (CLINC150, 20 members, narrow model, three seeds):

| Steps | The first, before | After | Without a copy | Together, before | After |
| --- | --- | --- | --- | --- | --- |
| 0-100 | 67, 72, 80 | 100, 111, 117 | 90, 95, 106 | 125, 144, 147 | 125, 137, 140 |
| 100-200 | 56, 60, 61 | 82, 123, 95 | 97, 110, 104 | 116, 121, 121 | 84, 125, 98 |

## Near repeats (rejected)

50 rows, repeated with a number appended, earn 46 to 89% of a clean member's pay, and the same rows once 1 to 12%. The commit "Discount the later
supplier of shared rows, and near repeats" compares each sketch with its member's last 256, and acts if 70% have a neighbour at cosine 0.6.
That paid 28 to 45% in steps 0-100 and 14 to 15% afterwards. Narrow honest members stayed at or below 55% neighbours, once four principal axes were removed.
But honest text from 50 forms with two to four variable words was also flagged, in 7 of 8 cases with the stand-in and 1 of 8 with MiniLM
(initial weights), so it was removed. [Counting them in the node's index](strategies-against-the-settlement.md#near-repeats-in-the-nodes-index-rejected) failed too.

### A second attempt

The commit "Discount near repeats within a member's own samples" raised the cosine to 0.7, which spares forms with several variable words, and acted from 45% of the sketches on.
It also ignored a match if the same form occurred with another label, as measurements do. We fed the inspector the activations of 450 rows per member, at the initial weights.
Cells are the highest percentage of a member's last 256 sketches that had a match, for the stand-in at both widths (one seed) and MiniLM (three seeds).

| Data | Stand-in | MiniLM |
| --- | --- | --- |
| 50 rows, with a number appended | 86-93 | 61-74 |
| 50 rows, with a word appended | 87-93 | **41-44** |
| 50 forms with two; three; four variable words | 52-55; 26-37; 8-18 | 10-23; 11-13; 5-7 |
| 50 forms with four numbers | 14-20 | 61-74 |
| Forms whose numbers determine the label | 9-31 | 7-25 |
| CLINC150, all intents | 0-3 | 2-7 |
| **CLINC150, one to three intents** | 16-35 | **11-67** |

It works with the stand-in, but with MiniLM it lowered the novelty of 6 of the 27 members that hold real text of one to three intents to at most 25%.
No threshold separates those from the numbered rows. The variants that we tried on the first 221 rows, with MiniLM and one seed:

| Statistic at a cosine of 0.7 | Number appended, lowest | Real text, highest |
| --- | --- | --- |
| Share of rows with a match | 39 | 60 |
| The same without the member's four principal axes | 31 | 29 |
| Share of the pairs with one label that match | 32 | 3 |

The last one separates them, but only because CLINC150 has more labels than the member has rows. It falls in proportion to the distinct rows per label, so by calculation 50 rows
of a task with four labels would resemble the real text. We did not build a test that only this experiment would trigger.

The same runs show a cost of the existing test, with MiniLM and one seed. Where members with all intents had a novelty of 87 to 93%, those with three intents had 62 to 82%, and forms
whose numbers determine the label 42 to 73%.

## The design in release 0.5.0

### Repeats

The service remembers a random part of each step's samples for about 2,000 steps, and forgets them after a change of leader, a restore or a model change.
Starting another pass over your own data is no repetition, but a text from the validation pool always is.
If two members hold the same rows, the one that reported its data later is discounted. If its node is both older and larger, the service cannot tell who had the rows first, and discounts both.

This test reads the [activations](visit-types.md#a-visit) of each sample, so it covers neither protected nodes nor unlabelled text. It needs at least 32 activations per sample, and dropout hides most repeats.
For all members, the settlement pays less for rows that the model has [memorized](../docs/pay.md#settlement-rules).
