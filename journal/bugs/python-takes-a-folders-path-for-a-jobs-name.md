# Python took a folder's path for a job's name

**How it showed.** `Client.evaluate(Path("weekly"))` and `submit(warm_start=Path("weekly"))` used the job of that name. An address such as `gs://bucket/model` was sought among the jobs too.

**Cause.** Whatever was not a `Model` or a `Store` was turned into a name.

**Fix.** One function says what stands for a place: a path, an address, or a string that starts with `/` or `.`. Where only a job will do, a path is refused.

**Test.** `python/tests/test_arguments.py`: `test_a_path_is_a_folder_although_a_job_has_its_name`, `test_an_address_is_no_jobs_name`.

**Cost.** None.

**Found by:** a tester who worked as a user.
