# MLflow refused `extra_pip_requirements`

**How it showed.** `log_model` and `save_model` failed if they were given `extra_pip_requirements` or `conda_env`.

**Cause.** rotamax always passed `pip_requirements`, and MLflow takes only one of the three.

**Fix.** Extras are added to rotamax's own requirement. A whole environment replaces it.

**Test.** `test_extra_requirements_are_added_to_rotamaxs_own`.

**Cost.** None.

**Found by:** a tester.
