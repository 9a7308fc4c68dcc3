# Catching up made the second moment negative

## Problem

The second moment decays by `1 - second_moment_rate * applied_sample_count / batch_size`. Members that catch up raise that fraction to 1.25, and to 2 with quotas of one sample.
So a permitted `second_moment_rate` above 0.8 gave a negative decay. The default of 0.05 was never affected.

A review of the catch-up found it. On a cluster of four members with a rate of 0.9, three agents were stopped for ten steps. The first step after their return committed negative moments.
Every later update was NaN and skipped as `invalid`, and only a model change with new weights could have resumed training.

## Choice

The decay is at least 0. A lower bound on the policy's rate would not cover the policies that ledgers already store.

`test_catch_up_beyond_the_batch_keeps_the_second_moment_nonnegative` fails without the fix.
