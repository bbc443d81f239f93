# validation-dicts-raise-keyerror

**How it showed.** `Client.submit` raised `KeyError: 'weight_column'` if its `validation` was a list of dictionaries.

**Found by:** a tester of the clients.

**The cause.** The options by which such rows are read lacked that key, unless the job or its parent had set it.

**The fix.** It has a default, as `label_column` has.

**The test.** `test_validation_may_be_a_list_of_dictionaries`.

**The cost.** None.
