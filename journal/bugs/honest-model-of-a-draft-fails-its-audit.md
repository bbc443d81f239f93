# honest-model-of-a-draft-fails-its-audit

**How it showed.** `audit` exited with status 4, as for a forgery, on honest warm starts that commit 1be4038 had saved.

**The cause.** Recipe 5 was changed after that commit, and kept its number. A warm start's first epoch now measures very
small masses by their logarithms, which changes its normalizers. Tiny columns and huge rows are handled otherwise too.

**The fix.** The catalogues of that commit lack an option that every later one stores. Such a model is still trained
again, and passes if it comes out the same. If it does not, `audit` says that the recipe is an earlier one, names the
commit, and exits with status 2. A damaged file is still a failure. A forger who removes the option gets status 2, as one
who changes the recipe's number does, and never a pass.

**The test.** `an_honest_model_of_the_first_draft_of_this_recipe_is_not_called_forged`, on two models of that commit.

**The cost.** A forgery of such a model, or the wrong data for it, now gives status 2 and not 4. That commit's program
tells them apart.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
