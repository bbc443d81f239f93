# A user's file with a model's name was deleted

**How it showed.** `model/weights/blocks-77.bin` was gone after `train --out model`, although the model had no such file.
A `words.json` beside a model of numbered features went the same way.

**Cause.** A file was taken for the model's own if any model could have its name.

**Fix.** `own_files` takes the names from the old model's checksums. If those are damaged or cut short, it takes the names
that follow from the manifest. An interrupted save leaves neither state, because a folder is put in place whole. A
checkpoint is no longer checked at all, because it is in rotamax's own work folder and a power cut may empty all its files.

**Test.** `other_files_are_never_replaced` and `either_list_of_a_damaged_model_says_which_files_are_its_own`.

**Cost.** A model whose checksums and manifest are both damaged must be removed by hand. If only the checksums are, a
`words.json` or an epoch's normalizers count as the model's, because the manifest does not say whether it has those.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
