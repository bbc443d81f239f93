# `--expire-after 6m` deleted jobs after six minutes

**How it showed.** An admin who meant six months would have had every job deleted that was not kept and had ended over six
minutes before.

**Cause.** `m` means minutes and `M` means months, and the policy applies at once.

**Fix.** An age with either unit is refused, and the error says to write `min` or `months`.

**Test.** `an_age_in_m_is_refused_because_it_may_mean_minutes_or_months`.

**Cost.** A script that gives such an age must spell the unit out.

**Found by:** a tester of the operator's tools, in the code.
