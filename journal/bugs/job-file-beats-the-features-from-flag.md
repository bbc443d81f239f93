# A job file overruled `--features-from`

**How it showed.** The week's model had 760 features, and the live one 85.

**Cause.** The model's terms only filled in what was open after the file and the flags had been merged.

**Fix.** The flag, or the keyword, overrides the file's options for text.

**Test.** `python/tests/test_arguments.py`: `test_a_job_file_means_the_same_to_the_command_and_to_python`.

**Cost.** To change the terms under the weekly script, leave the flag out for a week.

**Found by:** a tester who worked as a user.
