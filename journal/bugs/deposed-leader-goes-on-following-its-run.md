# A deposed leader goes on following its run

- **How it showed.** `test_a_paused_leader_and_a_notice` failed once: one machine logged epoch 189 a millisecond after another had logged 190. That other had been paused and deposed, and then logged the job's progress for 11 s.
- **Who found it.** The CI.
- **Cause.** A machine looked whether it still led only while a call was waiting. The next leader answered its calls at once, so it never looked.
- **Fix.** It looks after each answer about the job, before it logs or writes anything.
- **Test.** That test now also requires that the deposed machine stops logging the job's progress.
