# A subscription that was too large took others down with it

- **Found by** a tester of 0.5.0.
- **How it showed.** Of subscriptions with 6,000 and then 12,000 buckets, both failed. After nine that were too large, so did one of 10 buckets.
- **Cause.** The limit cut the second one short at 4,000, so the first passed for the largest. After eight failures, all that were left failed together.
- **Fix.** Before another is blamed, the one that was cut short is followed alone. After eight failures, each of the rest is followed alone, and only those that are too large fail.
- **Cost.** One more search for each failure, and at most the work of three for the rest. Subscriptions that fit alone, and not together, still fail together after that.
- **Test.** `streams::only_the_subscriptions_that_are_too_large_fail`
