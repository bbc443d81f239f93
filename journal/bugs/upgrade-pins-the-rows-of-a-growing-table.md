# An upgrade pinned the rows of a table that had only grown

**How it showed.** Archived retrains of 0.6.0 read a folder that gained a file each week. After the upgrade their rows never gave way.

**Cause.** Those jobs recorded no names, so their digest was compared with that of all the present files.

**Fix.** They did record how many files they had. The digest is compared with that of so many of the oldest. A wrong choice only keeps the rows.

**Test.** `files_that_were_added_later_are_left_out_wherever_their_names_put_them` covers the choice. The tester's script needs the program of
0.6.0, and was run by hand.

**Cost.** In S3 the listing has no times, so the first files by name are taken.

**Found by:** a tester.
