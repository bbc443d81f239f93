# A run never ends without an early epoch's normalizers

**Open.** It showed once in four runs of `test_the_leader_goes_and_then_two_of_the_first_three`, on a crowded machine.

- **How it showed.** Three machines of five were lost within the first second of training, the leader first. The job trained to its last epoch. Every try to write the model then failed with
  "no copy of epoch 3's normalizers can be reached", or epoch 5's. The two machines took that for a fault of `--out`, and gave the lead to each other until the test ended them after five minutes.
- **Cause.** It is not known. Those normalizers had probably lost both copies before they were backed up, and nothing makes them again for a job that has ended. The writers' error is also blamed on the wrong thing.
- **Fix.** None was tried.
- **Test.** The tests of `python/tests/test_run.py` count this symptom, and no other, as an expected failure. It needs a deterministic test.
