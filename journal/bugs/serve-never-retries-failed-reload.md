# A failed reload was never tried again

**How it showed.** A model was replaced while the server had no free file descriptor, and the old model stayed for good.

**Cause.** The file's stamp was recorded whatever the result, and only a new stamp caused a reload.

**Fix.** A failure is recorded with a pause, which doubles from 1 s to 20 s. It is five minutes if the model itself
seems damaged.

**Test.** `a_failed_reload_is_tried_again_and_soon_unless_the_model_is_damaged`.

**Cost.** A model that stays unreadable is read, and logged, again after each pause.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
