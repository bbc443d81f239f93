# validity-in-m-means-minutes

**How it showed.** `user add --valid-for 6m` made a certificate for six minutes, where six months are at least as likely to be meant.

**Found by:** two testers of the operator's tools, from the code.

**The cause.** The library's `m` is a minute. Only `policy --expire-after` refused that unit.

**The fix.** Both options share one parser, which asks for `min` or `months`.

**The test.** `a_validity_in_m_is_refused_because_it_may_mean_minutes_or_months`.

**The cost.** A script that does mean minutes must write `min`.
