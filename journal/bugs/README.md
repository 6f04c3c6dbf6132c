# Bugs

One file for each: how it showed, its cause, its fix and what that cost, and the tests that show it. Bugs 1 to 86 were known at 6fbfada, and are numbered worst first. The others were found since, and their numbers have gaps.

Each bug that isn't fixed is among the [known issues](../../README.md#known-issues), and unless it says otherwise has a test that is expected to fail: search for `Known issue: bug`.
[The leads](../leads.md) are suspicions that nobody has yet shown or ruled out.

<!-- scripts/known-issues writes this list. -->
<!-- End of the list. -->
