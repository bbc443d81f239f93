# third-small-week-starts-cold

**How it showed.** With 3% of new rows a week, the third `replace` drops its parent, and changes 9.9% of the answers against 5.2%.

**Found by:** a tester who worked as a user.

**The cause.** That is [the fix](chain-of-warm-starts-falls-behind.md) for a chain that falls behind its data. The manual did not name it.

**The fix.** None. We kept the parent in such a week, and trained it for nine epochs with full steps. In one chain of six weeks, those weeks changed 8.9% and 3.9% of the
answers, where cold starts changed 9.9% and 5.0%. But their log-losses were 2.5% and 3.3% higher. It is the catching up that changes the answers, and not the dropping.
The manual now names the reason.

**The test.** The script of this name, which still shows it.

**The cost.** None.
