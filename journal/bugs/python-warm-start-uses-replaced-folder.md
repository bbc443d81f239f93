# A warm start in Python began from whatever was in the folder

**How it showed.** Calling `train(data, warm_start=parent, out="model")` twice, with a parent from that folder, gave two
different models.

**Cause.** `train` passed on only the folder's path.

**Fix.** It names the parent's fingerprint too, as `Client.submit` does, so a folder that holds another model is
refused.

**Test.** `test_a_warm_start_refuses_a_folder_that_holds_another_model_now`, in `python/tests/test_model.py`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
