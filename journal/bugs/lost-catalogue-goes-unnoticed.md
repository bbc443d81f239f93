# A lost catalogue went unnoticed

**How it showed.** A done job lost every copy of its catalogue. It never answered again, and its status said nothing.

**Cause.** Lost data was ignored unless the job had laps to run.

**Fix.** The catalogue counts as part of the model. It is read again if the job has files, and otherwise the job's
`error` names it. Other lost data is read again too, once no node is down, or else gets a warning.

**Test.** `a_lost_catalogue_is_read_again_or_is_reported` and `a_model_that_still_answers_warns_that_its_data_is_gone`,
in `crates/sim/tests/regressions/absences.rs`. Random scenarios excuse a model that cannot answer only if its status has
an error.

**Cost.** A job that has ended may read its files again. Jobs with the same data and files share one reading.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
