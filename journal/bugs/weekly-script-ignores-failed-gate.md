# The weekly example went on after its gate had failed

**How it showed.** Called as `retrain week || alert`, or copied without `set -e`, the function put a rejected model into
service.

**Cause.** It relied on the caller's `set -e` and `pipefail`. Bash ignores `set -e` in a function that is called before
`||`.

**Fix.** Every step ends with `|| return`, and there are no pipes. The example itself now calls the function before
`||`.

**Test.** `test_a_failed_step_stops_the_function_however_it_is_called`, in `python/tests/test_weekly.py`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
