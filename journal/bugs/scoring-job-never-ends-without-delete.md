# A scoring job never ended without the right to delete

**How it showed.** The answers and `_SUCCESS` appeared, and `predict` had not ended after 140 s.

**Cause.** The denial came inside the 200 of a request to delete several objects, and counted as passing.

**Fix.** Objects are removed by plain requests, whose refusals have a status. A job whose answers are whole ends as done even if
its staging objects cannot be removed.

**Test.** `tests/bugs/cases/scoring-job-never-ends-without-delete.py`.

**Cost.** With such credentials the answers take twice their space.

**Found by:** a tester.
